// The Supervisor's care of a member that votes: its database, its roster, and whether it is fit to lead.
#include <spdlog/spdlog.h>

#include <csignal>

#include "ledger/dead_connections.hpp"
#include "ledger/recovery.hpp"
#include "ledger/supervisor.hpp"
#include "wire/address.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kStuckAfter = 800 * kMillisecond;
constexpr Nanos kHandOverTakes = 300 * kMillisecond;
constexpr Nanos kElectionTakes = 1800 * kMillisecond;  // with its last heartbeats still in a queue
// Within the time that it takes a leader to find itself stuck, it must have heard that a follower hangs.
constexpr Nanos kAskAliveAfter = 250 * kMillisecond, kAliveFor = 500 * kMillisecond;
constexpr Nanos kNewsTakes = 300 * kMillisecond;  // to go round the members
constexpr Nanos kLongestRest = 30 * kSecond;
constexpr Nanos kInspectEvery = 10 * kSecond;
constexpr int kInspectingPart = 50;  // of the time, at most

}  // namespace

std::vector<wire::Address> Supervisor::fellow_voters() const {
  std::vector<wire::Address> members = roster().members;
  if (stage_ != Stage::voter || std::erase(members, options_.self) == 0) return {};
  return members;
}

bool Supervisor::able_to_vote() const {
  return loop_.now() >= resting_until_ &&
         loop_.now() - std::max(answered_at_, frontend_.promptly_confirmed_at()) < kAliveFor;
}

wire::Task<> Supervisor::keep_checking_alive() {
  for (;;) {
    co_await wire::tick(loop_, kStep);
    if (stage_ != Stage::voter ||
        loop_.now() - std::max(answered_at_, frontend_.promptly_confirmed_at()) < kAskAliveAfter)
      continue;
    try {
      co_await etcd_.run(kAliveFor, std::mem_fn(&EtcdClient::status));
      answered_at_ = loop_.now();
    } catch (const Error& error) {
      spdlog::debug("ledger: the member does not answer: {}", error.what());
    }
  }
}

// The database is otherwise read only by the next start, or by a member that copies it.
wire::Task<> Supervisor::keep_inspecting() {
  for (Nanos took = 0;;) {
    co_await wire::sleep(loop_, std::max(kInspectEvery, took * kInspectingPart));
    const Nanos began = loop_.now();
    try {
      if (frontend_.in_quorum() && links_.spare()) co_await frontend_.serve(Inspect{});
    } catch (const std::exception& error) {
      spdlog::debug("ledger: cannot inspect the member: {}", error.what());
    }
    took = loop_.now() - began;
  }
}

void Supervisor::limit_dead_connections() {
  if (!process_ || std::exchange(connections_limited_, true)) return;
  try {
    time_out_dead_connections(*process_, wire::endpoint(options_.self, wire::Port::ledger_peers).port);
  } catch (const Error& error) {
    spdlog::info("ledger: removing a member that is cut off may take etcd 10 s, as the peer {}", error.what());
  }
}

wire::Task<> Supervisor::tend() {
  coordinator_.saw_quorum();
  excused_at_ = loop_.now();
  failed_starts_ = rejoins_ = 0;
  renewal_.note_voting();
  last_exit_.clear();
  if (loop_.now() < next_tending_at_) co_return;
  next_tending_at_ = loop_.now() + kTendEvery;
  limit_dead_connections();

  const EtcdClient::Status status = co_await etcd_.run(kStatusTimeout, std::mem_fn(&EtcdClient::status));
  leader_ = status.leader;
  report(status.alarmed ? "voting, but the ledger is full and takes only deletions" : "voting");
  if (Office::needs_defragmenting(status)) {
    co_await defragment(status.alarmed);
  } else {
    co_await office_.lift_alarm(status);
  }

  // A new roster takes effect once the members it drops are out of etcd: until then, a recovery needs their logs.
  const Roster heard = roster();
  const ListMembers::Reply survey = co_await office_.survey();
  co_await settle(survey.roster.ledger, options_.self);
  if (heard.ledger == survey.roster.ledger && heard.rank() > survey.roster.rank()) {
    spdlog::warn("ledger: a peer knows of a later change of members than the ledger does, so it has lost writes");
    co_await office_.begin_restore(survey.roster, heard.next_restore(loop_.wall()));
    co_return;
  }
  const auto is_stray = [&](const ListMembers::Member& seat) {
    return survey.roster.version != 0 && !survey.roster.has(seat.peer);
  };
  const auto stray = std::ranges::find_if(survey.seats, is_stray);
  if (stray != survey.seats.end()) {
    if (stray->peer == options_.self) co_return;
    const Gossip::Sighting staying = co_await gossip_.probe(survey.roster.members);
    if (!staying.in_quorum) co_return;
    co_await office_.remove(stray->id);
    if (std::ranges::count_if(survey.seats, is_stray) > 1) co_return;
  }
  gossip_.adopt(survey.roster);
  co_await hand_over_if_sluggish();
  if (renewal_.needs_restart()) co_await restart_for_authorities();
}

// All members need to at about the same time. So each first says that it will rest, and gives way if another does too.
wire::Task<bool> Supervisor::may_rest() {
  if (!links_.spare()) co_return false;
  resting_until_ = loop_.now() + kLongestRest;
  co_await wire::sleep(loop_, kNewsTakes + static_cast<Nanos>(loop_.random() % kNewsTakes));
  if (links_.spare()) co_return true;
  resting_until_ = 0;
  co_return false;
}

// A full ledger takes no writes anyway.
wire::Task<> Supervisor::defragment(bool urgent) {
  if (!urgent && !co_await may_rest()) co_return;
  resting_until_ = loop_.now() + kLongestRest;
  co_await office_.defragment();
  resting_until_ = 0;
}

// A leader that has a slow disk or is short of CPU holds up every commit, yet keeps its place as long as its heartbeats
// get out.
wire::Task<> Supervisor::hand_over_if_sluggish() {
  const Pace& pace = frontend_.pace();
  const bool is_slow = (pace.sluggish() && !pace.inherited()) || starved_.contains(options_.self);
  if (!leader_ || !links_.spare() || !is_slow || loop_.now() < next_handover_at_) co_return;
  std::vector<wire::Address> heirs = fellow_voters();
  std::erase_if(heirs,
                [this](const wire::Address& member) { return links_.lags(member) || starved_.contains(member); });
  const Gossip::Sighting sighting = co_await gossip_.probe(heirs);
  if (sighting.in_quorum) co_await hand_over(*sighting.in_quorum, kRequestTimeout);
}

// A leader that loses packets looks well to itself: a read needs only a heartbeat's answer from either follower, while
// writes have connections of their own, on which TCP backs off for seconds. So it goes by what the followers say.
//
// It may be too slow even to hand over, and etcd drops all writes while it tries. Pausing it has the others elect
// without its help, and it then goes on with its own memory and disk.
wire::Task<> Supervisor::step_aside_when_unfit() {
  Nanos watching_since = loop_.now();
  for (;;) {
    const Nanos slept_at = loop_.now();
    co_await wire::tick(loop_, kStep);
    const bool excused = frontend_.pace().inherited() || loop_.now() - slept_at > kStuckAfter / 2;
    if (!leader_ || excused) watching_since = loop_.now();
    if (!links_.spare()) continue;
    const bool stuck = loop_.now() - std::max(watching_since, frontend_.promptly_confirmed_at()) >= kStuckAfter;
    const std::optional<wire::Address> heir = links_.better_connected();
    if (!stuck && (!heir || loop_.now() < next_handover_at_)) continue;
    try {
      const EtcdClient::Status status = co_await etcd_.run(kStatusTimeout, std::mem_fn(&EtcdClient::status));
      leader_ = status.leader && process_;
    } catch (const Error&) {
      leader_ = false;  // then its heartbeats have stopped too
    }
    if (leader_ && !stuck) co_await hand_over(*heir, kHandOverTakes);
    if (!leader_ || !links_.spare()) continue;
    co_await pause_for_election();
    co_await wire::sleep(loop_, kPatience);
    watching_since = loop_.now();
  }
}

wire::Task<> Supervisor::pause_for_election() {
  spdlog::info("ledger: this member leads too slowly to hand over, and pauses for the others to elect");
  process_->send_signal(SIGSTOP);
  for (const Nanos end = loop_.now() + kElectionTakes; loop_.now() < end && !links_.needed();)
    co_await wire::tick(loop_, kStep);
  if (links_.needed()) spdlog::info("ledger: the others need this member after all");
  if (process_) process_->send_signal(SIGCONT);
}

wire::Task<> Supervisor::hand_over(wire::Address heir, Nanos timeout) {
  next_handover_at_ = loop_.now() + kPatience;
  spdlog::info("ledger: this member asks {} to lead", heir);
  auto move = [url = member_url(heir)](const EtcdClient& client) { client.move_leader(url); };
  try {
    co_await etcd_.run(timeout, std::move(move));
    leader_ = false;
  } catch (const Error& error) {
    spdlog::info("ledger: handing over failed: {}", error.what());
  }
}

}  // namespace holdup::ledger
