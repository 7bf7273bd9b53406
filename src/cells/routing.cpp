#include "cells/routing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/hash.hpp"
#include "cells/names.hpp"

namespace holdup::cells {
namespace {

constexpr Nanos kWantTimeout = 500 * kMillisecond, kPlaceTimeout = 1500 * kMillisecond;
// When all cells are full, a refused job so keeps asking the same one.
constexpr double kLeastWeight = 0.001;

PlaceJob::Reply not_now(std::string reason) { return {.refusal{.reason = std::move(reason)}}; }

// Such a job may wait for long, beside thousands of others.
PlaceJob::Reply awaiting(CellNumber lost) {
  return {
      .refusal{.reason = fmt::format("cell {} has the job, or may have, and does not answer", lost), .waits = true}};
}

}  // namespace

Routing::Routing(cluster::Context& context, Membership& membership, Admitter admit)
    : context_(context), membership_(membership), admit_(std::move(admit)) {
  context.router.on<PlaceJob>([this](PlaceJob request) { return take(std::move(request)); });
  context.router.on<WantName>([this](WantName request) { return answer(std::move(request)); });
}

bool Routing::is_home(const std::string& job) const {
  return membership_.is_alone() || owns(context_.ledger(), cluster::stem_of(job));
}

ledger::Transaction Routing::while_home(ledger::Transaction creation) const {
  if (membership_.is_alone()) creation.conditions.push_back({cluster::keys::kCells, 0});
  return creation;
}

CellNumber Routing::cell_of(const std::string& job) const {
  return is_home(job) ? 0 : record_of(context_.ledger(), cluster::stem_of(job)).likely_owner();
}

std::vector<wire::Address> Routing::redirection(const std::string& job) const {
  if (is_home(job)) return {};
  return membership_.state_of(record_of(context_.ledger(), cluster::stem_of(job)).owner).live;
}

CellNumber Routing::choose(const std::string& stem) const {
  std::pair<double, CellNumber> best{0, membership_.own()};
  const CellNumber count = context_.ledger().cells ? context_.ledger().cells->count() : 0;
  for (CellNumber number = 1; number <= count; ++number) {
    const cluster::CellState cell = membership_.state_of(number);
    if (!cell.joined || !cell.serves) continue;
    const double draw = std::ldexp(static_cast<double>(hash(fmt::format("{}/{}", number, stem)) >> 12U) + 0.5, -52);
    best = std::max(best, {(static_cast<double>(cell.room) + kLeastWeight) / -std::log(draw), number});
  }
  return best.second;
}

wire::Task<Routing::Route> Routing::place(PlaceJob request) {
  const std::string stem = cluster::stem_of(request.job.job);
  const CellNumber owner = record_of(context_.ledger(), stem).likely_owner(),
                   target = owner != 0 ? owner : choose(stem);
  PlaceJob::Reply reply = awaiting(target);
  if (target == membership_.own()) {
    reply = co_await take(request);
  } else if (const auto peer = membership_.contact(target)) {
    const auto answer = co_await wire::call(context_.network, *peer, request, kPlaceTimeout);
    if (!answer) membership_.pass_over(target, *peer);
    reply = answer.value_or(
        PlaceJob::Reply{.refusal = request.job.put_off(fmt::format("cell {} is slow to answer", target))});
    reply.refusal.waits |= !answer;
  }
  if (is_home(stem)) co_return Route{};
  if (reply.owner == membership_.own()) reply = not_now("the job is being placed");
  if (reply.owner == 0) co_return Route{.refusal = reply.refusal};
  const cluster::CellState cell = membership_.state_of(reply.owner);
  co_return cell.is_lost() ? Route{.refusal = awaiting(reply.owner).refusal} : Route{.cell = cell.live};
}

// A job is admitted first, so that one which is refused can still go to another cell.
wire::Task<PlaceJob::Reply> Routing::take(PlaceJob request) {
  const std::string stem = cluster::stem_of(request.job.job);
  if (owns(context_.ledger(), stem)) co_return PlaceJob::Reply{.owner = membership_.own()};
  if (!context_.mirror.fresh() || !has_joined(context_.ledger()) || !membership_.serves())
    co_return PlaceJob::Reply{
        .refusal = request.job.put_off(fmt::format("cell {} is not ready for new jobs", membership_.own()))};
  // Each process of a refused job asks at the same turn, and none must be told to ask again at once.
  PlaceJob::Reply reply;
  if (request.admits) reply.refusal = co_await admit_(request.job);
  if (request.admits && !reply.refusal.admitted) co_return reply;
  if (owns(context_.ledger(), stem)) co_return PlaceJob::Reply{.owner = membership_.own()};
  if (!claiming_.insert(stem).second) co_return not_now("the job is being placed");
  reply = co_await claim(stem);
  claiming_.erase(stem);
  co_return reply;
}

wire::Task<PlaceJob::Reply> Routing::claim(std::string stem) {
  if (!has_joined(context_.ledger())) co_return not_now("the cell is not ready for new jobs");
  const cluster::Ref<cluster::Cells> cells = context_.ledger().cells;
  const Nanos began = context_.loop.now();
  cluster::Stored<cluster::NameRecord> record = record_of(context_.ledger(), stem);
  std::map<std::pair<CellNumber, wire::Address>, wire::Promise<wire::Outcome<WantName::Reply>>> asked;
  for (const auto& [number, entry] : cells->all) {
    if (const auto peer = membership_.contact(number))
      asked.emplace(std::pair(number, *peer),
                    wire::call(context_.network, *peer, WantName{{}, cells->own, number, stem}, kWantTimeout));
  }
  std::set<CellNumber> answered{cells->own}, suspects = record.wanted_by;
  for (const auto& [whom, promise] : asked) {
    const CellNumber number = whom.first;
    const auto reply = co_await promise;
    if (!reply && context_.loop.now() - began >= kWantTimeout) membership_.pass_over(number, whom.second);
    if (!reply) continue;
    if (reply->owns) co_return PlaceJob::Reply{.owner = number};
    answered.insert(number);
    suspects.insert(reply->wanted_by.begin(), reply->wanted_by.end());
  }
  for (const CellNumber suspect : suspects) {
    if (!answered.contains(suspect)) co_return awaiting(suspect);
  }
  if (2 * answered.size() + (answered.contains(1) ? 1 : 0) <= cells->count())
    co_return PlaceJob::Reply{.refusal{.reason = "too few of the cluster's cells answer", .waits = true}};

  record.owner = cells->own;
  ledger::Transaction taking = rewrite(stem, record);
  taking.conditions.push_back({cluster::keys::kCells, cells->revision});
  taking.conditions.push_back({ledger::kRestoredKey, 0});
  const bool is_taken = co_await context_.mirror.commit(std::move(taking));
  co_return is_taken ? PlaceJob::Reply{.owner = cells->own} : not_now("the job is being placed");
}

wire::Task<WantName::Reply> Routing::answer(WantName request) {
  if (!context_.ledger().cells || request.to != membership_.own()) throw Error("it is not of that cell");
  if (owns(context_.ledger(), request.stem)) co_return WantName::Reply{.owns = true};
  if (!has_joined(context_.ledger())) throw Error("it has not joined");
  cluster::Stored<cluster::NameRecord> record = record_of(context_.ledger(), request.stem);
  record.wanted_by.insert(request.from);
  ledger::Transaction noting = rewrite(request.stem, record);
  noting.conditions.push_back({ledger::kRestoredKey, 0});
  const bool is_noted = co_await context_.mirror.commit(std::move(noting));
  if (!is_noted) throw Error("its ledger is busy");
  co_return WantName::Reply{.wanted_by = record.wanted_by};
}

}  // namespace holdup::cells
