// simulate FIRST COUNT: runs a whole cluster from each of these seeds, and prints those that fail.
// simulate SEED: tells the story of one.
// With --lives before those, workers and launches come and go much more often. With --upkeep or --chores, see
// upkeep.hpp. With --elastic, jobs declare no workers, and most have a coordinator. With --placed and
// --placed-upkeep, the cluster has zones, tolerates two failures or splits its jobs, and peers fail together. With
// --fleet before all else, there are more jobs, and few are enough to make the cluster a fleet (cluster/keeping.hpp).
// With --overload, any of those runs of faults happens while the cluster cannot keep up, and sheds. With --stalled,
// one job gets no reports until the faults end. With --outage, the faults begin in or after an outage (outage.hpp).
// With --successors, processes run on unheard for over a minute, beside restarts and other launches.
// With --restarts, peers restart again during its backlog, on thin links.
//
// A run injects faults, heals them, demands that the cluster recovers, ends the jobs, and then checks every report.
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <ranges>

#include "sim/cells.hpp"
#include "sim/early_reader.hpp"
#include "sim/faults.hpp"
#include "sim/outage.hpp"
#include "sim/overload.hpp"
#include "sim/upkeep.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kTick = 100 * kMillisecond;
constexpr Nanos kStagger = 3 * kSecond;  // of a job's processes' starts
constexpr Nanos kRecoverWithin = 40 * kSecond;
constexpr Nanos kPromptWithin = 3 * kSecond;     // of a window's close, while one peer at a time fails
constexpr Nanos kGrace = 6 * kSecond;            // is added to that while a worker could still join
constexpr Nanos kAnalysedWithin = 10 * kSecond;  // of a window's seal, while the faults are tolerable
constexpr WindowId kOperatorWaits = 20;
constexpr Nanos kExpiry = 60 * kSecond;

// No report may be evicted, however long the run.
Machine::Settings settings_for(int pace, bool small_jobs_may_shed) {
  Machine::Settings settings;
  settings.reports.bytes *= 1 + pace / 10;
  if (small_jobs_may_shed) settings.least_shed_weight = 1;
  return settings;
}

class Run {
 public:
  Run(std::uint64_t seed, bool narrated, bool crowded, bool elastic = false, bool laid_out = false,
      bool overloaded = false, bool stalled = false, bool outage = false, bool loses_successors = false)
      : stage_(seed, narrated),
        crowded_(crowded),
        elastic_(elastic),
        overloaded_(overloaded),
        stalled_(stalled),
        outage_(outage),
        loses_successors_(loses_successors),
        layout_(laid_out ? Layout::draw(stage_.random) : Layout{}) {}

  Run& reuse_blocks() {
    reuses_blocks_ = true;
    return *this;
  }

  Run& restart_again() {
    restarts_again_ = true;
    return *this;
  }

  // Returns a fingerprint of all that happened. Throws Violation.
  std::uint64_t play() {
    if (launches_only_) faults_.keep_to_launches();
    if (sources_only_) faults_.keep_to_sources();
    if (lives_only_) prompt_ ? faults_.keep_to_rests() : faults_.keep_to_lives();
    if (!singly_ && !peers_well() && !lives_only_ && (crowded_ || stage_.random.one_in(4))) faults_.keep_to_lost_news();
    if (crowded_) faults_.crowd();
    if (elastic_) make_elastic();
    if (restarts_again_) cluster_.jobs.front().buffer_bytes = 64 * kMiB;
    if (!peers_well() && !lives_only_) faults_.fail_together();
    if (loses_successors_) faults_.keep_to_successors();
    if (singly_ || peers_well() || lives_only_ || outage_)
      await("the peers to start", [&] { return cluster_.all_ready(); });
    stage_.world.run_for(stage_.random.between(0, kSecond));
    // A first window that is not whole would wait for the grace.
    if (prompt_) stage_.world.run_for(kWindowLength - stage_.world.now() % kWindowLength);
    const bool staggered = !prompt_ && !launches_only_ && stage_.random.one_in(lives_only_ ? 2 : 5);
    for (Job& job : cluster_.jobs) job.begin_run(staggered ? kStagger : 0);
    if (stalled_) stall_last_job();
    if (outage_) lose_the_cluster();
    for (std::int64_t ticks = overloaded_ ? stage_.random.between(40, 160) : 0; ticks > 0; --ticks) {
      overload_.sustain();
      tick();
    }
    const Nanos faults_last = stage_.random.between(4, 20) * kSecond * pace_ + (loses_successors_ ? 75 * kSecond : 0);
    for (const Nanos end = stage_.world.now() + faults_last; stage_.world.now() < end;) {
      if (overloaded_) overload_.sustain();
      faults_.inject();
      tick();
    }
    if (overloaded_) overload_.end();
    if (stalled_) stage_.ledger.holds_up = nullptr;
    stage_.ledger.commit_time = 0;
    faults_.heal();
    tick();
    const WindowId healed = window_at(stage_.world.now());
    // A drain copies all that the peer has kept, so it alone is held to a pace: twice that at which the events came.
    const Nanos drained_by = stage_.world.now() + kRecoverWithin + (stage_.world.now() - World::kStart) / 2;
    await("the peers to be ready", [&] { return (settled_ || faults_.only_draining()) && cluster_.all_ready(); });
    const auto has_recovered = [&] {
      dismiss_the_dead(healed);
      return complete_reports_since(healed);
    };
    await("a complete report", has_recovered, kRecoverWithin + time_to_expire());
    await(
        "the drain", [&] { return settled_ && cluster_.all_ready(); }, drained_by - stage_.world.now());
    await("a complete report", [&] { return complete_reports_since(healed); });
    if (prompt_) check_undisturbed();

    for (Job& job : cluster_.jobs) job.finish();
    // A source cannot learn the fate of its last segments from holders that are gone for good, and exits without.
    const Nanos exit_at = faults_.lost_a_peer() ? stage_.world.now() + kRecoverWithin / 2 : kNever;
    await("the sources to finish",
          [&] { return stage_.world.now() > exit_at || std::ranges::all_of(cluster_.jobs, &Job::done); });
    await("the last reports", [&] { return oracle_.caught_up(); });
    if (stage_.random.one_in(8))
      await(
          "the jobs to close", [&] { return oracle_.all_closed(); }, kRecoverWithin + 2 * kExpiry);
    await("every peer to have every report", [&] {
      return std::ranges::all_of(cluster_.members(),
                                 [&](const Machine* machine) { return oracle_.check_archive(*machine); });
    });
    oracle_.check_reports();
    for (const Machine* machine : cluster_.members()) oracle_.check_given_up(*machine);
    check_analyses();
    early_reader_.check();
    if (lives_only_) oracle_.check_grace();
    return stage_.random.next();
  }

 private:
  bool peers_well() const { return launches_only_ || sources_only_; }

  // Whether no more peers fail at once than the cluster tolerates.
  bool is_tolerable() const { return singly_ || peers_well(); }

  // Its reports are never committed, so it keeps its room in the stores, which are small. The others must not notice.
  void stall_last_job() {
    stage_.tell("{} stalls", cluster_.jobs.back().name);
    stage_.ledger.holds_up = [head = cluster::keys::head(cluster_.jobs.back().name)](const ledger::Transaction& each) {
      return std::ranges::count(each.writes, head, &ledger::Write::key) > 0 ? 3600 * kSecond : 0;
    };
    const WindowId whole_from = window_at(stage_.world.now() + kStagger + kGrace);
    const WindowId end = whole_from + stage_.random.between(20, 50);
    while (stage_.world.now() < window_start(end) + kPromptWithin) tick();
    for (const Job& job : cluster_.jobs | std::views::take(cluster_.jobs.size() - 1)) {
      const Oracle::Reports& reports = oracle_.reports(job.name);
      for (WindowId window = whole_from; window < end; ++window) {
        require(reports.contains(window) && reports.at(window).complete &&
                    reports.at(window).published_at <= window_start(window + 1) + kPromptWithin,
                job.name, window, "promise 5: a stalled neighbour made a report late or partial");
      }
    }
  }

  void lose_the_cluster() {
    const WindowId whole_from = window_at(stage_.world.now() + kStagger);
    await("a complete report", [&] { return complete_reports_since(whole_from); });
    Outage outage(cluster_, [this] { tick(); });
    if (crowded_) faults_.keep_to_sources();
    if (restarts_again_ && !stage_.random.one_in(4)) outage.thin_links();
    outage.sit_out([this] {
      if (crowded_) faults_.inject();
    });
    if (!crowded_) restarts_again_ ? outage.restart_during_backlog() : outage.check_present();
  }

  void make_elastic() {
    for (Job& job : cluster_.jobs) {
      job.elastic = &job == &cluster_.jobs.front() || stage_.random.one_in(2);
      job.coordinated = job.elastic && !stage_.random.one_in(4);
      job.careless = !prompt_ && !lives_only_;
      job.reuses_blocks = reuses_blocks_ && job.careless && job.coordinated;
    }
    faults_.autoscale();
  }

  // Nothing tells the cluster of a process that dies alone on its machine or never starts, unless a coordinator knows
  // of it. So an operator does, some time after the faults have ended.
  void dismiss_the_dead(WindowId healed) {
    for (const Job& job : cluster_.jobs) {
      const Oracle::Reports& reports = oracle_.reports(job.name);
      if (reports.empty() || reports.rbegin()->first < healed + kOperatorWaits) continue;
      std::set<WindowId> given_up;
      for (const auto& [window, report] : reports) {
        if (report.manifest.spec.given_up) given_up.insert(window);
      }
      std::set<WorkerId> gone;
      for (const auto& [worker, reason] : reports.rbegin()->second.missing) {
        if (job.may_be_unaccounted_for(worker, given_up)) gone.insert(worker);
      }
      Machine::Boot* peer = stage_.random.pick(cluster_.machines).boot();
      if (!gone.empty() && peer != nullptr && stage_.random.one_in(10)) oracle_.dismiss(*peer, job.name, gone);
    }
  }

  // A process that has died is listed for a minute, unless others have all its workers. So is an elastic job's failed
  // worker, if its number is not used again.
  Nanos time_to_expire() {
    const auto lost_a_process = [&](const Job& job) {
      const auto failed = [](const History::Life& life) { return life.failed != kNever; };
      if (job.elastic && std::ranges::any_of(oracle_.history(job.name).lives, failed)) return true;
      return std::ranges::any_of(oracle_.history(job.name).processes,
                                 [](const History::Process& process) { return process.stopped != kNever; });
    };
    return std::ranges::any_of(cluster_.jobs, lost_a_process) ? kExpiry : 0;
  }

  void tick() {
    stage_.world.run_for(stage_.random.between(kTick / 2, 3 * kTick / 2));
    settled_ = faults_.operate();
    const Machine& machine = stage_.random.pick(cluster_.machines);
    if (!faults_.may_be_corrupt(machine)) oracle_.check_current(machine);
    if (stage_.random.one_in(4)) early_reader_.ask();
  }

  template <class Condition>
  void await(const char* what, Condition condition, Nanos within = kRecoverWithin) {
    stage_.tell("waiting for {}", what);
    for (const Nanos deadline = stage_.world.now() + within; !condition(); tick()) {
      if (stage_.world.now() < deadline) continue;
      tell_troubles();
      throw Violation(fmt::format("no progress: waited in vain for {}", what));
    }
  }

  bool complete_reports_since(WindowId window) {
    return std::ranges::all_of(cluster_.jobs, [&](const Job& job) {
      const Oracle::Reports& reports = oracle_.reports(job.name);
      return !reports.empty() && reports.rbegin()->first > window && reports.rbegin()->second.complete &&
             job.is_counted_in(reports.rbegin()->second.manifest);
    });
  }

  void check_analyses() {
    for (const Job& job : cluster_.jobs) {
      for (const auto& [window, report] : oracle_.reports(job.name)) {
        require(report.shed == 0 || overloaded_, job.name, window, "promise 5: a job sheds with no overload");
        require(report.unanalysed == (report.shed == kSlicesPerWindow ? "overload" : ""), job.name, window,
                "promise 3: a sound window is unanalysed, or a shed one does not say so");
        require(!is_tolerable() || report.published_at <= report.seal.at + kAnalysedWithin, job.name, window,
                "no progress: a report came {} ms after its seal",
                (report.published_at - report.seal.at) / kMillisecond);
      }
    }
  }

  void check_undisturbed() {
    for (const Job& job : cluster_.jobs) {
      Nanos due = 0;  // a report that waits holds up those behind it
      for (const auto& [window, report] : oracle_.reports(job.name)) {
        const Nanos delay = report.published_at - window_start(window + 1);
        const auto ran_throughout = [start = window_start(window)](const History::Life& life) {
          return life.opened <= start && life.closed >= start + kWindowLength;
        };
        const bool all_ran =
            std::ranges::count_if(oracle_.history(job.name).lives, ran_throughout) == report.manifest.spec.workers;
        const bool may_wait = job.elastic ? !job.coordinated : !all_ran;
        due = std::max(due, window_start(window + 1) + kPromptWithin + (may_wait ? kGrace : 0));
        if (report.complete && report.published_at <= due) continue;
        throw Violation(fmt::format("one failure made a report {} ({} window {}, after {} ms)",
                                    report.complete ? "late" : "partial", job.name, Stage::since_start(window),
                                    delay / kMillisecond));
      }
    }
  }

  void tell_troubles() {
    for (const Machine* machine : cluster_.members()) {
      const auto status = machine->status();
      stage_.tell("{}: {}", machine->address, !status ? "down" : status->ready ? "ready" : status->why_not_ready);
    }
    for (const Job& job : cluster_.jobs) {
      for (const auto& source : job.processes) stage_.tell("{}: {}", job.name, source ? source->problem() : "dead");
    }
  }

  Stage stage_;
  const bool crowded_, elastic_, overloaded_, stalled_, outage_, loses_successors_;
  const bool may_be_mild_ = !stalled_ && !outage_ && !loses_successors_;
  const Layout layout_;
  const bool singly_ = may_be_mild_ && !crowded_ && !overloaded_ && stage_.random.one_in(layout_.is_plain() ? 5 : 3);
  const bool launches_only_ = may_be_mild_ && !singly_ && stage_.random.one_in(crowded_ ? 4 : 6);
  const bool sources_only_ = may_be_mild_ && !singly_ && !launches_only_ && stage_.random.one_in(crowded_ ? 4 : 6);
  const bool lives_only_ = may_be_mild_ && !singly_ && !overloaded_ && !peers_well() && stage_.random.one_in(5);
  const bool prompt_ = singly_ || (lives_only_ && stage_.random.one_in(crowded_ ? 2 : 5));
  // A few runs are long enough to close silent jobs, trim spans, and leave holes between them.
  const int pace_ = !crowded_ && !outage_ && !loses_successors_ && stage_.random.one_in(lives_only_ ? 20 : 100)
                        ? static_cast<int>(stage_.random.between(5, 40))
                        : 1;
  Cluster cluster_{
      stage_,
      !crowded_ && !singly_ && !peers_well() && !lives_only_ && !outage_ && !loses_successors_ &&
          (stalled_ || stage_.random.one_in(3)),
      settings_for(outage_ || loses_successors_ ? 20 : pace_, overloaded_ || is_tolerable() || lives_only_), layout_,
      stalled_ ? 2U : 1U};
  Oracle& oracle_ = cluster_.oracle;
  Faults faults_{cluster_, singly_, pace_};
  Overload overload_{cluster_};
  EarlyReader early_reader_{cluster_};
  bool reuses_blocks_ = false, restarts_again_ = false;
  bool settled_ = false;  // as of the last tick
};

std::uint64_t play_faults(std::uint64_t seed, bool narrated) { return Run(seed, narrated, false).play(); }
std::uint64_t play_lives(std::uint64_t seed, bool narrated) { return Run(seed, narrated, true).play(); }
std::uint64_t play_elastic(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, seed % 2 == 0, true).play();
}

std::uint64_t play_reused(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, seed % 2 == 0, true).reuse_blocks().play();
}

std::uint64_t play_placed(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, seed % 7 == 0, seed % 5 == 0, true).play();
}

std::uint64_t play_overload(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, seed % 2 == 0, seed % 3 == 0, seed % 5 == 0, true).play();
}

std::uint64_t play_stalled(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, false, false, seed % 3 == 0, false, true).play();
}

std::uint64_t play_outage(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, seed % 2 == 0, seed % 3 == 0, seed % 5 == 0, false, false, true).play();
}

std::uint64_t play_successors(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, false, seed % 3 != 0, false, false, false, false, true).play();
}

std::uint64_t play_restarts(std::uint64_t seed, bool narrated) {
  return Run(seed, narrated, false, seed % 3 == 0, seed % 5 == 0, false, false, true).restart_again().play();
}

std::string crash_notice;

void name_seed_on_crash(int signal) {
  std::signal(signal, SIG_DFL);
  if (write(STDOUT_FILENO, crash_notice.data(), crash_notice.size()) > 0)
    std::raise(signal);  // NOLINT(bugprone-signal-handler)
}

// The first seed is played twice, to show that a failure could be played again.
bool passes(decltype(play_faults)& play, std::uint64_t seed, bool narrated, bool twice) try {
  crash_notice = fmt::format("seed {}: crashed\n", seed);
  const std::uint64_t fingerprint = play(seed, narrated);
  if (twice && play(seed, false) != fingerprint) throw Violation("the run is not deterministic");
  return true;
} catch (const Violation& violation) {
  fmt::print("seed {}: {}\n", seed, violation.what());
  return false;
}

}  // namespace
}  // namespace holdup::sim

int main(int argc, char** argv) {
  std::span<char*> arguments(argv + 1, argv + argc);
  const std::map<std::string_view, decltype(&holdup::sim::play_faults)> kinds{
      {"--cells", holdup::sim::play_cells},
      {"--upkeep", holdup::sim::play_upkeep},
      {"--chores", holdup::sim::play_chores},
      {"--lives", holdup::sim::play_lives},
      {"--overload", holdup::sim::play_overload},
      {"--placed", holdup::sim::play_placed},
      {"--placed-upkeep", holdup::sim::play_placed_upkeep},
      {"--elastic", holdup::sim::play_elastic},
      {"--stalled", holdup::sim::play_stalled},
      {"--reused", holdup::sim::play_reused},
      {"--successors", holdup::sim::play_successors},
      {"--restarts", holdup::sim::play_restarts},
      {"--outage", holdup::sim::play_outage}};
  holdup::sim::Stage::of_fleets = !arguments.empty() && arguments.front() == std::string_view("--fleet");
  if (holdup::sim::Stage::of_fleets) arguments = arguments.subspan(1);
  const auto kind = arguments.empty() ? kinds.end() : kinds.find(arguments.front());
  if (kind != kinds.end()) arguments = arguments.subspan(1);
  if (arguments.empty() || arguments.size() > 2) {
    fmt::print(stderr,
               "usage: simulate [--fleet] "
               "[--cells|--upkeep|--chores|--lives|--elastic|--reused|--successors|--overload|--stalled|--outage|"
               "--restarts|--placed|--placed-upkeep] FIRST COUNT, or a SEED in place of those two\n");
    return 2;
  }
  const bool narrated = arguments.size() == 1;
  const std::uint64_t first = std::stoull(arguments[0]);
  const std::uint64_t count = narrated ? 1 : std::stoull(arguments[1]);
  setlinebuf(stdout);
  spdlog::set_pattern("         (%v)");
  spdlog::set_level(narrated ? spdlog::level::info : spdlog::level::off);
  for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, holdup::sim::name_seed_on_crash);

  const auto& play = kind != kinds.end() ? *kind->second : holdup::sim::play_faults;
  std::uint64_t passed = 0;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    passed += holdup::sim::passes(play, seed, narrated, seed == first) ? 1 : 0;
  }
  fmt::print("{} of {} seeds passed\n", passed, count);
  return passed == count ? 0 : 1;
}
