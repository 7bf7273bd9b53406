#include "segment/event_codec.hpp"

#include <algorithm>
#include <utility>

#include "segment/column.hpp"

namespace holdup::segment {
namespace {

constexpr std::size_t kKinds = static_cast<std::size_t>(Kind::end) + 1;
constexpr std::size_t kGroupsPerKind = 16;
constexpr std::size_t kMaxGroups = kKinds * kGroupsPerKind;
constexpr std::size_t kReadAhead = 96;  // a shipper's events have left the cache by the time that they are cut
constexpr unsigned kMaxShift = 26;
constexpr unsigned kMaxLinkBits = 14;

constexpr bool has_label(Kind kind) { return kind <= Kind::recv; }
constexpr bool has_peer(Kind kind) { return kind >= Kind::wait_on && kind <= Kind::recv; }
constexpr bool has_seq(Kind kind) { return kind >= Kind::wait_group && kind <= Kind::recv; }
constexpr bool has_value(Kind kind) {
  return has_seq(kind) || kind == Kind::run || kind == Kind::records || kind == Kind::lost;
}

// The table of links is cleared for each group, so its size must follow the group's.
unsigned most_link_bits(std::size_t count) { return std::min<unsigned>(kMaxLinkBits, std::bit_width(count) + 3); }

// The fields of some events. A gap is the time to the next event of the segment.
struct Fields {
  std::span<std::uint32_t> gaps, labels, peers;
  std::span<std::uint64_t> values;

  Fields part(std::size_t first, std::size_t count) const {
    return {gaps.subspan(first, count), labels.subspan(first, count), peers.subspan(first, count),
            values.subspan(first, count)};
  }
};

// Working memory that a thread keeps from one segment to the next.
struct Scratch {
  Fields grouped;
  std::span<std::uint32_t> groups;  // of the events in time order

  static Scratch get(std::size_t events) {
    thread_local std::vector<std::uint32_t> narrow;
    thread_local std::vector<std::uint64_t> wide;
    if (wide.size() < events) {
      narrow.resize(4 * events);
      wide.resize(events);
    }
    const auto column = [&](std::size_t number) { return std::span(narrow).subspan(number * events, events); };
    return {{column(0), column(1), column(2), std::span(wide).first(events)}, column(3)};
  }
};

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
  for (std::size_t i = 0; i < group.values.size(); ++i) {
    const std::uint64_t seq = group.values[i];
    group.values[i] = zigzag(seq - std::exchange(links[group.peers[i]], seq) - 1);
  }
}

void write_group(Writer& out, Kind kind, const Fields& group) {
  out.number(static_cast<std::uint8_t>(kind));
  out.number(group.gaps.size());
  write_column<std::uint32_t>(out, group.gaps);
  if (has_label(kind)) write_column<std::uint32_t>(out, group.labels);
  if (has_peer(kind)) write_column<std::uint32_t>(out, group.peers);
  if (has_seq(kind)) seqs_to_steps(out, group);
  if (has_value(kind)) write_column<std::uint64_t>(out, group.values);
}

void read_seqs(Reader& in, const Fields group) {
  const auto link_bits = static_cast<unsigned>(in.number(most_link_bits(group.values.size())));
  const Links links(link_bits, in.number());
  read_column(in, group.values);
  for (std::size_t i = 0; i < group.values.size(); ++i) {
    group.values[i] = links[group.peers[i]] += unzigzag(group.values[i]) + 1;
  }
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

std::size_t slot_of(const Event& event) {
  return static_cast<std::size_t>(event.kind) * kGroupsPerKind + event.label % kGroupsPerKind;
}

}  // namespace

std::uint32_t write_events(Writer& out, std::span<const Event> events) {
  const auto [grouped, groups] = Scratch::get(events.size());
  std::array<std::uint32_t, kMaxGroups> sizes{};
  std::uint32_t offset_bits = 1U << kMaxShift;
  for (std::size_t i = 0; i < events.size(); ++i) {
    __builtin_prefetch(&events[std::min(i + kReadAhead, events.size() - 1)]);
    offset_bits |= events[i].offset_ns;
    ++sizes[groups[i] = slot_of(events[i])];
  }
  const int shift = std::countr_zero(offset_bits);

  // Numbering the largest groups first lets the column of groups give the rare ones more bits.
  std::array<std::uint32_t, kMaxGroups> slots, numbers, next;
  std::size_t used = 0;
  for (std::size_t slot = 0; slot < kMaxGroups; ++slot) {
    if (sizes[slot] > 0) slots[used++] = slot;
  }
  std::sort(slots.begin(), slots.begin() + used,
            [&](int a, int b) { return std::pair(sizes[b], a) < std::pair(sizes[a], b); });
  for (std::size_t number = 0, end = 0; number < used; ++number) {
    numbers[slots[number]] = number;
    next[slots[number]] = end += sizes[slots[number]];
  }
  std::uint32_t following = events.back().offset_ns;
  for (std::size_t i = events.size(); i-- > 0;) {
    const Event& event = events[i];
    const std::size_t slot = groups[i], place = --next[slot];
    groups[i] = numbers[slot];
    grouped.gaps[place] = (std::exchange(following, event.offset_ns) - event.offset_ns) >> shift;
    grouped.labels[place] = event.label;
    grouped.peers[place] = event.peer;
    grouped.values[place] = event.value;
  }

  out.number(shift);
  out.number(events.front().offset_ns >> shift);
  out.number(used);
  std::uint32_t counted = 0;
  for (const std::uint32_t slot : std::span(slots).first(used)) {
    const auto kind = static_cast<Kind>(slot / kGroupsPerKind);
    counted += is_counted(kind) ? sizes[slot] : 0;
    write_group(out, kind, grouped.part(next[slot], sizes[slot]));
  }
  write_column<std::uint32_t>(out, groups);
  return counted;
}

std::uint32_t read_events(Reader& in, std::span<Event> events, std::size_t ops) {
  const std::size_t count = events.size();
  const auto [grouped, groups] = Scratch::get(count);
  const auto shift = static_cast<unsigned>(in.number(kMaxShift));
  std::uint64_t time = in.number(kSliceLength);
  const std::size_t used = in.number(kMaxGroups);

  std::array<std::uint32_t, UINT8_MAX + 1> next{}, ends{};
  std::array<Kind, UINT8_MAX + 1> kinds{};
  std::uint32_t placed = 0, counted = 0, endings = 0;
  for (std::size_t number = 0; number < used; ++number) {
    const Kind kind = kinds[number] = static_cast<Kind>(in.number(kKinds - 1));
    const auto size = static_cast<std::uint32_t>(in.number(count - placed));
    require(size > 0, "a group is empty");
    read_group(in, kind, grouped.part(placed, size), ops);
    next[number] = placed;
    ends[number] = placed += size;
    counted += is_counted(kind) ? size : 0;
    endings += kind == Kind::end ? size : 0;
  }

  read_column(in, groups);
  for (std::size_t i = 0; i < count; ++i) {
    const auto number = static_cast<std::uint8_t>(groups[i]);
    const std::size_t place = next[number]++;
    if (place >= count) break;
    Event& event = events[i];
    event.offset_ns = time << shift;
    event.kind = kinds[number];
    event.label = grouped.labels[place];
    event.peer = grouped.peers[place];
    event.value = grouped.values[place];
    time += grouped.gaps[place];
  }
  require(placed == count && next == ends, "its groups do not add up");
  require(time <= static_cast<std::uint64_t>(kSliceLength - 1) >> shift, "an event lies outside the slice");
  require(endings == (events.back().kind == Kind::end), "there are events after the end");
  return counted;
}

}  // namespace holdup::segment
