#include "sim/census.hpp"

#include <algorithm>

namespace holdup::sim {
namespace {

constexpr Nanos kSavedWithin = 2 * kSecond, kSavedOnASlowDiskWithin = 5 * kSecond;
// The longest that a peer may go by what another last said of its room.
constexpr Nanos kNewsLastsFor = 3 * kSecond;
constexpr int kTicksPerCount = 20;

bool has_segment(const Machine& machine, StreamId stream, SliceId slice, const segment::Key& key) {
  return machine.boot() != nullptr &&
         std::ranges::count(machine.boot()->segments.list(stream, slice).headers, key, &segment::Header::key) > 0;
}

[[noreturn]] void break_promise(const std::string& what, const std::string& job, WindowId window) {
  throw Violation(fmt::format("promise of copies: {} ({} window {})", what, job, Stage::since_start(window)));
}

}  // namespace

void Census::observe() {
  for (const Machine* machine : cluster_.members()) {
    if (machine->boot() == nullptr) continue;
    const store::SegmentStore::Usage usage = machine->boot()->segments.usage();
    disks_[machine].room_bytes = usage.room_bytes();
    if (usage.refused_bytes > 0 || usage.live_bytes > usage.allowed_bytes / 3 * 2)
      disks_[machine].short_at = cluster_.stage.world.now();
  }
  follow_ledger();
  for (const Machine* machine : cluster_.members()) check_deleted_reports(*machine);
  if (++ticks_ % kTicksPerCount != 0) return;
  for (const Machine* machine : cluster_.members()) check_deletions(*machine);
}

store::ReportStore::Surplus Census::retired_reports(const Machine& machine) const {
  const auto& contents = cluster_.stage.ledger.contents();
  const auto record = contents.find(cluster::keys::retired_reports(machine.address));
  if (record == contents.end()) return {};
  return unpack<store::ReportStore::Surplus>(*record->second.value);
}

void Census::follow_ledger() {
  const auto& contents = cluster_.stage.ledger.contents();
  for (const Machine* machine : cluster_.members()) {
    for (const auto& [job, floor] : retired_reports(*machine))
      disks_[machine].reports_retired[job] = std::max(disks_[machine].reports_retired[job], floor);
  }
  for (const Job& job : cluster_.jobs) {
    std::multiset<WindowId> floors;
    for (const Machine* machine : cluster_.members()) {
      if (!machine->draining && cluster_.oracle.serves(*machine, job.name))
        floors.insert(disks_[machine].reports_retired[job.name]);
    }
    for (auto& [machine, seen] : disks_)
      retired_by_any_[job.name] = std::max(retired_by_any_[job.name], seen.reports_retired[job.name]);
    if (floors.size() > 1)
      reports_retired_[job.name] = std::max(reports_retired_[job.name], *std::next(floors.begin()));
  }
  const auto record = contents.find(cluster::keys::kRetention);
  if (record == contents.end() || std::exchange(revision_, record->second.revision) == record->second.revision) return;
  const cluster::Retention before = std::exchange(retention_, unpack<cluster::Retention>(*record->second.value));
  for (const Machine* machine : cluster_.members()) {
    if (before.shed.contains(machine->address)) disks_[machine].short_at = cluster_.stage.world.now();
    if (!retention_.shed.contains(machine->address)) continue;
    for (const auto& [stream, floor] : retention_.shed.at(machine->address).floors)
      disks_[machine].shed[stream] = std::max(disks_[machine].shed[stream], floor);
    if (before.shed.contains(machine->address) &&
        before.shed.at(machine->address) == retention_.shed.at(machine->address))
      continue;
    cluster_.stage.tell("{} sheds", machine->address);
    tell_usage(*machine);
  }
  if (!retention_.follows(before)) throw Violation("promise of copies: events that were retired are kept again");
  if (retention_.floors != before.floors) check_rise(before);
}

void Census::check_rise(const cluster::Retention& before) const {
  for (const auto& [stream, floor] : retention_.floors) {
    if (floor.window > before.floor_of(stream))
      cluster_.stage.tell("the floor of stream {:x} is window {}", stream, Stage::since_start(floor.window));
  }
  const auto was_short = [&](const auto& disk) {
    return disk.second.short_at + kNewsLastsFor > cluster_.stage.world.now();
  };
  if (std::ranges::count_if(disks_, was_short) < 2)
    throw Violation("promise of copies: the floor rose, though at most one peer was short of room");
  for (const Machine* machine : cluster_.members()) {
    if (machine->boot() != nullptr && !machine->draining) check_cut(*machine, before);
  }
}

void Census::check_cut(const Machine& machine, const cluster::Retention& before) const {
  const store::SegmentStore::Usage usage = machine.boot()->segments.usage();
  std::uint64_t cut_bytes = 0, left_bytes = 0;
  for (const store::SegmentStore::LogSummary& log : machine.boot()->segments.logs()) {
    for (const auto& part : log.parts) {
      if (part.last >= before.floor_of(part.stream))
        (part.last < retention_.floor_of(part.stream) ? cut_bytes : left_bytes) += part.bytes;
    }
  }
  const auto is_smaller = [&](const Machine* other) {
    return disks_.contains(other) && disks_.at(other).room_bytes < usage.room_bytes() / 5 * 4;
  };
  if (cut_bytes > usage.allowed_bytes / 4 && left_bytes < usage.allowed_bytes / 2 &&
      std::ranges::count_if(cluster_.members(), is_smaller) == 1)
    throw Violation(fmt::format("promise of copies: one small peer has cut the history on {}", machine.address));
}

// A peer that was away may retire all that it had, and go on after windows that it never held.
void Census::check_deleted_reports(const Machine& machine) {
  if (machine.boot() == nullptr || machine.boot()->reports.blind()) return;
  Seen& seen = disks_[&machine];
  for (const Job& job : cluster_.jobs) {
    const auto held = machine.boot()->reports.range(job.name).value_or(store::ReportStore::Range{});
    const store::ReportStore::Range had = std::exchange(seen.reports[job.name], held);
    if (had.first == 0 || held.first == had.first || !cluster_.oracle.serves(machine, job.name)) continue;
    // A job's only file may have been set aside, which `check_healthy` demands back.
    const auto is_aside = [](const std::string& name) { return name.starts_with("unreadable-"); };
    if (held.first == 0 && std::ranges::any_of(machine.disk.list(), is_aside)) continue;
    const auto& reports = cluster_.oracle.reports(job.name);
    const auto owed = reports.lower_bound(std::max(had.first, seen.reports_retired[job.name]));
    // Its very last may have been only deferred when it died, and need not be filed once it is too old to keep.
    const WindowId too_old = window_at(cluster_.stage.world.now()) - machine.settings.reports.windows;
    const WindowId last = had.last < too_old ? had.last - 1 : had.last;
    if (owed != reports.end() && owed->first <= last && (held.first == 0 || owed->first < held.first))
      break_promise(fmt::format("{} has deleted reports that were not retired", machine.address), job.name,
                    owed->first);
  }
}

void Census::check_deletions(const Machine& machine) {
  // What a disk cannot read is not listed, but must be back afterwards: `check_healthy` sees to that.
  if (machine.boot() == nullptr || machine.boot()->reports.blind()) return;
  const store::SegmentStore& segments = machine.boot()->segments;
  Seen& seen = disks_[&machine];
  for (const Job& job : cluster_.jobs) {
    const auto& reports = cluster_.oracle.reports(job.name);
    if (reports.empty()) continue;
    for (const auto& [window, report] : reports) {
      const StreamId stream = report.manifest.stream;
      if (retention_.is_retired(stream, window) || window < store::floor_in(seen.shed, stream)) continue;
      for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
        if (!segments.list(stream, slice).headers.empty()) {
          seen.slices.emplace(stream, slice);
        } else if (seen.slices.erase({stream, slice}) != 0 && segments.usage().damaged == 0) {
          break_promise(fmt::format("{} has deleted segments that were not retired", machine.address), job.name,
                        window);
        }
      }
    }
  }
}

void Census::for_each_segment(const Visit& visit) const {
  for (const Job& job : cluster_.jobs) {
    for (const auto& [window, report] : cluster_.oracle.reports(job.name)) {
      if (retention_.is_retired(report.manifest.stream, window)) continue;
      for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
        for (const segment::Key& key : report.manifest.slice(slice).keys)
          visit(job.name, report.manifest.stream, slice, key);
      }
    }
  }
}

std::vector<Machine*> Census::copies(const std::vector<Machine*>& among, StreamId stream, SliceId slice,
                                     const segment::Key& key) const {
  std::vector<Machine*> holding;
  std::ranges::copy_if(among, std::back_inserter(holding), [&](const Machine* machine) {
    const auto shed = retention_.shed.find(machine->address);
    return has_segment(*machine, stream, slice, key) &&
           (shed == retention_.shed.end() || window_of(slice) >= store::floor_in(shed->second.floors, stream));
  });
  return holding;
}

void Census::check_healthy() const {
  const std::vector<Machine*> members = cluster_.members();
  check_servers(members);
  for (const Machine* machine : members) {
    tell_usage(*machine);
    check_reports(*machine, false);
  }
  for_each_segment([&](const std::string& job, StreamId stream, SliceId slice, const segment::Key& key) {
    if (const auto found = copies(members, stream, slice, key); !cluster_.are_enough(found, members))
      break_promise(fmt::format("Healthy, with a segment on {} disks, or in one zone", found.size()), job,
                    window_of(slice));
  });
}

void Census::check_drained(const Machine& leaving, const std::vector<Machine*>& staying) const {
  tell_usage(leaving);
  check_servers(staying);
  for (const Machine* machine : staying) {
    tell_usage(*machine);
    check_reports(*machine, true);
  }
  for_each_segment([&](const std::string& job, StreamId stream, SliceId slice, const segment::Key& key) {
    if (!has_segment(leaving, stream, slice, key)) return;
    if (const auto found = copies(staying, stream, slice, key); !cluster_.are_enough(found, staying)) {
      break_promise(fmt::format("{} is drained, with a segment on {} disks that stay", leaving.address, found.size()),
                    job, window_of(slice));
    }
  });
}

void Census::tell_usage(const Machine& machine) const {
  if (machine.boot() == nullptr) return;
  const store::SegmentStore::Usage usage = machine.boot()->segments.usage();
  const SliceId oldest = std::max<SliceId>(machine.boot()->segments.oldest() - slice_at(World::kStart), -1);
  cluster_.stage.tell("{} has {} of {} bytes, of which {} are live, from slice {}", machine.address, usage.bytes,
                      usage.allowed_bytes, usage.live_bytes, oldest);
}

void Census::check_servers(const std::vector<Machine*>& among) const {
  for (const Job& job : cluster_.jobs) {
    std::vector<Machine*> servers = among;
    std::erase_if(servers, [&](const Machine* machine) { return !cluster_.oracle.serves(*machine, job.name); });
    if (servers.size() < cluster_.layout.least_peers() || !cluster_.are_enough(servers, among))
      throw Violation(fmt::format("promise of copies: Healthy or drained, while too few peers serve {}", job.name));
  }
}

store::ReportStore::Surplus Census::excused_reports(const Machine& machine) const {
  store::ReportStore::Surplus excused = reports_retired_;
  for (auto& [job, floor] : excused) {
    for (const Machine* other : cluster_.members()) {
      const auto held = other->boot() == nullptr ? std::nullopt : other->boot()->reports.range(job);
      if (held) floor = std::min(floor, held->first);
    }
  }
  const WindowId too_old = window_at(cluster_.stage.world.now()) - machine.settings.reports.windows;
  for (const auto& [job, floor] : retired_by_any_) excused[job] = std::max(excused[job], std::min(floor, too_old));
  return excused;
}

void Census::check_reports(const Machine& machine, bool may_lag) const {
  if (machine.boot() == nullptr || machine.settings.reports.bytes < Machine::Settings{}.reports.bytes) return;
  const bool has_room = machine.has_room_for_reports();
  store::ReportStore::Surplus excused = excused_reports(machine);
  const bool current = !may_lag || (machine.status() && machine.status()->current);
  for (const Job& job : cluster_.jobs) {
    if (!cluster_.oracle.serves(machine, job.name)) continue;
    const auto held = machine.boot()->reports.range(job.name).value_or(store::ReportStore::Range{});
    for (const auto& [window, report] : cluster_.oracle.reports(job.name)) {
      if (window < excused[job.name]) continue;
      const Nanos within =
          &machine == slowed && window > held.last && held.last != 0 ? kSavedOnASlowDiskWithin : kSavedWithin;
      if (((has_room && window < held.first) || (current && window > held.last)) &&
          report.published_at + within < cluster_.stage.world.now())
        break_promise(fmt::format("Healthy or drained, while {} has only the reports of windows {} to {}",
                                  machine.address, Stage::since_start(held.first), Stage::since_start(held.last)),
                      job.name, window);
    }
  }
}

}  // namespace holdup::sim
