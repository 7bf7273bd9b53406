#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/pack.hpp"
#include "base/units.hpp"
#include "store/disk.hpp"

namespace holdup::store {

// A committed report, as the ledger, the peers' disks and the wire all carry it.
struct Published {
  std::string job;
  WindowId window = 0;
  WindowId previous = 0;  // the window of the job's report before this one, or 0
  std::string compressed_report;
  std::string manifest;  // packed
  SliceId reach = 0;     // the earliest slice that the analysis asked about

  static std::string compress(std::string_view report);
  // These throw Error.
  std::string report() const;
  std::size_t report_bytes() const;
  MSGPACK_DEFINE(job, window, previous, compressed_report, manifest, reach)
};

// A peer's own copy of every job's reports. Thread-safe. Only what reads or changes reports waits for the disk.
class ReportStore {
 public:
  struct Retention {
    std::uint64_t bytes = 4 * kGiB;
    WindowId windows = 24 * 60 * 60;  // behind the newest report of any job
  };
  struct Range {
    std::string job;
    WindowId first = 0, last = 0;
  };
  struct Usage {
    std::uint64_t bytes = 0, budget_bytes = 0;
    WindowId evicted_through = 0;  // the last report of any job that has been evicted altogether
    std::uint64_t syncs = 0;       // by `append`
  };

  // Recovers, and syncs, each job's newest file up to the first report that is damaged; `read` checks the older ones.
  // Throws Error on a newer version.
  ReportStore(Disk& disk, Retention retention);
  ~ReportStore();

  // Syncs the reports, which are in order within each job, and evicts the oldest. One at or before its job's last is
  // skipped. If one's `previous` is not its job's last, the job's older reports are dropped first, so what is held
  // never has a gap. Returns the jobs that were evicted altogether. One thread at a time. Throws Error, and may be
  // called again; also, once, for a gap that `read` may have made since the caller looked.
  std::vector<Range> append(std::span<const Published> reports);
  // Syncs reports of one job that follow each other and lead up to its first, which is of window `before`, and evicts
  // as `append` does. It stops, newest first, as soon as the job begins elsewhere. Throws Error.
  std::vector<Range> prepend(std::span<const Published> reports, WindowId before);
  // Up to `limit` reports, from the first at or after `from`. On meeting damage it drops the job's reports from
  // there on, for the peer to fetch again, and throws Error.
  std::vector<Published> read(const std::string& job, WindowId from, std::size_t limit);
  std::optional<Range> range(const std::string& job) const;
  std::vector<Range> jobs() const;  // by name
  // The jobs of which `read` has dropped reports that are not all back yet, each with the last of those.
  std::map<std::string, WindowId> mending() const;
  void stop_mending(const std::string& job);  // as nobody has them
  Usage usage() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::store
