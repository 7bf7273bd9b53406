#include "cli/peer_backend.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "peer/ledger_seats.hpp"
#include "peer/retrieval.hpp"
#include "wire/blocking.hpp"

namespace holdup::cli {
namespace {

constexpr Nanos kRefreshEvery = 100 * kMillisecond;
constexpr Nanos kRefreshLaterPerJob = kMillisecond;  // of the jobs' part, which takes the loop's time
constexpr Nanos kNewsArrivesWithin = 2 * kSecond;
constexpr Nanos kReviewMembersEvery = 500 * kMillisecond, kRetryMembersAfter = 5 * kSecond;
constexpr Nanos kStaleAfter = 2 * kSecond;
constexpr Nanos kShowStrangersFor = 600 * kSecond;
constexpr Nanos kRefusedJobsCallWithin = 20 * kSecond;
// A refused job tries again for as long as it runs, from each of its hosts.
constexpr Nanos kLogStrangersEvery = 60 * kSecond;
constexpr std::size_t kMaxLoggedStrangers = 20;

}  // namespace

PeerBackend::PeerBackend(wire::Runtime& runtime, peer::Node& node, ledger::Service& ledger, store::ReportStore& reports)
    : runtime_(runtime), loop_(runtime.loop()), node_(node), ledger_(ledger), reports_(reports) {
  scope_.spawn(refresh_status());
  scope_.spawn(keep_members_right());
}

peer::Status PeerBackend::status() {
  const std::lock_guard lock(mutex_);
  peer::Status status = status_;
  const Nanos age = (std::chrono::steady_clock::now() - refreshed_at_).count();
  status.time += age;
  if (age > kStaleAfter) {
    status.ready = false;
    status.why_not_ready = "it has been paused or stuck";
  }
  return status;
}

void PeerBackend::note_pins(const peer::PinState& pins) {
  const std::lock_guard lock(mutex_);
  pins_ = pins;
}

wire::Task<> PeerBackend::refresh_status() {
  std::vector<std::string> of_jobs;  // refusals
  for (Nanos jobs_due_at = 0;;) {
    node_.note_pins([this] {
      const std::lock_guard lock(mutex_);
      return pins_;
    }());
    const bool with_jobs = loop_.now() >= jobs_due_at;
    peer::Status status = node_.status(with_jobs);
    if (with_jobs) {
      const auto jobs = std::ssize(status.jobs) + std::ssize(status.admission->refused);
      jobs_due_at = loop_.now() + std::min(jobs * kRefreshLaterPerJob, kSecond);
      of_jobs = status.refusals;
    }
    status.refusals = of_jobs;
    if (node_.is_displaced()) ledger_.stand_down();
    const ledger::ServiceStatus ledger = ledger_.status();
    status.ledger_state = ledger.state;
    std::vector<wire::Address> addresses;
    for (peer::PeerState& peer : status.peers) {
      peer.ledger_member = std::ranges::count(ledger.members, peer.address) > 0;
      addresses.push_back(peer.address);
      // It may not have heard yet that it is a member.
      if (peer.ledger_member && !peer.votes && std::exchange(peer.ready, false))
        peer.why_not_ready = "its ledger member does not vote yet";
    }
    // A founder can die between starting its member and enrolling.
    for (const wire::Address& member : ledger.members) {
      if (status.ready && std::ranges::count(addresses, member) == 0)
        status.peers.push_back({.address = member, .ledger_member = true, .silent_for = peer::kDeadAfter});
    }
    ledger_.set_peers(std::move(addresses));
    ledger_.set_starved(node_.starved_peers());
    add_refusals(status);
    {
      const std::lock_guard lock(mutex_);
      if (!with_jobs) {
        status.jobs = std::move(status_.jobs);
        status.admission = status_.admission;
      }
      status_ = std::move(status);
      refreshed_at_ = std::chrono::steady_clock::now();
    }
    co_await wire::sleep(loop_, kRefreshEvery);
  }
}

void PeerBackend::add_refusals(peer::Status& status) {
  const wire::Runtime::Refusals refused = runtime_.refusals();
  status.counters.push_back(
      {"connections_refused", "Connections turned away or dropped as faulty.", refused.connections});
  status.counters.push_back({"requests_refused", "Requests turned away for want of memory.", refused.requests});
  status.counters.push_back(
      {"credentials_refused", "Connections turned away for a wrong or missing credential.", refused.credentials});
  for (const wire::Runtime::Stranger& stranger : refused.strangers) {
    const Nanos age = loop_.now() - stranger.last_at;
    const std::string sentence = fmt::format("a caller at {}, because {}", stranger.host, stranger.reason);
    if (age < kShowStrangersFor) status.refusals.push_back(fmt::format("{} ({} s ago)", sentence, age / kSecond));
    if (logged_strangers_.size() < kMaxLoggedStrangers && stranger.last_at >= strangers_forgotten_at_ &&
        logged_strangers_.insert(sentence).second) {
      spdlog::warn("refused {}", sentence);
    }
  }
  for (const auto& [job, caller] : refused.jobs) {
    if (loop_.now() - caller.last_at < kRefusedJobsCallWithin)
      status.refused_jobs[job] = fmt::format("at {}, because {}", caller.host, caller.reason);
  }
  if (loop_.now() >= strangers_forgotten_at_ + kLogStrangersEvery) {
    strangers_forgotten_at_ = loop_.now();
    logged_strangers_.clear();
  }
}

std::string PeerBackend::early_answer(const std::string& job, WindowId after) {
  return wire::run_blocking(loop_, scope_, [this, job, after] { return node_.early_answer(job, after); });
}

cluster::CellNumber PeerBackend::cell_of(const std::string& job) {
  return wire::run_blocking(loop_, scope_,
                            [this, job]() -> wire::Task<cluster::CellNumber> { co_return node_.cell_of(job); });
}

std::vector<std::string> PeerBackend::names_in(cluster::CellNumber cell) {
  return wire::run_blocking(loop_, scope_,
                            [this, cell]() -> wire::Task<std::vector<std::string>> { co_return node_.names_in(cell); });
}

analysis::WindowSpec PeerBackend::spec_of(const store::Published& report) {
  return unpack<cluster::Manifest>(report.manifest).spec;
}

WindowId PeerBackend::precedent_of(const store::Published& report) {
  const auto manifest = unpack<cluster::Manifest>(report.manifest);
  return manifest.lost_previous == 0 ? report.previous : manifest.surviving_previous;
}

std::optional<store::Published> PeerBackend::set_aside_in(const store::Published& report) {
  const auto manifest = unpack<cluster::Manifest>(report.manifest);
  if (manifest.set_aside.empty()) return std::nullopt;
  return store::Published{.job = report.job, .window = report.window, .manifest = pack(manifest.of_set_aside())};
}

std::vector<Blob> PeerBackend::load(const store::Published& report, SliceId slice, peer::Purpose purpose) {
  const cluster::SliceManifest manifest = unpack<cluster::Manifest>(report.manifest).slice(slice);
  return wire::run_blocking(loop_, scope_,
                            [this, manifest, purpose] { return node_.retrieval().load(manifest, purpose); });
}

std::vector<Blob> PeerBackend::load_part(const store::Published& report, SliceId slice,
                                         const std::set<WorkerId>& workers) {
  cluster::SliceManifest part = unpack<cluster::Manifest>(report.manifest).slice(slice);
  std::erase_if(part.keys, [&](const segment::Key& key) { return !workers.contains(key.worker); });
  return wire::run_blocking(loop_, scope_,
                            [this, part] { return node_.retrieval().load(part, peer::Purpose::glance); });
}

peer::Coverage PeerBackend::coverage(const store::Published& report, SliceId from) {
  const auto manifest = unpack<cluster::Manifest>(report.manifest);
  return wire::run_blocking(loop_, scope_,
                            [this, manifest, from] { return node_.retrieval().coverage(manifest, from); });
}

void PeerBackend::lease(const peer::Lease& lease, const store::Published& report) {
  const StreamId stream = unpack<cluster::Manifest>(report.manifest).stream;
  loop_.post([this, lease, stream] { node_.retrieval().lease(lease, stream); });
}

bool PeerBackend::retire_pins(const std::vector<std::string>& names) {
  return wire::run_blocking(loop_, scope_, [this, names] { return node_.retire_pins(names); });
}

std::string PeerBackend::administer(peer::Order order, const std::string& peer) {
  return wire::run_blocking(loop_, scope_, [this, order, peer] { return carry_out(order, peer); });
}

std::string PeerBackend::dismiss_workers(const std::string& job, const std::set<WorkerId>& workers) {
  return wire::run_blocking(loop_, scope_, [this, job, workers] { return node_.dismiss_workers(job, workers); });
}

ObjectiveTexts PeerBackend::update_objectives(const std::string& job, const std::optional<std::string>& ordered) {
  return wire::run_blocking(loop_, scope_, [this, job, ordered] { return node_.update_objectives(job, ordered); });
}

std::string PeerBackend::accept_pace(const std::string& job) {
  return wire::run_blocking(loop_, scope_, [this, job] { return node_.accept_pace(job); });
}

// The operator may have seen it drained at another peer, which heard sooner. One that has stopped is given time to
// return.
wire::Task<> PeerBackend::await_drained(wire::Address address) {
  const auto nearly = [&](const peer::PeerState& peer) {
    return peer.address == address && peer.live && peer.draining && !peer.drained;
  };
  const auto just_silent = [&](const peer::PeerState& peer) {
    return peer.address == address && !peer.live && peer.silent_for < peer::kDeadAfter;
  };
  const Nanos deadline = loop_.now() + kNewsArrivesWithin;
  while ((loop_.now() < deadline && std::ranges::any_of(status().peers, nearly)) ||
         std::ranges::any_of(node_.status().peers, just_silent))
    co_await wire::sleep(loop_, kRefreshEvery);
}

// News that a peer has joined takes a moment to get here.
wire::Task<wire::Address> PeerBackend::find_heir(wire::Address member) {
  std::string obstacle;
  for (const Nanos deadline = loop_.now() + kNewsArrivesWithin; loop_.now() < deadline;) {
    for (const wire::Address& heir : peer::heirs_of(status(), member)) {
      try {
        co_await ledger_.check_heir(heir);
        co_return heir;
      } catch (const Error& error) {
        obstacle = std::string(": ") + error.what();
      }
    }
    co_await wire::sleep(loop_, kRefreshEvery);
  }
  throw Error(member + " runs a ledger member, and no other peer is ready to take it on" + obstacle);
}

// The ledger's leader does this. A change names the roster that it was planned on, so two that collide do no harm.
wire::Task<> PeerBackend::keep_members_right() {
  std::set<wire::Address> unable;
  for (std::string last_failure;;) {
    co_await wire::sleep(loop_, last_failure.empty() ? kReviewMembersEvery : kRetryMembersAfter);
    if (!ledger_.status().leader) continue;
    const peer::MembersChange change = peer::next_members_change(status(), unable);
    if (change == peer::MembersChange{}) {
      unable.clear();
      continue;
    }
    try {
      for (const wire::Address& heir : change.joining) {
        unable.insert(heir);
        co_await ledger_.check_heir(heir);
        unable.erase(heir);
      }
      co_await ledger_.change_members(change.leaving, change.joining);
      spdlog::info("ledger: its members are now {}", fmt::join(ledger_.status().members, ", "));
      last_failure.clear();
    } catch (const Error& error) {
      if (std::exchange(last_failure, error.what()) != error.what())
        spdlog::warn("ledger: cannot change its members: {}", error.what());
    }
  }
}

wire::Task<std::string> PeerBackend::carry_out(peer::Order order, wire::Address address) {
  if (order == peer::Order::give_up) {
    // The ledger may itself be waiting for that peer.
    co_await ledger_.give_up_member(address);
    co_await node_.wait_for_ledger(kNewsArrivesWithin);
  }
  if (order == peer::Order::remove) co_await await_drained(address);
  const bool unseats = order == peer::Order::remove && std::ranges::count(ledger_.status().members, address) > 0;
  const peer::Status known = node_.status();
  const bool is_only_a_member =
      unseats && known.ready && std::ranges::count(known.peers, address, &peer::PeerState::address) == 0;
  if (!is_only_a_member) node_.check(order, address);
  if (unseats) {
    const wire::Address heir = co_await find_heir(address);
    const peer::MembersChange change{{address}, {heir}};
    co_await ledger_.change_members(change.leaving, change.joining);
  }
  if (is_only_a_member) co_return address + " is no longer part of the cluster.";
  co_return co_await node_.administer(order, address);
}

}  // namespace holdup::cli
