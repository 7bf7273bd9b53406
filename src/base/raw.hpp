// Structs without padding as the bytes of a format, in the machine's little-endian order.
#pragma once

#include <cstring>
#include <string_view>
#include <type_traits>

namespace holdup {

template <class T>
  requires std::has_unique_object_representations_v<T>
std::string_view raw_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// `bytes` must hold at least sizeof(T).
template <class T>
  requires std::has_unique_object_representations_v<T>
T from_raw(std::string_view bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace holdup
