#pragma once

#include <list>

#include "client/delivery/beat.hpp"
#include "client/delivery/courier.hpp"
#include "client/paced_front.hpp"
#include "client/recording/lives.hpp"
#include "client/vitals/sampler.hpp"

namespace holdup::client {

// Empties a roster's rings into segments, round after round, and tells a courier of them and of the lives that they
// belong to. It belongs to the loop's thread.
//
// Each round ends by telling the courier how far all lives are cut, and nothing is recorded behind that: a live life or
// note that would be is moved forward, and a paced life begins a new source.
class Shipper {
 public:
  struct Options {
    Courier::Options courier;  // a budget of 0 follows the number of open workers
    Nanos paced_from = 0;
    std::function<void(const segment::Header&)> on_acknowledged;  // if there is one, it does the counting
    std::function<void(Sources&)> after_round;                    // may be empty
  };
  struct Finish {
    Nanos asked_at = 0;                              // by the roster's clock
    Nanos patience = 0;                              // from then
    wire::LifeState state = wire::LifeState::ended;  // of the lives that are open, and of those in doubt
  };

  Shipper(wire::Loop& loop, wire::Network& network, Roster& roster, Options options);

  // Ends the open workers, or abandons them if they are paced or are to have another `state`. Calls `done` when nothing
  // is left to deliver, `patience` has passed, or the cluster does not answer. What is recorded from now on may be
  // lost.
  void finish(Finish finish, std::function<void()> done);
  // A worker or relay has been opened, whose ring may not last until the next cut.
  void expect_arrival();
  // Whether the cluster knows of this handle, and so can tell that its events are missing.
  bool was_heard() const { return courier_.stream() != 0; }
  const std::string& job() const { return courier_.job(); }
  const Sources& sources() const { return courier_.sources(); }
  const Courier& courier() const { return courier_; }
  // Whether a worker is open that even an exit with 0 abandons.
  bool must_end() const;
  // The latest of each worker, of those that are over.
  std::vector<wire::Life> last_lives(bool only_in_doubt) const;

 private:
  // A worker's latest life, once it is over.
  struct Over {
    segment::Key key;
    Nanos doubted_at = 0;  // by the roster's clock; 0 unless it ended in doubt
  };

  Courier::Options courier_options();
  void begin_round();
  void admit();
  void start(RingReader& timeline);
  void begin_life(RingReader& timeline, Nanos time);
  void retire(RingReader& timeline);
  void follow_jump();
  void sample();
  void drain_relays();
  bool drain(RingReader& timeline);
  void drain_workers();
  void submit();
  void revise_lives();
  void pass_on_vouches();
  void end_round();
  SliceId paced_front();
  void hold_back_early_workers();
  bool is_elastic() const { return options_.courier.workers == 0; }
  bool may_sleep(Nanos length) const;
  Nanos pause() const;

  wire::Loop& loop_;
  Roster& roster_;
  Options options_;
  const Nanos opened_at_;
  Courier courier_;
  Alarm next_round_{loop_, [this] { begin_round(); }};  // not set during a round
  std::vector<Blob> outbox_;
  std::list<RingReader> timelines_;
  Lives lives_;
  std::map<WorkerId, Over> over_;
  std::vector<Relay*> relays_;
  std::optional<Sampler> sampler_;  // unless the job is paced
  PacedFront paced_front_;
  SliceId cut_before_ = 0;  // as the newest source was last told

  // The round in progress.
  std::list<RingReader>::iterator next_ = timelines_.end();
  Stamping stamping_;
  segment::Clock clock_;
  Nanos complete_to_ = 0;
  Nanos round_at_ = opened_at_;
  Nanos round_due_ = 0;    // had the last round taken no time
  Nanos safe_pause_ = 0;   // in which no ring gets pressed, at the last round's pace
  Nanos wary_until_ = 0;   // a ring was pressed, and its next burst may be greater
  bool pressed_ = false;   // some ring is filling quickly
  bool arriving_ = false;  // since the round began
  bool finishing_ = false;
  bool stamping_begun_ = false;

  std::function<void()> on_finished_;
  Nanos left_at_ = 0, finish_by_ = 0;
  wire::LifeState last_state_ = wire::LifeState::ended;
};

}  // namespace holdup::client
