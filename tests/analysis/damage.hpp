#pragma once

#include <random>

#include "analysis/engine.hpp"

namespace holdup::analysis {

// Flips a few bits of most segments, after their headers. A faulty source could send such bytes with a right checksum.
inline void damage(SealedWindow& window, std::mt19937& random) {
  constexpr std::size_t kPreambleBytes = 32;
  for (std::vector<Blob>& segments : window.slices) {
    for (Blob& blob : segments) {
      std::string bytes(blob.view());
      const std::size_t reach = std::min<std::size_t>(bytes.size() - kPreambleBytes, 64U << random() % 12);
      for (int hits = static_cast<int>(random() % 3); hits > 0; --hits)
        bytes[kPreambleBytes + random() % reach] ^= static_cast<char>(1U << random() % 8);
      blob = Blob(std::move(bytes));
    }
  }
}

}  // namespace holdup::analysis
