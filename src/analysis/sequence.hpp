// A worker's events in time order, sorted into sets without a branch.
//
// Which kind of event comes next is close to a coin toss, so a loop that asks each event its kind spends much of its
// time on wrong guesses. Here one short loop restores the order, the worker's state machine then runs on 64 events at
// once, with a bit for each, and every set that it finds can be picked out for a loop of its own.
//
// A *stretch* is a run or a wait. One begins with each run, each wait of any kind and each waking receive.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "analysis/arena.hpp"
#include "segment/event_columns.hpp"

namespace holdup::analysis {

// What an event is, and so what a stretch is that it begins.
enum class Tag : std::uint32_t { run, receive, idle, on, group, gap, ended, send = 8, output, records, nothing = 15 };

constexpr bool is_work(Tag tag) { return tag <= Tag::receive; }

// An event's tag and its place among the segment's fields, in one number.
using Ticket = std::uint32_t;
inline constexpr unsigned kPlaceBits = 28;
constexpr Ticket ticket_of(Tag tag, std::uint32_t place = 0) { return static_cast<Ticket>(tag) << kPlaceBits | place; }
constexpr Tag tag_of(Ticket ticket) { return static_cast<Tag>(ticket >> kPlaceBits); }
constexpr std::uint32_t place_of(Ticket ticket) { return ticket & ~(UINT32_MAX << kPlaceBits); }

class Sequence {
 public:
  enum Set {
    stretches,  // the events that begin one
    waits,      // likewise
    sends,      // to the job's workers
    receives,
    outputs,
    counts,         // of records
    asides,         // the events that end a run which followed no receive and made no send
    interruptions,  // the first receive in a run that is such until then
    kSets,
  };

  // `opening` is the tag of the stretch that the slice opens in, and `number` is that stretch's number.
  void fill(const segment::EventColumns& events, Tag opening, std::uint32_t number, std::size_t workers);

  // For each event: its ticket, its time, and the stretch that it begins or lies in.
  std::span<const Ticket> tickets;
  std::span<const std::uint32_t> offsets, numbers;
  // Whether the end of the slice belongs with the asides.
  bool ends_aside = false;

  std::size_t size(Set set) const { return sizes_[set]; }
  // Copies one of the three columns for the events of a set, and returns the copy. `into` must end in a Room's slack.
  std::span<std::uint32_t> pick(Set set, std::span<const std::uint32_t> column, std::span<std::uint32_t> into) const;

 private:
  std::span<Ticket> merge(const segment::EventColumns& events);
  void sort_into_sets(Tag opening);
  void number_stretches(std::uint32_t number);

  Room<> tickets_, offsets_, numbers_;
  std::array<std::vector<std::uint64_t>, kSets> sets_;  // a bit for each event
  std::array<std::size_t, kSets> sizes_{};
};

}  // namespace holdup::analysis
