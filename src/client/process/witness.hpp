// A process that is stopped with SIGTERM has not crashed, and the cluster has to be told so.
//
// The process cannot do that itself. Only the signal's default action stops all threads at once: under any handler the
// others run on, and may take the end of their input for success. So each job handle has a witness: a small process
// that reads how the job's process ended, and after a SIGTERM delivers the handle's will (will.hpp).
//
// The witness is no child of the job, is in a session of its own, and has none of the job's memory or descriptors. If
// there can be none, a stop reads as a crash, and nothing else changes.
#pragma once

#include <string>

#include "client/process/will.hpp"

namespace holdup::client {

struct WillBox;

// The library, which is also the witness's program. It names itself as it is loaded.
void set_witness_program(const char* path);

class Witness {
 public:
  Witness() = default;
  Witness(const Witness&) = delete;
  ~Witness();

  // With all signals blocked, and before any other call. Without it, they do nothing.
  void start();
  explicit operator bool() const { return box_ != nullptr; }

  // From any thread, once a worker is in the roster and before it can record.
  void note_opening(WorkerId worker);
  std::uint64_t openings() const;

  // On the shipper's thread. The witness watches from the first call, and ends at the last.
  void begin_watch();
  void entrust(const Will& will);
  void dismiss();

 private:
  WillBox* box_ = nullptr;
};

}  // namespace holdup::client
