#include "cluster/mirror.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/legacy_job.hpp"

namespace holdup::cluster {
namespace {

constexpr Nanos kFreshFor = 2500 * kMillisecond;
constexpr Nanos kRetryPause = 50 * kMillisecond;
constexpr std::size_t kMostRumouredPeers = 256, kLongestAddress = 300;

template <class T>
Ref<T> read(const ledger::Write& write) {
  if (!write.value) return nullptr;
  return std::make_shared<const Stored<T>>(Stored<T>{unpack<T>(*write.value), write.revision});
}

template <class Key, class T>
void put(std::map<Key, Ref<T>>& records, const Key& key, const ledger::Write& write) {
  if (write.value) {
    records[key] = read<T>(write);
  } else {
    records.erase(key);
  }
}

void read_job(Job& job, const ledger::Write& write) {
  const auto legacy = write.value ? read_legacy_job(*write.value) : std::nullopt;
  if (!legacy) {
    job.record = read<JobRecord>(write);
    return;
  }
  job.record = std::make_shared<const Stored<JobRecord>>(Stored<JobRecord>{legacy->first, write.revision});
  job.table = std::make_shared<const Stored<SourceTable>>(Stored<SourceTable>{legacy->second});
}

std::pair<std::string, std::string> split(const std::string& key) {
  const std::size_t slash = key.find('/');
  return {key.substr(0, slash), slash == std::string::npos ? "" : key.substr(slash + 1)};
}

void apply_write(LedgerState& state, Mirror::Change& change, const ledger::Write& write) {
  const auto [kind, rest] = split(write.key);
  if (kind == keys::kRetention && write.value) state.retention = read<Retention>(write);
  if (kind == "claims") put(state.name_claims, rest, write);
  if (kind == "name") {
    put(state.names, rest, write);
    state.names_revision = std::max(state.names_revision, write.revision);
  }
  // These concern no job's work.
  if (kind == keys::kRetention || kind == "retired" || kind == "stream" || kind == "claims" || kind == "name") return;
  const auto job = [&](const std::string& name) -> Job& { return state.jobs[*change.jobs.insert(name).first]; };
  change.beyond_jobs |= kind != "job" && kind != "sources" && kind != "head" && kind != "manifest" && kind != "report";
  if (kind == keys::kFormat) {
    state.format = unpack<int>(write.value.value());
    state.format_revision = write.revision;
    if (state.format > kFormat) throw Error(fmt::format("its format {} is newer than {}", state.format, kFormat));
  } else if (kind == keys::kPlan) {
    state.plan_revision = write.revision;
  } else if (kind == keys::kBoots) {
    state.boots_revision = write.revision;
  } else if (kind == keys::kExpired) {
    state.expired = unpack<WindowId>(write.value.value());
    state.expired_revision = write.revision;
  } else if (kind == ledger::kRestoredKey) {
    state.restored_revision = write.value ? write.revision : 0;
    state.restore = write.value ? hash(*write.value, write.revision) | 1U : 0;
  } else if (kind == keys::kRestoredThrough) {
    state.restored_through = unpack<WindowId>(write.value.value());
  } else if (kind == keys::kKeeping && write.value) {
    state.keeping = read<Keeping>(write);
  } else if (kind == keys::kCells) {
    state.cells = read<Cells>(write);
  } else if (kind == "peer") {
    put(state.peers, rest, write);
  } else if (kind == "span") {
    put(state.spans, WindowId{std::stoll(rest)}, write);
  } else if (kind == "job") {
    read_job(job(rest), write);
  } else if (kind == "sources") {
    job(rest).table = read<SourceTable>(write);
  } else if (kind == "head") {
    if (!write.value) change.forgotten[rest] = job(rest).head;
    job(rest).head = write.value ? unpack<WindowId>(*write.value) : 0;
    job(rest).head_revision = write.value ? write.revision : 0;
  } else if (kind == "manifest") {
    const auto [window, name] = split(rest);
    put(job(name).manifests, WindowId{std::stoll(window)}, write);
  } else if (kind == "report") {
    const auto [window, name] = split(rest);
    put(job(name).reports, WindowId{std::stoll(window)}, write);
  } else if (kind == "acceptance") {
    job(rest).accepted_in = write.value ? unpack<WindowId>(*write.value) : 0;
  } else if (kind == "objectives") {
    job(rest).ordered_objectives = write.value ? unpack<std::string>(*write.value) : "";
    job(rest).objectives_revision = write.value ? write.revision : 0;
  }
}

Mirror::Change apply_update(LedgerState& state, const ledger::Update& update) {
  Mirror::Change change{.snapshot = update.snapshot, .beyond_jobs = update.snapshot};
  if (update.snapshot) state = {};
  for (const ledger::Write& write : update.writes) apply_write(state, change, write);
  for (const std::string& name : change.jobs) {
    if (!state.jobs.at(name).record) state.jobs.erase(name);
  }
  state.revision = update.revision;
  return change;
}

}  // namespace

std::optional<WindowId> Job::needed_from() const {
  if (!manifests.empty() && manifests.rbegin()->first > head)
    return manifests.upper_bound(head)->first - analysis::kHorizonWindows;
  if (!record->is_closed()) return record->next - analysis::kHorizonWindows;
  return std::nullopt;
}

ledger::Transaction Job::change(const std::string& name, const JobRecord& to, const SourceTable& next_table) const {
  ledger::Transaction transaction{{{keys::job(name), record ? record->revision : 0}}, {{keys::job(name), pack(to)}}};
  if (!table || table->revision == 0 || next_table != *table) {
    transaction.writes.push_back({keys::sources(name), pack(next_table)});
  }
  return transaction;
}

const Job* LedgerState::job(const std::string& name) const {
  const auto found = jobs.find(name);
  return found == jobs.end() ? nullptr : &found->second;
}

Ref<wire::Span> LedgerState::span_from(WindowId window) const {
  const auto after = spans.upper_bound(window);
  if (after != spans.begin() && std::prev(after)->second->last >= window) return std::prev(after)->second;
  return after == spans.end() ? nullptr : after->second;
}

Ref<wire::Span> LedgerState::span_of(WindowId window) const {
  const Ref<wire::Span> span = span_from(window);
  return span && span->first <= window ? span : nullptr;
}

// A span reaches one window past that in which it was planned.
bool LedgerState::was_planned_late(WindowId window) const {
  const Ref<wire::Span> span = span_from(window);
  return span && window + 1 < span->last;
}

bool LedgerState::was_away_at(WindowId window) const {
  constexpr WindowId kMostUnsealed = 3;  // of those that have spans, while nothing is late
  for (WindowId later = window; later <= window + kMostUnsealed; ++later) {
    if (was_planned_late(later)) return true;
  }
  return false;
}

bool LedgerState::is_latest(const wire::Seat& seat) const {
  const auto found = peers.find(seat.peer);
  return found != peers.end() && found->second->boot == seat.boot;
}

bool LedgerState::occupied(const wire::Seat& seat) const {
  return is_latest(seat) && peers.at(seat.peer)->duty != Duty::removed;
}

bool LedgerState::gave_up(const wire::Address& peer, WindowId window) const {
  const auto found = peers.find(peer);
  return found != peers.end() && found->second->given_up_through >= window;
}

Mirror::Mirror(wire::Loop& loop, ledger::Ledger& ledger) : loop_(loop), ledger_(ledger) { scope_.spawn(follow()); }

bool Mirror::fresh() const { return loaded() && loop_.now() - answered_at_ < kFreshFor; }

void Mirror::refuse(const std::string& reason) {
  refusal_ = "refusing the ledger: " + reason;
  spdlog::error("{}", refusal_);
}

void Mirror::hear(const wire::LedgerMark& mark, const std::set<wire::Address>& peers) {
  if (mark.home == 0 || mark.home != home()) return;
  if (state_.revision != 0 && state_.restored_revision == 0 && !is_behind_) return;
  if (mark.is_after(rumoured_)) rumoured_ = mark;
  for (const wire::Address& peer : peers) {
    if (rumoured_peers_.size() < kMostRumouredPeers && peer.size() <= kLongestAddress) rumoured_peers_.insert(peer);
  }
}

void Mirror::on_change(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

wire::Task<> Mirror::changed(Nanos timeout, std::function<bool()> wanted) {
  const std::uint64_t id = next_waiter_++;
  const wire::Promise<bool> woken = (waiters_[id] = {.wanted = std::move(wanted)}).woken;
  loop_.after(timeout, [woken] { woken.set(false); });
  co_await woken;
  waiters_.erase(id);
}

wire::Task<bool> Mirror::commit(ledger::Transaction transaction) {
  const ledger::Revision before = state_.revision;
  std::optional<ledger::Revision> applied;
  if (loaded()) applied = co_await ledger_.commit(std::move(transaction));
  const ledger::Revision awaited = applied.value_or(before + 1);
  const auto shown = [this, awaited] { return state_.revision >= awaited; };
  if (!shown()) co_await changed(applied ? kSecond : kRetryPause, shown);
  co_return applied.has_value();
}

wire::Task<> Mirror::follow() {
  while (refusal_.empty()) {
    const wire::LedgerMark rumoured = rumoured_;
    const std::optional<ledger::Update> update = co_await ledger_.follow(state_.revision);
    if (!update) {
      co_await wire::sleep(loop_, kRetryPause);
    } else if (update->revision < state_.revision) {
      refuse(fmt::format("it went back from revision {} to {}", state_.revision, update->revision));
    } else {
      answered_at_ = loop_.now();
      if (update->revision > state_.revision) apply(*update, rumoured);
    }
  }
}

void Mirror::apply(const ledger::Update& update, const wire::LedgerMark& rumoured) {
  const wire::LedgerMark before = mark();
  try {
    last_change_ = apply_update(state_, update);
  } catch (const std::exception& error) {
    state_ = {};
    return refuse(error.what());
  }
  is_behind_ = before.revision == 0 ? rumoured.is_after(mark())
                                    : is_behind_ && state_.restored_through == before.restored_through;
  is_behind_ &= state_.restored_revision == 0;
  for (const auto& listener : listeners_) listener();
  std::vector<wire::Promise<bool>> woken;
  std::erase_if(waiters_, [&](const auto& entry) {
    const bool wake = !entry.second.wanted || entry.second.wanted();
    if (wake) woken.push_back(entry.second.woken);
    return wake;
  });
  for (const auto& promise : woken) promise.set(true);
}

}  // namespace holdup::cluster
