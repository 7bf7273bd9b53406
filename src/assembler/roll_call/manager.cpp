// Keeps the word of the job's manager, such as Flink's JobManager or Spark's driver, which knows what its workers
// cannot show: that a job with no worker should have some, that one which failed has since been cancelled, or that a
// part of it is dead. While no worker is at work, the word stands until another comes or the job is launched again.
#include "assembler/roll_call/roll_call.hpp"

namespace holdup::assembler::roll_call {
namespace {

using cluster::ManagersWord;
using wire::JobStatus;

// A manager repeats every few seconds that its job is down, so the job is kept open from one word to the next.
constexpr Nanos kRepeatedWithin = 15 * kSecond;
// The workers that it cancels may hang for minutes. Those of another launch are given only a moment to follow.
constexpr Nanos kLongestCancel = 300 * kSecond, kWindDown = 5 * kSecond;

// In a redeploy, the old submission may be cancelled after the new one has failed.
bool replaces(const ManagersWord& word, const ManagersWord& last) {
  return word.said_at > last.said_at && (word.submitted >= last.submitted || last.status != JobStatus::down);
}

// Runs whose names differ only after a slash are of one submission.
bool is_about(const ManagersWord& word, const Run& run) {
  const auto submission = [](std::string_view name) { return name.substr(0, name.find('/')); };
  return submission(word.run) == submission(run.launch.run);
}

// A manager that keeps restarting its job will say when that has worked.
bool has_lapsed(const RollCall& call, const Run& run, const ManagersWord& word, bool is_at_work) {
  const bool is_retry = word.status == JobStatus::down && word.run != run.launch.run && is_about(word, run);
  if (run.began > word.said_at && !is_retry) return true;
  const Nanos stop = is_about(word, run) ? kLongestCancel : kWindDown;
  const Nanos lease = word.status == JobStatus::stopped ? stop : Nanos{kLeaseWindows} * kWindowLength;
  return is_at_work && word.said_at + lease < call.start;
}

}  // namespace

std::optional<Fate> hear_manager(RollCall& call, bool is_at_work) {
  std::optional<ManagersWord>& word = call.result.table.word;
  std::vector<ManagersWord> said;
  for (const Statement& each : call.fenced.statements) {
    if (each.kind == Statement::Kind::status)
      said.push_back({each.status, each.reason, each.launch.run, each.began, each.stopped_at});
  }
  std::ranges::sort(said, {}, [](const ManagersWord& each) {
    return std::tie(each.said_at, each.submitted, each.status, each.run, each.reason);
  });
  for (ManagersWord& each : said) {
    if (word && !replaces(each, *word)) continue;
    call.manager_speaks |= each.status != JobStatus::running || (word && word->status == JobStatus::down);
    word = std::move(each);
  }
  const Run& run = call.current();
  if (word && has_lapsed(call, run, *word, is_at_work)) word.reset();
  if (!word || word->status == JobStatus::running) return std::nullopt;
  // Another submission of a job that runs may fail or be cancelled, which says nothing of this one.
  if (is_at_work && !is_about(*word, run)) return std::nullopt;
  if (word->status == JobStatus::stopped) return Fate::over;
  call.manager_speaks |= call.start < word->said_at + kRepeatedWithin;
  call.result.spec.down_reason = word->reason;
  return Fate::down;
}

}  // namespace holdup::assembler::roll_call
