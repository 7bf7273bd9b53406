// Preloaded into a process, this slows, fails or skips its syncs and shifts its wall clock. The harness sets the faults
// while it runs, in the file that $FAULT_SHIM names. etcd makes its own system calls, and is not affected.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <mutex>
#include <string>
#include <utility>

namespace {

// testbed.py writes these, in this order.
struct Faults {
  std::atomic<std::int64_t> sync_delay_ms, sync_errno, sync_skipped, clock_offset_ms, disk_kb_s;
};

const Faults& faults() {
  static const Faults* const mapped = [] {
    const char* path = secure_getenv("FAULT_SHIM");
    const int file = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
    const void* memory = mmap(nullptr, sizeof(Faults), PROT_READ, MAP_SHARED, file, 0);
    if (memory == MAP_FAILED) std::abort();
    close(file);
    return static_cast<const Faults*>(memory);
  }();
  return *mapped;
}

template <class Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// Waits, in turn, for as long as so slow a disk would take over what the process has written since the last sync.
void await_disk(std::int64_t kb_s) {
  static std::mutex disk;
  static std::int64_t synced_bytes = 0;
  const std::scoped_lock turn(disk);
  std::int64_t written_bytes = 0;
  std::ifstream counts("/proc/self/io");
  for (std::string name; name != "write_bytes:" && counts >> name >> written_bytes;) {
  }
  if (const std::int64_t before = std::exchange(synced_bytes, written_bytes); before > 0)
    usleep((written_bytes - before) * 1000 / kb_s);
}

int faulty_sync(const char* name, int file) {
  if (const std::int64_t kb_s = faults().disk_kb_s; kb_s > 0) await_disk(kb_s);
  if (const std::int64_t delay_ms = faults().sync_delay_ms; delay_ms > 0) usleep(delay_ms * 1000);
  if (faults().sync_skipped != 0) return 0;
  if (faults().sync_errno == 0) return original<int(int)>(name)(file);
  errno = static_cast<int>(faults().sync_errno);
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" {
[[gnu::visibility("default")]] int fsync(int file) { return faulty_sync("fsync", file); }
[[gnu::visibility("default")]] int fdatasync(int file) { return faulty_sync("fdatasync", file); }

[[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* now) noexcept {
  static auto* const read_clock = original<int(clockid_t, timespec*)>("clock_gettime");
  const int result = read_clock(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    constexpr std::int64_t kSecond = 1'000'000'000;
    const std::int64_t shifted = now->tv_sec * kSecond + now->tv_nsec + faults().clock_offset_ms * 1'000'000;
    *now = {.tv_sec = shifted / kSecond, .tv_nsec = shifted % kSecond};
  }
  return result;
}

[[gnu::visibility("default")]] time_t time(time_t* copy) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy != nullptr) *copy = now.tv_sec;
  return now.tv_sec;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
