#include "sim/upkeep.hpp"

#include <fmt/format.h>

#include <ranges>

#include "cluster/records.hpp"
#include "peer/hazards.hpp"
#include "peer/retrieval.hpp"
#include "sim/census.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kUpkeepTick = 50 * kMillisecond;
// Pings, and a look at the disk.
constexpr Nanos kNewsSpreadsWithin = kSecond;
constexpr Nanos kStepWithin = 40 * kSecond;
constexpr Nanos kSlowDisk = 600 * kMillisecond, kSlowFor = 12 * kSecond;
// A peer reads again what has failed, after twice as long each time.
constexpr Nanos kReadAgainWithin = 15 * kSecond;
constexpr std::size_t kMostMachines = 9;
constexpr std::uint64_t kFewReportBytes = 16 * kKiB;
constexpr WindowId kFewReportWindows = 25;

class Upkeep {
 public:
  Upkeep(std::uint64_t seed, bool narrated, bool laid_out)
      : stage_(seed, narrated), layout_(laid_out ? Layout::draw(random_) : Layout{}) {}

  std::uint64_t play() {
    cluster_.settings.memory.ledger = 1;  // it forgets a job as soon as that has ended
    cluster_.settings.segment_bytes = random_.one_in(3) ? tight_bytes_ : kGiB;
    for (Machine* machine : cluster_.members()) restart(*machine, cluster_.settings);
    if (random_.one_in(3)) any_machine().settings.segment_bytes = tight_bytes_;
    for (Machine* machine : cluster_.members()) restart(*machine, machine->settings);
    await_healthy();
    for (Job& job : cluster_.jobs) {
      job.buffer_bytes = 64 * kMiB;
      job.begin_run();
    }
    pass(random_.between(15, 45) * kSecond);
    if (cluster_.jobs.size() > 1) forget(cluster_.jobs.back());
    if (idle_) forget(cluster_.jobs.front());

    std::vector<void (Upkeep::*)()> steps{&Upkeep::replace_disk,
                                          &Upkeep::replace_disk_behind_an_absence,
                                          &Upkeep::replace_disks,
                                          &Upkeep::squeeze_disk,
                                          &Upkeep::replace_disk_over_bad_links,
                                          &Upkeep::give_up_and_return,
                                          &Upkeep::lower_and_raise_budgets,
                                          &Upkeep::drain,
                                          &Upkeep::drain_full_disk,
                                          &Upkeep::hang_disk,
                                          &Upkeep::deliver_backlog,
                                          &Upkeep::damage_reports,
                                          &Upkeep::fail_reads,
                                          &Upkeep::export_slowly};
    return take_some_of(steps);
  }

  std::uint64_t play_chores() {
    Machine::Settings& usual = cluster_.settings;
    usual.segment_bytes = 2 * tight_bytes_;
    if (random_.one_in(2)) usual.reports.windows = kFewReportWindows;
    Machine::Settings odd = usual;
    if (random_.one_in(2)) {
      odd.segment_bytes = tight_bytes_;
    } else {
      odd.segment_memory.max_segments = tight_bytes_ / store::kBlockBytes;
    }
    const Machine* small = &any_machine();
    for (Machine* machine : cluster_.members()) restart(*machine, machine == small ? odd : usual);
    await_healthy();
    for (Job& job : cluster_.jobs) {
      job.buffer_bytes = 64 * kMiB;
      job.begin_run();
    }
    pass(random_.between(15, 60) * kSecond);
    const std::uint64_t fingerprint =
        take_some_of({&Upkeep::restart_in_turn, &Upkeep::replace_at_a_new_address, &Upkeep::give_up_keepers,
                      &Upkeep::rest_a_job, &Upkeep::replace_disk, &Upkeep::drain});
    if (usual.reports.windows != kFewReportWindows && random_.one_in(2)) restore(back_up_in_turn());
    return fingerprint ^ random_.next();
  }

 private:
  std::uint64_t take_some_of(const std::vector<void (Upkeep::*)()>& steps) {
    for (std::int64_t left = random_.between(1, 4); left > 0; --left) {
      (this->*random_.pick(steps))();
      await_healthy();
    }

    for (Job& job : cluster_.jobs) job.finish();
    await("the last reports",
          [&] { return std::ranges::all_of(cluster_.jobs, &Job::done) && cluster_.oracle.caught_up(); });
    await("every peer to have every report", [&] {
      return std::ranges::all_of(cluster_.members(), [&](const Machine* machine) {
        return cluster_.oracle.check_archive(*machine, /*may_be_full=*/true, census_.excused_reports(*machine));
      });
    });
    cluster_.oracle.check_reports();
    return random_.next();
  }

  void pass(Nanos duration) {
    for (const Nanos end = stage_.world.now() + duration; stage_.world.now() < end;) {
      if (stage_.world.now() < slow_until_) slowed_->boot()->loop.hang_disk_for(kSlowDisk);
      stage_.world.run_for(kUpkeepTick);
      is_restored_ ? note_retirements() : census_.observe();
    }
  }

  // The ledger has only each peer's last.
  void note_retirements() {
    for (const Machine* machine : cluster_.members()) {
      for (const auto& [job, floor] : census_.retired_reports(*machine))
        retired_since_restore_[machine][job] = std::max(retired_since_restore_[machine][job], floor);
    }
  }

  void tell_hazards() {
    for (const Machine* machine : cluster_.members()) {
      if (const auto status = machine->status())
        stage_.tell("{}: {}", machine->address, fmt::join(peer::hazards(*status), "; "));
    }
  }

  void await(const char* what, const std::function<bool()>& condition) {
    stage_.tell("waiting for {}", what);
    // Copying is held to a pace: twice that at which the events came.
    for (const Nanos deadline = stage_.world.now() + kStepWithin + (stage_.world.now() - World::kStart) / 2;
         !condition(); pass(kUpkeepTick)) {
      if (stage_.world.now() < deadline) continue;
      tell_hazards();
      throw Violation(fmt::format("no progress: waited in vain for {}", what));
    }
  }

  void await_healthy() {
    pass(kNewsSpreadsWithin);
    await("Healthy", [&] { return cluster_.healthy(); });
    census_.check_healthy();
  }

  Machine& any_machine(const Machine* except = nullptr) {
    std::vector<Machine*> members = cluster_.members();
    std::erase(members, except);
    return *random_.pick(members);
  }

  // Slow enough for an early Healthy to be caught out.
  void restart(Machine& machine, Machine::Settings settings) {
    machine.kill();
    machine.settings = settings;
    machine.set_conditions(0, disk_delay_);
    machine.start();
  }

  void empty(Machine& machine) {
    stage_.tell("{} loses its disk", machine.address);
    machine.kill();
    machine.disk.restore({});
    census_.forget(machine);
    machine.start();
  }

  cluster::PeerRecord record(const Machine& machine) const {
    return unpack<cluster::PeerRecord>(*stage_.ledger.contents().at(cluster::keys::peer(machine.address)).value);
  }

  void order_until(peer::Order order, const Machine& about, const std::function<bool()>& done) {
    await("an order to be taken", [&] {
      if (random_.one_in(8) && !done()) any_machine(&about).order(order, about.address);
      return done();
    });
  }

  void forget(Job& job) {
    job.finish();
    await("a job to be forgotten", [&] { return !stage_.ledger.contents().contains(cluster::keys::job(job.name)); });
  }

  void replace_disk() {
    Machine& replaced = any_machine();
    Machine& other = any_machine(&replaced);
    empty(replaced);
    stage_.tell("{} stutters", other.address);
    for (std::int64_t left = random_.between(0, 12); left > 0; --left) {
      pass(random_.between(50, 300) * kMillisecond);
      other.boot()->loop.pause();
      pass(random_.between(300, 1500) * kMillisecond);
      other.boot()->loop.resume();
    }
  }

  void replace_disk_behind_an_absence() {
    Machine& replaced = any_machine();
    Machine& other = any_machine(&replaced);
    empty(replaced);
    stage_.tell("{} is paused", other.address);
    other.boot()->loop.pause();
    pass(random_.between(3, 30) * kSecond);
    stage_.tell("{} resumes", other.address);
    other.boot()->loop.resume();
  }

  void replace_disk_over_bad_links() {
    empty(any_machine());
    stage_.tell("calls fail now and then");
    stage_.fabric.break_odds = random_.between(50, 300);
    pass(random_.between(3, 15) * kSecond);
    stage_.fabric.break_odds = 0;
  }

  void replace_disks() {
    for (Machine* machine : cluster_.members()) {
      empty(*machine);
      await_healthy();
    }
  }

  void squeeze_disk() {
    Machine& machine = any_machine();
    const std::uint64_t reserve = std::min(machine.settings.segment_bytes / 4, 512 * kMiB);
    machine.disk.capacity_bytes =
        machine.disk.used_bytes() + reserve - random_.below(std::min(reserve, machine.disk.used_bytes()));
    stage_.tell("{}'s disk is nearly full", machine.address);
    pass(random_.between(2, 12) * kSecond);
    stage_.tell("{}'s disk has room", machine.address);
    machine.disk.capacity_bytes = Disk::kRoomy;
  }

  void give_up_and_return() {
    for (std::int64_t left = random_.between(1, 2); left > 0; --left) {
      Machine& machine = any_machine();
      machine.kill();
      order_until(peer::Order::give_up, machine,
                  [&, before = record(machine).given_up_through] { return record(machine).given_up_through > before; });
      machine.start();
      await_healthy();
    }
    replace_disks();
  }

  // Each answers pings for a while before it has read the ledger.
  void restart_in_turn() {
    for (Machine* machine : cluster_.members()) {
      stage_.fabric.cut(machine->address, LedgerServer::kAddress);
      restart(*machine, machine->settings);
      pass(random_.between(0, 3000) * kMillisecond);
      stage_.fabric.mend(machine->address, LedgerServer::kAddress);
      await_healthy();
    }
  }

  void replace_at_a_new_address() {
    if (cluster_.machines.size() == kMostMachines) return;
    Machine& dead = any_machine();
    const bool rests = random_.one_in(2);
    if (rests) end_jobs(cluster_.jobs.size());
    dead.kill();
    pass(random_.between(10, rests ? 120 : 30) * kSecond);
    cluster_.add_machine();
    order_until(peer::Order::remove, dead, [&] { return record(dead).duty == cluster::Duty::removed; });
    dead.retired = true;
    await_healthy();
    for (Job& job : cluster_.jobs) {
      if (rests) job.begin_run();
    }
  }

  // A job's keepers all stop. No window is open meanwhile, so no events are lost.
  void give_up_keepers() {
    const Job& job = cluster_.jobs.front();
    std::vector<Machine*> away, rest;
    for (Machine* machine : cluster_.members())
      (cluster_.oracle.serves(*machine, job.name) ? away : rest).push_back(machine);
    if (rest.size() < layout_.least_peers()) return give_up_and_return();
    end_jobs(cluster_.jobs.size());
    for (Machine* machine : away) machine->kill();
    for (const Machine* machine : away) {
      await("an order to be taken", [&] {
        if (random_.one_in(8)) random_.pick(rest)->order(peer::Order::give_up, machine->address);
        return record(*machine).is_given_up();
      });
    }
    pass(random_.between(5, 40) * kSecond);
    for (Machine* machine : away) machine->start();
    await_healthy();
    pass(2 * cluster::kGrace);  // past the windows that were given up
    for (Job& each : cluster_.jobs) each.begin_run();
  }

  struct Backups {
    std::map<Machine*, Disk::Image> disks;
    std::map<std::string, std::map<const Machine*, WindowId>> first_reports;  // by job
    LedgerServer ledger;                                                      // as of one of those
  };

  Backups back_up_in_turn() {
    Backups backups;
    for (Job& job : cluster_.jobs) job.begin_run();
    const Machine* last_member = &any_machine();
    for (Machine* machine : cluster_.members()) {
      pass(random_.between(0, 3000) * kMillisecond);
      for (const auto& held : machine->boot()->reports.jobs()) backups.first_reports[held.job][machine] = held.first;
      machine->kill();
      backups.disks[machine] = machine->disk.image();
      if (machine == last_member) backups.ledger = stage_.ledger;
      machine->start();
      await_healthy();
    }
    return backups;
  }

  // A peer that is short of room need not fetch older reports, but keeps those of its backup until it retires them.
  WindowId first_owed(const Machine& machine, const std::string& job,
                      const std::map<const Machine*, WindowId>& firsts) {
    if (machine.has_room_for_reports()) return std::ranges::min(std::views::values(firsts));
    const WindowId held = machine.boot()->reports.range(job).value().first;
    if (!firsts.contains(&machine)) return held;
    return std::min(held, std::max(firsts.at(&machine), retired_since_restore_[&machine][job]));
  }

  // It ends the run, as neither the oracle nor the census can follow the ledger back.
  void restore(Backups backups) {
    for (Job& job : cluster_.jobs) std::ranges::fill(job.processes, nullptr);
    for (Machine* machine : cluster_.members()) machine->kill();
    stage_.world.run_for(random_.between(10, 20) * kSecond);
    stage_.tell("all peers are restored");
    backups.ledger.observer = nullptr;
    stage_.ledger = backups.ledger;
    const bool is_told = random_.one_in(2);  // the operator may forget `holdup restore`
    if (is_told) stage_.ledger.mark_restored();
    is_restored_ = true;
    std::map<std::string, WindowId> latest;
    for (Machine* machine : cluster_.members()) {
      machine->disk.restore(backups.disks.at(machine));
      machine->start();
      for (const auto& held : machine->boot()->reports.jobs()) latest[held.job] = std::max(latest[held.job], held.last);
    }
    if (!is_told) {  // the ledger may name events that were written after their holders' backups
      const Machine& oldest = *cluster_.members().front();
      order_until(peer::Order::give_up, oldest,
                  [&, now = window_at(stage_.world.now())] { return record(oldest).given_up_through >= now; });
    }
    await("Healthy", [&] { return cluster_.healthy(); });
    for (const auto& [job, firsts] : backups.first_reports) {
      const WindowId last = latest[job];
      require(last != 0, job, firsts.begin()->second, "promise 2: no peer has the reports that a backup had");
      for (const Machine* machine : cluster_.members()) {
        if (!machine->status()->serves(job)) continue;
        const WindowId first = first_owed(*machine, job, firsts);
        for (const auto& [window, report] : cluster_.oracle.reports(job)) {
          require(window < first || window > last ||
                      pack(machine->boot()->reports.read(job, window, 1)) == pack(std::vector{report.published}),
                  job, window,
                  "promise 2: {} lacks a report that a backup had, and holds {} bytes of them from window {}",
                  machine->address, machine->boot()->reports.usage().bytes,
                  Stage::since_start(machine->boot()->reports.range(job).value().first));
        }
      }
    }
  }

  void end_jobs(std::size_t count) {
    for (std::size_t i = 0; i < count; ++i) cluster_.jobs[i].finish();
    for (std::size_t i = 0; i < count; ++i) {
      const std::string key = cluster::keys::job(cluster_.jobs[i].name);
      await("a job to close", [&] {
        const auto job = unpack<cluster::JobRecord>(*stage_.ledger.contents().at(key).value);
        return job.is_closed() && cluster_.oracle.reports(cluster_.jobs[i].name).contains(job.sealed);
      });
    }
  }

  // Its reports may all age out. It runs again once the peers have restarted, beside one that is down.
  void rest_a_job() {
    Job& job = cluster_.jobs.front();
    end_jobs(1);
    pass(random_.between(1, 2 * kFewReportWindows) * kSecond);
    Machine& down = any_machine();
    std::vector<Machine*> rest = cluster_.members();
    if (rest.size() > layout_.least_peers()) {  // or it would keep its seats, and the restarts be a second failure
      down.kill();
      pass(peer::kDeadAfter + cluster::kGrace);
      std::erase(rest, &down);
    }
    for (Machine* machine : rest) restart(*machine, machine->settings);
    await("the others to be ready", [&] { return std::ranges::all_of(rest, &Machine::ready); });
    job.begin_run();
    await("a report", [&, before = cluster_.oracle.reports(job.name).size()] {
      return cluster_.oracle.reports(job.name).size() > before;
    });
    down.start();
  }

  void lower_and_raise_budgets() {
    Machine& machine = any_machine();
    const Machine::Settings usual = machine.settings;
    Machine::Settings lowered = usual;
    lowered.reports.bytes = kFewReportBytes;
    if (random_.one_in(2)) lowered.segment_bytes = tight_bytes_;
    stage_.tell("{} gets {} bytes for segments, and few for reports", machine.address, lowered.segment_bytes);
    restart(machine, lowered);
    await("a lower budget to be kept", [&] { return machine.boot()->segments.usage().bytes <= lowered.segment_bytes; });
    await_healthy();
    if (random_.one_in(2)) {
      pass(random_.between(0, 20) * kSecond);
      await_healthy();
      empty(any_machine(&machine));
      await_healthy();
    }
    stage_.tell("{} gets its budgets back", machine.address);
    restart(machine, usual);
    // Its earlier reports then come later than its events.
    census_.slowed = slowed_ = &machine;
    slow_until_ = stage_.world.now() + kSlowFor;
    if (std::vector<Machine*> staying = cluster_.members();
        staying.size() > layout_.least_peers() && random_.one_in(2)) {
      Machine& leaving = any_machine(&machine);
      std::erase(staying, &leaving);
      retire({&leaving}, staying);
    }
    await_healthy();
    slow_until_ = 0;
    census_.slowed = nullptr;
  }

  void drain() {
    std::vector<Machine*> staying = cluster_.members(), leaving;
    const auto count = static_cast<std::size_t>(random_.between(1, 3));
    if (cluster_.machines.size() + count > kMostMachines) return;
    while (leaving.size() < count) {
      leaving.push_back(random_.pick(staying));
      std::erase(staying, leaving.back());
    }
    while (staying.size() < layout_.least_peers()) staying.push_back(&cluster_.add_machine());
    await_healthy();
    if (staying.size() == layout_.least_peers()) drain_one_too_many(leaving, staying);
    retire(leaving, staying);
  }

  void retire(const std::vector<Machine*>& leaving, const std::vector<Machine*>& staying) {
    for (Machine* machine : leaving) {
      order_until(peer::Order::drain, *machine, [&] { return record(*machine).duty == cluster::Duty::draining; });
      machine->draining = true;
    }
    for (Machine* machine : leaving) {
      await("the drain", [&] {
        return std::ranges::any_of(machine->status()->peers, [&](const peer::PeerState& peer) {
          return peer.address == machine->address && peer.drained;
        });
      });
      census_.check_drained(*machine, staying);
      if (leaving.size() == 1 && machine->disk.capacity_bytes == Disk::kRoomy &&
          random_.one_in(3)) {  // the operator is in no hurry
        pass(random_.between(5, 20) * kSecond);
        await_healthy();
        census_.check_drained(*machine, staying);
      }
      order_until(peer::Order::remove, *machine, [&] { return record(*machine).duty == cluster::Duty::removed; });
      machine->kill();
      machine->retired = true;
    }
  }

  void drain_full_disk() {
    if (cluster_.machines.size() == kMostMachines) return;
    Machine& full = any_machine();
    cluster_.add_machine();
    await_healthy();
    std::vector<Machine*> staying = cluster_.members();
    std::erase(staying, &full);
    stage_.tell("{}'s disk is full", full.address);
    full.disk.capacity_bytes = full.disk.used_bytes();
    pass(random_.between(0, 5) * kSecond);
    retire({&full}, staying);
  }

  // Orders for all of these and one more are given at once, each at another peer. Whichever is refused stays.
  void drain_one_too_many(std::vector<Machine*>& leaving, std::vector<Machine*>& staying) {
    leaving.push_back(staying.back());
    staying.pop_back();
    for (Machine* machine : leaving) machine->order(peer::Order::drain, machine->address);
    pass(kNewsSpreadsWithin);
    const auto refused = std::ranges::find_if(
        leaving, [&](const Machine* machine) { return record(*machine).duty == cluster::Duty::active; });
    if (refused == leaving.end()) throw Violation("promise of copies: drains were accepted that leave too few peers");
    staying.push_back(*refused);
    leaving.erase(refused);
  }

  void hang_disk() {
    constexpr Nanos kHangsFor = 25 * kSecond, kNoticedWithin = 12 * kSecond;
    constexpr std::ptrdiff_t kMostLedgerReports = 8;
    if (idle_) return;  // nothing is written
    Machine& machine = any_machine();
    stage_.tell("{}'s disk hangs", machine.address);
    machine.boot()->loop.hang_disk_for(kHangsFor);
    pass(kNoticedWithin);
    tell_hazards();
    const auto is_report = [&](const auto& entry) {
      return entry.first.starts_with("report/") && entry.first.ends_with(cluster_.jobs.front().name);
    };
    const peer::Status status = *machine.status();
    const auto is_kept_here = [&](const peer::JobState& job) { return job.running && status.serves(job.job); };
    const bool writes = !Stage::of_fleets || std::ranges::any_of(status.jobs, is_kept_here);
    if (writes && (status.current || machine.ready()))
      throw Violation("promise of copies: a peer whose disk hangs is current or ready");
    if (std::ranges::count_if(stage_.ledger.contents(), is_report) > kMostLedgerReports)
      throw Violation("promise of copies: a hung disk keeps the ledger from being trimmed");
    pass(kHangsFor - kNoticedWithin);
  }

  // Nothing of this job arrives until it has ended. It takes the room of the one that was forgotten.
  void deliver_backlog() {
    if (cluster_.jobs.size() == 1) return;
    Job& job = cluster_.add_job(1);
    const Nanos lateness = random_.between(20, 45) * kSecond;
    job.lateness[0] = lateness;
    job.begin_run();
    pass(random_.between(3, 15) * kSecond);
    job.finish();
    pass(lateness);
    await("a backlog to be delivered", [&] { return job.done() && cluster_.oracle.caught_up(job.name); });
    forget(job);
  }

  void damage_reports() {
    Machine& machine = any_machine();
    std::vector<std::string> names = machine.disk.list();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("reports-"); });
    if (names.empty() && Stage::of_fleets) return;
    const std::string name = random_.pick(names);
    stage_.tell("{}'s {} is corrupted, and read", machine.address, name);
    machine.disk.corrupt(name);
    read_all(machine);
  }

  // As readers and exports would.
  void read_all(const Machine& machine) {
    for (const Job& job : cluster_.jobs) {
      try {
        machine.boot()->reports.read(job.name, 0, SIZE_MAX);
      } catch (const Error& error) {
        stage_.tell("{}", error.what());
      }
      if (!machine.disk.unreadable || cluster_.oracle.reports(job.name).empty()) continue;
      const auto& [window, report] = random_.pick(cluster_.oracle.reports(job.name));
      for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
        const cluster::SliceManifest wanted = report.manifest.slice(slice);
        machine.boot()->segments.read(wanted.stream, slice,
                                      std::vector<segment::Key>(wanted.keys.begin(), wanted.keys.end()));
      }
    }
  }

  // On any number of peers at once, some of which restart meanwhile.
  void fail_reads() {
    std::vector<Machine*> failing = cluster_.members();
    if (random_.one_in(2)) std::erase_if(failing, [&](const Machine*) { return random_.one_in(2); });
    const bool restarts = random_.one_in(2);
    for (Machine* machine : failing) {
      stage_.tell("{} cannot read its disk", machine->address);
      machine->disk.unreadable = true;
      if (restarts && random_.one_in(2)) restart(*machine, machine->settings);
    }
    for (std::int64_t left = random_.between(1, 12); left > 0; --left) {
      for (const Machine* machine : failing) read_all(*machine);
      pass(random_.between(100, 1000) * kMillisecond);
    }
    stage_.tell("all disks can be read");
    for (Machine* machine : failing) machine->disk.unreadable = false;
    pass(kReadAgainWithin);
  }

  // A disk may be lost while the lease keeps events below the floor. They must be repaired like any others.
  void export_slowly() {
    const Job& job = cluster_.jobs.front();
    const auto& reports = cluster_.oracle.reports(job.name);
    const auto& [first, report] = *reports.lower_bound(reports.rbegin()->first - random_.between(0, 25));
    const peer::Lease lease{random_.next(), job.name, first, first + random_.between(0, 10), 30 * kSecond};
    stage_.tell("windows {} to {} are leased", Stage::since_start(lease.first), Stage::since_start(lease.last));
    for (std::int64_t left = random_.between(1, 30); left > 0; --left) {
      any_machine().boot()->node.retrieval().lease(lease, report.manifest.stream);
      pass(kSecond);
    }
    if (random_.one_in(2)) empty(any_machine());
  }

  Stage stage_;
  Random& random_ = stage_.random;
  const Layout layout_;
  Cluster cluster_{stage_, true, {}, layout_};
  const std::uint64_t tight_bytes_ = cluster_.settings.segment_bytes * 5 / 4;
  const Nanos disk_delay_ = random_.between(1, 5) * kMillisecond;
  const bool idle_ = random_.one_in(4);  // all jobs end before the changes
  bool is_restored_ = false;
  std::map<const Machine*, store::ReportStore::Surplus> retired_since_restore_;
  Machine* slowed_ = nullptr;
  Nanos slow_until_ = 0;
  Census census_{cluster_};
};

}  // namespace

std::uint64_t play_upkeep(std::uint64_t seed, bool narrated) { return Upkeep(seed, narrated, false).play(); }
std::uint64_t play_chores(std::uint64_t seed, bool narrated) { return Upkeep(seed, narrated, false).play_chores(); }
std::uint64_t play_placed_upkeep(std::uint64_t seed, bool narrated) { return Upkeep(seed, narrated, true).play(); }

}  // namespace holdup::sim
