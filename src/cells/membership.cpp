#include "cells/membership.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cells/names.hpp"

namespace holdup::cells {
namespace {

constexpr Nanos kVisitEvery = kSecond, kVisitAgainAfter = 100 * kMillisecond, kJoinEvery = 250 * kMillisecond;
constexpr Nanos kVisitTimeout = kSecond, kJoinTimeout = 3 * kSecond;
// Time enough to try three peers that hang.
constexpr Nanos kLostAfter = 5 * kSecond;
constexpr std::size_t kNamesInReply = 1'000, kMostDuplicatesKept = 5;
constexpr int kJoinRounds = 2;

// A cell whose disks were all lost starts again with a new ledger, at its old addresses.
bool is_same_cell(const cluster::CellEntry& known, const cluster::CellEntry& claimed) {
  return known.home == claimed.home || std::ranges::find_first_of(known.peers, claimed.peers) != known.peers.end();
}

}  // namespace

Membership::Membership(cluster::Context& context, Options options) : context_(context), options_(std::move(options)) {
  context.router.on<Visit>([this](Visit visit) { return answer(std::move(visit)); });
  context.mirror.on_change([this] {
    const auto& cells = context_.ledger().cells;
    if (!cells || !context_.mirror.last_change().beyond_jobs) return;
    for (const auto& [number, entry] : cells->all) {
      if (number != cells->own && neighbours_.try_emplace(number).second) scope_.spawn(watch(number));
    }
  });
  scope_.spawn(keep_joined());
}

CellNumber Membership::own() const {
  return context_.ledger().cells ? context_.ledger().cells->own : std::max<CellNumber>(options_.number, 1);
}

std::vector<wire::Address> Membership::live_peers() const {
  std::vector<wire::Address> live = context_.roll.responsive_peers();
  std::erase_if(live, [this](const wire::Address& peer) { return !context_.roll.health(peer)->following; });
  std::ranges::stable_partition(live, [this](const wire::Address& peer) { return context_.roll.health(peer)->ready; });
  return live;
}

bool Membership::serves() const {
  const std::vector<wire::Address> live = live_peers();
  const WindowId now = context_.open_window();
  return now != 0 && context_.ledger().spans_end() >= now && !live.empty() && context_.roll.health(live.front())->ready;
}

cluster::CellState Membership::state_of(CellNumber cell) const {
  cluster::CellState state{.number = cell};
  const auto& cells = context_.ledger().cells;
  if (cells && cells->all.contains(cell)) state.peers = cells->all.at(cell).peers;
  if (cell == own()) {
    state.live = live_peers();
    state.joined = context_.mirror.fresh() && has_joined(context_.ledger());
    state.serves = serves();
    state.room = state.joined && state.serves ? options_.room() : 0;
  } else if (contact(cell)) {
    state.live = neighbours_.at(cell).last.live;
    state.room = neighbours_.at(cell).last.room;
    state.joined = neighbours_.at(cell).last.joined;
    state.serves = neighbours_.at(cell).last.serves;
  }
  return state;
}

std::optional<wire::Address> Membership::contact(CellNumber cell) const {
  const auto found = neighbours_.find(cell);
  if (found == neighbours_.end()) return std::nullopt;
  const Neighbour& neighbour = found->second;
  const bool answers = neighbour.heard_at && context_.loop.now() - *neighbour.heard_at < kLostAfter;
  return answers ? std::optional(neighbour.contact) : std::nullopt;
}

void Membership::pass_over(CellNumber cell, const wire::Address& peer) {
  if (!context_.ledger().cells || !context_.ledger().cells->all.contains(cell)) return;
  const std::vector<wire::Address>& peers = context_.ledger().cells->all.at(cell).peers;
  std::uint64_t& turn = neighbours_.at(cell).turn;
  if (peers[turn % peers.size()] == peer) ++turn;
}

cluster::CellsView Membership::view() const {
  if (is_alone()) return {};
  cluster::CellsView view{.own = own(), .joined = has_joined(context_.ledger()), .serves = serves()};
  for (const auto& [number, neighbour] : neighbours_) view.others.push_back(state_of(number));
  if (context_.mirror.fresh() && !has_joined(context_.ledger())) {
    const std::string reason = trouble_.empty() ? obstacle() : trouble_;
    view.problems.push_back("it takes no new jobs until it has joined the other cells" +
                            (reason.empty() ? "" : ": " + reason));
  }
  for (const std::string& name : duplicates_)
    view.problems.push_back(
        fmt::format("another cell has job '{}' too, after a restore: give the job a new name", name));
  return view;
}

cluster::Cells Membership::merged(CellNumber own, CellNumber speaker, const cluster::CellList& said) const {
  const cluster::LedgerState& ledger = context_.ledger();
  cluster::Cells cells = ledger.cells ? cluster::Cells(*ledger.cells) : cluster::Cells{.own = own};
  if (speaker == cells.own) throw Error(fmt::format("two cells have the number {}", speaker));
  cluster::CellEntry& entry = cells.all[cells.own] = {.home = context_.mirror.home()};
  for (const auto& [peer, record] : ledger.peers) {
    if (record->duty != cluster::Duty::removed) entry.peers.push_back(peer);
  }
  for (const auto& [number, theirs] : said) {
    if (number == 0 || number > cluster::kMostCells || theirs.peers.empty()) continue;
    cluster::CellEntry& known = cells.all.try_emplace(number, theirs).first->second;
    if (number != speaker) continue;
    if (!is_same_cell(known, theirs))
      throw Error(fmt::format("the cluster's cell {} has other peers: {}", number, fmt::join(known.peers, ", ")));
    known = theirs;
  }
  return cells;
}

wire::Task<bool> Membership::store(cluster::Cells cells) {
  const auto& before = context_.ledger().cells;
  const ledger::Revision revision = before ? before->revision : 0;
  ledger::Transaction change{{{cluster::keys::kCells, revision}}, {{cluster::keys::kCells, pack(cells)}}};
  const bool is_applied = co_await context_.mirror.commit(std::move(change));
  co_return is_applied&& context_.ledger().cells&& context_.ledger().cells->revision > revision;
}

wire::Task<Visit::Reply> Membership::answer(Visit visit) {
  if (!context_.mirror.fresh() || !context_.ledger().occupied(context_.self)) throw Error("it cannot reach its ledger");
  // A cell that has lost its ledger, and was not told its number, learns it from the first visit.
  const bool is_untold = !context_.ledger().cells && options_.number == 0 && visit.to != 0;
  const CellNumber number = is_untold ? visit.to : own();
  if (visit.to != 0 && visit.to != number) throw Error(fmt::format("its peers are those of cell {}", number));
  if (visit.joins && context_.ledger().restored_revision != 0) throw Error("it is being restored");

  Visit::Reply reply{.number = number, .cells = merged(number, visit.from, {}).all};
  if (!visit.cells.empty()) {
    cluster::Cells cells = merged(number, visit.from, visit.cells);
    // A lone cell knows every name, so it need not wait for its first neighbour, which may never answer.
    if (is_alone() && number == 1 && visit.is_new && visit.from == 2 && cells.count() == 2)
      cells.joined_after = context_.ledger().restored_through;
    if (visit.joins || !context_.ledger().cells || cells != *context_.ledger().cells) {
      const bool is_stored = co_await store(cells);
      if (!is_stored && visit.joins) throw Error("its ledger is busy");
    }
    reply.cells = cells.all;
  }
  reply.live = live_peers();
  reply.joined = has_joined(context_.ledger());
  reply.serves = serves();
  reply.room = reply.joined && reply.serves ? options_.room() : 0;
  reply.boot = context_.self.boot;
  reply.revision = context_.ledger().revision;
  if (!visit.names_after) co_return reply;
  const std::set<std::string> names = owned_names(context_.ledger(), *visit.names_after);
  auto name = names.lower_bound(visit.first_name);
  for (; name != names.end() && reply.names.size() < kNamesInReply; ++name) reply.names.push_back(*name);
  if (name != names.end()) reply.next_name = *name;
  co_return reply;
}

wire::Task<> Membership::keep_joined() {
  for (;;) {
    co_await wire::sleep(context_.loop, is_alone() ? kVisitEvery : kJoinEvery);
    if (is_alone() || !context_.mirror.fresh() || has_joined(context_.ledger())) continue;
    if (!context_.ledger().cells) {
      co_await ask_seeds();
    } else if (leads() && obstacle().empty()) {
      co_await join();
    }
  }
}

// Every peer asks, so that each can say what is wrong.
wire::Task<> Membership::ask_seeds() {
  if (own() > 1 && !context_.ledger().jobs.empty()) {
    trouble_ = "it has had jobs as a cluster of its own, so start it with empty directories";
    co_return;
  }
  trouble_ = "give --join the address of a peer of another cell";
  for (const wire::Address& seed : options_.seeds) {
    const Visit look{.from = own()};
    const auto reply = co_await wire::call(context_.network, seed, look, kVisitTimeout);
    trouble_ = fmt::format("{}: {}", seed, reply.failure);
    if (!reply || context_.ledger().cells || !context_.ledger().occupied(context_.self)) continue;
    const cluster::Cells cells = merged(own(), 0, reply->cells);
    if (reply->cells.contains(own()) && !is_same_cell(reply->cells.at(own()), cells.all.at(own()))) {
      trouble_ = fmt::format("the cluster has a cell {} already, so give --cell the next number", own());
      co_return;
    }
    co_await store(cells);
    break;
  }
  if (context_.ledger().cells) trouble_.clear();
}

// A cell counts towards majorities from its first round on. So it begins only while it is likely to finish.
std::string Membership::obstacle() const {
  const auto& cells = context_.ledger().cells;
  if (!cells) return "";
  if (context_.ledger().restored_revision != 0) return "it is being restored";
  for (CellNumber number = 1; number <= cells->count(); ++number) {
    if (!cells->all.contains(number)) return fmt::format("there is no cell {} yet", number);
    if (number == cells->own || contact(number)) continue;
    const std::string& failure = neighbours_.at(number).failure;
    return fmt::format("cell {} does not answer{}", number, failure.empty() ? "" : fmt::format(" ({})", failure));
  }
  return "";
}

wire::Task<> Membership::join() {
  const CellNumber count = context_.ledger().cells->count();
  const WindowId restored_through = context_.ledger().restored_through;
  for (int round = 0; round < kJoinRounds; ++round) {
    for (CellNumber number = 1; number <= count; ++number) {
      if (number == own()) continue;
      const bool is_visited = co_await visit(number, true);
      if (!is_visited) co_return;
    }
  }
  const std::set<std::string> names = owned_names(context_.ledger(), 0);
  const bool is_noted = co_await note_owner(context_.mirror, own(), {names.begin(), names.end()});
  if (!is_noted || !context_.ledger().cells || context_.ledger().cells->count() != count) co_return;
  cluster::Cells cells = *context_.ledger().cells;
  cells.joined_after = restored_through;
  const bool is_stored = co_await store(cells);
  if (is_stored) spdlog::info("cell {} has joined a cluster of {} cells", own(), count);
}

wire::Task<> Membership::watch(CellNumber cell) {
  neighbours_.at(cell).turn = context_.loop.random();
  for (Nanos pause = 0;;) {
    co_await wire::sleep(context_.loop, pause);
    const bool is_visited = co_await visit(cell, false);
    // News of room and of lost peers matters most while a cell joins, and as another peer is tried.
    const bool is_steady = is_visited ? has_joined(context_.ledger()) && neighbours_.at(cell).last.joined &&
                                            neighbours_.at(cell).last.serves
                                      : !contact(cell);
    pause = is_steady && is_visited ? kVisitEvery : is_steady || is_visited ? kJoinEvery : kVisitAgainAfter;
  }
}

wire::Task<bool> Membership::visit(CellNumber cell, bool joins) {
  if (!context_.ledger().cells || !context_.ledger().cells->all.contains(cell)) co_return false;
  Neighbour& neighbour = neighbours_.at(cell);
  const std::vector<wire::Address>& peers = context_.ledger().cells->all.at(cell).peers;
  const wire::Address peer = peers[neighbour.turn % peers.size()];
  const bool is_member = has_joined(context_.ledger());
  Visit request{.from = own(), .to = cell, .joins = joins};
  request.is_new = joins && !context_.ledger().cells->joined_after && owned_names(context_.ledger(), 0).empty();
  if (joins || (is_member && leads())) {
    request.cells = merged(own(), 0, {}).all;
    request.names_after = joins || peer != neighbour.contact ? 0 : neighbour.copied;
  }
  for (std::optional<std::pair<std::uint64_t, ledger::Revision>> first;;) {
    auto reply = co_await wire::call(context_.network, peer, request, joins ? kJoinTimeout : kVisitTimeout);
    neighbour.failure = reply.failure;
    if (!reply) {
      if (!joins) ++neighbour.turn;
      co_return false;
    }
    const std::vector<std::string> names = std::exchange(reply->names, {});
    neighbour.contact = peer;
    neighbour.heard_at = context_.loop.now();
    neighbour.last = *reply;
    if (!context_.ledger().cells) co_return false;
    cluster::Cells cells;
    try {
      cells = merged(own(), cell, reply->cells);
    } catch (const Error& error) {
      neighbour.failure = error.what();
      co_return false;
    }
    bool is_known = cells == *context_.ledger().cells;
    if (!is_known && (joins || leads())) is_known = co_await store(cells);
    if (!request.names_after) co_return true;

    if (!first) first = {reply->boot, reply->revision};
    const bool follows_on = *request.names_after == 0 || neighbour.copied_boot == reply->boot;
    if (!follows_on) neighbour.copied = 0;
    if (!is_known || !follows_on || first->first != reply->boot) co_return false;
    for (const std::string& name : names) {
      if (duplicates_.size() < kMostDuplicatesKept && owns(context_.ledger(), name)) duplicates_.insert(name);
    }
    const bool is_noted = co_await note_owner(context_.mirror, cell, names);
    if (!is_noted) co_return false;
    if (reply->next_name.empty()) {
      std::tie(neighbour.copied_boot, neighbour.copied) = *first;
      co_return true;
    }
    request.joins = false;
    request.first_name = reply->next_name;
  }
}

}  // namespace holdup::cells
