// The faults of the network and the ledger.
#include "sim/faults.hpp"

namespace holdup::sim {
namespace {

using Links = std::vector<std::pair<wire::Address, wire::Address>>;

std::vector<wire::Address> all_addresses(const Cluster& cluster) {
  std::vector<wire::Address> addresses{LedgerServer::kAddress};
  for (const Machine& machine : cluster.machines) addresses.push_back(machine.address);
  for (const Job& job : cluster.jobs) {
    for (std::size_t process = 0; process < job.processes.size(); ++process) addresses.push_back(job.address(process));
  }
  return addresses;
}

World::Callback cut(Stage& stage, const Links& links) {
  std::string names;
  for (const auto& [from, to] : links) {
    stage.fabric.cut(from, to);
    names += fmt::format(" {}>{}", from, to);
  }
  stage.tell("cut:{}", names);
  return [&stage, links, names] {
    stage.tell("mended:{}", names);
    for (const auto& [from, to] : links) stage.fabric.mend(from, to);
  };
}

World::Callback bar_calls(Stage& stage, const Links& links) {
  stage.fabric.bars_reject = stage.random.one_in(2);
  std::string names;
  for (const auto& [from, to] : links) {
    stage.fabric.bar_calls(from, to);
    names += fmt::format(" {}>{}", from, to);
  }
  stage.tell("calls {}:{}", stage.fabric.bars_reject ? "are refused" : "time out", names);
  return [&stage, links, names] {
    stage.tell("calls go through:{}", names);
    for (const auto& [from, to] : links) stage.fabric.allow_calls(from, to);
  };
}

}  // namespace

Faults::Undo Faults::isolate_one() { return isolate({&any_machine()}); }

Faults::Undo Faults::isolate(const std::vector<Machine*>& machines) {
  const std::uint64_t ways = random_.between(1, 3);
  Links links;
  for (const wire::Address& other : all_addresses(cluster_)) {
    if (std::ranges::count(machines, other, &Machine::address) > 0) continue;
    for (const Machine* machine : machines) {
      if ((ways & 1U) != 0) links.emplace_back(machine->address, other);
      if ((ways & 2U) != 0) links.emplace_back(other, machine->address);
    }
  }
  // A rule against outgoing connections leaves them able to answer.
  return ways == 1 && random_.one_in(2) ? bar_calls(stage_, links) : cut(stage_, links);
}

Faults::Undo Faults::cut_links() {
  std::vector<wire::Address> addresses = all_addresses(cluster_);
  Links links;
  for (std::int64_t left = random_.between(1, 5); left > 0; --left) {
    const wire::Address peer = any_machine().address;
    const wire::Address other = random_.pick(addresses);
    if (other != peer) links.push_back(random_.one_in(2) ? std::pair(peer, other) : std::pair(other, peer));
  }
  return cut(stage_, links);
}

// From some of the peers, so that it may deliver some slices and not others.
Faults::Undo Faults::cut_source() {
  const Job& job = random_.pick(cluster_.jobs);
  const wire::Address source = job.address(random_.below(job.processes.size()));
  Links links;
  for (const Machine& machine : cluster_.machines) {
    if (!random_.one_in(3)) links.emplace_back(source, machine.address);
  }
  return cut(stage_, links);
}

Faults::Undo Faults::cut_off(const wire::Address& source) {
  const bool deaf = random_.one_in(4);  // it is heard, and never learns so
  Links links;
  for (const Machine& machine : cluster_.machines)
    links.push_back(deaf ? std::pair(machine.address, source) : std::pair(source, machine.address));
  return cut(stage_, links);
}

Faults::Undo Faults::slow_network() {
  const wire::Address address = any_machine().address;
  stage_.fabric.extra_delay[address] = random_.between(5, singly_ ? 100 : 600) * kMillisecond;
  stage_.tell("{}'s network takes {} ms", address, stage_.fabric.extra_delay[address] / kMillisecond);
  return [this, address] { stage_.fabric.extra_delay.erase(address); };
}

Faults::Undo Faults::drop_frames() {
  stage_.fabric.loss_odds = random_.between(10, 200);
  stage_.fabric.break_odds = random_.between(4, 50);
  stage_.tell("the network drops frames");
  return [this] { stage_.fabric.loss_odds = stage_.fabric.break_odds = 0; };
}

// Some peers restart on each other's addresses, and some callers go on using the old ones.
Faults::Undo Faults::move_addresses() {
  std::vector<Machine*> moved = cluster_.members();
  for (std::int64_t staying = random_.between(0, std::ssize(moved) - 2); staying > 0; --staying)
    moved.erase(moved.begin() + random_.between(0, std::ssize(moved) - 1));
  const bool restarts = random_.one_in(2), everyone = random_.one_in(2);
  Links stale;
  for (std::size_t i = 0; i < moved.size(); ++i) {
    const wire::Address &name = moved[i]->address, &reached = moved[(i + 1) % moved.size()]->address;
    if (restarts && moved[i]->boot() != nullptr) {
      moved[i]->kill();
      moved[i]->start();
    }
    for (const wire::Address& caller : all_addresses(cluster_)) {
      if (caller == name || caller == LedgerServer::kAddress || !(everyone || random_.one_in(2))) continue;
      stage_.tell("{} reaches {} by the name of {}", caller, reached, name);
      stage_.fabric.stale_names[stale.emplace_back(caller, name)] = reached;
    }
  }
  return [this, stale] {
    stage_.tell("names are right again");
    for (const auto& link : stale) stage_.fabric.stale_names.erase(link);
  };
}

Faults::Undo Faults::stop_ledger() {
  stage_.tell("the ledger is away");
  ++stage_.ledger.outages;
  return [this] {
    if (--stage_.ledger.outages == 0) stage_.tell("the ledger is back");
  };
}

Faults::Undo Faults::doubt_commits() {
  stage_.tell("commits are in doubt");
  stage_.ledger.doubt_odds = random_.between(2, 6);
  return [this] { stage_.ledger.doubt_odds = 0; };
}

Faults::Undo Faults::lag_ledger() {
  const auto lag = stage_.ledger.lagging.insert(any_machine().address);
  stage_.tell("{}'s view of the ledger lags", *lag);
  return [this, lag] {
    stage_.tell("{}'s view of the ledger catches up", *lag);
    if (random_.one_in(2)) stage_.ledger.compact();
    stage_.ledger.lagging.erase(lag);
  };
}

// The ledger's client notices each gap, and reads a snapshot in place of what it missed.
Faults::Undo Faults::skip_revisions() {
  stage_.tell("watches skip revisions");
  stage_.ledger.gap_odds = random_.between(1, 10);
  return [this] { stage_.ledger.gap_odds = 0; };
}

}  // namespace holdup::sim
