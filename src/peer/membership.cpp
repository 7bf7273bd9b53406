#include "peer/membership.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replication/repair.hpp"

namespace holdup::peer {
namespace {

using cluster::Duty;
using cluster::PeerRecord;

constexpr int kAttempts = 5;
// New spans name a dead peer until its pings have timed out.
constexpr WindowId kStillSeatedWindows = 5;

// Writing `plan` fails a span that names the boot before, and an order that was checked against the peers as they were.
ledger::Transaction change(const cluster::LedgerState& ledger, const wire::Address& peer, const PeerRecord& record) {
  const auto found = ledger.peers.find(peer);
  return {{{cluster::keys::peer(peer), found == ledger.peers.end() ? 0 : found->second->revision}},
          {{cluster::keys::peer(peer), pack(record)}, {cluster::keys::kPlan, ""}}};
}

}  // namespace

Membership::Membership(cluster::Context& context, std::string zone, int tolerate) : context_(context) {
  scope_.spawn(outlive_being_given_up());
  scope_.spawn(enrol(std::move(zone), tolerate));
}

wire::Task<> Membership::enrol(std::string zone, int tolerate) {
  for (;;) {
    while (!context_.mirror.fresh()) co_await context_.mirror.changed(kSecond);
    const cluster::LedgerState& ledger = context_.ledger();
    const auto own = ledger.peers.find(context_.self.peer);
    PeerRecord record = own == ledger.peers.end() ? PeerRecord{} : PeerRecord(*own->second);
    if (std::exchange(record.boot, context_.self.boot) == context_.self.boot) co_return;
    record.format = cluster::kFormat;
    record.returned = true;
    record.zone = zone;
    record.tolerate = tolerate;
    if (record.duty == Duty::removed) record.duty = Duty::active;
    ledger::Transaction enrolment = change(ledger, context_.self.peer, record);
    enrolment.writes.push_back({cluster::keys::kBoots, ""});
    if (ledger.format < cluster::kFormat) {
      enrolment.conditions.push_back({cluster::keys::kPlan, ledger.plan_revision});
      enrolment.writes.push_back({cluster::keys::kFormat, pack(cluster::kFormat)});
    }
    co_await context_.mirror.commit(std::move(enrolment));
  }
}

// A peer may have been given up while it was only cut off. It and its zone must then count again, without a restart.
wire::Task<> Membership::outlive_being_given_up() {
  for (;;) {
    co_await wire::sleep(context_.loop, kSecond);
    if (!context_.mirror.fresh() || !context_.ledger().occupied(context_.self)) continue;
    PeerRecord record = *context_.ledger().peers.at(context_.self.peer);
    if (!record.is_given_up() || context_.open_window() <= record.given_up_through || !context_.roll.own_health().ready)
      continue;
    record.returned = true;
    co_await context_.mirror.commit(change(context_.ledger(), context_.self.peer, record));
  }
}

void Membership::check(Order order, const wire::Address& peer) const {
  if (!context_.mirror.fresh()) throw Error("this peer cannot reach the ledger");
  const auto& peers = context_.ledger().peers;
  if (!peers.contains(peer)) {
    std::vector<wire::Address> known;
    for (const auto& [address, record] : peers) {
      if (record->duty != Duty::removed) known.push_back(address);
    }
    throw Error(fmt::format("there is no peer {}; the peers are {}", peer, fmt::join(known, ", ")));
  }
  if (order == Order::give_up) return;

  const auto stays = [&](const auto& entry) { return entry.first != peer && entry.second->duty == Duty::active; };
  const cluster::Redundancy redundancy(context_.ledger());
  if (std::ranges::count_if(peers, stays) < redundancy.holders()) {
    throw Error(redundancy.tolerate() == 1 ? "a cluster needs three peers: start another one first"
                                           : "with --tolerate 2 a cluster needs five peers: start another one first");
  }
  if (order == Order::drain && peers.at(peer)->duty == Duty::removed) throw Error(peer + " has been removed");
  const auto health = context_.roll.health(peer);
  // A generation that begins in the past can give a drained peer windows again.
  const auto its_seat = [&](const wire::Seat& seat) { return seat.peer == peer; };
  if (order == Order::remove && health &&
      (!replication::is_drained(context_, peer) || replication::unsealed_seat(context_, its_seat))) {
    throw Error(peer + " is running and has not been drained: drain it, and wait until `holdup status` says so");
  }
  if (order == Order::remove && !health && peers.at(peer)->duty != Duty::removed &&
      context_.roll.silent_for(peer) < kDeadAfter) {
    throw Error(fmt::format("{} may still be running, as it has been silent for under {} s; try again", peer,
                            kDeadAfter / kSecond));
  }
}

wire::Task<std::string> Membership::administer(Order order, wire::Address peer) {
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    check(order, peer);
    PeerRecord record = *context_.ledger().peers.at(peer);
    std::string done;
    if (order == Order::give_up) {
      // After an outage the plan is behind, and its next span reaches to the present.
      record.given_up_through = std::max(context_.ledger().spans_end(), context_.open_window()) + kStillSeatedWindows;
      record.returned = false;
      done = "Reports go on without what " + peer + " held, and those affected say so.";
    } else if (order == Order::drain) {
      record.duty = Duty::draining;
      done = peer + " is draining. Remove it once `holdup status` shows it as drained.";
    } else {
      record.duty = Duty::removed;
      done = peer + " is no longer part of the cluster, and may be stopped.";
    }
    ledger::Transaction transaction = change(context_.ledger(), peer, record);
    if (order == Order::remove) {
      transaction.writes.push_back({cluster::keys::retired_reports(peer), std::nullopt});
      transaction.writes.push_back({cluster::keys::retired_pins(peer), std::nullopt});
    }
    transaction.conditions.push_back({cluster::keys::kPlan, context_.ledger().plan_revision});
    if (co_await context_.mirror.commit(std::move(transaction))) co_return done;
  }
  throw Error("the ledger did not take the change; try again");
}

}  // namespace holdup::peer
