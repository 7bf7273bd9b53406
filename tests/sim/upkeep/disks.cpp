// Disks are replaced, fill, hang and fail.
#include "sim/upkeep/run.hpp"

namespace holdup::sim::upkeep {

void Upkeep::replace_disk() {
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

void Upkeep::replace_disk_behind_an_absence() {
  Machine& replaced = any_machine();
  Machine& other = any_machine(&replaced);
  empty(replaced);
  stage_.tell("{} is paused", other.address);
  other.boot()->loop.pause();
  pass(random_.between(3, 30) * kSecond);
  stage_.tell("{} resumes", other.address);
  other.boot()->loop.resume();
}

void Upkeep::replace_disk_over_bad_links() {
  empty(any_machine());
  stage_.tell("calls fail now and then");
  stage_.fabric.break_odds = random_.between(50, 300);
  pass(random_.between(3, 15) * kSecond);
  stage_.fabric.break_odds = 0;
}

void Upkeep::replace_disks() {
  for (Machine* machine : cluster_.members()) {
    empty(*machine);
    await_healthy();
  }
}

void Upkeep::squeeze_disk() {
  Machine& machine = any_machine();
  const std::uint64_t reserve = std::min(machine.settings.segment_bytes / 4, 512 * kMiB);
  machine.disk.capacity_bytes =
      machine.disk.used_bytes() + reserve - random_.below(std::min(reserve, machine.disk.used_bytes()));
  stage_.tell("{}'s disk is nearly full", machine.address);
  pass(random_.between(2, 12) * kSecond);
  stage_.tell("{}'s disk has room", machine.address);
  machine.disk.capacity_bytes = Disk::kRoomy;
}

void Upkeep::hang_disk() {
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

void Upkeep::damage_reports() {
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
void Upkeep::read_all(const Machine& machine) {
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
void Upkeep::fail_reads() {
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

}  // namespace holdup::sim::upkeep
