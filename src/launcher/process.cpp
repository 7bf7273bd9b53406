#include "launcher/process.hpp"

#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <array>
#include <bitset>

namespace holdup::launcher {
namespace {

// Places in /proc/PID/stat, after the name.
constexpr std::size_t kParent = 1, kFlags = 6, kCaught = 31, kExitCode = 49;
constexpr std::int64_t kExiting = 4;  // PF_EXITING

// PIDFD_GET_INFO's struct, and PIDFD_INFO_EXIT. Older headers lack them.
struct PidfdInfo {
  static constexpr std::uint64_t kExit = 8;
  std::uint64_t mask = kExit, cgroup = 0;
  std::array<std::uint32_t, 11> ids{};
  std::int32_t exit_code = 0;
};

std::filesystem::path file_of(pid_t id, const char* name) { return "/proc/" + std::to_string(id) + '/' + name; }

bool is_proc_own() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

}  // namespace

Process::Process(pid_t id) : id_(id) {
  if (is_proc_own()) stat_ = client::KernelFile(file_of(id, "stat"));
}

std::string_view Process::fields() const {
  const std::string_view stat = stat_.read();
  return stat.substr(stat.rfind(')') + 1);
}

std::int64_t Process::field(std::size_t place) const { return client::number_at(fields(), place).value_or(0); }

bool Process::is_suspended() const { return fields().starts_with(" T"); }

pid_t Process::parent() const { return static_cast<pid_t>(field(kParent)); }

bool Process::catches(int signal) const { return std::bitset<32>(field(kCaught)).test(signal - 1); }

std::optional<int> Process::dying_status() const {
  const std::string_view now = fields();
  if ((client::number_at(now, kFlags).value_or(0) & kExiting) == 0) return std::nullopt;
  return client::number_at(now, kExitCode);
}

std::vector<pid_t> ancestors(pid_t id) {
  std::vector<pid_t> all;
  while ((id = Process(id).parent()) != 0) all.push_back(id);
  return all;
}

EndWatch::EndWatch(pid_t id)
    : process_(id),
      handle_(static_cast<int>(syscall(SYS_pidfd_open, id, 0))),
      shows_status_(access(file_of(id, "environ").c_str(), R_OK) == 0) {}

void EndWatch::look() {
  if (!status_ && shows_status_) status_ = process_.dying_status();
}

void EndWatch::note_exit() {
  look();
  PidfdInfo info;
  if (ioctl(handle_.number(), _IOWR(0xFF, 11, PidfdInfo), &info) == 0 && (info.mask & PidfdInfo::kExit) != 0)
    status_ = info.exit_code;
  handle_ = Descriptor();
}

}  // namespace holdup::launcher
