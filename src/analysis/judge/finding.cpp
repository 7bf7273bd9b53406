#include "analysis/judge/finding.hpp"

namespace holdup::analysis {

Evidence compare(std::string measure, std::int64_t value, const std::vector<std::int64_t>& like) {
  Evidence evidence{std::move(measure), value, median(like)};
  for (int quarter = 0; quarter <= 4 && !like.empty(); ++quarter) {
    evidence.others.push_back(quantile(like, quarter * kOne / 4));
  }
  return evidence;
}

}  // namespace holdup::analysis
