#include "store/disk_probe.hpp"

#include <spdlog/spdlog.h>

#include <array>
#include <condition_variable>
#include <mutex>

namespace holdup::store {
namespace {

constexpr std::chrono::seconds kProbePeriod{1};

// Returns why the disk has failed, if it has. `written` is whether any probe has got its block onto the disk.
std::string probe_once(Disk& disk, bool& written) try {
  const std::shared_ptr<File> file = disk.open("probe", Access::direct);
  if (written && file->size() == 0) return "its directory was emptied or replaced while it ran, so restart the peer";
  file->write(0, std::array{std::string_view(std::string(kBlockBytes, '.'))});
  file->sync();
  written = true;
  file->read(0, kBlockBytes);
  return "";
} catch (const DiskFull&) {
  return "";
} catch (const Error& error) {
  return error.what();
}

}  // namespace

DiskProbe::DiskProbe(Disk& disk, Clock::duration patience)
    : disk_(disk), patience_(patience), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void DiskProbe::run(const std::stop_token& stop) {
  bool written = false;
  std::mutex mutex;
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex); !stop.stop_requested();) {
    due_ = Clock::now() + patience_;
    const std::string failure = probe_once(disk_, written);
    if (failed_.exchange(!failure.empty()) != !failure.empty())
      failure.empty() ? spdlog::info("the disk works again") : spdlog::error("the disk has failed: {}", failure);
    due_ = Clock::time_point::max();
    stopped.wait_for(lock, stop, kProbePeriod, [] { return false; });
  }
}

}  // namespace holdup::store
