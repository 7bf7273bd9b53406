#include "analysis/audit.hpp"

#include "analysis/lives.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kLongWait = 500 * kMillisecond;
constexpr std::size_t kReceivers = 32, kMaxBalances = 16384, kMaxUndelivered = 8;
// Above this many events in a window, earlier windows are audited only if much of the job has stopped.
constexpr std::int64_t kLargeWindow = 2'000'000;

using LinkId = std::tuple<WorkerId, WorkerId, std::uint64_t>;

std::int64_t deficit(const WorkerFacts& worker) {
  return worker.total(&WorkerSummary::addressed) - worker.total(&WorkerSummary::received);
}

// It has time to spare, yet takes fewer messages than it is sent.
bool short_of_messages(const Observation& seen, const WorkerFacts& worker) {
  if (seen.waiting_for(worker) >= kLongWait) return deficit(worker) > 0;
  const Nanos occupied = worker.total(&WorkerSummary::busy) + worker.total(&WorkerSummary::blocked);
  return occupied < times(kWindowLength, percent(90)) &&
         deficit(worker) >= 8 + worker.total(&WorkerSummary::addressed) / 50;
}

// True in just one window of each long wait.
bool began_long_wait(const Observation& seen, const WorkerFacts& worker) {
  const Nanos wait = seen.waiting_for(worker);
  return worker.last().activity == segment::Activity::wait && wait >= kLongWait && wait < kLongWait + kWindowLength;
}

// The balances of the links to a few receivers, in order of sender, receiver and channel.
class Books {
 public:
  Books(std::span<const WorkerId> receivers, std::size_t workers) : places_(workers, kNoPeer) {
    if (receivers.size() > kReceivers) throw Error("an audit names too many workers");
    for (const WorkerId to : receivers) {
      if (to >= workers) throw Error("an audit names a worker outside the job");
      places_[to] = static_cast<std::uint32_t>(std::ranges::count_if(receivers, [&](WorkerId id) { return id < to; }));
    }
    links_.resize(workers * kReceivers);
  }

  bool covers(WorkerId to) const { return places_[to] != kNoPeer; }
  Balance& of(WorkerId from, WorkerId to, std::uint64_t ch) {
    return links_[from * kReceivers + places_[to]].try_emplace(ch, Balance{from, to, ch}).first->second;
  }
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& link : links_) {
      for (const auto& [ch, balance] : link) visit(balance);
    }
  }

 private:
  std::vector<std::uint32_t> places_;  // of the receivers, by worker
  std::vector<std::map<std::uint64_t, Balance>> links_;
};

}  // namespace

std::vector<Question> plan_audit(const Observation& seen) {
  std::vector<WorkerId> receivers;
  std::size_t waiting = 0;
  Nanos from = window_start(seen.spec.window);
  for (WorkerId id = 0; id < seen.workers.size(); ++id) {
    const WorkerFacts& worker = seen.workers[id];
    waiting += seen.waiting_for(worker) >= kLongWait ? 1 : 0;
    if (!std::ranges::all_of(worker.slices, &WorkerSummary::present) || worker.ever(&WorkerSummary::dropped)) continue;
    if (began_long_wait(seen, worker)) from = std::min(from, worker.last().period_since - kWindowLength);
    if (began_long_wait(seen, worker) || short_of_messages(seen, worker)) receivers.push_back(id);
  }
  if (seen.total(&WorkerSummary::events) > kLargeWindow && 4 * waiting < seen.workers.size()) {
    from = window_start(seen.spec.window);
    std::erase_if(receivers, [&](WorkerId id) { return !short_of_messages(seen, seen.workers[id]); });
  }
  if (receivers.empty()) return {};
  const auto rank = [&](WorkerId id) {
    return std::tuple(deficit(seen.workers[id]) <= 0, -seen.waiting_for(seen.workers[id]), id);
  };
  keep_first(receivers, kReceivers, [&](WorkerId a, WorkerId b) { return rank(a) < rank(b); });
  Audit audit;
  audit.receivers.assign(receivers.begin(), receivers.end());
  std::vector<Question> questions;
  const SliceId first = std::max(slice_at(from), first_slice(std::min(seen.spec.earliest, seen.spec.window)));
  for (SliceId slice = first; slice < slice_at(seen.end()); ++slice)
    questions.push_back({slice, ask(Topic::audit, audit)});
  return questions;
}

Balances audit(const Audit& question, std::span<const std::vector<Blob>> segments, std::span<const Timeline> senders) {
  Balances answer;
  Books books(question.receivers, segments.size());
  segment::Segment segment;
  for (const WorkerId to : question.receivers) {
    WorkerSummary summary;
    const segment::EventColumns events = join_lives(segments[to], segment, summary);
    if (!summary.present || summary.dropped || senders[to].summary.dropped) answer.unsure.push_back(to);
    events.for_each([&](const segment::Event& event) {
      if (event.kind != segment::Kind::recv || event.peer >= senders.size()) return;
      Balance& balance = books.of(event.peer, to, event.label);
      balance.received = true;
      balance.last_received = std::max(balance.last_received, event.value);
    });
  }
  for (WorkerId from = 0; from < senders.size(); ++from) {
    for (const Send& send : senders[from].sends.all()) {
      if (!books.covers(send.to)) continue;
      Balance& balance = books.of(from, send.to, send.ch);
      if (balance.received && send.seq <= balance.last_received) continue;
      balance.last_open = {send.seq, send.offset};
      if (!std::exchange(balance.open, 1)) balance.first_open = balance.last_open;
    }
  }
  books.for_each([&](const Balance& balance) {
    if (answer.balances.size() < kMaxBalances) {
      answer.balances.push_back(balance);
    } else if (std::ranges::count(answer.unsure, balance.to) == 0) {
      answer.unsure.push_back(balance.to);
    }
  });
  return answer;
}

std::vector<Undelivered> close_audit(const Observation& seen, const std::vector<Question>& questions,
                                     const std::vector<std::string>& answers) {
  // Going from the last slice to the first, a receive is known before the sends that it answers.
  std::map<LinkId, std::uint64_t> received;
  std::map<LinkId, Undelivered> oldest;
  std::vector<WorkerId> unsure;
  for (std::size_t i = questions.size(); i-- > 0;) {
    const auto slice = unpack<Balances>(answers[i]);
    unsure.insert(unsure.end(), slice.unsure.begin(), slice.unsure.end());
    for (const Balance& balance : slice.balances) {
      const LinkId link{balance.from, balance.to, balance.ch};
      for (const Balance::Send& send : {balance.last_open, balance.first_open}) {
        const auto later = received.find(link);
        if (balance.open == 0 || (later != received.end() && later->second >= send.seq)) continue;
        if (std::ranges::count(unsure, balance.to) > 0) continue;
        oldest[link] = {balance.from, balance.to, balance.ch, send.seq,
                        seen.end() - slice_start(questions[i].slice) - send.offset};
      }
      if (balance.received != 0) received[link] = std::max(received[link], balance.last_received);
    }
  }
  std::vector<Undelivered> undelivered;
  for (auto& [link, message] : oldest) {
    message.link_quiet = !received.contains(link);
    undelivered.push_back(message);
  }
  keep_first(undelivered, kMaxUndelivered, [](const Undelivered& a, const Undelivered& b) {
    return std::tie(b.age, a.from, a.to, a.ch) < std::tie(a.age, b.from, b.to, b.ch);
  });
  return undelivered;
}

}  // namespace holdup::analysis
