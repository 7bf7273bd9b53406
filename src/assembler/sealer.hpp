// Takes a job's record one window on: it polls the holders until nothing more is awaited (arrivals.hpp), fences them
// (fence.hpp), decides who was there (attendance.hpp, or else bare_attendance.hpp), and commits. Any number of peers
// may try the same step at once, and the ledger takes one of them.
#pragma once

#include "assembler/arrivals.hpp"
#include "assembler/attendance.hpp"
#include "assembler/fence.hpp"
#include "assembler/step_log.hpp"
#include "assembler/turnstile.hpp"

namespace holdup::assembler {

class Sealer {
 public:
  Sealer(cluster::Context& context, std::string job);

  // Whether there is a step to take, while that window is the present one.
  bool due(WindowId open) const;
  // Returns once the record has changed, by this peer's commit or another's.
  wire::Task<> step(Turnstile& turnstile);
  // Whom the step under way is waiting for.
  const Awaited& awaited() const { return awaited_; }

 private:
  using Record = cluster::Ref<cluster::JobRecord>;

  const cluster::Job* job() const { return context_.ledger().job(name_); }
  bool is_current(const Record& record) const;
  wire::Task<> attempt(Record record, StepLog& steps);
  // Whether the next window may be fenced.
  wire::Task<bool> poll(Record record, cluster::Ref<wire::Span> span);
  // Peers that stood in during a long wait all see it end at once. They give the first in line its head start.
  bool leaves_to_another(const cluster::JobRecord& record);
  wire::Task<Attendance> call_roll(cluster::Ref<wire::Span> span, const Fenced& fenced) const;
  ledger::Transaction decide(const wire::Span& span, const Fenced& fenced, const Attendance& attendance) const;

  cluster::Context& context_;
  std::string name_;
  Awaited awaited_;
  std::optional<Nanos> all_in_at_;  // when this step first found nothing to wait for
  bool waits_blindly_ = false;      // in this step, as the statements cannot be made sense of
};

}  // namespace holdup::assembler
