// Files sources' hellos. It opens the job if need be (opening.hpp), and then puts the hello to the holders of the first
// window that two of them still take, just as a source puts a segment. So the fence orders a hello with everything else
// in its window, and the ledger is written only when a job opens. It files a launcher's stop and this peer's
// refusal of a source in the same way, but opens no job for those.
#pragma once

#include <map>
#include <vector>

#include "assembler/admission_control.hpp"
#include "cells/routing.hpp"
#include "cluster/context.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::assembler {

class Registrar {
 public:
  Registrar(cluster::Context& context, AdmissionControl& admission, cells::Routing& routing);

 private:
  struct Filing {
    std::string job;
    Blob envelope;
    wire::Statement statement;
    Nanos deadline = 0;
    WindowId earliest = 0;  // as in JobRecord
  };

  wire::Task<wire::Hello::Reply> hello(wire::Hello request);
  // A job that has closed has no window for a launcher's word, but the process may still be on its roster.
  wire::Task<wire::Hello::Reply> note_stop(const Filing& filing);
  wire::Task<wire::Introduction::Reply> note_refusal(wire::Introduction caller);
  // Why the cluster cannot take the source now; empty if it can.
  std::string obstacle(const Filing& filing) const;
  // Returns why the job is not open for the hello, or nothing.
  wire::Task<std::string> open(const Filing& filing);
  // The hello, with its first window put after any that has lost too many holders to be sealed. The cluster has gone
  // on without those peers, and a job that began there would wait for them for good. Nothing while that is in doubt.
  std::optional<wire::Statement> within_reach(const Filing& filing, StreamId stream) const;
  // Returns why it could not try, or nothing.
  wire::Task<std::string> create(const Filing& filing);
  wire::Task<wire::Hello::Reply> file(const Filing& filing);
  // `stored` if two holders have it, `sealed` if the next window is to be tried, and otherwise `retry`.
  wire::Task<wire::PutStatus> put(const Filing& filing, StreamId stream, cluster::Ref<wire::Span> span,
                                  WindowId window);

  cluster::Context& context_;
  AdmissionControl& admission_;
  cells::Routing& routing_;
  // The jobs for which this peer has a commit under way, and the hellos that wait for it.
  std::map<std::string, std::vector<wire::Promise<bool>>> changing_;
};

}  // namespace holdup::assembler
