#include "segment/event_codec.hpp"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "segment/column.hpp"

namespace holdup::segment {
namespace {

constexpr unsigned kMaxLinkBits = 14;

constexpr bool has_label(Kind kind) { return kind <= Kind::recv; }
constexpr bool has_peer(Kind kind) { return kind >= Kind::wait_on && kind <= Kind::recv; }
constexpr bool has_seq(Kind kind) { return kind >= Kind::wait_group && kind <= Kind::recv; }
constexpr bool has_value(Kind kind) {
  return has_seq(kind) || kind == Kind::run || kind == Kind::records || kind == Kind::lost;
}

// The table of links is cleared for each group, so its size must follow the group's.
unsigned most_link_bits(std::size_t count) { return std::min<unsigned>(kMaxLinkBits, std::bit_width(count) + 3); }

// The latest seq on each link of a group, found by the low bits of the peer.
class Links {
 public:
  Links(unsigned bits, std::uint64_t least_seq) : mask_((1U << bits) - 1) {
    thread_local std::vector<std::uint64_t> table;
    table.assign(mask_ + 1, least_seq - 1);
    latest_ = table.data();
  }
  std::uint64_t& operator[](std::uint32_t peer) const { return latest_[peer & mask_]; }

 private:
  std::uint32_t mask_;
  std::uint64_t* latest_;
};

// Replaces each seq with its step, and writes what the reader needs to undo that.
void seqs_to_steps(Writer& out, const Fields group) {
  // A sender that numbers all its messages with one counter is best taken as having one link.
  const bool rising = std::ranges::is_sorted(group.values);
  const unsigned peer_bits = std::bit_width(column_range<std::uint32_t>(group.peers).second);
  const unsigned link_bits = rising ? 0 : std::min(peer_bits, most_link_bits(group.values.size()));
  const std::uint64_t least = column_range<std::uint64_t>(group.values).first;
  out.number(link_bits);
  out.number(least);
  const Links links(link_bits, least);
#pragma GCC unroll 4
  for (std::size_t i = 0; i < group.values.size(); ++i)
    group.values[i] -= std::exchange(links[group.peers[i]], group.values[i]);
  for (std::uint64_t& step : group.values) step = zigzag(step - 1);
}

void write_group(Writer& out, Kind kind, const Fields& group) {
  out.number(static_cast<std::uint8_t>(kind));
  out.number(group.gaps.size());
  write_column<std::uint32_t>(out, group.gaps);
  if (has_label(kind)) write_column<std::uint32_t>(out, group.labels);
  if (has_peer(kind)) write_column<std::uint32_t>(out, group.peers);
  if (has_seq(kind)) with_best_instructions([&] { seqs_to_steps(out, group); });
  if (has_value(kind)) write_column<std::uint64_t>(out, group.values);
}

void read_seqs(Reader& in, const Fields group) {
  const auto link_bits = static_cast<unsigned>(in.number(most_link_bits(group.values.size())));
  const Links links(link_bits, in.number());
  read_column(in, group.values);
  for (std::uint64_t& step : group.values) step = unzigzag(step) + 1;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < group.values.size(); ++i) group.values[i] = links[group.peers[i]] += group.values[i];
}

void read_group(Reader& in, Kind kind, const Fields& group, std::size_t ops) {
  const auto read_if = [&](bool stored, auto numbers) {
    stored ? read_column(in, numbers) : std::fill(numbers.begin(), numbers.end(), 0);
  };
  read_column(in, group.gaps);
  read_if(has_label(kind), group.labels);
  read_if(has_peer(kind), group.peers);
  has_seq(kind) ? read_seqs(in, group) : read_if(has_value(kind), group.values);
  require(!names_op(kind) || column_range<std::uint32_t>(group.labels).second < ops,
          "an event names an operator that is not listed");
}

// With a byte for each event, a vector counts 64 of them at once.
bool groups_add_up(const EventColumns& events) {
  constexpr std::size_t kLanes = 64, kRows = 64;
  std::array<std::uint32_t, kMaxGroups> sizes{};
  alignas(kLanes) std::array<std::uint8_t, kRows * kLanes> numbers;
  for (std::span<const std::uint32_t> rest = events.order; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), numbers.size()), rows = (count + kLanes - 1) / kLanes;
    std::fill_n(&numbers[(rows - 1) * kLanes], kLanes, UINT8_MAX);
    std::copy_n(rest.begin(), count, numbers.begin());
    rest = rest.subspan(count);
    for (std::size_t group = 0; group < events.groups.size(); ++group) {
      std::array<std::uint8_t, kLanes> counts{};
#pragma GCC unroll 4
      for (std::size_t row = 0; row < rows; ++row) {
        for (std::size_t lane = 0; lane < kLanes; ++lane)
          counts[lane] += numbers[row * kLanes + lane] == static_cast<std::uint8_t>(group) ? 1 : 0;
      }
      sizes[group] += std::accumulate(counts.begin(), counts.end(), 0U);
    }
  }
  return std::ranges::equal(events.groups, std::span(sizes).first(events.groups.size()), {},
                            &EventColumns::Group::size);
}

void check_order(const EventColumns& events) {
  require(column_range<std::uint32_t>(events.order).second < events.groups.size(), "an event is in no group");
  require(groups_add_up(events), "its groups do not add up");
  const std::uint64_t last_time =
      std::accumulate(events.fields.gaps.begin(), events.fields.gaps.end(), std::uint64_t{events.first_time});
  require(last_time <= static_cast<std::uint64_t>(kSliceLength - 1) >> events.shift, "an event lies outside the slice");
  const bool ends = events.groups[events.order.back()].kind == Kind::end;
  require(events.count(is_end) == ends, "there are events after the end");
}

}  // namespace

void write_events(Writer& out, const EventColumns& events) {
  out.number(events.shift);
  out.number(events.first_time);
  out.number(events.groups.size());
  for (const auto& [kind, first, size] : events.groups) write_group(out, kind, events.fields.part(first, size));
  write_column<std::uint32_t>(out, events.order);
}

EventColumns read_events(Reader& in, std::size_t count, std::size_t ops) {
  EventColumns events(count);
  if (count == 0) return events;
  events.shift = static_cast<unsigned>(in.number(kMaxShift));
  events.first_time = static_cast<std::uint32_t>(in.number(kSliceLength));
  std::uint32_t placed = 0;
  for (std::size_t left = in.number(kMaxGroups); left > 0; --left) {
    const auto kind = static_cast<Kind>(in.number(kKinds - 1));
    const auto size = static_cast<std::uint32_t>(in.number(count - placed));
    require(size > 0, "a group is empty");
    with_best_instructions([&] { read_group(in, kind, events.fields.part(placed, size), ops); });
    events.add_group({kind, std::exchange(placed, placed + size), size});
  }
  read_column(in, events.order);
  with_best_instructions([&] { check_order(events); });
  return events;
}

}  // namespace holdup::segment
