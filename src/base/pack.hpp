// MessagePack for structs that list their fields with MSGPACK_DEFINE. A struct is an array of its fields, so a field
// may be added at the end: older readers skip it, and newer ones give it its default.
#pragma once

#include <algorithm>
#include <msgpack.hpp>
#include <string>
#include <string_view>

#include "base/error.hpp"

namespace holdup {

// Keeps the place of a field that stored values have, and that is no longer read.
struct Unused {
  void msgpack_pack(auto& packer) const { packer.pack_nil(); }
  void msgpack_unpack(const msgpack::object& /*any*/) {}
  bool operator==(const Unused&) const = default;
};

template <class T>
std::string pack(const T& value) {
  struct Sink {
    std::string bytes;
    void write(const char* data, std::size_t size) { bytes.append(data, size); }
  } sink;
  msgpack::pack(sink, value);
  return std::move(sink.bytes);
}

// Throws Error unless `bytes` hold a T. Memory use is bounded by a multiple of their size.
template <class T>
T unpack(std::string_view bytes) {
  constexpr std::size_t kMaxDepth = 12, kZoneBytes = 32768;
  const std::size_t size = bytes.size();
  try {
    const msgpack::unpack_limit limit(size, size, size, size, size, kMaxDepth);
    // The default zone is 8 KiB, which is slow to get for each small request; and strings are copied into it.
    msgpack::zone zone(std::min(size * sizeof(msgpack::object), kZoneBytes) + sizeof(msgpack::object));
    const auto in_place = [](msgpack::type::object_type, std::size_t, void*) { return true; };
    return msgpack::unpack(zone, bytes.data(), size, in_place, nullptr, limit).template as<T>();
  } catch (const std::exception& error) {
    throw Error(std::string("malformed message: ") + error.what());
  }
}

}  // namespace holdup
