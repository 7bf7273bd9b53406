#include "analysis/focus/focus.hpp"

#include "analysis/focus/choice.hpp"
#include "analysis/judge/renumber.hpp"
#include "analysis/walk/tally.hpp"
#include "analysis/window/muster.hpp"
#include "analysis/window/renumbering.hpp"

namespace holdup::analysis {
namespace {

Numbering numbering_of_focus(const FocusAges& ages) {
  const auto numbers = std::views::keys(ages);
  return Numbering({numbers.begin(), numbers.end()});
}

// The path's time on workers and links outside the focus is shared out among their like in it. So each stage keeps its
// share, and the path its length. Those with much time of their own are in the focus.
class PathNarrower {
 public:
  PathNarrower(const Renumbering& moves, const Observation& part) : moves_(moves), runners_(part.ops.size()) {
    for (const WorkerId id : part.ids()) {
      for (const OpUse& use : part.workers[id].uses) runners_[use.op].push_back(id);
      if (!part.workers[id].is_whole()) lacking_.push_back(id);
    }
    for (const auto& [ends, link] : part.links) {
      if (link.woken > 0) links_.push_back(ends);
    }
  }

  PathFacts narrow(const PathFacts& whole) const {
    PathFacts path{.votes = whole.votes, .carried = whole.carried, .length = whole.length};
    std::map<Account, Charge> charges;
    for (auto [account, charge] : whole.charges) {
      charge.account = account;
      if (!move(charge.account)) charge = {.account = stand_in(account), .time = charge.time};
      add_charge(charges[charge.account], charge);
    }
    for (const auto& [account, charge] : charges) path.charges.emplace_hint(path.charges.end(), account, charge);
    for (const auto& [key, time] : whole.blocked) {
      auto [worker, on, op] = key;
      if (moves_.apply(worker) && moves_.apply(on)) path.blocked[{worker, on, op}] = time;
    }
    for (Step step : whole.steps) {
      if (const Account account = step.account; !move(step.account)) step.account = stand_in(account);
      path.steps.push_back(step);
    }
    return path;
  }

 private:
  bool move(Account& account) const {
    return (!account.names_worker() || moves_.apply(account.subject)) &&
           (account.activity != Activity::message || moves_.apply(account.object));
  }

  Account stand_in(const Account& account) const {
    const auto draw = [&](const auto& like) { return like[mix(account.subject, account.object) % like.size()]; };
    if (account.activity == Activity::run && !runners_.at(account.object).empty())
      return {Activity::run, draw(runners_[account.object]), account.object};
    if (account.activity == Activity::message && !links_.empty())
      return {Activity::message, draw(links_).first, draw(links_).second};
    if (account.activity == Activity::unknown && !lacking_.empty()) return {Activity::unknown, draw(lacking_)};
    return {Activity::other};
  }

  const Renumbering& moves_;
  std::vector<std::vector<WorkerId>> runners_;  // by operator
  std::vector<WorkerId> lacking_;
  std::vector<std::pair<WorkerId, WorkerId>> links_;
};

Observation narrowed_observation(const Observation& whole, const Numbering& numbering, std::span<const WorkerId> rows) {
  Observation part{.spec = whole.spec,
                   .ops = whole.ops,
                   .links = whole.links,
                   .in_use = whole.in_use,
                   .link_limit = whole.link_limit,
                   .edges = whole.edges,
                   .arrears = whole.arrears,
                   .numbering = numbering,
                   .code = whole.code,
                   .sendings = whole.sendings,
                   .planned = whole.planned,
                   .whole = &whole};
  part.workers.reserve(rows.size());
  for (const WorkerId id : rows) part.workers.push_back(whole.workers[id]);
  const Renumbering moves(whole.numbering, numbering);
  renumber_contents(moves, part);
  const PathNarrower paths(moves, part);
  for (const PathFacts& lane : whole.lanes) part.lanes.push_back(paths.narrow(lane));
  return part;
}

Past narrowed_past(const Case& job, const Numbering& numbering) {
  Past past = job.before;
  renumber(job.seen.numbering, numbering, past);
  return past;
}

}  // namespace

Focus::Focus(const Case& job, const FocusAges& before)
    : ages_(choose_focus(job, before)),
      numbering_(numbering_of_focus(ages_)),
      rows_(numbering_.indexes_in(job.seen.numbering)),
      seen_(narrowed_observation(job.seen, numbering_, rows_)),
      before_(narrowed_past(job, numbering_)),
      now_(job, seen_, before_) {
  const Renumbering moves(job.seen.numbering, numbering_);
  for (const WorkerId id : rows_) {
    now_.members.push_back(job.members[id]);
    now_.dilution.push_back(job.dilution[id]);
  }
  rename_crews(now_.members);
  number_places(now_.members);
  moves.apply(now_.totals.input.fullest);
  moves.apply(now_.totals.longest_asker);
  renumber(moves, now_.arrears);
  now_.path = PathNarrower(moves, seen_).narrow(job.path);
}

std::string Focus::roll(std::span<const Member> members) const {
  const Case& job = now_.job();
  std::vector<const Member*> all;
  all.reserve(job.members.size());
  for (const Member& member : job.members) all.push_back(&member);
  std::vector<Member> own(members.begin(), members.end());
  for (WorkerId id = 0; id < own.size(); ++id) {
    own[id].crew = job.members[rows_[id]].crew;
    all[rows_[id]] = &own[id];
  }
  return pack_roll(job.seen.numbering, all, ages_);
}

}  // namespace holdup::analysis
