#include "segment/event_codec.hpp"

#include <utility>

#include "segment/column.hpp"

namespace holdup::segment {
namespace {

constexpr std::size_t kKinds = static_cast<std::size_t>(Kind::end) + 1;
constexpr std::size_t kGroupsPerKind = 16;
constexpr std::size_t kMaxGroups = kKinds * kGroupsPerKind;
constexpr unsigned kMaxShift = 26;
constexpr unsigned kMaxLinkBits = 14;

constexpr bool has_label(Kind kind) { return kind <= Kind::recv; }
constexpr bool has_peer(Kind kind) { return kind >= Kind::wait_on && kind <= Kind::recv; }
constexpr bool has_seq(Kind kind) { return kind >= Kind::wait_group && kind <= Kind::recv; }
constexpr bool has_count(Kind kind) { return kind == Kind::run || kind == Kind::records || kind == Kind::lost; }

// The table of links is cleared for each group, so its size must follow the group's.
unsigned most_link_bits(std::size_t count) { return std::min<unsigned>(kMaxLinkBits, std::bit_width(count) + 3); }

// Working memory that a thread keeps from one segment to the next.
struct Scratch {
  std::vector<Event> grouped;  // whose offset_ns is the time to the next event
  std::vector<std::uint8_t> groups;
  std::vector<std::uint64_t> latest_seqs;  // by link

  static Scratch& get(std::size_t events) {
    thread_local Scratch scratch;
    if (scratch.grouped.size() < events) {
      scratch.grouped.resize(events);
      scratch.groups.resize(events);
    }
    return scratch;
  }
};

// Replaces each seq with its step, and writes what the reader needs to undo that.
void write_seqs_as_steps(Writer& out, std::span<Event> group, Scratch& scratch) {
  std::uint64_t least = UINT64_MAX, previous = 0;
  std::uint32_t peers = 0;
  bool rising = true;
  for (const Event& event : group) {
    rising &= event.value >= std::exchange(previous, event.value);
    least = std::min(least, event.value);
    peers |= event.peer;
  }
  // A sender that numbers all its messages with one counter is best taken as having one link.
  const unsigned link_bits = rising ? 0 : std::min<unsigned>(std::bit_width(peers), most_link_bits(group.size()));
  out.number(link_bits);
  out.number(least);
  scratch.latest_seqs.assign(std::size_t{1} << link_bits, least - 1);
  std::uint64_t* const latest = scratch.latest_seqs.data();
  const std::uint64_t mask = detail::mask_of(link_bits);
  for (Event& event : group)
    event.value = zigzag(event.value - std::exchange(latest[event.peer & mask], event.value) - 1);
}

void write_group(Writer& out, std::span<Event> group, Scratch& scratch) {
  const Event* const events = group.data();
  const Kind kind = events->kind;
  out.number(static_cast<std::uint8_t>(kind));
  out.number(group.size());
  write_column(out, group.size(), [=](std::size_t i) { return events[i].offset_ns; });
  if (has_label(kind)) write_column(out, group.size(), [=](std::size_t i) { return events[i].label; });
  if (has_peer(kind)) write_column(out, group.size(), [=](std::size_t i) { return events[i].peer; });
  if (has_seq(kind)) write_seqs_as_steps(out, group, scratch);
  if (has_seq(kind) || has_count(kind)) write_column(out, group.size(), [=](std::size_t i) { return events[i].value; });
}

void read_seqs(Reader& in, std::span<Event> group, Scratch& scratch) {
  const auto link_bits = static_cast<unsigned>(in.number(most_link_bits(group.size())));
  scratch.latest_seqs.assign(std::size_t{1} << link_bits, in.number() - 1);
  Column(in, group.size())
      .read(group.size(), [events = group.data(), latest = scratch.latest_seqs.data(),
                           mask = detail::mask_of(link_bits)](std::size_t i, std::uint64_t step) {
        events[i].value = latest[events[i].peer & mask] += unzigzag(step) + 1;
      });
}

void read_group(Reader& in, Kind kind, std::span<Event> group, std::size_t ops, Scratch& scratch) {
  const std::size_t count = group.size();
  Event* const events = group.data();
  const Column gaps(in, count);
  const Column labels = has_label(kind) ? Column(in, count) : Column();
  const Column peers = has_peer(kind) ? Column(in, count) : Column();
  const auto label = static_cast<std::uint32_t>(labels.least());
  gaps.read(count, [=](std::size_t i, std::uint64_t gap) {
    events[i] = {static_cast<std::uint32_t>(gap), kind, label};
  });
  std::uint32_t largest_label = label;
  if (!labels.constant()) {
    labels.read(count, [&](std::size_t i, std::uint64_t value) {
      largest_label = std::max(largest_label, events[i].label = value);
    });
  }
  require(!names_op(kind) || largest_label < ops, "an event names an operator that is not listed");
  if (has_peer(kind)) peers.read(count, [=](std::size_t i, std::uint64_t peer) { events[i].peer = peer; });
  if (has_seq(kind)) read_seqs(in, group, scratch);
  if (has_count(kind))
    Column(in, count).read(count, [=](std::size_t i, std::uint64_t value) { events[i].value = value; });
}

}  // namespace

std::uint32_t write_events(Writer& out, std::span<const Event> events) {
  const std::size_t count = events.size();
  Scratch& scratch = Scratch::get(count);
  std::uint8_t* const groups = scratch.groups.data();
  Event* const grouped = scratch.grouped.data();

  std::array<std::uint32_t, kMaxGroups> sizes{};
  std::uint32_t offset_bits = 1U << kMaxShift;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t slot =
        static_cast<std::size_t>(events[i].kind) * kGroupsPerKind + events[i].label % kGroupsPerKind;
    offset_bits |= events[i].offset_ns;
    ++sizes[slot];
    groups[i] = slot;
  }
  const int shift = std::countr_zero(offset_bits);

  // Numbering the largest groups first lets the column of groups give the rare ones more bits.
  std::array<std::uint8_t, kMaxGroups> slots, numbers;
  std::size_t used = 0;
  for (std::size_t slot = 0; slot < kMaxGroups; ++slot) {
    if (sizes[slot] > 0) slots[used++] = slot;
  }
  std::sort(slots.begin(), slots.begin() + used,
            [&](int a, int b) { return std::pair(sizes[b], a) < std::pair(sizes[a], b); });
  std::array<Event*, kMaxGroups> next;
  for (std::size_t number = 0, start = 0; number < used; start += sizes[slots[number++]]) {
    numbers[slots[number]] = number;
    next[slots[number]] = grouped + start;
  }
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t slot = groups[i];
    Event& copy = *next[slot]++ = events[i];
    copy.offset_ns = (events[std::min(i + 1, count - 1)].offset_ns - events[i].offset_ns) >> shift;
    groups[i] = numbers[slot];
  }

  out.number(shift);
  out.number(events.front().offset_ns >> shift);
  out.number(used);
  std::uint32_t counted = 0;
  for (const std::uint8_t slot : std::span(slots).first(used)) {
    const std::span group(next[slot] - sizes[slot], sizes[slot]);
    counted += is_counted(group.front().kind) ? group.size() : 0;
    write_group(out, group, scratch);
  }
  write_column(out, count, [=](std::size_t i) { return groups[i]; });
  return counted;
}

std::uint32_t read_events(Reader& in, std::span<Event> events, std::size_t ops) {
  const std::size_t count = events.size();
  Scratch& scratch = Scratch::get(count);
  const auto shift = static_cast<unsigned>(in.number(kMaxShift));
  std::uint64_t time = in.number(kSliceLength);
  const std::size_t used = in.number(kMaxGroups);

  std::array<std::uint32_t, UINT8_MAX + 1> next{}, ends{};
  std::uint32_t placed = 0, counted = 0, endings = 0;
  for (std::size_t number = 0; number < used; ++number) {
    const auto kind = static_cast<Kind>(in.number(kKinds - 1));
    const auto size = static_cast<std::uint32_t>(in.number(count - placed));
    require(size > 0, "a group is empty");
    read_group(in, kind, std::span(scratch.grouped).subspan(placed, size), ops, scratch);
    next[number] = placed;
    ends[number] = placed += size;
    counted += is_counted(kind) ? size : 0;
    endings += kind == Kind::end ? size : 0;
  }

  const Event* const grouped = scratch.grouped.data();
  Event* const out = events.data();
  Column(in, count).read(count, [&, last = count - 1](std::size_t i, std::uint64_t number) {
    const Event& event = grouped[std::min<std::size_t>(next[number & UINT8_MAX]++, last)];
    const std::uint32_t gap = event.offset_ns;
    out[i] = event;
    out[i].offset_ns = time << shift;
    time += gap;
  });
  require(next == ends, "its groups do not add up");
  require(time <= static_cast<std::uint64_t>(kSliceLength - 1) >> shift, "an event lies outside the slice");
  require(endings == (events.back().kind == Kind::end), "there are events after the end");
  return counted;
}

}  // namespace holdup::segment
