// The courier tells holders of what it does not ship: events that were lost, and workers that have ended.
#include "client/courier_asking.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kMostLate = 2048;  // so that holders take the request's head
constexpr Nanos kTellLateEvery = 100 * kMillisecond;
// A stream that has seemed closed for this many windows is told of ended workers only once in as many.
constexpr WindowId kShutWindows = 10;

}  // namespace

Backlog::Lots::iterator Courier::give_up_as_late(Backlog::Lots::iterator lot) {
  for (const Parcel& parcel : lot->second.parcels) {
    if (!parcel.settled && parcel.origin == Parcel::Origin::cut) losses_.add_late(parcel.header);
  }
  return backlog_.remove(lot, Fate::refused);
}

void Courier::tell_late() {
  if (losses_.all_told() || stream_ == 0 || loop_.now() < tell_late_at_) return;
  tell_late_at_ = loop_.now() + kTellLateEvery;
  const Losses::News news = losses_.next(kMostLate);
  const bool open = first_slice(news.window) >= open_from_ && directory_.span_of(news.window) != nullptr;
  const SliceId slice = open ? news.segments.front().slice : slice_at(options_.own_clock() + clock_.aim());
  // Any fence hears from one of two holders. They may have fenced the first window that is open.
  const auto heard = [this, news, slice, holders = std::make_shared<int>(0)] {
    if (++*holders != wire::kCopies) return;
    losses_.heard(news, (open_from_ != 0 ? window_of(std::max(open_from_, slice)) : current_window()) + 1);
    if (news.window != 0) tell_late_at_ = 0;  // an outage may have left news of many windows
  };
  tell(slice, {.stream = stream_, .late = news.segments}, heard);
}

void Courier::tell_ended(const std::set<WorkerId>& busy) {
  const WindowId window = window_of(cut_before_);
  const bool shut = shut_since_ && loop_.now() - *shut_since_ >= kShutWindows * kWindowLength;
  if ((shut && window % kShutWindows != 0) || directory_.span_of(window - 1) == nullptr) return;
  wire::Put request{stream_};
  request.ended = {first_slice(window), endings_.vouch_for(first_slice(window), busy), options_.job};
  if (!request.ended.workers.empty()) tell(first_slice(window) - 1, request, [] {});
}

void Courier::tell(SliceId slice, const wire::Put& request, const std::function<void()>& done) {
  const wire::Span* span = directory_.span_of(window_of(slice));
  if (span == nullptr) return;
  for (const wire::Seat& holder : span->holders(stream_, slice)) {
    if (directory_.peer(holder.peer).down) continue;
    ask(holder.peer, request, kPutTimeout,
        [this, done, stream = stream_](const std::optional<wire::Put::Reply>& reply) {
          if (!reply || stream != stream_) return;
          hear_open_from(reply->open_from);
          if (!reply->behind) done();
        });
  }
}

void Courier::hear_open_from(SliceId open_from) {
  open_from_ = std::max(open_from_, open_from);
  shut_since_ = open_from == 0 ? std::optional(shut_since_.value_or(loop_.now())) : std::nullopt;
}

}  // namespace holdup::client
