#include "segment/groups.hpp"

#include "segment/room.hpp"

namespace holdup::segment {

Fields Fields::scratch(std::size_t count) {
  struct Rooms {
    Room<> labels, peers;
    Room<std::uint64_t> values;
  };
  thread_local Rooms own;
  Rooms& rooms = own;
  return {rooms.labels.take(count), rooms.peers.take(count), rooms.values.take(count)};
}

}  // namespace holdup::segment
