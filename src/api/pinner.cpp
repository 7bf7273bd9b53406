#include "api/pinner.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/bundles.hpp"
#include "api/remote_pins.hpp"
#include "api/words.hpp"
#include "base/hash.hpp"
#include "peer/hazards.hpp"

namespace holdup::api {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kMaxTries = 4;
constexpr auto kPinPeriod = 500ms;
// A restart is usually over by then, with its disk intact.
constexpr auto kCopyAfterLoss = 10s;
constexpr Nanos kKeepersTake = 8 * kSecond;  // as a rule, from a pin's last window
constexpr auto kListPeriod = 60s;
// While an onset that others were to pin is on no shelf.
constexpr auto kAwaitedListPeriod = 5s;
// The next two peers step in after the first of these. One that is older than the second has had its chances.
constexpr auto kStepInAfter = 40s;
constexpr WindowId kAwaitedWindows = 300;
constexpr auto kOutlastOutage = 1h;
constexpr int kReexaminingPart = 100;  // of the time, at most
// A pin whose last copy has not been readable for this long is taken to be lost, so that Healthy can come.
constexpr auto kLostAfter = 60s;
// A pin that is leaving is past the quota, so it waits no longer than this for another peer to copy it.
constexpr auto kLeaveWithin = 60s;
constexpr auto kCopyTurn = 2s;         // after which new onsets come first again
constexpr std::size_t kLongQueue = 8;  // of onsets
constexpr auto kLeasePeriod = 2s;
constexpr Nanos kLongestQueueing = 600 * kSecond;
constexpr std::uint64_t kBytesPerSecond = 100 * kMiB;
// A fault begins a few windows before its verdict.
constexpr WindowId kWindowsBefore = 5, kWindowsAfter = 2;
constexpr std::uint64_t kBundlesPerQuota = 16;  // which a bundle's width aims at
constexpr std::uint64_t kBytesPerEvent = 4, kBytesPerWorkerWindow = 2 * kKiB;

// Events may be out of reach only for the time being.
bool disturbed(const peer::Status& status) {
  return !status.ready || !std::ranges::all_of(status.peers, &peer::PeerState::live);
}

// A peer whose disk has failed still lists its pins, from memory.
bool has_shelf(const peer::PeerState& peer) { return peer.live && !peer.disk_failed; }

bool may_keep(const peer::PeerState& peer) { return peer.live && peer.ready && !peer.draining; }

std::size_t count_lacking_copies(const std::vector<PeerShelf>& peers, const cluster::Redundancy& redundancy) {
  PinSizes all;
  for (const PeerShelf& peer : peers) all.insert(peer.shelf.pins().begin(), peer.shelf.pins().end());
  return std::ranges::count_if(all, [&](const auto& pin) { return !redundancy.enough(keepers_of(pin.first, peers)); });
}

// The peers that have that pin, or a narrower one within it.
std::vector<std::string> keepers_of_part(const PinId& id, const std::vector<PeerShelf>& peers) {
  std::vector<std::string> keepers;
  for (const PeerShelf& peer : peers) {
    const auto is_part = [&](const auto& held) { return id.windows().covers(held.first.windows()); };
    const PinSizes& pins = peer.shelf.pins();
    if (std::any_of(pins.lower_bound({id.job_hash, id.from}), pins.lower_bound({id.job_hash, id.to + 1}), is_part))
      keepers.push_back(peer.peer);
  }
  return keepers;
}

// What a drain can try to save from a disk that has failed. Nothing else is read from it, as a read may hang.
PinShelf last_copies(const PinShelf& failed, const std::vector<PeerShelf>& peers) {
  PinShelf last(0);
  for (const auto& pin : failed.pins()) {
    if (std::ranges::none_of(peers, [&](const PeerShelf& each) { return each.shelf.covers(pin.first); }))
      last.put({pin.first, pin.second});
  }
  return last;
}

}  // namespace

bool is_keeper(const peer::Status& status, const std::string& job, WindowId onset, int teams) {
  std::vector<std::string> line{status.self};
  for (const peer::PeerState& peer : status.peers) {
    if (may_keep(peer) && peer.address != status.self && status.keeping->serves(peer.address, job))
      line.push_back(peer.address);
  }
  std::ranges::sort(line, std::greater(), [&](const std::string& address) { return hash(address, hash(job, onset)); });
  for (; teams > 0; --teams) {
    std::vector<std::string> team;
    for (const std::string& address : std::exchange(line, {}))
      (!status.redundancy.enough(team) && status.redundancy.adds(team, address) ? team : line).push_back(address);
  }
  return std::ranges::count(line, status.self) == 0;
}

Pinner::Pinner(Backend& backend, Index& index, PinStore& store, std::optional<wire::Credentials> credentials)
    : backend_(backend),
      index_(index),
      store_(store),
      credentials_(std::move(credentials)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Pinner::run(const std::stop_token& stop) {
  std::map<std::string, Progress> progress;
  const bool has_quota = store_.usage().budget_bytes > 0;
  std::uint64_t lineup = 0;
  PinStore::Usage usage;
  Clock::time_point listed_at, reexamine_at;
  Clock::time_point list_at = Clock::now(), all_there_at = Clock::now();
  while (!stop.stop_requested()) {
    peer::Status status = backend_.status();
    std::erase_if(progress, [&](const auto& each) {
      return !status.serves(each.first) || !backend_.reports().range(each.first);
    });
    for (const store::ReportStore::Range& job : backend_.reports().jobs()) {
      if (!has_quota || !status.serves(job.job)) continue;
      if (status.current && Clock::now() >= leased_at_ + kLeasePeriod) lease_waiting(progress, status);
      visit(job, progress[job.job], status, stop);
    }

    const PinStore::Usage before = std::exchange(usage, store_.usage());
    bool changed = usage.damaged != before.damaged;
    if (usage.damaged != before.damaged) set_aside_at_ = Clock::now();
    if (const Clock::time_point began = Clock::now(); began >= reexamine_at) {
      changed |= store_.reexamine();
      reexamine_at = Clock::now() + std::max<Clock::duration>(1s, (Clock::now() - began) * kReexaminingPart);
    }

    status = backend_.status();
    const bool all_there = std::ranges::all_of(status.peers, has_shelf);
    if (all_there) all_there_at = Clock::now();
    if (std::exchange(lineup, status.lineup) != status.lineup) list_at = Clock::now();
    const bool trouble_elsewhere = std::ranges::any_of(status.peers, [&](const peer::PeerState& peer) {
      return peer.address != status.self && !peer.pin_trouble.empty();
    });
    if (std::exchange(may_lack_copies_, false) || changed || !store_.leaving().empty() ||
        ((trouble_elsewhere || !awaited_.empty()) && Clock::now() >= listed_at + kAwaitedListPeriod))
      list_at = std::min(list_at, Clock::now());
    if (Clock::now() >= list_at) {
      listed_at = Clock::now();
      const Copying after_loss = Clock::now() >= all_there_at + kCopyAfterLoss ? Copying::all : Copying::nothing;
      const bool doubled = copy_missing(status, all_there ? Copying::all_but_the_latest : after_loss, stop);
      if (doubled) {
        backend_.note_pins_doubled(lineup);
        backend_.note_pin_trouble("");
        list_at = Clock::now() + kListPeriod;
      } else if (changed || !store_.leaving().empty() || lacks_copies_for_certain_ ||
                 Clock::now() > list_at + kCopyAfterLoss) {  // before that, a keeper may just be writing its copy
        backend_.note_pins_doubled(0);
        backend_.note_pin_trouble(copy_failure_.empty() ? "knows of pins that lack a second copy"
                                                        : "cannot copy pins: " + copy_failure_);
      }
      for (Awaited& onset : std::exchange(awaited_, {})) {
        if (!settle(onset, status, stop)) awaited_.push_back(std::move(onset));
      }
    }
    sleep_until(Clock::now() + kPinPeriod, stop);
  }
}

void Pinner::lease_waiting(std::map<std::string, Progress>& progress, const peer::Status& status) try {
  leased_at_ = Clock::now();
  const peer::Status among_keepers = with_quotas(status);
  std::map<std::string, Windows> waiting;
  for (const store::ReportStore::Range& job : backend_.reports().jobs()) {
    if (!status.serves(job.job)) continue;
    const std::optional<Incident> incident = next_incident(job, progress[job.job], status);
    if (incident && is_keeper(among_keepers, job.job, incident->windows.from) &&
        !holds(job.job, {incident->windows.from, incident->windows.from}))
      waiting[job.job] = plan(*incident, false).windows;
  }
  if (waiting.size() < kLongQueue) return;
  for (const auto& [job, windows] : waiting) {
    if (!progress[job].lease) progress[job].lease = lease_for_bundle(backend_, job, windows, kLongestQueueing);
  }
} catch (const Error& error) {
  spdlog::warn("cannot lease the events of incidents: {}", error.what());
}

// Deals with one onset at most, so that jobs take turns.
void Pinner::visit(const store::ReportStore::Range& job, Progress& progress, peer::Status& status,
                   const std::stop_token& stop) {
  if (!status.current || stop.stop_requested()) return;
  const std::optional<Incident> incident = next_incident(job, progress, status);
  if (!incident) return;

  const WindowId onset = incident->windows.from;
  Plan planned = plan(*incident, progress.tries >= kMaxTries / 2);
  const bool running = status.job(job.job) != nullptr && status.job(job.job)->running;
  if (job.last < planned.windows.to && running && is_fresh(job.last, status.time)) return;
  status = backend_.status();  // earlier jobs' pins may have taken long
  planned.windows = {std::max(planned.windows.from, job.first), std::min(planned.windows.to, job.last)};
  planned.revisited = onset <= progress.revisits_through;

  try {
    if (!holds(job.job, {onset, onset})) {
      const bool is_late = planned.revisited || report_age(planned.windows.to, status.time) > kKeepersTake;
      if (is_late && Clock::now() > shelves_at_ + kPinPeriod) list_shelves(status, stop);
      const Need need = is_late ? need_of(job.job, onset, planned, status) : Need::pin;
      if (need == Need::none) {
        may_lack_copies_ = true;
      } else if (need == Need::pin && is_keeper(with_quotas(status), job.job, onset)) {
        write_pin(job.job, onset, planned, stop);
      } else if (need == Need::unknown || onset + kAwaitedWindows > job.last) {
        awaited_.push_back({job.job, onset, planned, Clock::now()});
      }
    }
  } catch (const std::exception& error) {
    copy_missing(status, Copying::all, stop);
    if (++progress.tries < kMaxTries || holds(job.job, {onset, onset}) || stop.stop_requested()) return;
    if (disturbed(backend_.status())) {
      awaited_.push_back({job.job, onset, planned, Clock::now()});
    } else {
      give_up(job.job, onset, error);
    }
  }
  progress.next = planned.windows.to + 1;
  progress.tries = 0;
  progress.lease.reset();
}

Pinner::Need Pinner::need_of(const std::string& job, WindowId onset, const Plan& planned,
                             const peer::Status& status) const {
  const PinId wanted = PinId::of(job, {onset, onset});
  std::vector<std::string> may_have_it = peer::addresses_of(status, [&](const peer::PeerState& peer) {
    return std::ranges::count(shelves_, peer.address, &PeerShelf::peer) == 0;
  });
  const std::size_t unlisted = may_have_it.size();
  std::uint64_t largest_bytes = 0;
  bool has_had_its_turn = false;  // and so has made way for later ones
  bool was_evicted = false;
  for (const PeerShelf& each : shelves_) {
    was_evicted |= covers(each.leaving, wanted) || covers(each.gone, wanted);
    if (each.shelf.covers(wanted)) may_have_it.push_back(each.peer);
    for (const auto& [id, bytes] : each.shelf.pins()) {
      largest_bytes = std::max(largest_bytes, bytes);
      has_had_its_turn |= id.from > onset + (id.job_hash == wanted.job_hash ? 0 : kAwaitedWindows);
    }
  }
  if (was_evicted) return Need::none;
  const bool has_room = store_.shelf().has_room_for(largest_bytes);
  const bool may_have_copies = status.redundancy.enough(may_have_it);
  if (may_have_it.size() > unlisted) return has_room && !may_have_copies ? Need::pin : Need::none;
  if (!planned.revisited) return Need::pin;
  if (has_had_its_turn && !has_room) return Need::none;
  const bool waits = !has_room || Clock::now() < started_at_ + kCopyAfterLoss;
  return waits && may_have_copies ? Need::unknown : Need::pin;
}

peer::Status Pinner::with_quotas(peer::Status status) const {
  for (const PeerShelf& each : shelves_) {
    if (each.shelf.budget_bytes() == 0)
      std::erase_if(status.peers, [&](const peer::PeerState& peer) { return peer.address == each.peer; });
  }
  return status;
}

// No release replays reports of two engines.
Windows Pinner::of_one_engine(const std::string& job, Windows windows, WindowId onset) {
  std::map<WindowId, int> engines;
  for (const store::Published& report : backend_.reports().read(job, windows.from, windows.to - windows.from + 1))
    engines[report.window] = Json::parse(report.report()).value("engine", 0);
  for (const auto& [window, engine] : engines) {
    if (!engines.contains(onset) || engine == engines.at(onset)) continue;
    if (window < onset) windows.from = engines.upper_bound(window)->first;
    if (window > onset) windows.to = std::min(windows.to, std::prev(engines.find(window))->first);
  }
  return windows;
}

void Pinner::write_pin(const std::string& job, WindowId onset, Plan planned, const std::stop_token& stop) {
  planned.windows = of_one_engine(job, planned.windows, onset);
  const auto write = [&](const traces::ByteSink& sink) {
    write_bundle(backend_, job, planned.windows, planned.keep, sink);
  };
  spdlog::info("pinned job {:?} {}", job, pin(PinId::of(job, planned.windows), write, stop));
  may_lack_copies_ = true;
}

bool Pinner::keepers_write_alike() const {
  std::set<std::uint64_t> quotas;
  for (const PeerShelf& each : shelves_) quotas.insert(each.shelf.budget_bytes());
  quotas.erase(0);
  return quotas.size() <= 1;
}

bool Pinner::settle(Awaited& awaited, const peer::Status& status, const std::stop_token& stop) try {
  const PinId onset = PinId::of(awaited.job, {awaited.onset, awaited.onset});
  if (std::ranges::any_of(shelves_, [&](const PeerShelf& each) { return each.shelf.covers(onset); })) return true;
  const Need need = need_of(awaited.job, awaited.onset, awaited.plan, status);
  if (need == Need::none || !status.serves(awaited.job)) return true;
  if (need == Need::unknown || !status.ready) return false;
  const bool overdue = Clock::now() > awaited.since + kStepInAfter;
  if (!is_keeper(with_quotas(status), awaited.job, awaited.onset, overdue ? 2 : 1)) return overdue;
  write_pin(awaited.job, awaited.onset, awaited.plan, stop);
  return true;
} catch (const std::exception& error) {
  const bool excused = disturbed(backend_.status()) && Clock::now() < awaited.since + kOutlastOutage;
  if (excused || ++awaited.tries < kMaxTries) return false;
  give_up(awaited.job, awaited.onset, error);
  return true;
}

void Pinner::give_up(const std::string& job, WindowId onset, const std::exception& error) {
  ++failures_;
  spdlog::warn("cannot pin the incident of job {:?} at {}: {}", job, utc(onset), error.what());
}

// A small job's bundle shows the time before the fault, and has its whole horizon. A large one's has less.
Pinner::Plan Pinner::plan(const Incident& incident, bool smallest) const {
  const WindowId onset = incident.windows.from;
  const std::uint64_t window_bytes =
      incident.window_events * kBytesPerEvent + incident.peak.workers * kBytesPerWorkerWindow;
  const auto affordable = static_cast<WindowId>(store_.usage().budget_bytes / kBundlesPerQuota / (window_bytes + 1));
  if (!smallest && affordable > analysis::kHorizonWindows + kWindowsBefore + kWindowsAfter) {
    return {{onset - kWindowsBefore, onset + kWindowsAfter}, Keep::whole_horizon};
  }
  const WindowId before = smallest ? 0 : std::clamp<WindowId>(affordable - 2, 0, kWindowsBefore);
  return {{onset - before, onset}, Keep::asked_slices};
}

std::optional<Incident> Pinner::next_incident(const store::ReportStore::Range& job, Progress& progress,
                                              const peer::Status& status) {
  if (progress.next == 0) {  // after a restart, older onsets are past saving
    progress.next = std::max(job.first, window_at(status.time - status.retained) - analysis::kHorizonWindows);
    progress.revisits_through = job.last;
  }
  std::optional<Incident> incident;
  index_.read(job.job, job.first, 0ms,
              [&](const IncidentLog& history) { incident = history.first_incident_from(progress.next); });
  return incident;
}

bool Pinner::holds(const std::string& job, Windows windows) const {
  return store_.shelf().covers(PinId::of(job, windows));
}

std::string Pinner::list_shelves(const peer::Status& status, const std::stop_token& stop) {
  std::string failure;
  shelves_ = {store_.stock()};
  shelves_.front().peer = status.self;
  for (const peer::PeerState& peer : status.peers) {
    if (peer.address == status.self) {
      if (peer.disk_failed) shelves_.front() = {status.self, PinShelf(0)};
      shelves_.front().staying = !peer.draining;
      shelves_.front().disk_full = peer.disk_full;
    } else if (has_shelf(peer) && !stop.stop_requested()) {
      try {
        PeerShelf& listed = shelves_.emplace_back(list_shelf({peer.address, credentials_}));
        listed.peer = peer.address;
        listed.staying = !peer.draining;
        listed.disk_full = peer.disk_full;
      } catch (const std::exception& error) {
        failure = fmt::format("{}, the HTTP port of {}: {}", peer_url(peer.address, credentials_.has_value()),
                              peer.address, error.what());
      }
    }
  }
  for (const peer::PeerState& peer : status.peers) {
    if (peer.live && peer.disk_failed && peer.draining && !stop.stop_requested()) list_last_copies(peer.address);
  }
  shelves_at_ = Clock::now();
  return failure;
}

// If it does not answer, it is absent, and must not hold up the other copies. Its own list keeps it from being drained.
void Pinner::list_last_copies(const std::string& failed) try {
  if (failed == shelves_.front().peer) {
    shelves_.front().shelf = last_copies(store_.shelf(), shelves_);
  } else if (PinShelf last = last_copies(list_shelf({failed, credentials_}).shelf, shelves_); !last.pins().empty()) {
    shelves_.push_back({.peer = failed, .shelf = std::move(last), .staying = false});
  }
} catch (const std::exception& error) {
  spdlog::debug("cannot list the pins of {}: {}", failed, error.what());
}

bool Pinner::copy_missing(const peer::Status& status, Copying copying, const std::stop_token& stop) {
  std::string failure = list_shelves(status, stop);
  const bool all_listed = failure.empty() && !stop.stop_requested();
  std::vector<PinCopy> plan = all_listed ? plan_pin_copies(shelves_, status.redundancy) : std::vector<PinCopy>();
  bool doubled = plan.empty();
  // Until then a pin's other keeper may still be writing it.
  const auto is_written = [&](const PinCopy& copy) {
    return status.redundancy.enough(keepers_of_part(copy.pin.id, shelves_));
  };
  lacks_copies_for_certain_ = !plan.empty() && (!keepers_write_alike() || std::ranges::any_of(plan, is_written));
  if (doubled && all_listed) past_quotas_ = count_lacking_copies(shelves_, status.redundancy);
  // The room on a full disk may come back too.
  const std::vector<std::string> absent = peer::addresses_of(
      status, [](const peer::PeerState& peer) { return !has_shelf(peer) || (peer.disk_full && !peer.draining); });
  if (absent.empty()) {
    if (doubled && all_listed && status.current) store_.forget_lent();
  } else {
    plan = plan_pin_copies(shelves_, status.redundancy, absent);
    // A drain ends with as many copies as the quotas have room for, but does not do without one for a full disk.
    const auto is_full = [](const PeerShelf& each) { return each.staying && each.disk_full; };
    doubled |= plan.empty() && !shelves_.front().staying && std::ranges::none_of(shelves_, is_full);
  }
  retire_leaving(all_listed, plan);
  const Clock::time_point deadline = Clock::now() + kCopyTurn;
  for (const PinCopy& copy : plan) {
    // A third copy would evict a pin for nothing.
    if (copying == Copying::all_but_the_latest && !copy.source.empty() &&
        std::abs(report_age(copy.pin.id.to, status.time)) < kKeepersTake && !is_written(copy))
      continue;
    if (copying == Copying::nothing || copy.target != status.self || Clock::now() > deadline) continue;
    if (!make_way(copy, stop) || copy.source.empty()) continue;
    if (copy.borrows) store_.borrow(copy.pin);
    if (std::string reason = make_copy(copy, stop); !reason.empty()) failure = std::move(reason);
  }
  for (const PinId& id : store_.aside()) {
    const auto has_it = [&](const PeerShelf& each) { return each.shelf.covers(id); };
    if (Clock::now() < set_aside_at_ + kLostAfter && std::ranges::none_of(shelves_, has_it))
      failure = fmt::format("its {} is damaged or cannot be read, and no other peer has it", id.file_name());
  }
  if (std::exchange(copy_failure_, failure) != failure && !failure.empty())
    spdlog::warn("cannot copy pins: {}", failure);
  return doubled && failure.empty() && !stop.stop_requested();
}

bool Pinner::make_way(const PinCopy& copy, const std::stop_token& stop) {
  // The plan may have counted on room that an earlier copy was to free.
  if (!copy.suits(store_.shelf())) return false;
  if (copy.displaces.empty()) return true;
  store_.let_go(copy.displaces, copy.borrows);
  std::vector<PeerShelf> expected = shelves_;
  expected.front().shelf = store_.shelf();
  // Of two peers that let go and then look, at least one sees that the other has.
  list_shelves(backend_.status(), stop);
  const bool is_safe = std::ranges::all_of(copy.displaces, [&](const PinId& id) {
    return keepers_of(id, shelves_).size() >= keepers_of(id, expected).size() &&
           std::ranges::any_of(shelves_, [&](const PeerShelf& each) { return each.shelf.covers(id); });
  });
  if (!is_safe) store_.keep(copy.displaces);
  shelves_.front().shelf = store_.shelf();
  return is_safe;
}

void Pinner::retire_leaving(bool all_listed, const std::vector<PinCopy>& plan) try {
  const std::vector<PinId> leaving = store_.leaving();
  std::erase_if(leaving_since_, [&](const auto& each) { return std::ranges::count(leaving, each.first) == 0; });
  if (leaving.empty()) return;
  const auto wanted = [&](const PinId& id) {
    return !all_listed || std::ranges::count(plan, id, [](const PinCopy& copy) { return copy.pin.id; }) > 0;
  };
  std::vector<PinId> due;
  std::vector<std::string> names;
  for (const PinId& id : leaving) {
    const Clock::time_point since = leaving_since_.try_emplace(id, Clock::now()).first->second;
    if (wanted(id) && Clock::now() < since + kLeaveWithin) continue;
    due.push_back(id);
    names.push_back(id.file_name());
  }
  if (due.empty() || !backend_.retire_pins(names)) return;
  for (const PinId& id : due) store_.erase(id);
} catch (const Error& error) {
  spdlog::warn("cannot delete old pins: {}", error.what());
}

std::string Pinner::make_copy(const PinCopy& copy, const std::stop_token& stop) {
  std::vector<std::string> sources{copy.source};
  for (const PeerShelf& each : shelves_) {
    if (each.peer != copy.source && each.can_give(copy.pin.id)) sources.push_back(each.peer);
  }
  std::string failure;
  for (const std::string& source : sources) {
    const auto read = [&](const traces::ByteSink& sink) {
      traces::BundleScanner scanner;
      read_pin({source, credentials_}, copy.pin.id, [&](std::string_view part) {
        if (!scanner.scan(part)) throw Error("it is damaged");
        sink(part);
      });
      if (!scanner.ended()) throw Error("it is cut short");
    };
    try {
      spdlog::info("copied from {} a pin {}", source, pin(copy.pin.id, read, stop));
      return "";
    } catch (const std::exception& error) {
      failure = fmt::format("{} from {}: {}", copy.pin.id.file_name(), source, error.what());
    }
  }
  return failure;
}

std::string Pinner::pin(PinId id, const std::function<void(const traces::ByteSink&)>& write,
                        const std::stop_token& stop) {
  const Clock::time_point start = Clock::now();
  std::uint64_t written_bytes = 0;
  Clock::time_point due = start;
  store_.add(id, [&](const traces::ByteSink& sink) {
    write([&](std::string_view bytes) {
      if (stop.stop_requested()) throw Error("the peer is stopping");
      due = std::max(due, Clock::now() - 100ms) + std::chrono::nanoseconds(bytes.size() * kSecond / kBytesPerSecond);
      if (due > Clock::now()) sleep_until(due + 10ms, stop);
      sink(bytes);
      written_bytes += bytes.size();
    });
  });
  return fmt::format("{}: {} bytes in {} ms", describe(id.windows()), written_bytes, (Clock::now() - start) / 1ms);
}

void Pinner::sleep_until(Clock::time_point time, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  stopped_.wait_until(lock, stop, time, [] { return false; });
}

}  // namespace holdup::api
