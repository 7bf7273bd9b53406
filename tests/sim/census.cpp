#include "sim/census.hpp"

#include <algorithm>

#include "cluster/records.hpp"

namespace holdup::sim {
namespace {

constexpr Nanos kSavedWithin = 2 * kSecond, kSavedOnASlowDiskWithin = 5 * kSecond;
// For others to hear of an eviction.
constexpr std::size_t kTicksOfNews = 12;

bool at_budget(const Machine& machine) {
  if (machine.boot() == nullptr) return false;
  const store::SegmentStore::Usage usage = machine.boot()->segments.usage();
  return usage.bytes >= usage.budget_bytes / 8 * 7;
}

// The slices up to this one are of windows that it lacks, or is about to.
SliceId let_go_by(const Machine& machine) {
  if (machine.boot() == nullptr) return 0;
  const store::SegmentStore::Usage usage = machine.boot()->segments.usage();
  return first_slice(window_of(std::max(usage.evicted_through, usage.oldest)) + 1) - 1;
}

bool squeezed(const Machine& machine) {
  if (machine.boot() == nullptr) return false;
  const store::SegmentStore::Usage usage = machine.boot()->segments.usage();
  return usage.usable_bytes < usage.budget_bytes && usage.bytes >= usage.usable_bytes / 8 * 7;
}

// With what it will evict next.
SliceId soon_too_old_for(const Machine& machine, SliceId edge) {
  return edge == 0 ? 0 : std::max(edge, machine.boot()->segments.doomed_through()) + kSlicesPerWindow;
}

bool is_draining(const Stage& stage, const Machine& machine) {
  const auto record = stage.ledger.contents().find(cluster::keys::peer(machine.address));
  return record != stage.ledger.contents().end() &&
         unpack<cluster::PeerRecord>(*record->second.value).duty != cluster::Duty::active;
}

bool has_segment(const Machine& machine, StreamId stream, SliceId slice, const segment::Key& key) {
  return machine.boot() != nullptr &&
         std::ranges::count(machine.boot()->segments.list(stream, slice).headers, key, &segment::Header::key) > 0;
}

[[noreturn]] void break_promise(const std::string& what, const std::string& job, WindowId window) {
  throw Violation(fmt::format("promise of copies: {} ({} window {})", what, job, Stage::since_start(window)));
}

}  // namespace

void Census::observe() {
  std::vector<SliceId> edges;
  for (const Machine* machine : cluster_.members()) {
    Retention& kept = retention_[machine];
    if (machine->boot() == nullptr || machine->boot()->segments.usage().evicted_through == 0) kept.too_old = 0;
    // One log that was written under a larger budget can take it far below its own.
    if (std::exchange(kept.at_budget, at_budget(*machine)) || kept.at_budget) kept.too_old = let_go_by(*machine);
    kept.lately.push_back(kept.too_old);
    if (kept.lately.size() > kTicksOfNews) kept.lately.pop_front();
    if (is_draining(cluster_.stage, *machine)) continue;  // it takes no copies
    edges.push_back(soon_too_old_for(*machine, squeezed(*machine) ? let_go_by(*machine) : kept.too_old));
  }
  std::ranges::sort(edges);
  too_old_for_two_ = std::max(too_old_for_two_, edges.at(1));
}

SliceId Census::too_old_for(const Machine& machine) const {
  return retention_.contains(&machine) ? retention_.at(&machine).too_old : 0;
}

void Census::for_each_segment(
    const std::function<void(const std::string& job, StreamId, SliceId, const segment::Key&)>& visit) const {
  const std::vector<Machine*> members = cluster_.members();
  for (const Job& job : cluster_.jobs) {
    for (const auto& [window, report] : cluster_.oracle.reports(job.name)) {
      // Events are of no use without their report, and `check_reports` sees to those.
      const auto has_report = [&, window = window](const Machine* machine) {
        const auto held = machine->boot() != nullptr ? machine->boot()->reports.range(job.name) : std::nullopt;
        return held && held->first <= window;
      };
      if (std::ranges::none_of(members, has_report)) continue;
      for (SliceId slice = first_slice(window); slice < first_slice(window + 1); ++slice) {
        for (const segment::Key& key : report.manifest.slice(slice).keys)
          visit(job.name, report.manifest.stream, slice, key);
      }
    }
  }
}

void Census::check_healthy() const {
  const std::vector<Machine*> members = cluster_.members();
  for (const Machine* machine : members) {
    tell_usage(*machine);
    check_reports(*machine, false);
  }
  const auto just_evicted = [&](SliceId slice) {
    return std::ranges::any_of(retention_, [&](const auto& each) {
      return slice > each.second.lately.front() - kSlicesPerWindow && slice <= each.second.too_old;
    });
  };
  for_each_segment([&](const std::string& job, StreamId stream, SliceId slice, const segment::Key& key) {
    const auto copies = std::ranges::count_if(
        members, [&](const Machine* machine) { return has_segment(*machine, stream, slice, key); });
    if (copies < 2 && slice > too_old_for_two_ && (copies == 0 || !just_evicted(slice)))
      break_promise(fmt::format("Healthy, with a segment on {} disks", copies), job, window_of(slice));
  });
}

void Census::check_drained(const Machine& leaving, const std::vector<Machine*>& staying) const {
  tell_usage(leaving);
  for (const Machine* machine : staying) {
    tell_usage(*machine);
    check_reports(*machine, true);
  }
  for_each_segment([&](const std::string& job, StreamId stream, SliceId slice, const segment::Key& key) {
    if (!has_segment(leaving, stream, slice, key)) return;
    const auto has = [&](const Machine* machine) { return has_segment(*machine, stream, slice, key); };
    const auto has_room = [&](const Machine* machine) { return slice > too_old_for(*machine); };
    // A peer that had room when it took a copy may have evicted it since.
    const std::ptrdiff_t with_room = std::ranges::count_if(staying, has_room);
    const std::ptrdiff_t due = std::clamp<std::ptrdiff_t>(2 - (std::ssize(staying) - with_room), 0, with_room);
    if (const auto copies = std::ranges::count_if(staying, has); copies < due) {
      break_promise(fmt::format("{} is drained, with a segment on {} disks that stay", leaving.address, copies), job,
                    window_of(slice));
    }
  });
}

void Census::check_order(const Machine& machine) const {
  const SliceId evicted = machine.boot()->segments.usage().evicted_through;
  std::size_t held = 0, older = 0;
  for_each_segment([&](const std::string& /*job*/, StreamId stream, SliceId slice, const segment::Key& key) {
    if (!has_segment(machine, stream, slice, key)) return;
    ++held;
    older += slice < evicted ? 1 : 0;
  });
  // Logs go whole, and a few have both old copies and new segments.
  if (older > held / 4) {
    break_promise(fmt::format("{} has evicted events, and keeps {} older segments of {}", machine.address, older, held),
                  "any job's", window_of(evicted));
  }
}

void Census::tell_usage(const Machine& machine) const {
  if (machine.boot() == nullptr) return;
  const store::SegmentStore::Usage usage = machine.boot()->segments.usage();
  const auto since_start = [](SliceId slice) { return std::max<SliceId>(slice - slice_at(World::kStart), -1); };
  cluster_.stage.tell("{} has {} of {} bytes, from slice {}, and has evicted through slice {}", machine.address,
                      usage.bytes, usage.budget_bytes, since_start(usage.oldest), since_start(usage.evicted_through));
}

void Census::check_reports(const Machine& machine, bool may_lag) const {
  if (machine.boot() == nullptr || machine.settings.reports.bytes < Machine::Settings{}.reports.bytes) return;
  const bool has_room = machine.has_room_for_reports();
  const bool current = !may_lag || (machine.status() && machine.status()->current);
  for (const Job& job : cluster_.jobs) {
    const auto held = machine.boot()->reports.range(job.name).value_or(store::ReportStore::Range{});
    for (const auto& [window, report] : cluster_.oracle.reports(job.name)) {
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
