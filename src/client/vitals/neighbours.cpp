#include "client/vitals/neighbours.hpp"

#include <sys/auxv.h>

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
  constexpr std::size_t kStartAfterName = 19;  // a place in /proc/self/stat
  std::string stat;
  std::getline(std::ifstream("/proc/self/stat"), stat, '\0');
  const auto born =
      static_cast<std::uint16_t>(number_at(stat.substr(stat.rfind(')') + 1), kStartAfterName).value_or(0));
  // The kernel chooses this address at each exec, and every copy of the library in the process finds the same one.
  return {hash(boot + ids + host), getpid(), born,
          static_cast<std::uint16_t>(hash(std::to_string(getauxval(AT_RANDOM))))};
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
