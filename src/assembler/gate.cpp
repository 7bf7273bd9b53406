#include "assembler/gate.hpp"

#include "analysis/cost.hpp"

namespace holdup::assembler {
namespace {

constexpr std::size_t kRememberedStreams = 32768;

}  // namespace

std::size_t Gate::expected_answer_bytes(const cluster::Manifest& manifest) const {
  const std::size_t usual = analysis::usual_answer_bytes(manifest.workers());
  if (const auto known = answer_bytes_.find(manifest.stream); known != answer_bytes_.end()) {
    return std::max(usual, known->second + known->second / 8);
  }
  return usual + std::min<std::size_t>(manifest.events, kSlicesPerWindow * kMaxOperators) * kMaxNameBytes / 2;
}

void Gate::note_answers(const cluster::Manifest& manifest, std::size_t bytes) {
  answer_bytes_[manifest.stream] = bytes;
  if (answer_bytes_.size() > kRememberedStreams) answer_bytes_.erase(answer_bytes_.begin());
}

}  // namespace holdup::assembler
