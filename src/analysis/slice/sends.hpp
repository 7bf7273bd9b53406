// A worker's sends in one slice, and how they are found by their identity.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "analysis/messages.hpp"
#include "analysis/slice/packed.hpp"

namespace holdup::analysis {

// What tells a worker's sends apart. It may use one twice, and then the first counts.
struct SendId {
  WorkerId to = 0;
  std::uint32_t ch = 0;
  std::uint64_t seq = 0;

  std::uint64_t link() const { return from_halves(to, ch); }
  bool operator==(const SendId& other) const { return seq == other.seq && link() == other.link(); }
};

constexpr SendId send_id(const MessageId& message) {
  return {message.to, static_cast<std::uint32_t>(message.ch), message.seq};
}

// In time order.
struct Sends {
  Packed to, ch;
  PackedWide seq;
  Rising offset, stretch;

  std::size_t size() const { return to.size(); }
  bool is(std::size_t send, const SendId& id) const {
    return to[send] == id.to && seq[send] == id.seq && ch[send] == id.ch;
  }
};

inline constexpr std::uint32_t kNoSend = UINT32_MAX;

// A worker's sends, unpacked for many questions.
class OpenSends {
 public:
  struct Rooms {
    std::array<Room<>, 4> columns;
    Room<SendId> ids;
  };

  // It lasts until the rooms are next used.
  OpenSends(const Sends& sends, Rooms& rooms);

  std::size_t size() const { return size_; }
  const SendId& id(std::size_t send) const { return ids_[send]; }
  bool is(std::size_t send, const SendId& id) const { return ids_[send] == id; }
  Offset offset(std::size_t send) const { return offsets_[send]; }

 private:
  std::size_t size_;
  SendId* ids_;
  const Offset* offsets_;
};

// A hash table of a worker's sends.
class SendIndex {
 public:
  // It lasts until the room is next used. More chains are shorter, but take four to eight bytes each.
  SendIndex(const OpenSends& sends, std::size_t chains_per_send, Room<>& room);

  // A search is in two steps, so that the first steps of many can overlap.
  std::uint32_t first_like(const SendId& id) const { return firsts_[chain_of(id, shift_)]; }
  // The number of the first send with this identity, or kNoSend. `sends` are the same ones, open or not.
  std::uint32_t find_from(std::uint32_t send, const auto& sends, const SendId& id) const {
    while (send != kNoSend && !sends.is(send, id)) [[unlikely]]
      send = nexts_[send];
    return send;
  }

 private:
  static std::uint32_t chain_of(const SendId& id, unsigned shift) {
    return (id.link() * 0xC13FA9A991E10DA5U + id.seq * 0x9E3779B97F4A7C15U) >> shift;
  }

  unsigned shift_;
  std::uint32_t *firsts_, *nexts_;
};

// Finds a few of one worker's sends by scanning them, and many by an index, which is worth making only then.
class SendFinder {
 public:
  explicit SendFinder(const Sends& sends) : sends_(&sends) {}
  // The number of the first with this identity, or kNoSend.
  std::uint32_t find(const SendId& id);

 private:
  const Sends* sends_;
  std::size_t effort_ = 0;  // of the scans so far, in sends passed
  Room<> index_room_;
  std::optional<SendIndex> index_;
};

}  // namespace holdup::analysis
