// Each judge looks at one window for one family of causes, and says how strong the evidence is. A suspect must hold a
// real share of the path and also stand out from its like. The verdict weighs their findings over time.
#pragma once

#include "analysis/judge/link_table.hpp"

namespace holdup::analysis {

// Slow workers, processes and hosts, and skew. `window` is this window alone, and `load` may be pooled.
std::vector<Finding> judge_workers(const Case& now, const Workload& load, const Workload& window);

// Slow links and networks.
std::vector<Finding> judge_links(const Case& now, const Workload& load, const std::vector<Link>& links);

// Slow operators.
std::vector<Finding> judge_stages(const Case& now, const Workload& load);

// What has stopped for good: a deadlock, a silent worker, a run that never ends or a message that never arrives.
std::vector<Finding> judge_stalls(const Case& now);

}  // namespace holdup::analysis
