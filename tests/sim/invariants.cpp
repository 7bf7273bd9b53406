#include "sim/invariants.hpp"

#include "sim/audit/audit.hpp"

namespace holdup::sim {

void check_invariants(const std::string& job, const History& history, const Reports& reports, const Limits& limits) {
  audit::Audit(job, history, reports, limits).run();
}

}  // namespace holdup::sim
