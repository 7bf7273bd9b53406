#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/units.hpp"
#include "store/disk.hpp"

namespace holdup::cluster {

// Keeps input that crashes the analysis from doing so at every boot. Each thread notes in a file which window it is
// working on, so the next boot knows what was under way. After one death those windows are suspects, and are worked on
// with nothing else running. One that is under way at a second death is barred. If the job then kills the peer again,
// 16 windows are barred, then 256, and so on. The file is never synced, as a power cut proves nothing. Thread-safe.
class CrashRecord {
 public:
  // With no file it remembers nothing.
  explicit CrashRecord(std::shared_ptr<store::File> file = nullptr);

  bool bars(StreamId stream, WindowId window) const;

  // Lives on the stack of a thread while that analyses part of a window.
  class Attempt {
   public:
    Attempt(CrashRecord& record, StreamId stream, WindowId window);
    Attempt(const Attempt&) = delete;
    ~Attempt();

   private:
    CrashRecord& record_;
    std::unique_lock<std::shared_mutex> alone_;
    std::shared_lock<std::shared_mutex> with_others_;
    std::size_t slot_ = 0;
  };

 private:
  struct Entry {
    StreamId stream = 0;
    WindowId first = 0, last = 0;
    std::uint64_t deaths = 0;  // 0 for an attempt that is under way
  };
  static constexpr std::size_t kMaxStreams = 64;

  void count_death(const Entry& under_way);
  std::uint64_t deaths_in(StreamId stream, WindowId window) const;
  void write(std::size_t slot, const Entry& entry);

  std::shared_ptr<store::File> file_;  // an Entry in each slot: first the streams', then the threads'
  std::vector<Entry> streams_;         // constant after the constructor, the latest first
  std::mutex turnstile_;               // lets a suspect in while other work keeps coming
  std::shared_mutex running_;
  std::mutex mutex_;         // guards the rest
  std::vector<bool> taken_;  // the threads' slots
};

}  // namespace holdup::cluster
