#include "client/delivery/source.hpp"

#include <algorithm>
#include <ranges>

#include "segment/envelope.hpp"
#include "segment/incarnation.hpp"

namespace holdup::client {
namespace {

using StatementKind = wire::Statement::Kind;
using wire::LifeState;

// An end in doubt may be taken back for 5 s.
constexpr WindowId kRestatedWindows = 6;

Nanos time_of_end(const Blob& final_segment) {
  segment::Segment decoded;
  segment::decode(final_segment.view(), decoded);
  return slice_start(decoded.header.slice) + decoded.events.back().offset_ns;
}

}  // namespace

Source::Source(wire::Statement identity, WindowId first, Vouches& vouches, wire::Deaths& deaths)
    : identity_(std::move(identity)), vouches_(&vouches), deaths_(&deaths), next_(first) {}

void Source::keep_later(Lives& lives, const Life& life) {
  Life& known = lives[life.stated.worker];
  if (life.serial >= known.serial) known = life;
}

void Source::reach_back(WindowId window) {
  if (!any_closed_) next_ = std::min(next_, window);
  identity_.first_window = std::min(identity_.first_window, window);
}

void Source::change(const Life& life, SliceId slice) {
  reach_back(window_of(slice));
  Life changed = life;
  changed.changed_in = slice;
  keep_later(slices_[slice].changes, changed);
  keep_later(latest_, changed);
  limit(latest_);
}

void Source::open(segment::Key key, Nanos began) {
  Life life{{key.worker, LifeState::running, began, began, 0}, ++openings_, key.incarnation, slice_at(began)};
  life.stated.serial = life.serial;
  if (const auto last = latest_.find(key.worker); last != latest_.end())
    life.stated.earlier_windows = std::max<WindowId>(window_at(began) - last->second.stated.first_window(), 0);
  running_[key] = life;
  change(life, life.cut_to);
}

void Source::add(const Blob& segment) {
  const segment::Header header = segment::peek(segment.view());
  // A relay's note may be all that a source has. It must name some life, and this one outranks none.
  if (latest_.empty()) change({{header.key.worker, LifeState::failed}}, header.slice);
  reach_back(window_of(header.slice));
  slices_[header.slice].segments.push_back(header.key);
  ++unsettled_[window_of(header.slice)];
  const auto life = running_.find(header.key);
  if (life == running_.end()) return;
  life->second.cut_to = header.slice + 1;
  if (header.final) finish(header.key, LifeState::ended, time_of_end(segment));
}

void Source::fail(segment::Key key, Nanos at) {
  const auto life = running_.find(key);
  if (life == running_.end()) return;
  const SliceId open = std::max(life->second.cut_to, first_slice(next_));
  at = std::max(at, life->second.surely_ran_at());
  for (SliceId slice = open; slice <= slice_at(at); ++slice) {
    slices_[slice].segments.push_back(key);
    lossy_.insert(window_of(slice));
  }
  finish(key, LifeState::failed, at);
}

void Source::finish(segment::Key key, LifeState state, Nanos at) {
  Life life = running_.extract(key).mapped();
  life.stated.state = state;
  life.over_at = at;
  life.stated.until = std::max({at, life.stated.began, window_start(next_)});
  change(life, slice_at(life.stated.until));
}

void Source::take_back(wire::Life life, Nanos at) {
  const auto known = latest_.find(life.worker);
  if (known != latest_.end() && known->second.stated.began > life.began) return;
  const bool own = known != latest_.end() && known->second.stated.began == life.began;
  Life failed = own ? known->second : Life{life, ++openings_};
  if (!own) failed.stated.serial = 0;
  failed.stated.state = std::max({failed.stated.state, life.state, LifeState::failed});
  change(failed, slice_at(std::max({at, failed.stated.until, window_start(next_)})));
}

void Source::close(Nanos at) {
  if (closed()) return;
  while (any_running()) fail(running_.begin()->first, at);
  last_ = std::max({window_at(at), next_, slices_.empty() ? 0 : window_of(slices_.rbegin()->first)});
}

void Source::shed(const segment::Header& header) {
  const auto slice = slices_.find(header.slice);
  if (slice != slices_.end() && segment::process_of(header.key.incarnation) == identity_.process)
    slice->second.shed.emplace_back(header.key, header.events);
}

void Source::settle(const segment::Header& header, bool acknowledged) {
  const WindowId window = window_of(header.slice);
  if (segment::is_envelope(header.key)) {
    const auto watermark = watermarks_.find(window);
    if (watermark == watermarks_.end() || watermark->second != header.key) return;
    watermarks_.erase(watermark);
    if (acknowledged) {
      lossy_.erase(lossy_.begin(), lossy_.upper_bound(window));
      vouches_->note_acknowledged(window);
      std::erase_if(*deaths_, [window](const auto& death) { return window_at(death.second) <= window; });
      forget_lives(window - kRestatedWindows);
    } else {
      give_up(window);
    }
    return;
  }
  const auto count = unsettled_.find(window);
  if (segment::process_of(header.key.incarnation) != identity_.process || count == unsettled_.end()) return;
  if (--count->second == 0) unsettled_.erase(count);
  if (!acknowledged) lossy_.insert(window);
}

std::optional<WindowId> Source::oldest_unsettled(WindowId from) const {
  const auto oldest = unsettled_.lower_bound(from);
  return oldest == unsettled_.end() ? std::nullopt : std::optional(oldest->first);
}

wire::Statement Source::statement(StatementKind kind, WindowId window) const {
  wire::Statement made = identity_;
  made.kind = kind;
  made.window = window;
  made.unacknowledged_from =
      std::min({window, lossy_.empty() ? window : *lossy_.begin(), oldest_unsettled(0).value_or(window)});
  if (kind == StatementKind::hello) return made;
  made.segments = recorded_in(window);
  vouches_->state(made);
  made.deaths = *deaths_;
  return made;
}

std::vector<wire::Recorded> Source::recorded_in(WindowId window) const {
  const SliceId first = first_slice(window), end = first_slice(window + 1);
  std::map<segment::Key, wire::Recorded> by_key;
  const auto bit = [&](SliceId slice) {
    return static_cast<std::uint16_t>(1U << static_cast<unsigned>(slice - first));
  };
  const auto name = [&](segment::Key key, SliceId slice) {
    by_key.try_emplace(key, key.worker, key.incarnation).first->second.slices |= bit(slice);
  };
  for (const auto& [slice, contents] : std::ranges::subrange(slices_.lower_bound(first), slices_.lower_bound(end))) {
    for (const segment::Key key : contents.segments) name(key, slice);
    for (const auto& [key, events] : contents.shed) {
      const auto own = by_key.find(key);
      if (own == by_key.end()) continue;
      own->second.shed |= bit(slice);
      own->second.shed_events += events;
    }
  }
  for (const auto& [key, life] : running_) {
    for (SliceId slice = std::max(life.cut_to, first); slice < end; ++slice) name(key, slice);
  }
  std::vector<wire::Recorded> recorded;
  recorded.reserve(by_key.size());
  for (const auto& [key, each] : by_key) recorded.push_back(each);
  return recorded;
}

void Source::forget_lives(WindowId changed_before) {
  if (!identity_.launch.is_elastic()) return;
  for (auto each = folded_.begin(); each != folded_.end() && folded_.size() > 1;) {
    const auto& [worker, life] = *each;
    if (life.stated.state == LifeState::running || window_of(life.changed_in) >= changed_before) {
      ++each;
      continue;
    }
    const auto latest = latest_.find(worker);
    if (latest != latest_.end() && latest->second.changed_in == life.changed_in) latest_.erase(latest);
    each = folded_.erase(each);
  }
}

// Lives pile up while nothing is acknowledged. The windows of those that go are listed, or missed, under the others.
void Source::limit(Lives& lives) {
  if (lives.size() <= wire::kMaxStatedLives) return;
  std::vector<std::pair<SliceId, WorkerId>> over;
  for (const auto& [worker, life] : lives) {
    if (life.stated.state != LifeState::running) over.emplace_back(life.changed_in, worker);
  }
  std::ranges::sort(over);
  over.resize((over.size() + 1) / 2);
  for (const auto& [slice, worker] : over) lives.erase(worker);
}

void Source::fold_next_window() {
  const auto is_stalled = [this](const auto& life) { return window_of(life.second.cut_to) <= next_; };
  if (std::ranges::any_of(running_, is_stalled)) lossy_.insert(next_);
  any_closed_ = true;
  ++next_;
  for (; !slices_.empty() && slices_.begin()->first < first_slice(next_); slices_.erase(slices_.begin())) {
    for (const auto& [worker, life] : slices_.begin()->second.changes) keep_later(folded_, life);
  }
  limit(folded_);
}

wire::Statement Source::fold_into_watermark() {
  wire::Statement watermark = statement(StatementKind::watermark, next_);
  fold_next_window();
  for (const auto& [worker, life] : folded_) {
    watermark.lives.push_back(life.stated);
    if (life.stated.state == LifeState::running) watermark.lives.back().until = window_start(next_);
  }
  return watermark;
}

bool Source::may_preview(WindowId window) const {
  const auto is_stalled = [window](const auto& life) { return window_of(life.second.cut_to) <= window; };
  return registered() && window < window_of(cut_before_) && (!last_ || window < *last_) &&
         std::ranges::none_of(running_, is_stalled);
}

std::optional<Blob> Source::preview_window() {
  constexpr WindowId kOverdue = 2, kMostAhead = 8;
  const WindowId window = std::max(next_, previewed_before_);
  if (window + kOverdue >= window_of(cut_before_) || window >= next_ + kMostAhead || !may_preview(window))
    return std::nullopt;
  previewed_before_ = window + 1;
  return preview(window);
}

std::optional<Blob> Source::preview_present(WindowId from) {
  const WindowId window = std::max({next_, from, present_previewed_before_});
  if (unsettled_.contains(window) || !may_preview(window)) return std::nullopt;
  present_previewed_before_ = window + 1;
  return preview(window);
}

Blob Source::preview(WindowId window) const {
  Source ahead = *this;
  while (ahead.next_ < window) ahead.fold_next_window();
  wire::Statement watermark = ahead.fold_into_watermark();
  watermark.provisional = true;
  return segment::enclose(window, pack(watermark));
}

Blob Source::close_window() {
  const wire::Statement watermark = fold_into_watermark();
  Blob envelope = segment::enclose(watermark.window, pack(watermark));
  watermarks_[watermark.window] = segment::peek(envelope.view()).key;
  return envelope;
}

void Source::give_up(WindowId window) {
  given_up_ = std::max(given_up_, window);
  if (lossy_.contains(window)) untold_from_ = std::min(window, untold_from_.value_or(window));
}

void Source::skip_window() {
  give_up(next_);
  fold_next_window();
}

bool Source::goodbye_is_due(WindowId open_from) const {
  const bool owes_hello = untold_from_ && given_up_ >= std::max(open_from, resumed_with_.value_or(0));
  return last_ == next_ && !oldest_unsettled(open_from) && !owes_hello;
}

bool Source::has_news(WindowId open_from) const {
  return !departed_ && (!registered() || forgotten_ || given_up_ >= *resumed_with_ || goodbye_is_due(open_from));
}

wire::Statement Source::news(WindowId open_from, WindowId present) {
  const WindowId oldest = watermarks_.empty() ? next_ : std::min(next_, watermarks_.begin()->first);
  const WindowId first = std::min(oldest, std::max(untold_from_.value_or(oldest), open_from));
  wire::Statement made =
      goodbye_is_due(open_from) ? statement(StatementKind::goodbye, next_) : statement(StatementKind::hello, first);
  made.resumes_with = oldest;
  made.deadline = deadline_ = std::max(deadline_, std::max({present, oldest, made.window}) + wire::kHelloWindows);
  for (const auto& [worker, life] : latest_) {
    made.lives.push_back(life.stated);
    const auto running = running_.find({worker, life.incarnation});
    if (running != running_.end()) made.lives.back().until = running->second.surely_ran_at();
  }
  return made;
}

void Source::note_filed(const wire::Statement& statement, WindowId window) {
  resumed_with_ = std::max({window, statement.resumes_with, resumed_with_.value_or(window)});
  if (given_up_ < *resumed_with_) untold_from_.reset();
  if (untold_from_) untold_from_ = std::max(*untold_from_, *resumed_with_);
  forgotten_ = false;
  departed_ |= statement.kind == StatementKind::goodbye;
  lossy_.erase(lossy_.begin(), lossy_.lower_bound(statement.window));
}

// After a jump back, an end or a close is held in the next window, which is then ahead of the clock. Another jump
// moves it only if the clock then passes it, so that it still follows all that came before.
std::function<SliceId(SliceId)> Source::mover(SliceId slices) const {
  const bool is_ahead = cut_before_ != 0 && window_of(cut_before_) < next_;
  const auto held = slices_.lower_bound(first_slice(next_));
  const SliceId reached = std::max(cut_before_, held == slices_.begin() ? 0 : std::prev(held)->first);
  return [=, held_from = first_slice(next_)](SliceId slice) {
    return is_ahead && slice >= held_from ? std::max(slice, reached + slices) : slice + slices;
  };
}

// What was folded may have been stated, and then keeps its times. The windows that a jump forward passes over get no
// watermark, since the events that were dropped may belong to any of them.
void Source::move_by(SliceId slices, WindowId sent_before) {
  const std::function<SliceId(SliceId)> moved_slice = mover(slices);
  const auto move = [&](Life& life) {
    life.changed_in = moved_slice(life.changed_in);
    if (life.incarnation == 0) return;
    const SliceId last = slice_at(life.stated.until);
    const bool was_held = moved_slice(last) != last + slices;
    life.stated.began += slices * kSliceLength;
    life.over_at += slices * kSliceLength;
    life.stated.until = was_held ? std::max({life.stated.until, life.stated.began, life.over_at})
                                 : life.stated.until + slices * kSliceLength;
    life.cut_to += slices;
  };
  const auto moved = [slices](WindowId window) { return window_of(first_slice(window) + slices); };
  for (auto& [key, life] : running_) move(life);
  for (auto& [worker, life] : folded_) {
    if (!registered()) move(life);
  }
  latest_ = folded_;
  for (auto& [slice, contents] : std::exchange(slices_, {})) {
    Slice& place = slices_[moved_slice(slice)];
    std::ranges::copy(contents.segments, std::back_inserter(place.segments));
    std::ranges::copy(contents.shed, std::back_inserter(place.shed));
    for (auto& [worker, life] : contents.changes) {
      move(life);
      keep_later(latest_, life);
      keep_later(place.changes, life);
    }
  }
  if (!lossy_.empty()) {
    const WindowId oldest = *lossy_.begin();
    lossy_ = {registered() ? std::min(oldest, moved(oldest)) : moved(oldest)};
  }
  unsettled_.clear();
  watermarks_.clear();
  // A jump back may have left the next window ahead of the clock, and a jump forward makes that up first.
  const WindowId on_time = cut_before_ == 0 ? next_ : std::min(next_, window_of(cut_before_));
  const WindowId moved_next = slices > 0 ? std::max(next_, moved(on_time)) : moved(next_);
  next_ =
      any_closed_ || slices_.empty()
          ? std::max(moved_next, std::min(std::max({next_, previewed_before_, present_previewed_before_}), sent_before))
          : window_of(slices_.begin()->first);
  cut_before_ = cut_before_ == 0 ? 0 : cut_before_ + slices;
  if (last_) {
    last_ = std::max(
        {window_of(moved_slice(first_slice(*last_))), next_, slices_.empty() ? 0 : window_of(slices_.rbegin()->first)});
  }
  if (WindowId& first = identity_.first_window; first != 0) first = std::min(first, moved(first));
  untold_from_ = untold_from_ && !registered() ? std::optional(moved(*untold_from_)) : std::nullopt;
  given_up_ = untold_from_ ? next_ - 1 : -1;
  forgotten_ = true;
  if (registered()) resumed_with_ = 0;
}

void Source::recount(const segment::Header& header) {
  if (segment::process_of(header.key.incarnation) == identity_.process) ++unsettled_[window_of(header.slice)];
}

std::optional<wire::Life> Source::life(segment::Key key) const {
  const auto life = latest_.find(key.worker);
  if (life == latest_.end() || life->second.incarnation != key.incarnation) return std::nullopt;
  return life->second.stated;
}

}  // namespace holdup::client
