#include "client/process/job.hpp"

#include <openssl/crypto.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/error.hpp"
#include "base/fork_gate.hpp"
#include "base/limits.hpp"
#include "base/standard_streams.hpp"
#include "client/process/blocked_signals.hpp"
#include "client/process/closed_jobs.hpp"
#include "client/vitals/neighbours.hpp"
#include "segment/names.hpp"
#include "wire/address.hpp"

namespace holdup::client {
namespace {

constexpr std::uint32_t kLeastRingEvents = 16, kLargestRingEvents = 1U << 24U;
constexpr std::size_t kLivePeersInAccount = 3;
constexpr Nanos kTellUndeliveredAfter = 10 * kSecond;
constexpr Nanos kWindDown = 50 * kMillisecond;  // of a close's time, for the shipper's last round
constexpr Nanos kWatchProcessEvery = kSecond;
constexpr Nanos kLatestPacedStart = 4'000'000'000 * kSecond;

std::string text(const char* given) { return given == nullptr ? "" : given; }

// Whoever launches a program knows better than its code where it runs, and which launch this is.
const char* from_environment(const char* variable, const char* otherwise) {
  const char* const setting = std::getenv(variable);
  return setting != nullptr && *setting != 0 ? setting : otherwise;
}

std::string run_of(const holdup_options& options) { return text(from_environment("HOLDUP_RUN", options.run)); }

// The peers read these, and reports say what is wrong with them.
Settings stated_in(const holdup_options& options) {
  Settings settings;
  const auto state = [&](const char* name, const char* given, const char* variable) {
    const std::string value = text(given).empty() ? from_environment(variable, "") : given;
    if (!value.empty()) settings[name] = segment::clean_name(value);
  };
  state(kObjectivesSetting, options.objectives, "HOLDUP_OBJECTIVES");
  state(kLabelsSetting, options.labels, "HOLDUP_LABELS");
  return settings;
}

const holdup_options& checked(const holdup_options& options) {
  const auto require = [](bool condition, const std::string& rule) {
    if (!condition) throw Error(rule);
  };
  const std::string name_rule = " must be UTF-8 of at most " + std::to_string(kMaxNameBytes) + " bytes";
  require(!text(options.job).empty(), "the job needs a name");
  require(segment::is_clean_name(options.job), "the job's name" + name_rule);
  require(segment::is_clean_name(run_of(options)), "the run" + name_rule);
  require(options.workers <= kMaxWorkers,
          "a job has at most " + std::to_string(kMaxWorkers) + " workers, not " + std::to_string(options.workers));
  require(options.ring_events <= kLargestRingEvents,
          "a ring holds at most " + std::to_string(kLargestRingEvents) + " events");
  require(options.paced_from_ns >= 0 && options.paced_from_ns <= kLatestPacedStart,
          "paced_from_ns must be nanoseconds since the Unix epoch");
  return options;
}

std::optional<wire::Credentials> credentials_of(const holdup_options& options) {
  auto loaded = wire::Credentials::load(text(options.credentials));
  if (loaded) keep_openssl_for_jobs();
  return loaded;
}

// A launcher has neither this process's environment nor its directory.
Account settings_of(const holdup_options& options, const std::optional<wire::Credentials>& credentials) {
  Account settings{options.job};
  for (const wire::Address& peer : wire::cluster_addresses(text(options.cluster))) settings.cluster += peer + ' ';
  if (credentials) settings.credentials = credentials->directory();
  return settings;
}

// The seeds may have been replaced since, or be in another cell. Processes differ in which peers they put first.
std::string with_live_peers(const std::string& seeds, const Courier& courier) {
  std::vector<std::string_view> live;
  for (const auto& [address, health] : courier.peers()) {
    if (health.met && !health.down) live.push_back(address);
  }
  std::string all;
  for (std::size_t i = 0; i < std::min(live.size(), kLivePeersInAccount); ++i)
    (all += live[(courier.source_id() + i) % live.size()]) += ' ';
  return all + seeds;
}

// An exit's handler may close a job while other threads still record, and nothing shows that it is one. So the rings of
// workers that were open at a close are freed only when the next job is opened. Inside the fork gate.
void keep_rings(std::shared_ptr<Roster> closed) {
  static std::mutex mutex;
  static auto* const kept = new std::vector<std::shared_ptr<Roster>>;
  const std::scoped_lock lock(mutex);
  closed ? kept->push_back(std::move(closed)) : kept->clear();
}

}  // namespace

wire::LifeState state_after(Exit exit) {
  if (exit == Exit::termination) return wire::LifeState::terminated;
  return exit == Exit::failure ? wire::LifeState::failed : wire::LifeState::ended;
}

void tell_status(const holdup_options& options, wire::JobStatus status, const char* reason, Nanos submitted,
                 Nanos patience) {
  const fork_gate::Inside inside;
  Account account = settings_of(checked(options), credentials_of(options));
  const bool is_down = status == wire::JobStatus::down;
  if (is_down && text(reason).empty()) throw Error("a job that is down needs a reason");
  wire::Statement& word = account.identity;
  word.kind = wire::Statement::Kind::status;
  word.launch.run = run_of(options);
  word.began = submitted;
  word.settings = stated_in(options);
  word.status = status;
  if (is_down) word.reason = segment::clean_name(reason);
  const std::string problem = tell_as_manager(account, segment::clean_name(text(options.program)),
                                              std::chrono::steady_clock::now() + std::chrono::nanoseconds(patience));
  if (!problem.empty()) throw Error(problem);
}

Job::Job(const holdup_options& options, std::optional<wire::Credentials> credentials)
    : shared_roster_(std::make_shared<Roster>(
          options.workers, options.ring_events == 0 ? 0 : std::max(options.ring_events, kLeastRingEvents),
          options.paced_from_ns)),
      settings_(settings_of(options, credentials)),
      process_(getpid()),
      paced_(options.paced_from_ns != 0),
      notices_("events of job '" + text(options.job) + "' are not delivered", options.quiet != 0),
      name_notices_("job '" + text(options.job) + "'", options.quiet != 0),
      operator_notices_("job '" + text(options.job) + "'", options.quiet != 0),
      uses_tls_(credentials.has_value()),
      runtime_(std::move(credentials)),
      shipper_(runtime_.loop(), runtime_.network(), roster_, shipper_options(options)) {
  introduce(settings_.job, 0);
  runtime_.on_distrust(
      [this](const std::string& reason) { notices_.tell("credentials", reason + "; check HOLDUP_CREDENTIALS"); });
}

Job* Job::open(const holdup_options& options) { return open_checked(checked(options)); }

Job* Job::open_checked(const holdup_options& options) try {
  watch_forks_first();
  const ForkPutOff put_off;
  const fork_gate::Inside inside;
  // Otherwise the job's thread would borrow those numbers, just when the program may be putting its log there.
  StandardStreamsReserved().keep_for_good();
  keep_rings(nullptr);
  const std::shared_ptr<Job> job(new Job(options, credentials_of(options)), [](Job* done) {
    const fork_gate::Inside destroying;
    forget_job(*done);
    if (done->roster_.has_kept()) keep_rings(done->shared_roster_);
    delete done;
  });
  follow_process(*job);
  job->start_thread();
  job->handle_ = job;
  return job.get();
} catch (const Error& error) {
  throw BadSettings(error.what());
}

void Job::start_thread() {
  const BlockedSignals blocked;
  opener_signals_ = blocked.before();
  const auto work = [this] {
    const fork_gate::Inside inside;
    ship();
    if (muted_) thread_->join_by({});  // which detaches it, as an exit joins none
  };
  thread_->start(work, [kept = shared_from_this(), uses_tls = uses_tls_]() mutable {
    const fork_gate::Inside inside;
    const CleaningUp awaited_by_exit;
    kept.reset();
    if (uses_tls) OPENSSL_thread_stop();  // or it would take OpenSSL's locks as the thread exits
  });
}

Shipper::Options Job::shipper_options(const holdup_options& options) {
  Shipper::Options result{{options.job, run_of(options), options.workers,
                           wire::cluster_addresses(text(options.cluster)), options.buffer_bytes},
                          options.paced_from_ns};
  result.courier.version = segment::clean_end(from_environment("HOLDUP_VERSION", ""), kMaxVersionBytes);
  result.courier.settings = stated_in(options);
  result.courier.whereabouts = own_whereabouts();
  result.courier.has_exited = has_exited;
  result.courier.on_refusal = [this](const std::string& reason) { notices_.tell(reason, reason); };
  result.courier.program = segment::clean_name(text(options.program));
  result.courier.on_renamed = [this](const std::string& job) {
    name_notices_.tell("", "another launch has this default name, so this one is recorded as '" + job + "'");
  };
  result.after_round = [this](Sources& sources) { after_round(sources); };
  if (options.on_acknowledged != nullptr) {
    result.on_acknowledged = [this, tell = options.on_acknowledged,
                              context = options.context](const segment::Header& header) {
      const fork_gate::Outside outside;  // the callback may fork, or wait for a thread that does
      const std::scoped_lock lock(telling_);
      if (closed_) return;
      if (!muted_ && exit_under_way() == Exit::none)
        tell(context, header.key.worker, window_of(header.slice), header.events);
      roster_.count(Fate::acknowledged, header.events);
    };
  }
  return result;
}

// If shipping fails, as when memory runs out, the job goes on: its rings fill up and drop.
void Job::ship() try {
  pthread_setname_np(pthread_self(), kShipperName);
  runtime_.loop().after(kTellUndeliveredAfter, [this] { tell_if_undelivered(); });
  watch_process();
  runtime_.run([this] { finish_if_asked(); });
  tell_what_is_left();
  leave_accounts();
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

// A process that the cluster never heard of is in no report, so this is all that shows its loss.
void Job::tell_what_is_left() {
  const std::string problem = roster_.problem(), why = problem.empty() ? "" : ": " + problem;
  const std::uint64_t left = roster_.counters().buffered;
  if (left == 0) return tell_if_undelivered();
  if (!shipper_.was_heard()) {
    notices_.tell_unless_told("it was closed before the cluster had heard of this process" + why);
  } else if (!problem.empty()) {
    notices_.tell("closed", "it was closed with " + std::to_string(left) + " of them unacknowledged" + why);
  }
}

// A process whose main thread has called pthread_exit exits, with 0, when its last thread returns.
void Job::watch_process() {
  runtime_.loop().after(until_beat(runtime_.loop(), kWatchProcessEvery - kBeat), [this] {
    if (!only_shippers_are_left()) return watch_process();
    pthread_sigmask(SIG_SETMASK, &opener_signals_, nullptr);
    begin_exit(Clock::now() + kExitPatience, Exit::success);
  });
}

void Job::begin_finish(Deadline due, Exit exit) {
  if (finishing_.exchange(true)) return;
  const Nanos left = std::max<Nanos>(std::chrono::nanoseconds(due - Clock::now()).count(), 0);
  finish_ = {roster_.clock().now(), left - std::min(left / 10, kWindDown), state_after(exit)};
  finish_is_due_ = true;
  runtime_.step_aside();
}

void Job::finish_if_asked() {
  if (finish_is_due_.exchange(false)) shipper_.finish(finish_, [this] { runtime_.stop(); });
}

void Job::begin_exit(Deadline due, Exit exit) {
  muted_ = true;
  roster_.keep_recorders();
  begin_finish(due, exit);
}

void Job::await_handshakes(Deadline due) {
  if (uses_tls_ && !paced_ && !finishing_ && roster_.counters().acknowledged == 0) await_delivery(due);
}

void Job::await_stop(Deadline due) { thread_->await_cleaning(due); }

// Neither the last events' cutting nor the freeing of large buffers may keep the caller past its time, so the thread
// does both.
void Job::close(Nanos patience, holdup_counters* counters) {
  const Deadline due = Clock::now() + std::chrono::nanoseconds(patience);
  const ForkPutOff put_off;
  if (exit_under_way() != Exit::none) {
    begin_exit(due, exit_under_way());
    await_stop(due);
    return take_leave(counters);
  }
  const std::shared_ptr<ShipperThread> thread = thread_;
  {
    const std::unique_lock held = thread->hold();
    const std::shared_ptr<Job> last_use = std::move(handle_);
    begin_finish(due, Exit::none);
    thread->await_work(due);
    take_leave(counters);
  }
  thread->join_by(due);
}

Account Job::account() const {
  Account account = settings_;
  account.job = shipper_.job();
  account.cluster = with_live_peers(settings_.cluster, shipper_.courier());
  account.is_unanswered = !shipper_.courier().answering();
  account.must_close = shipper_.must_end();
  for (const Source& source : shipper_.sources().all()) {
    account.identity = source.identity();
    if (!source.departed()) account.sources.push_back(source.identity().source);
  }
  return account;
}

void Job::introduce(const std::string& job, wire::SourceId source) {
  introduced_ = source;
  runtime_.introduce(pack(wire::Introduction{{}, job, source}));
}

void Job::after_round(Sources& sources) {
  sources.set_should_run(should_run_ || launcher_.is_attended());
  if (shipper_.job().empty()) return;
  if (sources.newest() != introduced_) introduce(shipper_.job(), sources.newest());
  if (launcher_ && launcher_.is_due(sources.ids())) launcher_.send(account());
}

void Job::leave_accounts() {
  if (shipper_.job().empty()) return;
  Account last = account();
  last.is_closed = true;
  last.lives = shipper_.last_lives(false);
  if (launcher_) launcher_.send(last);
  last.sources.clear();
  last.lives = shipper_.last_lives(true);
  if (!last.lives.empty()) remember_closed_job(std::move(last));
}

// The counters agree with what `on_acknowledged` has been told, also if the thread goes on.
void Job::take_leave(holdup_counters* counters) {
  if (!muted_) {
    closed_ = true;
    const std::scoped_lock wait_for_callback(telling_);
  }
  if (counters != nullptr) *counters = roster_.counters();
}

// Of what has been recorded so far, while the workers stay open.
void Job::await_delivery(Deadline deadline) {
  const auto awaited = [this, recorded = roster_.counters().recorded] {
    const holdup_counters now = roster_.counters();
    return now.recorded - now.buffered < recorded && !roster_.has_problem();
  };
  while (awaited() && Clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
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
  hear_of_exit_first();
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
