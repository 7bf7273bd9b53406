// How samples divide among call paths, in few enough bytes to be handed from one report to the next.
//
// A path is two bytes of hash for each frame, outermost first, so the paths under a frame are those that begin alike.
// Pruning moves the lightest leaf's samples up to where it branched off, so what remains keeps its true weight.
#pragma once

#include <map>
#include <span>
#include <string>

#include "analysis/numbers.hpp"
#include "base/pack.hpp"

namespace holdup::analysis {

class CallTree {
 public:
  static constexpr std::size_t kFrameBytes = 2;

  // `frames` are places in `texts`.
  static std::string path_of(std::span<const std::uint32_t> frames, std::span<const std::string> texts);

  void add(const std::string& path) { weights_[path] += kSample; }
  // Fades all samples alike until they count as no more than so many, and prunes it.
  void limit(int samples);
  int samples() const;
  // The part of the samples that are at this path or under it; and of those that are just at it.
  Ratio share_under(const std::string& path) const;
  Ratio share_at(const std::string& path) const;

 private:
  static constexpr std::int64_t kSample = 32;

  std::int64_t weight_under(const std::string& path) const;
  void prune_leaf();

  std::map<std::string, std::int32_t> weights_;

 public:
  MSGPACK_DEFINE(weights_)
};

}  // namespace holdup::analysis
