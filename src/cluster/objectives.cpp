#include "cluster/objectives.hpp"

#include <fmt/format.h>

namespace holdup::cluster {

wire::Task<ObjectiveTexts> update_objectives(Context& context, std::string job, std::optional<std::string> ordered) {
  constexpr int kAttempts = 5;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (!context.mirror.fresh()) throw Error("this peer cannot reach the ledger");
    const Job* known = context.ledger().job(job);
    if (known == nullptr) throw Error(fmt::format("the job '{}' has not run lately, so start it first", job));
    ObjectiveTexts texts{.ordered = ordered.value_or(known->ordered_objectives)};
    if (known->table && known->table->settings.contains(kObjectivesSetting))
      texts.of_job = known->table->settings.at(kObjectivesSetting).text;
    if (!ordered) co_return texts;
    // An order that was held up must not undo a later one. So even one that clears the objectives leaves a revision.
    ledger::Transaction order{
        {{keys::kExpired, context.ledger().expired_revision}, {keys::objectives(job), known->objectives_revision}},
        {{keys::objectives(job), pack(*ordered)}}};
    if (co_await context.mirror.commit(std::move(order))) co_return texts;
  }
  throw Error("the ledger did not take the change; try again");
}

}  // namespace holdup::cluster
