#include "client/process/testimony.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "client/process/will.hpp"
#include "client/process/will_box.hpp"
#include "client/vitals/kernel_file.hpp"
#include "segment/envelope.hpp"
#include "wire/rpc.hpp"
#include "wire/runtime.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::client {
namespace {

// The cluster has given up a source that was silent for this long. Its process may have called exec.
constexpr Nanos kWillLasts = 60 * kSecond;
constexpr Nanos kTestifyFor = 2 * kSecond, kTestifyElsewhereAfter = 150 * kMillisecond;
constexpr std::size_t kStatusAfterName = 49;  // a place in /proc/PID/stat

bool ends_within(const Descriptor& process, Nanos time) {
  pollfd end{process.number(), POLLIN, 0};
  return poll(&end, 1, static_cast<int>(time / kMillisecond)) != 0;
}

// Until the parent has collected it. It is 0 while the process runs.
std::optional<std::int64_t> uncollected_status() {
  std::array<char, 4096> text{};
  const ssize_t size = pread(kStatDescriptor, text.data(), text.size(), 0);
  const std::string_view stat(text.data(), std::max<ssize_t>(size, 0));
  return number_at(stat.substr(stat.rfind(')') + 1), kStatusAfterName);
}

// From then on, since Linux 6.15. These are PIDFD_GET_INFO and its struct, which older headers lack.
std::int64_t collected_status(const Descriptor& process) {
  struct {
    std::uint64_t mask = 1U << 3U, cgroup = 0;  // PIDFD_INFO_EXIT
    std::array<std::uint32_t, 11> ids{};
    std::int32_t status = 0;
  } info;
  ioctl(process.number(), _IOWR(0xFF, 11, info), &info);
  return info.status;
}

bool was_terminated(const Descriptor& process) {
  if (uncollected_status() == 0) ends_within(process, kWillLasts);
  const std::optional<std::int64_t> uncollected = uncollected_status();
  const std::int64_t status = uncollected.value_or(0) != 0 ? uncollected.value_or(0) : collected_status(process);
  return status == SIGTERM || status == W_EXITCODE(128 + SIGTERM, 0);
}

// Has any one peer file each of a will's statements. It gives up at once if all have failed to answer.
class Testimony {
 public:
  Testimony(const Will& will, const std::vector<wire::Statement>& statements)
      : will_(will), runtime_(wire::Credentials::load(will.credentials)), turn_(runtime_.loop().random()) {
    for (const wire::Statement& each : statements) unfiled_[each.window] = segment::enclose(each.window, pack(each));
  }

  void give() {
    runtime_.loop().after(kTestifyFor, [this] { runtime_.stop(); });
    ask_next_peer();
    runtime_.run();
  }

 private:
  void ask_next_peer() {
    const wire::Address& peer = will_.peers[turn_++ % will_.peers.size()];
    for (const auto& entry : unfiled_) {
      const auto note_reply = [this, peer, window = entry.first](wire::Frame frame) {
        const auto reply = wire::outcome_of<wire::Hello::Reply>(std::move(frame));
        if (!reply) failed_.insert(peer);
        if (reply && reply->status != wire::HelloStatus::retry) unfiled_.erase(window);
        if (unfiled_.empty() || failed_.size() == will_.peers.size()) runtime_.stop();
      };
      const wire::Hello request{will_.job, {entry.second}};
      runtime_.network().call(peer, wire::to_frame(wire::Hello::kType, request), kTestifyFor, note_reply);
    }
    runtime_.loop().after(kTestifyElsewhereAfter, [this] { ask_next_peer(); });
  }

  const Will& will_;
  std::map<WindowId, Blob> unfiled_;
  std::set<wire::Address> failed_;
  wire::Runtime runtime_;
  std::uint64_t turn_;
};

}  // namespace

void testify(pid_t job) {
  const Descriptor process(check_call(static_cast<int>(syscall(SYS_pidfd_open, job, 0)), "watch the job"));
  void* const memory = mmap(nullptr, sizeof(WillBox), PROT_READ | PROT_WRITE, MAP_SHARED, kBoxDescriptor, 0);
  if (memory == MAP_FAILED) throw Error("only the library starts a witness");
  WillBox& box = *static_cast<WillBox*>(memory);
  while (!box.was_locked && !ends_within(process, 5 * kMillisecond)) {
  }
  if (pthread_mutex_lock(&box.shipping) != EOWNERDEAD || box.wills == 0) return;
  const Nanos died_at = machine_uptime();
  if (!was_terminated(process)) return;
  const WillBox::Copy& last = box.copies[box.wills % 2];
  const auto will = unpack<Will>({last.packed.data(), last.size});
  if (died_at - will.made_at_uptime >= kWillLasts || box.openings - will.openings > box.opened.size()) return;
  std::set<WorkerId> opened_since;
  for (std::uint64_t number = will.openings; number < box.openings; ++number) {
    const std::uint64_t noted = box.opened[number % box.opened.size()];
    const auto worker = static_cast<WorkerId>(noted);
    if (noted == WillBox::opening(number, worker)) opened_since.insert(worker);  // or it died before it could record
  }
  Testimony(will, will.statements(died_at, opened_since)).give();
}

}  // namespace holdup::client
