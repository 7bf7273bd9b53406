#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "api/windows.hpp"
#include "store/disk.hpp"
#include "traces/input.hpp"

namespace holdup::api {

// The pinned bundles on one peer's disk, under a quota. Each is a file named HASH-FROM-TO.bundle, by the hash of its
// job's name and its windows, and is synced before it gets that name. Thread-safe, but one thread at a time may `add`.
class PinStore {
 public:
  struct Usage {
    std::uint64_t bytes = 0, budget_bytes = 0, bundles = 0;
  };

  struct Bundle {
    Windows windows;
    std::uint64_t bytes = 0;
  };

  PinStore(const std::filesystem::path& directory, std::uint64_t budget_bytes);

  // Keeps what `write` gives its sink, and then evicts the oldest bundles of the job that has the most, so a job that
  // flaps cannot push out another's evidence. The newest of all stays. Unless the disk is nearly full, a bundle that
  // fails evicts nothing. Throws Error, and keeps nothing, if it does not fit.
  void add(const std::string& job, Windows windows, const std::function<void(const traces::ByteSink&)>& write);
  // Whether such a bundle would not be evicted as soon as it was added.
  bool would_keep(const std::string& job, const Bundle& bundle) const;
  std::vector<Bundle> list(const std::string& job) const;  // oldest first
  // Null if there is no such bundle. The file stays readable if it is evicted.
  std::shared_ptr<store::File> open(const std::string& job, Windows windows) const;
  Usage usage() const;

 private:
  struct Pin : Bundle {
    std::uint64_t job_hash = 0;

    std::string file_name() const;
  };

  // The files that must go for the rest to fit, were `added` among them.
  std::vector<std::string> surplus(const std::optional<Pin>& added) const;
  void make_room(const std::optional<Pin>& added);

  const std::unique_ptr<store::Disk> disk_;
  const std::uint64_t budget_bytes_;
  mutable std::mutex mutex_;
  std::vector<Pin> pins_;
};

}  // namespace holdup::api
