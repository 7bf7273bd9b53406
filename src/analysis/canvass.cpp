#include "analysis/canvass.hpp"

#include "analysis/slice/question.hpp"
#include "analysis/slice/survey.hpp"

namespace holdup::analysis {

struct Canvass::Impl {
  std::uint32_t declared;
  std::size_t parts;
  Numbering numbering;
  Topic step = Topic::totals;
  std::vector<PartQuestion> questions;
  std::optional<Surveyor> surveyor;
  std::vector<std::size_t> sighted_in;  // the part that each message of a look-up went to
  std::string answer;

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

  // Any part can answer for a sender that has no segment.
  void divide(const LookUp& whole, std::span<const Part> members) {
    std::vector<std::size_t> part_of(numbering.size());
    for (std::size_t part = 0; part < parts; ++part) {
      for (const segment::Header& header : members[part]) {
        if (const std::optional<WorkerId> worker = numbering.index(header.key.worker)) part_of[*worker] = part;
      }
    }
    std::vector<LookUp> divided(parts);
    for (const auto list : {&LookUp::earlier, &LookUp::later}) {
      for (const MessageId& message : whole.*list) {
        if (message.from >= part_of.size()) throw Error("a question names a worker outside the job");
        (divided[sighted_in.emplace_back(part_of[message.from])].*list).push_back(message);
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
    if (step == Topic::totals) {
      const std::vector<Probes> probes = surveyor->take(by_part<Totals>(answers));
      step = Topic::probes;
      for (std::size_t part = 0; part < parts; ++part) {
        if (!probes[part].all.empty()) put(part, probes[part]);
      }
    } else if (step == Topic::probes) {
      const std::vector<Records<MessageId>> messages = surveyor->take(by_part<Probed>(answers));
      step = Topic::sends;
      for (std::size_t part = 0; part < parts; ++part) {
        if (!messages[part].empty()) put(part, messages[part]);
      }
    } else if (step == Topic::sends) {
      answer = pack(surveyor->finish(by_part<Sends>(answers)));
    } else {
      take_sightings(by_part<Records<Sighting>>(answers));
    }
  }

  void pass_empty_rounds() {
    while (questions.empty() && answer.empty()) take({});
  }
};

bool Canvass::can_answer(std::string_view question) {
  const Topic topic = topic_of(question);
  return topic == Topic::survey || topic == Topic::look_up;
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
    impl_->divide(unpack<LookUp>(asked.body), parts);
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

std::string Canvass::take_answer() { return std::move(impl_->answer); }

}  // namespace holdup::analysis
