#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <tuple>
#include <vector>

#include "base/descriptor.hpp"
#include "base/last_words.hpp"
#include "base/units.hpp"

namespace holdup::cluster {

inline constexpr int kFailuresToGiveUp = 3;

// Keeps input that crashes the analysis from doing so at every boot. A thread that crashes notes in a file which window
// it was working on. A peer that is killed notes nothing, as that is no window's doing. After one crash the window is a
// suspect: each step on it is first rehearsed in a child process, with nothing else running. A second crash, usually
// the child's, bars it. The next window is then a suspect too. If the job then crashes the peer again, 16 windows are
// barred, then 256, and so on. The file is never synced, as a power cut proves nothing. Thread-safe.
class CrashRecord {
  struct Entry {
    StreamId stream = 0;
    WindowId first = 0, last = 0;
    std::uint64_t deaths = 0;  // 0 until the next boot has counted it

    std::uint64_t deaths_in(WindowId window) const { return window >= first && window <= last ? deaths : 0; }
    // Whether the input that barred a lone window may go on into this one.
    bool may_spill_into(WindowId window) const;
  };
  enum class Victim { peer, child };

 public:
  // With no path it remembers nothing. Throws Error.
  explicit CrashRecord(const std::filesystem::path& path = {});

  bool bars(StreamId stream, WindowId window) const;
  // For a failure that is no crash. Returns whether the window has now failed so three times, during this boot.
  bool note_failure(StreamId stream, WindowId window, const std::string& how);

  // Lives on the stack of a thread while that analyses part of a window.
  class Attempt {
   public:
    Attempt(CrashRecord& record, StreamId stream, WindowId window);
    Attempt(const Attempt&) = delete;

    // Whether the step may be taken in this process.
    bool clears(const std::function<void()>& step);

   private:
    CrashRecord& record_;
    std::unique_lock<std::shared_mutex> alone_;
    std::shared_lock<std::shared_mutex> with_others_;
    const Entry entry_;
    const LastWords::Note note_;
    const LastWords last_words_;
  };

 private:
  static constexpr std::size_t kMaxStreams = 64;

  // Counts the note that a crash has left, if there is one.
  void read_note(Victim victim);
  void count_death(const Entry& under_way, Victim victim);
  Entry entry_of(StreamId stream) const;

  Descriptor file_;           // kMaxStreams of Entry for the streams, then one for a crash
  mutable std::mutex mutex_;  // guards the next two
  std::map<std::tuple<WindowId, StreamId, std::string>, int> failures_;
  std::vector<Entry> streams_;  // the latest first
  std::mutex turnstile_;        // lets a suspect in while other work keeps coming
  std::shared_mutex running_;
};

}  // namespace holdup::cluster
