#include "analysis/judge/checkpoints.hpp"

#include "analysis/judge/confirmation.hpp"
#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

constexpr std::string_view kStorage = "checkpoint storage";

void note(const Finding& finding, Verdict& verdict) {
  verdict.notes.resize(std::min(verdict.notes.size(), kMostNotes - 1));
  verdict.notes.push_back(finding);
}

// Whatever newly slows the job comes first, as it may also be what holds its checkpoints up.
void name_or_note(const Finding& finding, Verdict& verdict) {
  if (!verdict.findings.empty() && !is_standing(verdict.findings.front())) return note(finding, verdict);
  verdict.findings = {finding};
  verdict.second.reset();
  verdict.fading = false;
  verdict.cost = 0;
}

// Large state takes long to store. So an upload is overdue only beside those before it, and until then one that lags
// behind the rest is a note.
void take_upload(const Case& now, Verdict& verdict) {
  const auto age = [](const WorkerFacts& worker) { return worker.vitals.upload_ns.value_or(0); };
  const std::vector<WorkerFacts>& workers = now.seen.workers;
  const auto oldest = std::ranges::max_element(workers, {}, age);
  if (oldest == workers.end()) return;
  Uploads& uploads = verdict.next.uploads;
  const auto overdue = [&](Nanos length) {
    return uploads.usual > 0 && length >= std::max(kTrustAfter * kWindowLength, times(uploads.usual, kOverdue));
  };
  // One that was overdue only begins to move the usual, so that state that has grown is accepted in the end.
  if (age(*oldest) < uploads.open) {
    uploads.usual = overdue(uploads.open) ? std::max(kTrustAfter * kWindowLength / 2, times(uploads.usual, kGross))
                                          : std::max(uploads.open, uploads.usual - uploads.usual / kLearning);
  }
  uploads.open = age(*oldest);
  const bool lags = 2 * std::ranges::count(workers, 0, age) >= std::ssize(workers);
  const int worker = static_cast<int>(oldest - workers.begin());
  const auto stuck =
      std::ranges::count_if(workers, [&](const WorkerFacts& other) { return 2 * age(other) > uploads.open; });
  Finding finding{.culprit{Trouble::slow_dependency, worker},
                  .witness{worker, kNobody},
                  .op = join_op("", kStorage),
                  .evidence{"upload_ms", uploads.open / kMillisecond, uploads.usual / kMillisecond},
                  .members = static_cast<int>(stuck),
                  .cause = Cause::blocked};
  if (stuck > 1) finding.culprit = {.kind = Trouble::slow_dependency, .op = finding.op};
  if (overdue(uploads.open)) {
    name_or_note(finding, verdict);
  } else if (lags && uploads.open >= kTrustAfter * kWindowLength) {
    note(finding, verdict);
  }
}

// A new suspect is named, and the job is not yet known to have lost time under it.
bool has_only_a_lead(const Case& now, const Verdict& verdict) {
  if (verdict.findings.empty() || verdict.falls_behind) return false;
  const Finding& named = verdict.findings.front();
  return !is_standing(named) && !named.certain && !was_confirmed(now, named);
}

// The job says how many have failed in a row, so nothing is learnt or remembered.
void take_failures(const Case& now, Verdict& verdict) {
  const auto failed = [](const WorkerFacts& worker) { return worker.vitals.failed_checkpoints.value_or(0); };
  const auto most = std::ranges::max_element(now.seen.workers, {}, failed);
  if (most == now.seen.workers.end() || failed(*most) == 0) return;
  verdict.failed_checkpoints = failed(*most);
  Finding finding{.witness{static_cast<int>(most - now.seen.workers.begin()), kNobody},
                  .evidence{"failed_checkpoints", failed(*most)}};
  if (most->vitals.unstored_checkpoints > 0) {
    finding.op = join_op("", kStorage);
    finding.culprit = {.kind = Trouble::slow_dependency, .op = finding.op};
    finding.cause = Cause::blocked;
  }
  if (!has_only_a_lead(now, verdict)) return name_or_note(finding, verdict);
  // The lead stays in the report, where it may yet be confirmed and come first.
  const Finding lead = verdict.findings.front();
  verdict.findings.clear();
  name_or_note(finding, verdict);
  verdict.second = lead;
}

}  // namespace

void take_checkpoints(const Case& now, Verdict& verdict) {
  take_upload(now, verdict);
  take_failures(now, verdict);
}

}  // namespace holdup::analysis
