#include "client/losses.hpp"

namespace holdup::client {
namespace {

constexpr std::size_t kMostUntold = 65536;
// No life has it. One segment cannot stand for several lives, as a holder may have just that one.
constexpr Incarnation kSeveralLives = 0;

wire::Late late_of(const segment::Header& header) {
  return {header.key.worker, header.key.incarnation, header.slice, header.final};
}

}  // namespace

void Losses::add_late(const segment::Header& header) {
  wire::Late& newest = untold_[{0, header.key.worker}];
  if (newest.slice <= header.slice) newest = late_of(header);
}

void Losses::add_unsealed(const segment::Header& header) {
  if (reopened_.contains(header.key.worker)) add_refused(header);
}

void Losses::add_refused(const segment::Header& header) {
  wire::Late& known = untold_.try_emplace({window_of(header.slice), header.key.worker}, late_of(header)).first->second;
  if (known.incarnation != header.key.incarnation) known = {known.worker, kSeveralLives, known.slice, true};
  if (untold_.size() > kMostUntold) untold_.erase(untold_.lower_bound({1, 0}));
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

void Losses::heard(const News& news) {
  for (const wire::Late& late : news.segments) {
    const auto known = untold_.find({news.window, late.worker});
    if (known == untold_.end() || known->second.slice != late.slice) continue;
    if (known->second.incarnation == late.incarnation) untold_.erase(known);
  }
}

}  // namespace holdup::client
