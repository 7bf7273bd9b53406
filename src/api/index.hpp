// Every job's IncidentLog, kept up to date with the report store by a thread of its own.
//
// A day of large reports takes many seconds to decompress and parse, so their summaries are also saved, 256 to a file:
//   HASH-FIRST.summaries  =  XXH3 of the rest (8 bytes), then MessagePack [version, job, previous, [Summary...]]
// HASH is of the job's name, FIRST is the file's first window, and `previous` is the window of the report before that.
// Reports never change, so a file never goes out of date. The files are only a cache, and are not synced: one that is
// damaged, of another version or out of sequence is deleted, and the reports are read again.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "api/answer_feed.hpp"
#include "api/incident_log.hpp"
#include "store/report_store.hpp"

namespace holdup::api {

// Thread-safe.
class Index {
 public:
  static constexpr std::size_t kReportsPerFile = 256;

  Index(store::ReportStore& reports, const std::filesystem::path& directory, std::size_t memory_bytes = kGiB);

  // Calls `reader`, under a lock, once the job's history reaches `last`. False if that takes longer than `patience`.
  bool read(const std::string& job, WindowId last, std::chrono::milliseconds patience,
            const std::function<void(const IncidentLog&)>& reader);

  // Whether the job's last report reached this peer within kOverdueAfter. False if it was here from the start.
  bool is_advancing(const store::ReportStore::Range& range);

  // Of the reports that have reached this peer since it started.
  AnswerFeed& feed() { return feed_; }

 private:
  struct Arrival {
    WindowId window = 0;
    std::chrono::steady_clock::time_point time;
  };
  struct Job {
    IncidentLog history;      // only the index's thread changes it, under the lock
    std::size_t unsaved = 0;  // reports
    WindowId before_unsaved = 0;
    std::vector<Summary> kept;  // the last of those, as memory allows. The others are read again when they are saved
    std::size_t kept_bytes = 0;
    WindowId first = 0;                     // of the reports that the store held, when it was last looked at
    std::uint64_t edits = 0;                // as in its Range
    std::map<WindowId, std::string> files;  // by last window
  };

  void run(const std::stop_token& stop);
  bool update_all();
  void sweep();
  bool update(const store::ReportStore::Range& range);
  std::vector<std::string> files_of(const std::string& job) const;
  Job load(const store::ReportStore::Range& range, const HarmClock& harm);
  void keep(Job& job, Summary summary);
  void let_go(Job& job);
  void save(const std::string& name, Job& job);
  void remove(const std::string& file);
  void forget_before(Job& job, WindowId window);
  void keep_within_memory();

  store::ReportStore& reports_;
  const std::unique_ptr<store::Disk> disk_;
  const std::size_t memory_bytes_;
  std::mutex mutex_;
  std::condition_variable_any wanted_, advanced_;
  bool is_wanted_ = false;
  std::map<std::string, Job> jobs_;
  std::map<std::string, Arrival> arrivals_;
  // Only the index's thread uses the next three.
  std::size_t used_bytes_ = 0;                 // of its memory, about
  std::set<std::string> files_;                // all in the directory, which is too large to list for each job
  std::map<std::string, WindowId> announced_;  // or held from the start
  AnswerFeed feed_;
  std::jthread thread_;
};

}  // namespace holdup::api
