#include "cluster/dismissal.hpp"

#include <fmt/format.h>

namespace holdup::cluster {

wire::Task<std::string> dismiss_workers(Context& context, std::string job, std::set<WorkerId> workers) {
  constexpr int kAttempts = 10;  // each seal changes the job's record too
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (!context.mirror.fresh() || context.open_window() == 0) throw Error("this peer cannot reach the ledger");
    const Job* known = context.ledger().job(job);
    if (known == nullptr || known->record->last != JobRecord::kOpen)
      throw Error(fmt::format("the job '{}' is not running, so it has no workers to dismiss", job));
    SourceTable table = *known->table;
    table.orders[context.open_window()].insert(workers.begin(), workers.end());
    table.take_orders_due(known->record->next);
    std::size_t waiting = table.ordered_out.size();
    for (const auto& [window, ordered] : table.orders) waiting += ordered.size();
    if (waiting > wire::kMaxStatedLives) throw Error("that is too many workers to dismiss at once");
    if (co_await context.mirror.commit(known->change(job, *known->record, table))) {
      co_return fmt::format(
          "The reports of '{}' will stop listing those that are silent, after that of this second. Any that is heard "
          "again will be back.",
          job);
    }
  }
  throw Error("the ledger did not take the change; try again");
}

}  // namespace holdup::cluster
