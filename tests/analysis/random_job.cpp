#include "analysis/random_job.hpp"

#include <algorithm>
#include <deque>
#include <random>

namespace holdup::analysis {
namespace {

class RandomJob {
 public:
  explicit RandomJob(std::uint64_t seed)
      : random_(seed),
        workers_(2 + below(4)),
        tick_(seed % 2 == 0 ? ms(2) : 1),
        mean_gap_(ms(Nanos{1} << (1 + below(6)))),
        marks_outputs_(below(2) == 0),
        script_(workers_),
        states_(workers_),
        inboxes_(workers_) {
    for (const char* op : {"a", "b"}) script_.op(op);
    for (WorkerId worker = 0; worker < workers_; ++worker) record(worker, Kind::run, 1);
  }

  Script play(Nanos length) {
    while ((now_ += below(2 * mean_gap_ / tick_ + 1) * tick_) < length) step(below(workers_));
    return script_;
  }

 private:
  struct Letter {
    WorkerId from;
    std::uint32_t channel;
    std::uint64_t seq;
    Nanos sent;
    bool recorded;
  };

  std::uint32_t below(std::uint64_t bound) { return random_() % bound; }

  void record(WorkerId worker, Kind kind, std::uint32_t label = 0, std::uint32_t peer = 0, std::uint64_t value = 0) {
    script_[worker].lines.push_back({now_, kind, label, peer, value});
    apply(states_[worker], now_, {0, kind, label, peer, value});
  }

  void send(WorkerId from, bool recorded) {
    const WorkerId to = below(workers_);
    const Letter letter{from, below(2), seqs_[{from, to}]++, now_, recorded};
    if (recorded) record(from, Kind::send, letter.channel, to, letter.seq);
    inboxes_[to].push_back(letter);
  }

  // The engine follows a queued message's delay only up to a second, and cannot tell an unrecorded one from an old one.
  void receive(WorkerId worker, bool waking) {
    std::deque<Letter>& inbox = inboxes_[worker];
    while (!inbox.empty() && !waking && (!inbox.front().recorded || now_ - inbox.front().sent > ms(900)))
      inbox.pop_front();
    if (inbox.empty()) return;
    record(worker, Kind::recv, inbox.front().channel, inbox.front().from, inbox.front().seq);
    inbox.pop_front();
    if (below(4) > 0) record(worker, Kind::run, 1 + below(2));
  }

  void receive_early(WorkerId worker) {
    const WorkerId from = (worker + 1) % workers_;
    const std::uint64_t seq = seqs_[{from, worker}]++;
    record(worker, Kind::recv, 2, from, seq);
    record(worker, Kind::run, 1);
    now_ += ms(2);
    record(from, Kind::send, 2, worker, seq);
  }

  void step_busy(WorkerId worker) {
    const std::uint32_t choice = below(40);
    const std::uint32_t op = 1 + below(2);
    if (choice < 12) send(worker, below(20) > 0);
    if (choice >= 8 && choice < 20) record(worker, Kind::wait, op);
    if (choice >= 20 && choice < 24) record(worker, Kind::wait_on, op, (worker + 1 + below(workers_ - 1)) % workers_);
    if (choice >= 24 && choice < 28) record(worker, Kind::wait_group, op, 7, collective_);
    if (choice >= 28 && choice < 32) receive(worker, false);
    if (choice >= 32 && choice < 35) record(worker, Kind::run, op);
    if (choice >= 35 && choice < 38 && marks_outputs_) record(worker, Kind::output);
    if (choice == 39) record(worker, Kind::lost, 0, 0, 5);
  }

  void step(WorkerId worker) {
    const segment::Activity activity = states_[worker].activity;
    if (activity == segment::Activity::run) return step_busy(worker);
    const std::uint32_t choice = below(20);
    if (choice < 2) return send(worker, activity != segment::Activity::lost);
    if (activity == segment::Activity::wait && choice == 2) return receive_early(worker);
    if (activity == segment::Activity::wait && choice < 18) return receive(worker, true);
    if (activity == segment::Activity::wait_group) ++collective_;
    record(worker, Kind::run, 1 + below(2));
  }

  std::mt19937_64 random_;
  WorkerId workers_;
  Nanos tick_, mean_gap_;
  bool marks_outputs_;
  Script script_;
  std::vector<segment::State> states_;
  std::vector<std::deque<Letter>> inboxes_;
  std::map<std::pair<WorkerId, WorkerId>, std::uint64_t> seqs_;
  std::uint64_t collective_ = 0;
  Nanos now_ = 0;
};

}  // namespace

Script random_job(std::uint64_t seed, int windows) { return RandomJob(seed).play(windows * kSecond); }

}  // namespace holdup::analysis
