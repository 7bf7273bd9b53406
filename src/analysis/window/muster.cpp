#include "analysis/window/muster.hpp"

#include "analysis/window/rows.hpp"

#include "analysis/window/renumbering.hpp"

namespace holdup::analysis {
namespace {

void renumber_facts(const Renumbering& moves, WorkerFacts& worker) {
  for (WorkerSummary& slice : worker.slices) {
    const auto move = [&](WorkerId& id) {
      if (id != kNoPeer && !moves.apply(id)) id = kStranger;
    };
    if (slice.activity == segment::Activity::wait_on) move(slice.peer);
    for (WorkerId* id : {&slice.expected.from, &slice.partner, &slice.awaited}) move(*id);
  }
  for (OpUse& use : worker.uses) moves.apply(use.worker);
  for (TaskUse& task : worker.tasks) moves.apply(task.worker);
  moves.apply(worker.results.worker);
}

Account renumbered(const Renumbering& moves, Account account) {
  if (account.names_worker()) moves.apply(account.subject);
  if (account.activity == Activity::message) moves.apply(account.object);
  return account;
}

void renumber_path(const Renumbering& moves, PathFacts& path) {
  for (auto& [account, charge] : std::exchange(path.charges, {})) {
    charge.account = renumbered(moves, account);
    path.charges[charge.account] = charge;
  }
  for (const auto& [key, time] : std::exchange(path.blocked, {})) {
    auto [worker, on, op] = key;
    if (moves.apply(worker) && moves.apply(on)) path.blocked[{worker, on, op}] = time;
  }
  for (Step& step : path.steps) step.account = renumbered(moves, step.account);
}

}  // namespace

Numbering numbering_of(const Survey& survey, const WindowSpec& spec) {
  return survey.workers.size() == spec.workers ? Numbering::up_to(spec.workers) : Numbering(survey.numbers);
}

Numbering muster(const WindowSpec& spec, std::span<const Survey> surveys) {
  const auto has_all = [&](const Survey& survey) { return survey.workers.size() == spec.workers; };
  if (!spec.is_elastic() && std::ranges::any_of(surveys, has_all)) return Numbering::up_to(spec.workers);
  std::vector<WorkerId> numbers, strangers;
  for (const Survey& survey : surveys) {
    numbers.insert(numbers.end(), survey.numbers.begin(), survey.numbers.end());
    strangers.insert(strangers.end(), survey.strangers.begin(), survey.strangers.end());
  }
  const Numbering present(std::move(numbers));
  std::erase_if(strangers, [&](WorkerId number) { return present.index(number).has_value(); });
  strangers = Numbering(std::move(strangers)).numbers();
  if (spec.is_elastic()) strangers.resize(std::min(strangers.size(), kMaxStrangers));
  return present.with(strangers);
}

void renumber_contents(const Renumbering& moves, Observation& seen) {
  for (WorkerFacts& worker : seen.workers) renumber_facts(moves, worker);
  moves.apply_to_keys(seen.links);
  for (auto& [ends, link] : seen.links) std::tie(link.from, link.to) = ends;
  Renumbering::keep_if(seen.in_use, [&](LinkId& link) { return moves.apply(link.from) && moves.apply(link.to); });
  Renumbering::keep_if(seen.sendings, [&](Sending& sending) { return moves.apply(sending.worker); });
  for (auto& [key, use] : std::exchange(seen.planned, {})) {
    if (moves.apply(use.worker)) seen.planned[{use.name, use.worker}] = use;
  }
  renumber(moves, seen.arrears);
}

Observation widened(Observation seen, const Numbering& wider) {
  const Renumbering moves(seen.numbering, wider);
  renumber_contents(moves, seen);
  WorkerFacts absent;
  absent.slices.fill({.activity = segment::Activity::lost});
  moves.move_rows(seen.workers, absent);
  for (PathFacts& path : seen.lanes) renumber_path(moves, path);
  seen.numbering = wider;
  return seen;
}

bool lacks_last_names(const Observation& seen) {
  const WindowSpec& spec = seen.spec;
  const auto is_gone = [](const WorkerFacts& worker) { return !worker.ever(&WorkerSummary::present); };
  return seen.workers.size() + (spec.is_elastic() ? spec.silent.size() : 0) > spec.focus &&
         spec.earliest_slice() < first_slice(spec.window) &&
         (spec.stated ? !spec.silent.empty() : spec.is_elastic() || std::ranges::any_of(seen.workers, is_gone));
}

void add_last_names(const Survey& slice_before, Observation& seen) {
  const Numbering numbering = numbering_of(slice_before, seen.spec);
  if (slice_before.names.size() != 3 * numbering.size()) throw Error("a survey has another number of names than rows");
  for (WorkerId row = 0; row < numbering.size(); ++row) {
    const std::optional<WorkerId> id = seen.numbering.index(numbering.number(row));
    if (id && seen.workers[*id].opening_names != segment::Names()) continue;
    seen.last_names[numbering.number(row)] = names_in(slice_before, row);
  }
}

}  // namespace holdup::analysis
