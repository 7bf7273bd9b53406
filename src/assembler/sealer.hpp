#pragma once

#include "assembler/arrivals.hpp"
#include "assembler/fence.hpp"

namespace holdup::assembler {

// The workers of which holders have refused a second process in a window.
struct ShutOut {
  cluster::BitSet all, with_events;
};

// Takes a job's record one step on: seals its next window, or closes its generation. Any number of peers may try the
// same step at once, and the ledger takes one of them.
class Sealer {
 public:
  Sealer(cluster::Context& context, std::string job);

  // Whether there is a step to take.
  bool due() const;
  // Returns once the record has changed, by this peer's commit or another's.
  wire::Task<> step();
  // Whom the step under way is waiting for.
  const Awaited& awaited() const { return awaited_; }

 private:
  using Record = cluster::Ref<cluster::JobRecord>;

  Record record() const;
  bool is_current(const Record& job) const;
  wire::Task<> attempt(Record job);
  // Whether an open generation's next window may be sealed. It may instead begin to close the generation for a rival.
  wire::Task<bool> arrived(Record job, cluster::Ref<wire::Span> span, ShutOut& shut_out);
  // Polls a window's holders, without waiting for those that do not answer pings.
  wire::Task<cluster::Replies<cluster::Poll>> glance(Record job, WindowId window);
  // Whether workers that had all ended are back in some window.
  wire::Task<bool> resumed(Record job);
  // False if the generation goes on.
  wire::Task<bool> close_unless_resumed(Record job);
  // Opens a closing generation again if its workers came back just as it began to close, since the rest of their window
  // would be lost. False if it is to go on closing.
  wire::Task<bool> reopen_if_resumed(Record job);
  bool awaits_heirs(const cluster::JobRecord& job) const;
  // Whether a closing generation has nothing from `job->next` on; nothing if that cannot be told yet.
  wire::Task<std::optional<bool>> rest_is_empty(Record job);
  ledger::Transaction change(const Record& from, const cluster::JobRecord& to) const;
  ledger::Transaction seal(const Record& job, const Fenced& fenced, const ShutOut& shut_out) const;

  cluster::Context& context_;
  std::string name_;
  Awaited awaited_;
  Nanos rest_until_ = 0;  // there is no use in polling a job before then, unless another launch asks for it
  std::pair<StreamId, WindowId> known_not_empty_;  // so that each window before it need not search again
};

}  // namespace holdup::assembler
