#pragma once

#include <bit>
#include <vector>

#include "base/pack.hpp"

namespace holdup::cluster {

// A set of small numbers, such as workers, at one bit each.
class BitSet {
 public:
  void set(std::size_t i, bool value = true) {
    if (i / 8 >= bytes_.size()) bytes_.resize(i / 8 + 1);
    if (value != has(i)) bytes_[i / 8] ^= 1U << (i % 8);
  }
  bool has(std::size_t i) const { return i / 8 < bytes_.size() && ((bytes_[i / 8] >> (i % 8)) & 1U) != 0; }
  std::size_t count() const {
    std::size_t sum = 0;
    for (const unsigned char byte : bytes_) sum += std::popcount(byte);
    return sum;
  }
  BitSet& operator|=(const BitSet& other) {
    if (other.bytes_.size() > bytes_.size()) bytes_.resize(other.bytes_.size());
    for (std::size_t i = 0; i < other.bytes_.size(); ++i) bytes_[i] |= other.bytes_[i];
    return *this;
  }
  std::vector<std::uint32_t> list() const {
    std::vector<std::uint32_t> members;
    for (std::uint32_t i = 0; i < 8 * bytes_.size(); ++i) {
      if (has(i)) members.push_back(i);
    }
    return members;
  }
  MSGPACK_DEFINE(bytes_)

 private:
  std::vector<unsigned char> bytes_;
};

}  // namespace holdup::cluster
