#include "client/endings.hpp"

namespace holdup::client {

void Endings::begin(segment::Key key, segment::Names names) {
  latest_[key.worker] = {key.incarnation, std::move(names)};
  ended_.erase(key.worker);
}

bool Endings::ends_latest_life(const segment::Header& header) const {
  if (!header.final) return false;
  const auto life = latest_.find(header.key.worker);
  return life != latest_.end() && life->second.incarnation == header.key.incarnation;
}

void Endings::submitted(const segment::Header& header) {
  if (ends_latest_life(header)) ended_[header.key.worker] = {.said_in = header.slice};
}

void Endings::accept(const segment::Header& header) {
  if (ends_latest_life(header) && has_ended(header.key.worker)) ended_[header.key.worker].owed = false;
}

void Endings::move_by(SliceId slices) {
  for (auto& [worker, end] : ended_) end = {.said_in = end.said_in + slices, .owed = end.owed};
}

bool Endings::any_owed() const {
  return std::ranges::any_of(ended_, [](const auto& entry) { return entry.second.owed; });
}

std::vector<Blob> Endings::repeat(SliceId slice, const std::set<WorkerId>& busy) {
  std::vector<Blob> segments;
  for (auto& [worker, end] : ended_) {
    if (!end.owed || end.said_in >= slice || busy.contains(worker)) continue;
    end.said_in = slice;
    const Life& life = latest_.at(worker);
    segments.push_back(segment::encode({.header = {slice, {worker, life.incarnation}},
                                        .names = life.names,
                                        .events = {{.kind = segment::Kind::end}}}));
  }
  return segments;
}

std::vector<WorkerId> Endings::vouch_for(SliceId before, const std::set<WorkerId>& busy) {
  std::vector<WorkerId> workers;
  for (auto& [worker, end] : ended_) {
    if (end.vouched_before >= before || busy.contains(worker)) continue;
    end.vouched_before = before;
    workers.push_back(worker);
  }
  return workers;
}

}  // namespace holdup::client
