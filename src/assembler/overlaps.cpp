#include "assembler/overlaps.hpp"

namespace holdup::assembler {

std::uint16_t Overlaps::slice_with(Nanos time) const {
  const bool inside = time >= start_ && time - start_ < kWindowLength;
  return inside ? static_cast<std::uint16_t>(1U << static_cast<unsigned>((time - start_) / kSliceLength)) : 0;
}

void Overlaps::add(segment::Key key, const Claim& claim) {
  const std::uint16_t slices = claim.delivered.slices;
  const auto first = static_cast<std::uint16_t>(slices & -slices);
  Course course{{claim.began, claim.source}, slices, claim.delivered.ends};
  std::uint16_t begins = first;
  if (const auto& life = claim.latest) {
    if (life->began < start_) begins = 0;
    if (life->state != wire::LifeState::running) course.stops |= slice_with(life->until);
    if (slice_with(life->began) == first && slice_with(life->began + wire::kClockError) != first) course.barely = first;
  }
  courses_[key] = course;
  Hold& hold = holds_[key.worker][course.age];
  hold.goes_on |= slices & ~course.stops & ~course.barely;
  hold.throughout |= slices & ~course.stops & ~begins;
}

std::uint16_t Overlaps::contested(segment::Key key) const {
  const auto found = courses_.find(key);
  if (found == courses_.end()) return 0;
  const Course& own = found->second;
  std::uint16_t taken = 0;
  for (const auto& [age, hold] : holds_.at(key.worker)) {
    if (age >= own.age) break;
    taken |= hold.throughout | (hold.goes_on & ~own.stops);
  }
  return own.slices & taken;
}

std::uint16_t Overlaps::displaced(segment::Key key) const {
  const auto found = courses_.find(key);
  return found == courses_.end() ? 0 : contested(key) & ~found->second.barely;
}

bool Overlaps::is_run_throughout(WorkerId worker, wire::SourceId except) const {
  const auto found = holds_.find(worker);
  if (found == holds_.end()) return false;
  std::uint16_t slices = 0;
  for (const auto& [age, hold] : found->second) {
    if (age.second != except) slices |= hold.goes_on;
  }
  return slices == wire::Recorded::kEverySlice;
}

}  // namespace holdup::assembler
