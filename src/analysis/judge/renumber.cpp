#include "analysis/judge/renumber.hpp"

#include "analysis/window/renumbering.hpp"

namespace holdup::analysis {
namespace {

// Each `keep` returns whether anything is left of its argument.
class PastMover {
 public:
  explicit PastMover(const Renumbering& moves) : moves_(moves) {}

  void move(Past& past) const {
    moves_.move_rows(past.members);
    rename_crews(past.members);
    renumber(moves_, past.arrears);
    for (auto& [op, stage] : past.stages) moves_.apply_to_keys(stage.instances);
    const auto lacks_an_end = [](const auto& link) { return std::min(link.first.first, link.first.second) < 0; };
    past.links.erase(std::remove_if(past.links.begin(), past.links.end(), lacks_an_end), past.links.end());
    moves_.apply_to_keys(past.links);
    keep_each(past.tracks);
    keep_each(past.runners_up);
    for (std::vector<RunnerUp>& window : past.noise) {
      for (RunnerUp& passed : window) keep_or_reset(passed.witness);
    }
    moves_.apply_to_keys(past.pauses);
    if (past.root && !keep(*past.root)) past.root.reset();
    move_incident(past.incident);
    if (!moves_.apply(past.failed)) past.failed = kNobody;
    keep_each(past.claims);
    for (auto& [op, visits] : past.work.visits) {
      const auto keep_worker = [&](auto& entry) { return moves_.apply(entry.worker); };
      Renumbering::keep_if(visits.list, keep_worker);
      Renumbering::keep_if(visits.returned, keep_worker);
    }
    moves_.apply_to_keys(past.work.newcomers);
    for (auto& [op, replies] : past.work.replies) {
      moves_.apply_to_keys(replies.askers);
      moves_.apply_to_keys(replies.slow);
    }
    moves_.apply_to_keys(past.elastic.first_slowness);
  }

 private:
  // A stage stays the culprit without the workers in which that showed.
  void move_incident(Incident& incident) const {
    keep_or_reset(incident.origin);
    Finding& finding = incident.finding;
    if (keep(finding)) return;
    const bool of_stage = !finding.culprit.op.empty() && finding.culprit.worker == kNobody;
    finding = of_stage ? Finding{.culprit = finding.culprit, .op = finding.op} : Finding();
  }

  template <class Entry>
  void keep_each(std::vector<Entry>& entries) const {
    Renumbering::keep_if(entries, [&](Entry& entry) { return keep(entry); });
  }
  void keep_or_reset(PieceId& piece) const {
    if (!moves_.apply(piece)) piece = {kNobody, kNobody};
  }

  bool keep(Culprit& culprit) const { return moves_.apply(culprit.worker) && moves_.apply(culprit.to); }
  bool keep(RunnerUp& suspect) const { return moves_.apply(suspect.witness); }
  bool keep(Claim& claim) const {
    moves_.apply_to_each(claim.pieces);
    return keep(claim.culprit);
  }
  bool keep(Finding& finding) const {
    moves_.apply_to_each(finding.pieces);
    if (!moves_.apply(finding.witness)) {
      if (finding.pieces.empty()) return false;
      finding.witness = finding.pieces.front();
    }
    const std::size_t cycle = finding.cycle.size();
    moves_.apply_to_each(finding.cycle);
    return keep(finding.culprit) && finding.cycle.size() == cycle;
  }
  bool keep(Track& track) const {
    if (track.names.empty()) return true;
    Renumbering::keep_if(track.names, [&](auto& name) { return keep(name.second); });
    return !track.names.empty();
  }

  const Renumbering& moves_;
};

}  // namespace

void renumber(const Numbering& from, const Numbering& to, Past& past) {
  const Renumbering moves(from, to);
  PastMover(moves).move(past);
}

std::vector<WorkerId> still_needed(const Past& past, const Numbering& numbering) {
  std::vector<WorkerId> needed;
  for (WorkerId id = 0; id < past.members.size(); ++id) {
    const Member& member = past.members[id];
    const bool may_be_awaited =
        member.entries.known && member.entries.since() < kTrustAfter * std::max(past.usual_step, kWindowLength);
    if (member.is_alive() || member.written_off > 0 || may_be_awaited || member.may_be_heard_from())
      needed.push_back(numbering.number(id));
  }
  const auto add = [&](const Finding& finding) {
    for (const int id : {finding.culprit.worker, finding.culprit.to, finding.witness.first, finding.witness.second}) {
      if (id >= 0 && std::cmp_less(id, numbering.size())) needed.push_back(numbering.number(id));
    }
  };
  if (past.incident.goes_on()) add(past.incident.finding);
  if (past.root) add(*past.root);
  for (const Track& track : past.tracks) {
    if (track.accused && !track.names.empty()) add(track.finding());
  }
  return needed;
}

}  // namespace holdup::analysis
