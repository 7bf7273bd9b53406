#include "analysis/report/tell_of_clues.hpp"

#include <fmt/format.h>

#include "analysis/judge/clues.hpp"
#include "analysis/report/json.hpp"
#include "analysis/report/phrases.hpp"

namespace holdup::analysis {

void put_clues(Json& json, const Finding& finding) {
  if (!finding.clues) return;
  if (const auto& stack = finding.clues->stack) {
    json["line"] = stack->line;
    put_unless_empty(json, "remote", stack->remote);
    json["stack"] = stack->frames;
  }
  if (const auto& heavy = finding.clues->keys) {
    json["keys"] = Json::array();
    for (std::size_t rank = 0; rank < heavy->keys.size(); ++rank) {
      const HeavyKey& key = heavy->keys[rank];
      json["keys"].push_back(
          {{"key", heavy->label(rank)}, {"share", decimal(key.share)}, {"worker_share", decimal(key.worker_share)}});
    }
    json["more_workers_help"] = heavy->more_workers_help();
  }
}

std::string place_in_code(const Finding& finding) {
  if (!finding.clues || !finding.clues->stack)
    return finding.frame.empty() ? "" : fmt::format(" It is in {}.", finding.frame);
  const TellingStack& stack = *finding.clues->stack;
  return fmt::format(" It is at {}{}.", stack.line, stack.remote.empty() ? "" : ", waiting for " + stack.remote);
}

Words with_keys(Words words, const Finding& finding) {
  if (!finding.clues || !finding.clues->keys) return words;
  const HeavyKeys& heavy = *finding.clues->keys;
  const std::string stage = stage_phrase(finding.op);
  const char* const more = finding.evidence.measure == "run_us" ? "More partitions" : "More workers";
  if (heavy.keys.empty()) {
    words.text += " None of its keys is heavy.";
    words.advice = fmt::format("{} would help, and so would spreading the keys of {} more evenly.", more, stage);
    return words;
  }
  const HeavyKey& top = heavy.keys.front();
  const std::string key = top.text.empty() ? heavy.label(0) : "key " + top.text;
  words.text += fmt::format(" The heaviest key is {}, with {} of the culprit's records and {} of the stage's.", key,
                            in_percent(top.worker_share), in_percent(top.share));
  const std::string rest = in_percent(kOne - top.worker_share);
  words.advice =
      heavy.more_workers_help()
          ? fmt::format("{} for {} would help: {} of that load has other keys, which they could take.", more, stage,
                        rest)
          : fmt::format(
                "Split {}: salt it, or combine its records before {}. {} will not help, as they could take at "
                "most {} of that load.",
                key, stage, more, rest);
  if (top.text.empty()) words.advice += " To see which key it is, run the job with HOLDUP_KEYS=plain.";
  return words;
}

}  // namespace holdup::analysis
