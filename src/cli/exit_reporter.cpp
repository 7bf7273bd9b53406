#include "cli/exit_reporter.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <future>
#include <list>
#include <random>

#include "base/standard_streams.hpp"
#include "client/process/launcher_link.hpp"

namespace holdup::cli {
namespace exit_reporter {
namespace {

using client::Exit;
using Clock = std::chrono::steady_clock;

// What happens within this of the command's end is part of that end: a SIGHUP or SIGINT, which a program may also
// survive; the close of a job; and the exit of a process that the command has left behind.
constexpr std::chrono::seconds kEndingTakes{30};
constexpr std::chrono::minutes kSigtermTakes{5};
// In this a handle states that it is released. The launcher stays so long, as a container's processes die with it.
constexpr std::chrono::milliseconds kReleaseTakes{1700};
constexpr std::size_t kMostGoneKept = 256;
using client::kSignalled;

// From the launcher.
struct Note {
  int stop_signal = 0;  // or else the command has ended
  int status = 0;
  pid_t command = 0;
};

struct Handle {
  Descriptor connection;
  pid_t process = 0;
  std::optional<client::Account> account;
  Clock::time_point gone_at;
};

bool is_fault(int status) {
  const int signal = status - kSignalled;
  return signal == SIGSEGV || signal == SIGBUS || signal == SIGILL || signal == SIGFPE;
}

class Reporter {
 public:
  Reporter(Descriptor listener, Descriptor launcher) : listener_(std::move(listener)), launcher_(std::move(launcher)) {}

  void run() {
    while (!exit_) listen(-1);
    while (listen(0)) continue;
    const Clock::time_point ended = Clock::now();
    if (exit_ != Exit::failure) release_handles();
    std::string problem = tell_of_the_gone();
    problem = std::max(problem, await_the_open(ended + kReleaseTakes)) + '\n';
    send(launcher_.number(), problem.data(), problem.size(), MSG_NOSIGNAL);
    // A command that succeeds may have started processes that are meant to outlive it.
    if (exit_ != Exit::success) await_the_open(ended + kEndingTakes);
  }

 private:
  std::string await_the_open(Clock::time_point until) {
    std::string problem;
    for (Clock::time_point now; !open_.empty() && (now = Clock::now()) < until;) {
      listen(static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(until - now).count()));
      problem = std::max(problem, tell_of_the_gone());
    }
    return problem;
  }

  // Returns whether there was anything.
  bool listen(int timeout_ms) {
    std::vector<pollfd> all{{exit_ ? -1 : launcher_.number(), POLLIN}, {listener_.number(), POLLIN}};
    for (const Handle& handle : open_) all.push_back({handle.connection.number(), POLLIN});
    if (poll(all.data(), all.size(), timeout_ms) <= 0) return false;
    auto polled = all.begin() + 2;
    for (auto handle = open_.begin(); handle != open_.end(); ++polled)
      handle = polled->revents == 0 || hear(*handle) ? std::next(handle) : open_.erase(handle);
    if (all[1].revents != 0) admit();
    if (all[0].revents != 0) hear_launcher();
    return true;
  }

  // An account names credentials and where to present them, so only this user's are taken.
  void admit() {
    Descriptor connection(accept(listener_.number(), nullptr, nullptr));
    if (!connection) listener_ = Descriptor();  // out of descriptors: later handles go without a launcher
    ucred caller{};
    socklen_t size = sizeof caller;
    if (getsockopt(connection.number(), SOL_SOCKET, SO_PEERCRED, &caller, &size) == 0 && caller.uid == geteuid())
      open_.push_back({std::move(connection), caller.pid});
  }

  // Returns whether it is still there.
  bool hear(Handle& handle) {
    const ssize_t size = recv(handle.connection.number(), packet_.data(), packet_.size(), 0);
    try {
      if (size > 0) handle.account = unpack<client::Account>(std::string_view(packet_).substr(0, size));
    } catch (const Error&) {
      return false;
    }
    if (size > 0) return true;
    if (handle.account) gone_.push_back({Descriptor(), handle.process, std::move(handle.account), Clock::now()});
    if (gone_.size() > kMostGoneKept + open_.size() && !exit_) gone_.pop_front();
    return false;
  }

  // A launcher that is killed takes the command with it.
  void hear_launcher() {
    Note note{.status = W_EXITCODE(0, SIGKILL)};
    recv(launcher_.number(), &note, sizeof note, 0);
    if (note.stop_signal == SIGTERM) {
      stopping_until_ = Clock::now() + kSigtermTakes;
      release_handles();  // a container is killed whole if it is slow to stop
    } else if (note.stop_signal != 0) {
      stopping_until_ = std::max(stopping_until_, Clock::now() + kEndingTakes);
    } else {
      command_ = note.command;
      const int status = WIFSIGNALED(note.status) ? kSignalled + WTERMSIG(note.status) : WEXITSTATUS(note.status);
      exit_ = Clock::now() < stopping_until_ && !is_fault(status) ? Exit::termination : client::exit_with(status);
    }
  }

  // Their silence will no longer show that they have failed.
  void release_handles() {
    for (const Handle& handle : open_) shutdown(handle.connection.number(), SHUT_WR);
  }

  std::string tell_of_the_gone() {
    const Clock::time_point now = Clock::now();
    std::vector<std::future<std::string>> tellings;
    for (Handle& handle : std::exchange(gone_, {})) {
      if (now - handle.gone_at > kEndingTakes) handle.account->lives.clear();
      // A shell may succeed though a program that it ran has crashed.
      const bool is_known = exit_ != Exit::success || handle.process == command_ || handle.account->is_closed;
      tellings.push_back(
          std::async(client::tell_of_exit, *handle.account, is_known ? *exit_ : Exit::none, now + kEndingTakes));
    }
    std::string problem;
    for (std::future<std::string>& telling : tellings) problem = std::max(problem, telling.get());
    return problem;
  }

  Descriptor listener_, launcher_;
  std::list<Handle> open_;
  std::deque<Handle> gone_;
  std::string packet_ = std::string(client::kMaxAccountBytes, '\0');
  Clock::time_point stopping_until_;
  std::optional<Exit> exit_;
  pid_t command_ = 0;
};

// Whoever reads the command's output must not wait for this process.
[[noreturn]] void serve(int listener, int launcher) try {
  constexpr int kListener = STDERR_FILENO + 1, kLauncher = kListener + 1;
  setsid();
  launcher = fcntl(launcher, F_DUPFD, kLauncher);
  dup2(listener, kListener);
  dup2(launcher, kLauncher);
  const int null = open("/dev/null", O_RDWR);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null, stream);
  closefrom(kLauncher + 1);
  Reporter(Descriptor(kListener), Descriptor(kLauncher)).run();
  _exit(0);
} catch (const std::exception&) {
  _exit(1);
}

}  // namespace
}  // namespace exit_reporter

ExitReporter::ExitReporter() {
  std::random_device random;
  name_ = fmt::format("holdup-run-{:08x}{:08x}", random(), random());
  const client::LauncherAddress address(name_);
  const StandardStreamsReserved reserved;
  const Descriptor listener(check_call(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "make a socket"));
  check_call(bind(listener.number(), address.get(), address.size), "bind a socket");
  check_call(listen(listener.number(), SOMAXCONN), "listen on a socket");
  std::array<int, 2> ends{};
  check_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
  line_ = Descriptor(ends[0]);
  const Descriptor other_end(ends[1]);
  if (check_call(fork(), "start a process") == 0) exit_reporter::serve(listener.number(), other_end.number());
}

void ExitReporter::note_stop_signal(int signal) const {
  const exit_reporter::Note note{.stop_signal = signal};
  send(line_.number(), &note, sizeof note, MSG_NOSIGNAL | MSG_DONTWAIT);
}

std::string ExitReporter::report(pid_t command, int status, std::chrono::milliseconds patience) const {
  const exit_reporter::Note note{.status = status, .command = command};
  send(line_.number(), &note, sizeof note, MSG_NOSIGNAL | MSG_DONTWAIT);
  pollfd answer{line_.number(), POLLIN};
  if (poll(&answer, 1, static_cast<int>(patience.count())) != 1) return "it has not answered yet";
  std::array<char, kKiB> problem{};
  const ssize_t size = recv(line_.number(), problem.data(), problem.size(), 0);
  return size > 0 ? std::string(problem.data(), size - 1) : "the process that would have told it was killed";
}

}  // namespace holdup::cli
