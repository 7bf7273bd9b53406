#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/error.hpp"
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

// A peer's own copy of every job's reports. It keeps to these rules:
//
//  1. What it has of a job is one or more *runs*, in each of which every report follows on from the one before. A gap
//     between two runs stays until `prepend` fills it, or the earlier run is retired.
//  2. Its limits delete nothing. `surplus` says what is past them, and the peer has that retired before it calls
//  `drop`.
//  3. Reading never deletes. A file that is damaged or cannot be read stays in its place, until it proves sound after
//     all or `restore` has synced a sound copy.
//
// Thread-safe. Only what reads or changes reports waits for the disk.
class ReportStore {
 public:
  struct Retention {
    std::uint64_t bytes = 4 * kGiB;
    WindowId windows = 24 * 60 * 60;  // behind the newest report of any job
  };
  struct Range {
    std::string job;
    WindowId first = 0, last = 0;
    std::uint64_t edits = 0;  // how often the job's history has changed, other than by growing or aging at its ends
  };
  // The reports of one file that was found damaged, or could not be read.
  struct Damage : Range {
    bool abandoned = false;
  };
  // What `restore` throws if the reports are not those of the file.
  struct Misfit : Error {
    using Error::Error;
  };
  // For each job, the window before which its reports are to go.
  using Surplus = std::map<std::string, WindowId>;
  struct Usage {
    std::uint64_t bytes = 0, budget_bytes = 0;
    WindowId evicted_through = 0;  // the last report of any job that has been dropped altogether
    std::uint64_t syncs = 0;       // by `append`
  };

  // Recovers, and syncs, each job's newest file up to the first report that is damaged; `read` checks the older ones.
  // Throws Error on a newer version.
  ReportStore(Disk& disk, Retention retention);
  ~ReportStore();

  // Syncs the reports, which are in order within each job. One at or before its job's last is skipped. If one's
  // `previous` is not its job's last, it begins a new run.
  // One thread at a time for any one job, as for the next two. Throws Error, and may be called again.
  void append(std::span<const Published> reports);
  // Takes the report if it follows on from its job's last. It is served at once, but is only in memory until the job's
  // next `flush` or `append`. Each job has files of its own, and a disk cannot sync thousands every second.
  bool defer(Published& report);
  void flush(std::span<const std::string> jobs);
  // Syncs reports of one job that follow each other, and lie between its run that begins at `before` and any earlier
  // one. It goes newest first, and stops if they do not fit there, or if they are the oldest of a job that has a
  // surplus. Throws Error.
  void prepend(std::span<const Published> reports, WindowId before);
  // Up to `limit` reports, from the first at or after `from`. On meeting damage it notes that, and throws Error.
  std::vector<Published> read(const std::string& job, WindowId from, std::size_t limit);
  std::optional<Range> range(const std::string& job) const;
  std::vector<Range> runs(const std::string& job) const;  // oldest first
  std::vector<Range> jobs() const;                        // by name

  // It never includes the newest report.
  Surplus surplus() const;
  // Whether its limits could have had a job's last report deleted, once that is so far behind the newest.
  bool may_have_aged_out(WindowId age) const;
  // Whether its limits would keep the job's report of that window, if it had it.
  bool would_keep(const std::string& job, WindowId window) const;
  // Whether the job's oldest file lies wholly before that window.
  bool would_drop(const std::string& job, WindowId floor) const;
  // Deletes the files that lie wholly before those windows. Returns the jobs of which nothing is left. Throws Error.
  std::vector<Range> drop(const Surplus& retired);
  // Deletes one file of a job that other peers keep now. Throws Error.
  void discard_oldest(const std::string& job);

  // Whether it was opened with no reports, in this boot or an earlier one, and `note_filled` has not been called since.
  // A mark on the disk says so from before the first report.
  bool unfilled() const;
  // Returns whether there is a mark to remove.
  bool note_filled();
  void remove_unfilled_mark();  // throws Error

  // Whether it has damage that is not abandoned, or is `blind`.
  bool mending() const;
  // Whether some job's newest file has not been readable since the start. The job is then not listed, and takes no
  // reports.
  bool blind() const;
  std::vector<Damage> damage() const;
  // Reads again the files that it is `blind` to. With `set_aside` it renames those that still fail, and goes on
  // without them. Throws Error.
  void recover_again(bool set_aside);
  // The files that were so renamed, in any boot, and are not retired.
  std::set<std::string> unreadable_files() const;
  // The sound reports of one of those. Throws Error if it still cannot be read.
  std::vector<Published> read_aside(const std::string& file);
  // Reads the file again. Returns whether the damage has passed.
  bool reexamine(const Damage& damage);
  // Replaces the damaged file that these are all the reports of, if it is still there. Throws Error.
  void restore(std::span<const Published> reports);
  // The job is served from the next file on, if there is one, until this one is sound again.
  void abandon(const Damage& damage);
  Usage usage() const;
  Disk& disk() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::store
