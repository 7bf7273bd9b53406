#include "cluster/acceptance.hpp"

#include <fmt/format.h>

namespace holdup::cluster {

wire::Task<std::string> accept_pace(Context& context, std::string job) {
  constexpr int kAttempts = 10;  // each seal changes the job's record
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (!context.mirror.fresh() || context.open_window() == 0) throw Error("this peer cannot reach the ledger");
    const Job* known = context.ledger().job(job);
    if (known == nullptr || known->record->last != JobRecord::kOpen)
      throw Error(fmt::format("the job '{}' is not running, so it has no pace to accept", job));
    // An order that was held up must not accept a later pace, which nobody has seen.
    ledger::Transaction order{{{keys::job(job), known->record->revision}},
                              {{keys::acceptance(job), pack(context.open_window())}}};
    if (co_await context.mirror.commit(std::move(order)))
      co_return fmt::format("The present pace of '{}' is now its usual. Its next reports will show that.", job);
  }
  throw Error("the ledger did not take the change; try again");
}

void take_acceptance(const Job& job, analysis::WindowSpec& spec, ledger::Transaction& sealing) {
  spec.accepted = job.accepted_in != 0 && job.accepted_in <= spec.window;
  if (spec.accepted) sealing.writes.push_back({keys::acceptance(spec.job), std::nullopt});
}

}  // namespace holdup::cluster
