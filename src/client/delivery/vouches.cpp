#include "client/delivery/vouches.hpp"

#include <algorithm>

#include "base/limits.hpp"

namespace holdup::client {

void Vouches::coordinate(Nanos from) {
  coordinating_ = true;
  sure_from_ = from;
}

void Vouches::vouch(WorkerId first, std::uint32_t count, Nanos at, bool adopted) {
  at = std::max(at, acknowledged_until_);  // the clock may have jumped back
  serial_ = serial_ == 0 ? static_cast<std::uint32_t>(random_()) : serial_ + 1;
  standing_[first] = {.first = first, .count = count, .began = at, .serial = serial_, .adopted = adopted};
}

void Vouches::dismiss(WorkerId first, wire::Dismissal dismissal, Nanos at) {
  const auto found = standing_.extract(first);
  if (!found) return;
  wire::Vouch& vouch = dismissed_.emplace_back(found.mapped());
  vouch.dismissal = dismissal;
  vouch.until = std::max({at, vouch.began, acknowledged_until_});
  if (dismissed_.size() <= kMaxWorkers) return;
  const wire::Untracked oldest{dismissed_.front().first, dismissed_.front().began, dismissed_.front().until};
  if (oldest.until >= acknowledged_until_) untracked_ = oldest.with(untracked_.value_or(oldest));
  dismissed_.pop_front();
}

void Vouches::stop_all(Nanos at) {
  while (!standing_.empty()) {
    dismiss(standing_.begin()->first, wire::Dismissal::stopped, at);
    dismissed_.back().released = true;
  }
}

void Vouches::state(wire::Statement& statement) const {
  const Nanos start = window_start(statement.window);
  statement.coordinated = coordinating_ && sure_from_ <= start && statement.kind == wire::Statement::Kind::watermark;
  for (const wire::Vouch& vouch : dismissed_) {
    if (vouch.until >= std::min(start, acknowledged_until_)) statement.vouches.push_back(vouch);
  }
  for (const auto& [first, vouch] : standing_) statement.vouches.push_back(vouch);
  statement.untracked = untracked_;
}

void Vouches::note_acknowledged(WindowId window) {
  acknowledged_until_ = std::max(acknowledged_until_, window_start(window + 1));
  if (untracked_ && untracked_->until < acknowledged_until_) untracked_.reset();
  while (!dismissed_.empty() && dismissed_.front().until + wire::kVouchRemembered < acknowledged_until_) {
    dismissed_.pop_front();
  }
}

// After a pause, even an acknowledged vouch may have a time that is too early, so all that stand move forward.
// Nothing moves back into a window that is acknowledged, or forward past the present.
void Vouches::move_by(Nanos step, Nanos present) {
  const auto step_for = [&](Nanos time) { return std::min(step, std::max<Nanos>(present - time, 0)); };
  const auto move = [this](Nanos& time, Nanos by) {
    if (time != 0) time = std::max(time + by, std::min(time, acknowledged_until_));
  };
  move(sure_from_, step_for(sure_from_));
  if (untracked_) {
    move(untracked_->from, step_for(untracked_->from));
    move(untracked_->until, step_for(untracked_->until));
  }
  const auto shift = [&](wire::Vouch& vouch) {
    if (vouch.is_dismissed() && vouch.until < acknowledged_until_) return;
    for (Nanos* time : {&vouch.began, &vouch.until}) move(*time, step_for(*time));
  };
  for (auto& [first, vouch] : standing_) shift(vouch);
  std::ranges::for_each(dismissed_, shift);
}

}  // namespace holdup::client
