// The pinner's part in keeping every pin on enough peers.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/pinner.hpp"
#include "api/remote_pins.hpp"
#include "api/words.hpp"

namespace holdup::api {
namespace {

using namespace std::chrono_literals;

// A pin that is leaving is past the quota, so it waits no longer than this for another peer to copy it.
constexpr auto kLeaveWithin = 60s;
constexpr auto kCopyTurn = 2s;  // after which new onsets come first again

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
    if (std::ranges::none_of(peers, [&](const PeerShelf& each) { return each.can_give(pin.first); }))
      last.put({pin.first, pin.second});
  }
  return last;
}

}  // namespace

// A third copy would evict a pin for nothing. But keepers with unequal quotas may pin different widths.
std::set<PinId> Pinner::being_written(const peer::Status& status) const {
  std::set<std::uint64_t> quotas;
  for (const PeerShelf& each : shelves_) quotas.insert(each.shelf.budget_bytes());
  quotas.erase(0);
  std::set<PinId> found;
  for (const PeerShelf& each : shelves_) {
    for (const auto& [id, bytes] : each.shelf.pins()) {
      if (quotas.size() == 1 && each.staying && std::abs(report_age(id.to, status.time)) < kKeepersTake &&
          !status.redundancy.enough(keepers_of_part(id, shelves_)))
        found.insert(id);
    }
  }
  return found;
}

std::string Pinner::list_shelves(const peer::Status& status, const std::stop_token& stop) {
  std::string failure;
  std::vector<PeerShelf> failed;  // and draining
  shelves_ = {store_.stock()};
  shelves_.front().peer = status.self;
  for (const peer::PeerState& peer : status.peers) {
    const bool is_self = peer.address == status.self;
    if (stop.stop_requested() || (!is_self && !has_shelf(peer) && !(peer.live && peer.draining))) continue;
    try {
      PeerShelf listed = is_self ? shelves_.front() : list_shelf({peer.address, credentials_});
      listed.peer = peer.address;
      listed.staying = !peer.draining;
      listed.disk_full = peer.disk_full;
      if (is_self) shelves_.front() = peer.disk_failed ? PeerShelf{status.self, PinShelf(0), false} : listed;
      if (peer.disk_failed ? peer.draining : !is_self) (peer.disk_failed ? failed : shelves_).push_back(listed);
    } catch (const std::exception& error) {
      failure = fmt::format("{}, the HTTP port of {}: {}", peer_url(peer.address, credentials_.has_value()),
                            peer.address, error.what());
    }
  }
  for (PeerShelf& each : failed) each.shelf = last_copies(each.shelf, shelves_);
  for (PeerShelf& each : failed) shelves_.push_back({each.peer, each.shelf, false, {}, {}, each.unreadable});
  shelves_at_ = Clock::now();
  return failure;
}

Pinner::Tended Pinner::tend(const peer::Status& status, Copying copying, const std::stop_token& stop) {
  if (std::string failure = list_shelves(status, stop); !failure.empty() || stop.stop_requested()) {
    retire_leaving(std::nullopt);
    return {.trouble = "cannot copy pins: " + failure};
  }
  // The room on a full disk may come back too. A failed disk that drains will not.
  const auto is_absent = [](const peer::PeerState& peer) {
    return !peer.live || (!peer.draining && (peer.disk_failed || peer.disk_full));
  };
  // An upgrade deletes no pin. Inherited ones wait until a new pin or a drain needs their room.
  const bool spares_inherited = std::ranges::any_of(shelves_, &PeerShelf::inherited) &&
                                std::ranges::none_of(status.peers, &peer::PeerState::draining);
  std::vector<std::string> absent;
  for (const peer::PeerState& peer : status.peers) {
    if (is_absent(peer)) absent.push_back(peer.address);
  }
  const PinTerms terms{status.redundancy, spares_inherited || !absent.empty(),
                       copying == Copying::all_but_the_latest ? being_written(status) : std::set<PinId>(), absent};
  const PinPlan plan = plan_pins(shelves_, terms);
  Tended found = review(plan, terms, copy_failure_);
  const auto is_new = [&](const auto& pin) { return pin.first.from >= started_in_; };
  if (status.ready && (plan.short_of_room == 0 || std::ranges::any_of(plan.keepers, is_new))) store_.adopt();

  retire_leaving(plan);
  const auto is_failed_self = [&](const peer::PeerState& peer) {
    return peer.address == status.self && peer.disk_failed;
  };
  if (copying == Copying::nothing || std::ranges::any_of(status.peers, is_failed_self)) return found;
  store_.keep_only([&, stays = shelves_.front().staying](const PinId& id) {
    return stays ? plan.gives(id, status.self) : terms.cautious || plan.keepers.contains(id);
  });
  std::string failure;
  const Clock::time_point deadline = Clock::now() + kCopyTurn;
  for (const PinCopy& copy : plan.copies) {
    if (copy.target != status.self || Clock::now() > deadline) continue;
    if (std::string reason = make_copy(copy, stop); !reason.empty()) failure = std::move(reason);
  }
  if (std::exchange(copy_failure_, failure) != failure && !failure.empty())
    spdlog::warn("cannot copy pins: {}", failure);
  return found;
}

Pinner::Tended Pinner::review(const PinPlan& plan, const PinTerms& terms, std::string failure) const {
  bool in_place = plan.copies.empty(), lacking = false, awaits_room = false;
  std::string lost;
  for (const PeerShelf& each : shelves_) {
    in_place &= each.leaving.empty();
    for (const auto& [id, bytes] : each.shelf.pins()) {
      in_place &= plan.is_in_place(id, shelves_);
      const std::vector<std::string> holders = holders_of(id, shelves_);
      if (terms.being_written.contains(id) || terms.redundancy.enough(holders)) continue;
      lacking |= plan.keepers.contains(id) ? !plan.is_in_place(id, shelves_) : !holders.empty();
    }
    for (const auto& [id, bytes] : each.unreadable) {
      if (std::ranges::none_of(shelves_, [&, &pin = id](const PeerShelf& other) { return other.shelf.covers(pin); }))
        lost =
            fmt::format("{} on {} is damaged or cannot be read, and no other peer has it", id.file_name(), each.peer);
    }
    // A drain ends with as many copies as the quotas have room for, but does not do without one for a full disk.
    awaits_room |= plan.short_of_room > 0 && each.staying && each.disk_full;
  }
  if (!lost.empty()) failure = lost;
  Tended found{.listed = true,
               .settled = in_place && lost.empty() && terms.being_written.empty(),
               .awaits_others = !in_place,
               .copied = !lacking && lost.empty() && !awaits_room};
  if (lacking || !lost.empty()) {
    found.trouble = failure.empty() ? "knows of pins that lack a second copy" : "cannot copy pins: " + failure;
  } else if (plan.short_of_room > 0) {
    found.trouble = fmt::format("knows of pins for whose copies --incident-bytes has no room: {}", plan.short_of_room);
  }
  return found;
}

void Pinner::retire_leaving(const std::optional<PinPlan>& plan) try {
  const std::vector<PinId> leaving = store_.leaving();
  std::erase_if(leaving_since_, [&](const auto& each) { return std::ranges::count(leaving, each.first) == 0; });
  std::vector<PinId> due;
  std::vector<std::string> names;
  for (const PinId& id : leaving) {
    const Clock::time_point since = leaving_since_.try_emplace(id, Clock::now()).first->second;
    if (plan && plan->gives(id, shelves_.front().peer)) continue;
    if (!(plan && plan->is_in_place(id, shelves_)) && Clock::now() < since + kLeaveWithin) continue;
    due.push_back(id);
    names.push_back(id.file_name());
  }
  if (due.empty() || !backend_.retire_pins(names)) return;
  for (const PinId& id : due) store_.erase(id);
} catch (const Error& error) {
  spdlog::warn("cannot delete old pins: {}", error.what());
}

std::string Pinner::make_copy(const PinCopy& copy, const std::stop_token& stop) {
  std::vector<std::string> sources;
  for (const PeerShelf& each : shelves_) {
    if (each.can_give(copy.pin.id)) sources.push_back(each.peer);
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

}  // namespace holdup::api
