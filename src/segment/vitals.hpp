// A worker's vital signs in one slice: what the kernel and its runtime say of it, beside what its events do.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "segment/planned.hpp"
#include "segment/samples.hpp"
#include "segment/transfers.hpp"

namespace holdup::segment {

// From 0 to kMaxSign, or nothing where it is unavailable.
using Sign = std::optional<std::int64_t>;
// Low enough that a window of the largest job can be summed.
inline constexpr std::int64_t kMaxSign = (std::int64_t{1} << 45U) - 1;

// A sign is an amount, which adds up over slices, unless kSigns calls it a level. Those of the machine are read once a
// window, in its last slice, and are 0 in the others.
struct Vitals {
  // The time that the kernel's figures cover. It ends up to 30 ms after the slice. A process with few workers
  // gives them in two slices of each window.
  Sign sampled_ns;
  // Of the worker's thread, while it has one of its own.
  Sign cpu_ns;
  Sign run_queue_ns;  // runnable, but not running; the kernel counts throttled time in this too
  Sign major_faults;
  // Of its process.
  Sign throttled_ns;      // its cgroup had used up its CPU quota
  Sign stopped_ns;        // not even the shipper ran, as under SIGSTOP or in a frozen container
  Sign runtime_pause_ns;  // its runtime had paused the job's threads, as a collector does
  Sign process_cpu_ns;    // all its threads ran, such as a compiler's and a collector's too
  // Of its machine.
  Sign steal_ns;         // the hypervisor withheld its cores, on average over those that it may use
  Sign tcp_segments;     // sent from its network namespace
  Sign retransmissions;  // likewise
  // From the job, or its adapter.
  Sign backlog;  // records that a source has yet to read, when it last said
  Sign records_out;
  Sign
      watermark_ms;  // the last that it sent, or 0 before the first; nothing while others do not wait for its watermark
  Sign upload_ns;    // how long its part of a checkpoint has been on its way to storage; nothing if none is
  Sign failures;     // it failed by its own fault, at `frame`
  Sign input_ms;     // the time that its outside system gave to the last record that it read, since the epoch
  Sign reply_ns;     // the mean time in which its asynchronous requests to an outside system were lately answered
  // The job's checkpoints that have failed since the last that completed, and those of them that could not be stored.
  Sign failed_checkpoints, unstored_checkpoints;
  Sign state_ns;  // it ran in its state store, as samples of its stack show
  // How long its oldest asynchronous request has waited, while it knows of no answer to compare that with.
  Sign unanswered_ns;
  // The age of the oldest work that it has yet to finish or pass on, leaving out time in windows and timers.
  Sign held_ns;
  Sign stuck_ns;      // the longest that one of its queries has gone without progress, whatever the others do
  std::string frame;  // where its code was, as `Class.method`; empty if unavailable
  Samples samples;    // they have a section of their own
  // So have these, which are its process's. One worker of the process has them, in the last slice of each window.
  std::vector<Transfer> transfers;
  std::vector<PlannedMark> planned;  // and these

  // Amounts, samples and transfers are summed, and marks are appended. The rest are replaced, if `later` has them.
  void add(const Vitals& later);
  bool empty() const { return *this == Vitals(); }
  bool operator==(const Vitals&) const = default;
};

struct SignField {
  std::string_view name;  // in JSON
  Sign Vitals::*member;
  bool is_level = false;  // a later value replaces an earlier one
};
// A sign's place here is its number in segments and in holdup.h, so new ones go at the end.
inline constexpr auto kSigns = std::to_array<SignField>({{"sampled_ns", &Vitals::sampled_ns},
                                                         {"cpu_ns", &Vitals::cpu_ns},
                                                         {"run_queue_ns", &Vitals::run_queue_ns},
                                                         {"major_faults", &Vitals::major_faults},
                                                         {"throttled_ns", &Vitals::throttled_ns},
                                                         {"stopped_ns", &Vitals::stopped_ns},
                                                         {"runtime_pause_ns", &Vitals::runtime_pause_ns},
                                                         {"steal_ns", &Vitals::steal_ns},
                                                         {"tcp_segments", &Vitals::tcp_segments},
                                                         {"retransmissions", &Vitals::retransmissions},
                                                         {"backlog", &Vitals::backlog, true},
                                                         {"records_out", &Vitals::records_out},
                                                         {"watermark_ms", &Vitals::watermark_ms, true},
                                                         {"upload_ns", &Vitals::upload_ns, true},
                                                         {"failures", &Vitals::failures},
                                                         {"input_ms", &Vitals::input_ms, true},
                                                         {"reply_ns", &Vitals::reply_ns, true},
                                                         {"failed_checkpoints", &Vitals::failed_checkpoints, true},
                                                         {"unstored_checkpoints", &Vitals::unstored_checkpoints, true},
                                                         {"state_ns", &Vitals::state_ns},
                                                         {"unanswered_ns", &Vitals::unanswered_ns, true},
                                                         {"held_ns", &Vitals::held_ns, true},
                                                         {"process_cpu_ns", &Vitals::process_cpu_ns},
                                                         {"stuck_ns", &Vitals::stuck_ns, true}});

constexpr std::uint32_t sign_number(Sign Vitals::*member) {
  std::uint32_t number = 0;
  while (kSigns.at(number).member != member) ++number;
  return number;
}

// Nothing but that sign, held to kMaxSign; nothing at all if the number is unknown.
Vitals one_sign(std::uint32_t number, std::uint64_t value);

void write_vitals(Writer& out, const Vitals& vitals);
// Signs that a later release has added are passed over. Throws Error.
Vitals read_vitals(Reader& in);

}  // namespace holdup::segment
