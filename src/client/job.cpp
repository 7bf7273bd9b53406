#include "client/job.hpp"

#include <openssl/ssl.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "client/exit_hook.hpp"
#include "segment/names.hpp"
#include "wire/address.hpp"

namespace holdup::client {
namespace {

constexpr std::uint32_t kLeastRingEvents = 16, kLargestRingEvents = 1U << 24U;
constexpr Nanos kTellUndeliveredAfter = 10 * kSecond;
constexpr Nanos kLatestPacedStart = 4'000'000'000 * kSecond;

std::string text(const char* given) { return given == nullptr ? "" : given; }

// Whoever launches a program knows better than its code where it runs, and which launch this is.
const char* from_environment(const char* variable, const char* otherwise) {
  const char* const setting = std::getenv(variable);
  return setting != nullptr && *setting != 0 ? setting : otherwise;
}

std::string run_of(const holdup_options& options) { return text(from_environment("HOLDUP_RUN", options.run)); }

const holdup_options& checked(const holdup_options& options) {
  const auto require = [](bool condition, const std::string& rule) {
    if (!condition) throw Error(rule);
  };
  const std::string name_rule = " must be UTF-8 of at most " + std::to_string(kMaxNameBytes) + " bytes";
  require(!text(options.job).empty(), "the job needs a name");
  require(segment::is_clean_name(options.job), "the job's name" + name_rule);
  require(segment::is_clean_name(run_of(options)), "the run" + name_rule);
  require(options.workers > 0 && options.workers <= kMaxWorkers,
          "a job has from 1 to " + std::to_string(kMaxWorkers) + " workers, not " + std::to_string(options.workers));
  require(options.ring_events <= kLargestRingEvents,
          "a ring holds at most " + std::to_string(kLargestRingEvents) + " events");
  require(options.paced_from_ns >= 0 && options.paced_from_ns <= kLatestPacedStart,
          "paced_from_ns must be nanoseconds since the Unix epoch");
  return options;
}

std::optional<wire::Credentials> credentials(const holdup_options& options) {
  auto loaded = wire::Credentials::load(text(options.credentials));
  // A job may exit without closing, and OpenSSL must not be torn down under the shipper.
  if (loaded) OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  return loaded;
}

// A thread that starts meanwhile inherits the mask, so it never takes a signal that is meant for the job.
class BlockedSignals {
 public:
  BlockedSignals() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  BlockedSignals(const BlockedSignals&) = delete;
  ~BlockedSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace

Job::Job(const holdup_options& options)
    : roster_(checked(options).workers, options.ring_events == 0 ? 0 : std::max(options.ring_events, kLeastRingEvents),
              options.paced_from_ns),
      process_(getpid()),
      paced_(options.paced_from_ns != 0),
      notices_("events of job '" + text(options.job) + "' are not delivered", options.quiet != 0),
      operator_notices_("job '" + text(options.job) + "'", options.quiet != 0),
      runtime_(credentials(options)),
      shipper_(runtime_.loop(), runtime_.network(), roster_, shipper_options(options)) {
  runtime_.on_distrust(
      [this](const std::string& reason) { notices_.tell("credentials", reason + "; check HOLDUP_CREDENTIALS"); });
  finish_at_exit(*this);
  try {
    const BlockedSignals blocked;
    thread_ = std::thread([this] {
      ship();
      stopping_.set_value();
    });
  } catch (...) {
    forget_at_exit(*this);
    throw;
  }
}

Shipper::Options Job::shipper_options(const holdup_options& options) {
  Shipper::Options result{{options.job, run_of(options), options.workers,
                           wire::cluster_addresses(text(options.cluster)), options.buffer_bytes},
                          options.paced_from_ns};
  result.courier.on_refusal = [this](const std::string& reason) { notices_.tell(reason, reason); };
  if (options.on_acknowledged != nullptr) {
    // Once the process is exiting, the context may be gone.
    result.on_acknowledged = [this, tell = options.on_acknowledged,
                              context = options.context](const segment::Header& header) {
      if (!exiting_) tell(context, header.key.worker, window_of(header.slice), header.events);
    };
  }
  return result;
}

// If shipping fails, as when memory runs out, the job goes on: its rings fill up and drop.
void Job::ship() try {
  pthread_setname_np(pthread_self(), "holdup-shipper");
  runtime_.loop().after(kTellUndeliveredAfter, [this] { tell_if_undelivered(); });
  runtime_.run();
  tell_if_undelivered();
} catch (const std::exception& error) {
  try {
    roster_.set_problem(std::string("shipping has stopped: ") + error.what());
  } catch (const std::bad_alloc&) {
    roster_.set_problem("out of memory");  // short enough to need none
  }
}

// As when no cluster is where the job was told, or the job is past a limit.
void Job::tell_if_undelivered() {
  const std::string problem = roster_.problem();
  if (roster_.counters().acknowledged == 0 && !problem.empty()) notices_.tell_unless_told(problem);
}

void Job::begin_exit(Nanos patience, bool succeeded) {
  exiting_ = true;
  roster_.keep_recorders();
  runtime_.loop().post(
      [this, patience, succeeded] { shipper_.finish(patience, succeeded, [this] { runtime_.stop(); }); });
}

void Job::await_exit(std::chrono::steady_clock::time_point deadline) {
  if (std::this_thread::get_id() == thread_.get_id()) return;
  if (stopped_.wait_until(deadline) == std::future_status::ready) thread_.join();
}

void Job::close(Nanos patience) {
  forget_at_exit(*this);
  if (!thread_.joinable()) return;  // the exit came first
  try {
    runtime_.loop().post([this, patience] { shipper_.finish(patience, true, [this] { runtime_.stop(); }); });
  } catch (const std::bad_alloc&) {
    runtime_.stop();
  }
  thread_.join();
}

segment::OpId Job::add_operator(const char* name) {
  const std::string clean = segment::clean_name(text(name));
  const segment::OpId op = roster_.add_operator(clean);
  if (op != 0 || clean.empty()) return op;
  const std::string reason = "there are over " + std::to_string(kMaxOperators) + " operators' names, so '" + clean +
                             "' and later ones are recorded as no operator";
  if (!told_of_operators_.exchange(true)) operator_notices_.tell("", reason);
  throw Error(reason);
}

Worker* Job::open_worker(WorkerId id, const char* name, const char* process, const char* host) {
  utsname machine{};
  uname(&machine);
  const std::string this_process = std::string(program_invocation_short_name) + '[' + std::to_string(process_) + ']';
  // A paced job speaks for workers that ran elsewhere, so the names that it gives stand.
  const auto place = [this](const char* variable, const char* given, const char* usual) {
    if (paced_) return segment::clean_name(text(given != nullptr ? given : from_environment(variable, nullptr)));
    return segment::clean_name(from_environment(variable, given != nullptr ? given : usual));
  };
  Worker* const worker =
      roster_.open_worker(id, {segment::clean_name(text(name)), place("HOLDUP_PROCESS", process, this_process.c_str()),
                               place("HOLDUP_HOST", host, machine.nodename)});
  announce_arrival();
  return worker;
}

Relay* Job::open_relay() {
  Relay* const relay = roster_.open_relay();
  announce_arrival();
  return relay;
}

void Job::announce_arrival() {
  runtime_.loop().post([this] { shipper_.expect_arrival(); });
}

bool Job::forked() const { return getpid() != process_; }

}  // namespace holdup::client
