#include "client/vitals/neighbours.hpp"

#include <fstream>
#include <string>

#include "base/hash.hpp"
#include "client/vitals/kernel_file.hpp"

namespace holdup::client {

wire::Whereabouts own_whereabouts() {
  std::error_code unread;
  // A /proc of another namespace has other processes under the same ids.
  if (std::filesystem::read_symlink("/proc/self", unread) != std::to_string(getpid())) return {};
  const std::string ids = std::filesystem::read_symlink("/proc/self/ns/pid", unread);
  // A KernelFile would leave the job's thread a buffer, which an exit from a signal's handler would have to free.
  std::string boot, host;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  if (ids.empty() || boot.empty()) return {};
  // Machines that were restored from one snapshot share their boot's id.
  std::ifstream("/proc/sys/kernel/hostname") >> host;
  return {hash(boot + ids + host), getpid()};
}

bool has_exited(std::int32_t pid) {
  if (pid <= 0) return false;
  if (getpgid(pid) < 0) return errno == ESRCH;
  // It may not have been reaped. The main thread is a zombie too while other threads outlive it.
  const std::string_view status = KernelFile("/proc/" + std::to_string(pid) + "/status").read();
  return status.find("\nState:\tZ") != std::string_view::npos &&
         status.find("\nThreads:\t1\n") != std::string_view::npos;
}

}  // namespace holdup::client
