#include "client/losses.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kMostKept = 65536;
constexpr WindowId kPlannedAhead = 2;  // at most
// What stands for the window in the places of a worker's late segments. Its latest life may still be running, and so
// is kept apart.
constexpr WindowId kLatestLife = 0, kEarlierLives = 1;

wire::Late late_of(const segment::Header& header) {
  return {header.key.worker, header.key.incarnation, header.slice, header.final};
}

}  // namespace

void Losses::add(Place place, const wire::Late& late) {
  const auto [known, fresh] = untold_.try_emplace(place, late);
  if (fresh) return;
  if (place.first != kLatestLife || known->second.incarnation == late.incarnation) return known->second.add(late);
  const wire::Late earlier = late.slice < known->second.slice ? late : std::exchange(known->second, late);
  untold_.try_emplace({kEarlierLives, late.worker}, earlier).first->second.add(earlier);
}

void Losses::add_late(const segment::Header& header) { add({kLatestLife, header.key.worker}, late_of(header)); }

void Losses::note_acknowledged(const segment::Header& header) {
  if (shut_out_since(header) < header.slice) shut_out_.erase(header.key.worker);
  auto& [life, since] = known_[header.key.worker];
  if (header.events == 0 || life == header.key.incarnation || header.slice < since) return;
  life = header.key.incarnation;
  since = header.slice;
}

bool Losses::is_of_known_life(const segment::Header& header) const {
  const auto known = known_.find(header.key.worker);
  return known != known_.end() && known->second.first == header.key.incarnation && known->second.second <= header.slice;
}

void Losses::add_unsealed(const segment::Header& header) {
  if (!is_of_known_life(header)) add_refused(header);
}

void Losses::add_refused(const segment::Header& header) {
  add({window_of(header.slice), header.key.worker}, late_of(header));
  if (untold_.size() <= kMostKept) return;
  const auto oldest = untold_.extract(untold_.lower_bound({kEarlierLives + 1, 0}));
  add({kEarlierLives, oldest.key().second}, oldest.mapped());
}

void Losses::add_shut_out(const segment::Header& header) {
  if (header.events == 0 && !header.final) return;
  shut_out_[header.key.worker] = {header.key.incarnation, shut_out_since(header)};
  const WindowId window = window_of(header.slice);
  if (told_.size() < kMostKept) told_.insert({window, {{window, header.key.worker}, late_of(header)}});
}

SliceId Losses::shut_out_since(const segment::Header& header) const {
  const auto life = shut_out_.find(header.key.worker);
  const bool same = life != shut_out_.end() && life->second.first == header.key.incarnation;
  return same ? std::min(life->second.second, header.slice) : header.slice;
}

void Losses::move_by(SliceId slices) {
  for (auto [place, late] : std::exchange(untold_, {})) {
    late.slice += slices;
    add(place.first > kEarlierLives ? Place{window_of(late.slice), late.worker} : place, late);
  }
}

void Losses::add_workers_to(std::set<WorkerId>& workers) const {
  for (const auto& [place, late] : untold_) workers.insert(late.worker);
}

Losses::News Losses::next(std::size_t most) const {
  News news{untold_.begin()->first.first};
  for (const auto& [place, late] : untold_) {
    if (place.first != news.window || news.segments.size() == most) break;
    news.segments.push_back(late);
  }
  return news;
}

void Losses::heard(const News& news, WindowId due) {
  for (const wire::Late& late : news.segments) {
    const auto known = untold_.find({news.window, late.worker});
    if (known == untold_.end() || known->second != late) continue;
    if (told_.size() < kMostKept) told_.emplace(due, *known);
    untold_.erase(known);
  }
}

void Losses::forget_sealed(WindowId open_window, WindowId now, const wire::Span& span) {
  if (span.first <= planned_by_then_) return;
  told_.erase(told_.begin(), told_.lower_bound(std::exchange(sealed_before_, open_window)));
  planned_by_then_ = now + kPlannedAhead;
}

void Losses::tell_again() {
  sealed_before_ = 0;
  for (const auto& [due, entry] : std::exchange(told_, {})) add(entry.first, entry.second);
}

}  // namespace holdup::client
