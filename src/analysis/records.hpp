// Lists of plain records, as questions and answers carry them. A short list is its raw bytes. A long one is cut into
// columns of 32 bits, which are packed as a segment's are. That makes a large job's survey a fifth of the size.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "base/limits.hpp"
#include "base/pack.hpp"

namespace holdup::analysis {

// For records of `width` bytes. The last two throw Error.
std::string pack_columns(std::span<const std::byte> records, std::size_t width);
std::size_t unpacked_column_bytes(std::string_view packed);
void unpack_columns(std::string_view packed, std::span<std::byte> records, std::size_t width);

// The size of a question's answer if all its lists were raw, by which the memory for it is reckoned.
std::size_t unpacked_bytes(std::string_view answer);

template <class T>
  requires std::has_unique_object_representations_v<T>
struct Records : std::vector<T> {
  static_assert(sizeof(T) % sizeof(std::uint32_t) == 0);
  static constexpr std::size_t kMostRaw = 256;

  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    const auto bytes = static_cast<std::uint32_t>(this->size() * sizeof(T));
    if (this->size() > kMostRaw && bytes <= kMaxFrameBytes) {
      const std::string packed = pack_columns(std::as_bytes(std::span(*this)), sizeof(T));
      packer.pack_ext(packed.size(), 0).pack_ext_body(packed.data(), packed.size());
      return;
    }
    packer.pack_bin(bytes);
    if (bytes > 0) packer.pack_bin_body(reinterpret_cast<const char*>(this->data()), bytes);
  }
  void msgpack_unpack(const msgpack::object& object) {
    if (object.type == msgpack::type::EXT) {
      const std::string_view packed(object.via.ext.data(), object.via.ext.size);
      this->resize(unpacked_column_bytes(packed) / sizeof(T));
      return unpack_columns(packed, std::as_writable_bytes(std::span(*this)), sizeof(T));
    }
    if (object.type != msgpack::type::BIN || object.via.bin.size % sizeof(T) != 0) throw msgpack::type_error();
    this->resize(object.via.bin.size / sizeof(T));
    if (!this->empty()) std::memcpy(this->data(), object.via.bin.ptr, object.via.bin.size);
  }
};

}  // namespace holdup::analysis
