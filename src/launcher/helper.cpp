#include "launcher/helper.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/standard_streams.hpp"

namespace holdup::launcher {

Helper::Helper() {
  const StandardStreamsReserved reserved;
  std::array<int, 2> ends{};
  check_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
  line = Descriptor(ends[0]);
  far_end = Descriptor(ends[1]);
}

bool Helper::start() {
  process = check_call(fork(), "start a process");
  if (process != 0) far_end = Descriptor();
  return process == 0;
}

void Helper::serve(const std::function<void(Descriptor line, Descriptor kept)>& work, int kept) const {
  try {
    constexpr int kKept = kLine + 1;
    const int null = open("/dev/null", O_RDWR);
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null, stream);
    kept = fcntl(kept < 0 ? null : kept, F_DUPFD, kKept);
    dup2(far_end.number(), kLine);
    fcntl(kLine, F_SETFD, 0);
    dup2(kept, kKept);
    closefrom(kKept + 1);
    work(Descriptor(kLine), Descriptor(kKept));
  } catch (const std::exception&) {
    _exit(1);
  }
  _exit(0);
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

bool await_any(std::span<pollfd> all, std::optional<Clock::time_point> until) {
  if (!until) return poll(all.data(), all.size(), -1) > 0;
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(std::max<Clock::duration>(*until - Clock::now(), {}));
  return poll(all.data(), all.size(), static_cast<int>(left.count())) > 0;
}

}  // namespace holdup::launcher
