#include "analysis/canvass.hpp"

#include "analysis/slice/question.hpp"
#include "analysis/slice/survey.hpp"
#include "analysis/window/books.hpp"

namespace holdup::analysis {
namespace {

// In an audit, shared out among the parts.
constexpr std::size_t kMostPassages = 1U << 19U;

std::size_t part_at(std::span<const std::size_t> part_of, WorkerId worker) {
  if (worker >= part_of.size()) throw Error("a question names a worker outside the job");
  return part_of[worker];
}

}  // namespace

struct Canvass::Impl {
  std::uint32_t declared;
  std::size_t parts;
  Numbering numbering;
  Topic step = Topic::totals;
  std::vector<PartQuestion> questions;
  std::optional<Surveyor> surveyor;
  std::vector<std::size_t> sighted_in;  // the part that each message of a look-up went to
  Audit audited;
  bool done = false;
  std::optional<std::string> answer;

  void put(std::size_t part, const auto& body) {
    std::string bytes = ask(step, body);
    if (numbering.size() != declared) bytes = ask(Topic::numbered, Numbered{{numbering.numbers()}, std::move(bytes)});
    questions.push_back({part, std::move(bytes)});
  }

  // One for each part. A part that was not asked has an empty one.
  template <class Answer>
  std::vector<Answer> by_part(const std::vector<std::string>& answers) {
    std::vector<Answer> all(parts);
    for (std::size_t i = 0; i < answers.size(); ++i) all[questions[i].part] = unpack<Answer>(answers[i]);
    questions.clear();
    return all;
  }

  // Of each worker. Any part can answer for one that has no segment.
  std::vector<std::size_t> find_parts(std::span<const Part> members) const {
    std::vector<std::size_t> part_of(numbering.size());
    for (std::size_t part = 0; part < parts; ++part) {
      for (const segment::Header& header : members[part]) {
        if (const std::optional<WorkerId> worker = numbering.index(header.key.worker)) part_of[*worker] = part;
      }
    }
    return part_of;
  }

  void divide(Audit whole, std::span<const std::size_t> part_of) {
    audited = std::move(whole);
    std::vector<PassageOrder> divided(parts, {.audit = audited, .most = kMostPassages / parts});
    for (const WorkerId to : audited.receivers) divided[part_at(part_of, to)].own.push_back(to);
    step = Topic::passages;
    for (std::size_t part = 0; part < parts; ++part) put(part, divided[part]);
  }

  void divide(const LookUp& whole, std::span<const std::size_t> part_of) {
    std::vector<LookUp> divided(parts);
    for (const auto list : {&LookUp::earlier, &LookUp::later}) {
      for (const MessageId& message : whole.*list) {
        (divided[sighted_in.emplace_back(part_at(part_of, message.from))].*list).push_back(message);
      }
    }
    step = Topic::look_up;
    for (std::size_t part = 0; part < parts; ++part) {
      if (!divided[part].earlier.empty() || !divided[part].later.empty()) put(part, divided[part]);
    }
  }

  void take_sightings(const std::vector<Records<Sighting>>& sighted) {
    Records<Sighting> all;
    std::vector<std::size_t> taken(parts);
    for (const std::size_t part : sighted_in) all.push_back(sighted[part].at(taken[part]++));
    answer = pack(all);
  }

  void take(const std::vector<std::string>& answers) {
    done = step != Topic::totals && step != Topic::probes;
    if (step == Topic::totals) {
      const std::vector<Probes> probes = surveyor->take(by_part<Totals>(answers));
      step = Topic::probes;
      for (std::size_t part = 0; part < parts; ++part) {
        if (!probes[part].empty()) put(part, probes[part]);
      }
    } else if (step == Topic::probes) {
      const std::vector<Records<MessageId>> messages = surveyor->take(by_part<Probed>(answers));
      step = Topic::sends;
      for (std::size_t part = 0; part < parts; ++part) {
        if (!messages[part].empty()) put(part, messages[part]);
      }
    } else if (step == Topic::sends) {
      answer = pack(surveyor->finish(by_part<Sends>(answers)));
    } else if (step == Topic::passages) {
      std::vector<Passages> listed = by_part<Passages>(answers);
      if (std::ranges::none_of(listed, &Passages::too_many))
        answer = pack(audit(audited, numbering.size(), std::move(listed)));
    } else {
      take_sightings(by_part<Records<Sighting>>(answers));
    }
  }

  void pass_empty_rounds() {
    while (questions.empty() && !done) take({});
  }
};

bool Canvass::can_answer(std::string_view question) {
  const Topic topic = topic_of(question);
  return topic == Topic::survey || topic == Topic::look_up || topic == Topic::audit;
}

Canvass::Canvass(SliceId slice, std::uint32_t workers, std::span<const Part> parts, std::string_view question,
                 Matching matching)
    : impl_(std::make_unique<Impl>(workers, parts.size())) {
  std::vector<WorkerId> owners;
  std::uint64_t events = 0;
  for (const Part& part : parts) {
    for (const segment::Header& header : part) {
      if (workers != 0 && header.key.worker >= workers) continue;
      owners.push_back(header.key.worker);
      events += header.events;
    }
  }
  ReadQuestion asked = read_question(question, workers, owners);
  impl_->numbering = std::move(asked.numbering);
  if (asked.topic == Topic::look_up) {
    impl_->divide(unpack<LookUp>(asked.body), impl_->find_parts(parts));
  } else if (asked.topic == Topic::audit) {
    impl_->divide(unpack<Audit>(asked.body), impl_->find_parts(parts));
  } else {
    const bool sampled = is_sampled(matching, events);
    impl_->surveyor.emplace(slice, workers, impl_->numbering, sampled);
    for (std::size_t part = 0; part < parts.size(); ++part) impl_->put(part, sampled);
  }
  impl_->pass_empty_rounds();
}

Canvass::~Canvass() = default;

const std::vector<Canvass::PartQuestion>& Canvass::questions() const { return impl_->questions; }

void Canvass::accept(const std::vector<std::string>& answers) {
  if (answers.size() != impl_->questions.size()) throw Error("a canvass needs one answer to each question");
  impl_->take(answers);
  impl_->pass_empty_rounds();
}

std::optional<std::string> Canvass::take_answer() { return std::move(impl_->answer); }

}  // namespace holdup::analysis
