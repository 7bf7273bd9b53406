#include "launcher/exit_reporter.hpp"

#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <list>
#include <random>

#include "base/standard_streams.hpp"
#include "client/process/launcher_link.hpp"
#include "launcher/endings.hpp"
#include "launcher/process.hpp"

namespace holdup::launcher {
namespace {

using client::Exit;

// In this a handle states that it is released. The launcher stays so long, as a container's processes die with it.
constexpr std::chrono::milliseconds kReleaseTakes{1700};
constexpr unsigned kSecondsAfterSigterm = 2;
constexpr std::size_t kMostGoneKept = 256;
constexpr char kLeaves = 'l', kStays = 's';  // the answer to the launcher begins with one, and the rest is the problem

// From the launcher.
struct Note {
  enum class Kind { start, stop_signal, sweep, mpiruns_sigcont, end } kind;
  int value;  // a process's id, the signal or the status
};

struct Handle {
  Descriptor connection;  // none once it has closed
  pid_t process;
  EndWatch end{process};
  Recorder recorder;
  bool has_account = false, is_released = false;
};

struct Telling {
  std::future<std::string> problem;
  bool is_awaited, is_unanswered;

  bool is_over() const { return problem.wait_for(Clock::duration{}) == std::future_status::ready; }
};

class Reporter {
 public:
  Reporter(Descriptor launcher, Descriptor listener, const ErrorFile& error_file)
      : launcher_(std::move(launcher)), listener_(std::move(listener)), error_file_(error_file) {}

  void run(pid_t witness) {
    while (!has_ended_) {
      listen(next_change());
      std::erase_if(tellings_, std::mem_fn(&Telling::is_over));
      if (!has_ended_) tell_what_is_known();
    }
    if (witness != 0) kill(witness, SIGKILL);
    while (listen(Clock::now())) continue;
    const Clock::time_point ended = Clock::now();
    if (error_file_.tells_of_stop(command_)) endings_.note_unseen_stop(ended);
    error_file_.remove();
    endings_.note_commands_end(status_, ended);
    leave_at_sigterm();
    tell_what_is_known();
    amend(ended);
    if (witness != 0) waitpid(witness, nullptr, 0);
    if (endings_.commands_exit() != Exit::failure) {
      for (const Handle& handle : handles_) shutdown(handle.connection.number(), SHUT_WR);
    }
    const auto is_answered = [](const Handle& handle) { return !handle.recorder.account.is_unanswered; };
    if (std::ranges::any_of(handles_, is_answered)) await_handles(ended + kReleaseTakes);
    // A command that succeeds may have started processes that are meant to outlive it.
    if (endings_.commands_exit() == Exit::success) handles_.clear();
    answer_launcher();
    await_handles(ended + kEndingTakes);
  }

 private:
  std::optional<Clock::time_point> next_change() const {
    std::optional<Clock::time_point> next;
    const auto consider = [&, now = Clock::now()](Clock::time_point time) {
      if (time > now) next = std::min(time, next.value_or(time));
    };
    consider(endings_.released_until());
    for (const Handle& handle : handles_) consider(handle.recorder.gone_at + kEndingTakes);
    return next;
  }

  void await_handles(Clock::time_point until) {
    while (!handles_.empty() && Clock::now() < until) {
      listen(until);
      tell_what_is_known();
    }
  }

  // A service manager waits for all of a service's processes before it starts the service again.
  static void leave_at_sigterm() {
    std::signal(SIGTERM, [](int /*signal*/) { alarm(kSecondsAfterSigterm); });
    std::signal(SIGALRM, SIG_DFL);
    sigset_t both;
    sigemptyset(&both);
    for (const int signal : {SIGTERM, SIGALRM}) sigaddset(&both, signal);
    pthread_sigmask(SIG_UNBLOCK, &both, nullptr);
  }

  // Returns whether there was anything.
  bool listen(std::optional<Clock::time_point> until) {
    std::vector<pollfd> all{{has_ended_ ? -1 : launcher_.number(), POLLIN}, {listener_.number(), POLLIN}};
    for (const Handle& handle : handles_) {
      all.push_back({handle.connection.number(), POLLIN});
      all.push_back({handle.end.descriptor(), POLLIN});
    }
    if (!await_any(all, until)) return false;
    auto polled = all.begin() + 2;
    for (Handle& handle : handles_) {
      if (polled++->revents != 0) hear(handle);
      if (polled++->revents != 0) handle.end.note_exit();
    }
    if (all[1].revents != 0) admit();
    while (!has_ended_ && hear_launcher()) continue;
    if (mpirun_ && Clock::now() < mpirun_began_ + kEndingTakes && mpirun_->is_gone())
      endings_.note_stop_signal(SIGHUP, Clock::now());
    return true;
  }

  // An account names credentials and where to present them, so only this user's are taken.
  void admit() {
    Descriptor connection(accept(listener_.number(), nullptr, nullptr));
    if (!connection) listener_ = Descriptor();  // out of descriptors: later handles go without a launcher
    ucred caller{};
    socklen_t size = sizeof caller;
    if (getsockopt(connection.number(), SOL_SOCKET, SO_PEERCRED, &caller, &size) != 0 || caller.uid != geteuid())
      return;
    handles_.push_back({std::move(connection), caller.pid});
    handles_.back().recorder.is_supervised = is_supervised(caller.pid);
  }

  bool is_supervised(pid_t process) const {
    const std::vector<pid_t> above = ancestors(process);
    const auto launcher = std::ranges::find(above, launcher_id_);
    return launcher != above.end() &&
           std::any_of(above.begin(), launcher, [](pid_t each) { return Process(each).catches(SIGTERM); });
  }

  void hear(Handle& handle) {
    const ssize_t size = recv(handle.connection.number(), packet_.data(), packet_.size(), 0);
    if (size < 0 && errno == ECONNRESET) return;  // it had not read all, and its last packets are still to come
    if (size <= 0) {
      handle.end.look();
      handle.connection = Descriptor();
      handle.recorder.gone_at = Clock::now();
      return;
    }
    try {
      handle.recorder.account = unpack<client::Account>(std::string_view(packet_).substr(0, size));
      handle.has_account = true;
    } catch (const Error&) {
      handle.connection = Descriptor();
      handle.has_account = false;
    }
  }

  // Returns whether there was a note.
  bool hear_launcher() {
    Note note{};
    const ssize_t size = recv(launcher_.number(), &note, sizeof note, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return false;
    has_ended_ = size <= 0 || note.kind == Note::Kind::end;
    if (size <= 0) return false;
    if (note.kind == Note::Kind::start) command_ = note.value;
    if (note.kind == Note::Kind::end) status_ = note.value;
    if (note.kind == Note::Kind::mpiruns_sigcont && std::ranges::count(ancestors(launcher_id_), note.value) > 0) {
      mpirun_.emplace(note.value);
      mpirun_began_ = Clock::now();
    }
    if (note.kind == Note::Kind::sweep) endings_.note_sweep(Clock::now());
    if (note.kind == Note::Kind::stop_signal) {
      endings_.note_stop_signal(note.value, Clock::now());
      was_terminated_ |= note.value == SIGTERM;
    }
    return true;
  }

  void tell_what_is_known() {
    const Clock::time_point now = Clock::now();
    std::erase_if(handles_, [](const Handle& handle) { return !handle.connection && !handle.has_account; });
    for (Handle& handle : handles_) {
      handle.recorder.is_command = handle.process == command_;
      handle.recorder.status = handle.end.status();
      if (handle.connection && handle.has_account && !has_ended_) release(handle, now < endings_.released_until());
    }
    // Of the ends that are seen together, a failure may have caused the others.
    tell_of_ends(Exit::failure, now);
    tell_of_ends(std::nullopt, now);
    const auto is_gone = [](const Handle& handle) { return !handle.connection; };
    if (const std::size_t gone = std::ranges::count_if(handles_, is_gone); 2 * gone > kMostGoneKept + handles_.size())
      handles_.erase(std::ranges::find_if(handles_, is_gone));
  }

  void tell_of_ends(std::optional<Exit> only, Clock::time_point now) {
    for (auto handle = handles_.begin(); handle != handles_.end();) {
      Recorder& recorder = handle->recorder;
      const std::optional<Exit> exit = handle->connection ? std::nullopt : endings_.exit_of(recorder, now);
      if (!exit || (only && exit != only)) {
        ++handle;
        continue;
      }
      if (now - recorder.gone_at > kEndingTakes) recorder.account.lives.clear();
      for (Handle& other : handles_) note_first_exit(recorder, *exit, now, other.recorder);
      tell(recorder.account, *exit,
           is_first_process() || is_worth_awaiting(recorder.account, *exit, handle->is_released));
      if (!has_ended_) keep_told(std::move(recorder), *exit, now);
      handle = handles_.erase(handle);
    }
  }

  // A job's later launch leaves nothing to say of its earlier ones.
  void keep_told(Recorder recorder, Exit exit, Clock::time_point now) {
    const client::Account& account = recorder.account;
    std::erase_if(told_, [&](const Recorder& each) {
      return !endings_.may_amend(each, now) ||
             (each.account.job == account.job && each.account.identity.launch != account.identity.launch &&
              each.account.identity.began < account.identity.began);
    });
    if (told_.size() == kMostGoneKept) told_.pop_front();
    recorder.told = exit;
    recorder.account.was_told = true;
    told_.push_back(std::move(recorder));
  }

  void amend(Clock::time_point now) {
    for (Recorder& recorder : told_) {
      if (now - recorder.gone_at > kEndingTakes) recorder.account.lives.clear();
      if (const std::optional<Exit> exit = endings_.amended_exit(recorder, now))
        tell(recorder.account, *exit, is_first_process() || is_worth_awaiting(recorder.account, *exit, false));
    }
  }

  // srun kills the whole step right after Ctrl-C, so the cluster is told without waiting for the handle's statement.
  void release(Handle& handle, bool is_released) {
    const client::Account& account = handle.recorder.account;
    if (!account.hears_launcher && was_terminated_) shutdown(handle.connection.number(), SHUT_WR);
    if (is_released == std::exchange(handle.is_released, is_released)) return;
    if (account.hears_launcher) send(handle.connection.number(), &is_released, 1, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (is_released && !account.is_unanswered) tell(account, Exit::none, false);
  }

  void tell(const client::Account& account, Exit exit, bool is_awaited) {
    if (!client::has_news(account, exit)) return;
    const Clock::time_point until = Clock::now() + kEndingTakes;
    tellings_.push_back({std::async(client::tell_of_exit, account, exit, until), is_awaited, account.is_unanswered});
  }

  bool is_first_process() const { return launcher_id_ == 1; }

  void answer_launcher() {
    std::string problem;
    for (Telling& telling : tellings_) {
      if (telling.is_awaited) telling.problem.wait();
      if (telling.is_over()) {
        problem = std::max(problem, telling.problem.get());
      } else if (telling.is_unanswered && problem.empty()) {
        problem = "it does not answer";
      }
    }
    std::erase_if(tellings_, [](const Telling& telling) { return !telling.problem.valid(); });
    const std::string answer = (tellings_.empty() && handles_.empty() ? kLeaves : kStays) + problem;
    send(launcher_.number(), answer.data(), answer.size(), MSG_NOSIGNAL);
  }

  Descriptor launcher_, listener_;
  const ErrorFile& error_file_;
  const pid_t launcher_id_ = getppid();
  std::list<Handle> handles_;
  std::list<Recorder> told_;
  std::list<Telling> tellings_;  // each is awaited when it is destroyed
  std::string packet_ = std::string(client::kMaxAccountBytes, '\0');
  Endings endings_;
  pid_t command_ = 0;
  bool was_terminated_ = false, has_ended_ = false;
  int status_ = W_EXITCODE(0, SIGKILL);  // the command's. A launcher that is killed takes the command with it
  std::optional<Process> mpirun_;        // once it has begun to end its ranks
  Clock::time_point mpirun_began_;
};

void send_note(const Helper& helper, Note note) {
  send(helper.line.number(), &note, sizeof note, MSG_NOSIGNAL | MSG_DONTWAIT);
}

// Each handle takes three descriptors.
void allow_all_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

ExitReporter::ExitReporter(Witness& witness) {
  std::random_device random;
  name_ = "holdup-run-" + std::to_string(random()) + '-' + std::to_string(random());
  const client::LauncherAddress address(name_);
  const Descriptor listener(
      check_call(above_standard_streams(socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "make a socket"));
  check_call(bind(listener.number(), address.get(), address.size), "bind a socket");
  check_call(listen(listener.number(), SOMAXCONN), "listen on a socket");
  if (!helper_.start()) return;
  const pid_t witness_id = witness.start();
  const auto serve = [&](Descriptor line, Descriptor kept) {
    setsid();
    allow_all_descriptors();
    Reporter(std::move(line), std::move(kept), error_file_).run(witness_id);
  };
  helper_.serve(serve, listener.number());
}

void ExitReporter::introduce() const {
  setenv(client::kLauncherVariable, name_.c_str(), 1);
  error_file_.introduce();
}

void ExitReporter::note_start(pid_t command) const { send_note(helper_, {Note::Kind::start, command}); }

void ExitReporter::note_stop_signal(int signal) const { send_note(helper_, {Note::Kind::stop_signal, signal}); }

void ExitReporter::note_sweep() const { send_note(helper_, {Note::Kind::sweep, 0}); }

void ExitReporter::note_mpiruns_sigcont(pid_t sender) const {
  send_note(helper_, {Note::Kind::mpiruns_sigcont, sender});
}

std::string ExitReporter::report(int status, std::chrono::milliseconds patience) const {
  send_note(helper_, {Note::Kind::end, status});
  pollfd line{helper_.line.number(), POLLIN};
  if (!await_any({&line, 1}, Clock::now() + patience)) return "it has not answered yet";
  std::array<char, kKiB> answer{};
  const ssize_t size = recv(line.fd, answer.data(), answer.size(), 0);
  if (size <= 0) return "the process that would have told it was killed";
  if (answer.front() == kLeaves)
    waitpid(helper_.process, nullptr, 0);  // a container may have nobody else to collect it
  return {answer.data() + 1, static_cast<std::size_t>(size - 1)};
}

}  // namespace holdup::launcher
