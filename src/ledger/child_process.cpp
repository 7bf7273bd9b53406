#include "ledger/child_process.hpp"

#include <fcntl.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <future>

#include "base/error.hpp"
#include "base/units.hpp"
#include "ledger/system.hpp"

namespace holdup::ledger {
namespace {

constexpr std::size_t kLogBytes = 4 * kMiB;
constexpr int kCannotExecute = 127;

std::vector<char*> pointers(std::vector<std::string>& strings) {
  std::vector<char*> result;
  result.reserve(strings.size() + 1);
  for (std::string& text : strings) result.push_back(text.data());
  result.push_back(nullptr);
  return result;
}

// Runs in the parent's memory, so it makes system calls and nothing else.
[[noreturn]] void execute(char** argv, char** environment, const char* directory, int output, int parent) {
  sigset_t none;
  sigemptyset(&none);
  umask(S_IRWXG | S_IRWXO);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && chdir(directory) == 0 &&
      dup2(output, STDOUT_FILENO) >= 0 && dup2(output, STDERR_FILENO) >= 0) {
    closefrom(STDERR_FILENO + 1);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execve(argv[0], argv, environment);
  }
  _exit(kCannotExecute);
}

// fork would copy the page tables of a peer that holds gigabytes, and stall its other threads meanwhile.
int spawn(char** argv, char** environment, const char* directory, int output) {
  const int parent = getpid();
  const int pid = vfork();
  if (pid == 0) execute(argv, environment, directory, output, parent);
  return pid;
}

}  // namespace

std::string ChildProcess::Exit::describe() const {
  if (signal != 0) return fmt::format("was killed by signal {}", signal);
  return fmt::format("exited with code {}", code);
}

ChildProcess::ChildProcess(Options options) {
  spdlog::file_event_handlers make_private;
  make_private.after_open = [](const std::string& /*name*/, FILE* file) { fchmod(fileno(file), S_IRUSR | S_IWUSR); };
  const auto log = std::make_shared<spdlog::logger>("child");
  if (!options.log.empty()) {
    log->sinks().push_back(
        std::make_shared<spdlog::sinks::rotating_file_sink_st>(options.log, kLogBytes, 1, false, make_private));
  }
  log->set_pattern("%v");
  log->flush_on(spdlog::level::info);
  std::array<int, 2> output{};
  check_call(pipe2(output.data(), O_CLOEXEC), "make a pipe");
  const Descriptor written(output[1]);

  std::promise<int> started;
  std::future<int> pid = started.get_future();
  thread_ = std::thread([&, output, log, started = std::move(started)]() mutable {
    block_signals();
    prctl(PR_SET_TIMERSLACK, options.timer_slack);  // of this thread, from which the child has it
    std::vector<char*> environment;
    if (options.environment) environment = pointers(*options.environment);
    pid_ = spawn(pointers(options.argv).data(), options.environment ? environment.data() : environ,
                 options.directory.c_str(), output[1]);
    started.set_value(pid_ < 0 ? errno : 0);
    attend(output[0], [&log](std::string_view line) { log->info(line); });
  });
  if (const int error = pid.get(); error != 0) {
    thread_.join();
    throw Error(fmt::format("cannot start {}: {}", options.argv[0], std::generic_category().message(error)));
  }
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  thread_.join();
}

void ChildProcess::send_signal(int signal) const {
  const std::lock_guard lock(mutex_);
  if (!exit_) kill(pid_, signal);
}

std::optional<ChildProcess::Exit> ChildProcess::exit() const {
  const std::lock_guard lock(mutex_);
  return exit_;
}

void ChildProcess::attend(int output, const std::function<void(std::string_view)>& log) {
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(fdopen(output, "r"), fclose);
  if (pid_ < 0) return;
  Exit exit;
  std::array<char, 4 * kKiB> line{};
  while (stream && fgets(line.data(), line.size(), stream.get()) != nullptr) {
    exit.last_line = line.data();
    if (exit.first_lines.size() < line.size()) exit.first_lines += exit.last_line;
    if (exit.last_line.ends_with('\n')) exit.last_line.pop_back();
    log(exit.last_line);
  }
  // The id stays reserved until the child is reaped, under the lock, so no signal can go to another process.
  siginfo_t info{};
  waitid(P_PID, pid_, &info, WEXITED | WNOWAIT);
  (info.si_code == CLD_EXITED ? exit.code : exit.signal) = info.si_status;
  const std::lock_guard lock(mutex_);
  waitpid(pid_, nullptr, 0);
  exit_ = std::move(exit);
}

}  // namespace holdup::ledger
