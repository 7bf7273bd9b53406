#include "activity.hpp"

#include <algorithm>

namespace holdup::mpi {

void Activity::lend_until_work() {
  lapse().lend(polling_.cpu_clock(), polling_.cpu_when_given_up(), {polling_.last_left(), sites_.op(poll_site_)});
}

void Activity::note_lapse() {
  wake(polling_.last_left());
  hidden_work_.loop_ended(polling_.last_left(), waited_, {});
  polling_.drop();
}

void Activity::note_call() {
  if (!lead_.calls()) return;
  polling_.drop();
  if (waiting_) run(now(), wait_site_);
}

void Activity::send(Nanos time, const Message& message) {
  if (is_concurrent() && !waiting_ && lead_.sends(time)) polling_.drop();
  if (message.seq != 0) holdup_send_at(worker_, time, message.peer, message.ch, message.seq);
}

void Activity::take(Nanos time, const Message& message) {
  if (message.seq == 0 || (waiting_ && !follows_thread())) return;
  holdup_recv_at(worker_, time, message.peer, message.ch, message.seq);
  wake(time);
}

void Activity::block(Nanos time, Site site, const Cause& cause) {
  if (follows_thread()) block_followed(time, site, cause);
}

void Activity::block_followed(std::optional<Nanos> since, Site site, const Cause& cause) {
  if (waiting_ && cause == cause_) return;
  const Nanos time = since ? *since : now();
  if (!waiting_) waiting_since_ = time;
  waiting_ = true;
  cause_ = cause;
  wait_site_ = site;
  const holdup_op op = sites_.op(site);
  switch (cause.kind) {
    case Cause::Kind::anything:
      return holdup_wait_at(worker_, time, op);
    case Cause::Kind::worker:
      holdup_wait_on_at(worker_, time, op, cause.peer);
      if (cause.seq != 0) holdup_awaits_at(worker_, time, cause.peer, cause.ch, cause.seq);
      return;
    case Cause::Kind::group:
      return holdup_wait_group_at(worker_, time, op, cause.peer, cause.seq);
  }
}

void Activity::run(Nanos time, Site site) {
  if (!follows_thread()) return;
  holdup_run_at(worker_, time, sites_.op(site), 0);
  running_site_ = site;
  tested_.clear();
  wake(time);
}

bool Activity::has_tested(const void* place) const {
  constexpr std::size_t kMostPlaces = 256;  // a program may never use one again
  return tested_.size() >= kMostPlaces || std::ranges::count(tested_, place) > 0;
}

void Activity::note_tested(const void* place) {
  if (follows_thread()) tested_.push_back(place);
}

void Activity::wake(Nanos time) {
  if (waiting_) waited_ += time - waiting_since_;
  waiting_ = false;
}

void Activity::pass(Nanos time, Site site, const Cause& collective) {
  block(time, site, collective);
  block(time, site, {Cause::Kind::group, alone_->group(), alone_->next_collective()});
  run(time, site);
}

void Activity::poll_failed(Nanos entered, Site site, const Cause& cause, const Sought& sought) {
  if (!follows_thread()) return;
  if (!polling_.active()) hidden_work_.loop_began(waited(entered));
  hidden_work_.poll_failed(sought);
  poll_site_ = site;
  // A loop that polls for several things in turn waits for any of them.
  poll_cause_ = polling_.active() ? either(poll_cause_, cause) : cause;
  apply(polling_.failed(entered, now()));
}

void Activity::stop_polling(Nanos entered, const Sought& sought) {
  if (!polling_.active() || !follows_thread()) return;
  apply(polling_.end(entered));
  hidden_work_.loop_ended(entered, waited(entered), sought);
}

void Activity::proceed(Nanos entered) {
  if (!polling_.active()) return;
  stop_polling(entered);
  if (waiting()) run(entered, poll_site_);
}

void Activity::apply(const std::optional<Polling::Stretch>& stretch) {
  if (!stretch) return;
  if (stretch->idle) {
    const bool is_new = !waiting_ || poll_cause_ != cause_;
    block(stretch->since, poll_site_, poll_cause_);
    if (is_new) hidden_work_.wait_began();
    if (is_new && hidden_work_.is_likely(stretch->since)) holdup_lost_at(worker_, stretch->since, 1);
  } else if (waiting_) {
    run(stretch->since, poll_site_);
  }
}

}  // namespace holdup::mpi
