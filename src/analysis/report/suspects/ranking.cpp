#include "analysis/report/suspects/ranking.hpp"

#include <fmt/format.h>

#include "analysis/report/suspects/change.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kSuspectsListed = 5, kSuspectsKept = 8;
// Evidence loses one part in this many in each step.
constexpr int kEvidenceSteps = 4;
// A place is listed once it has cost this part of a window, beyond chance. Buffers can hide a fault's harm for seconds,
// so a job that is fine has suspects too.
constexpr Ratio kLeastListed = percent(5), kLeastListedInHealth = percent(15);

// The workers of a process share their faults, so they share an account.
std::string account_of(const PlaceChange& change) {
  const Whereabouts& place = change.place;
  if (change.in_network && place.from != kNobody) return fmt::format("link {} {}", place.from, place.to);
  if (change.in_network && !place.to_host.empty()) {
    const auto [first, second] = std::minmax(place.from_host, place.to_host);
    return fmt::format("way {}\n{}", first, second);
  }
  const char* part = change.in_network ? "network" : "machine";
  if (!place.process.empty() || (place.worker == kNobody && !place.host.empty()))
    return fmt::format("{} {}\n{}", part, place.host, place.process);
  if (place.worker != kNobody) return fmt::format("{} {}", part, place.worker);
  return change.in_network ? part : "stage " + (place.op.empty() ? place.dependency : place.op);
}

// Time is lost only once, so a change gets its part of what the largest change of each earlier level leaves.
void discount_effects(PlaceChanges& changes) {
  Ratio left = kOne;
  for (const auto level : {PlaceChange::Level::machine, PlaceChange::Level::stage, PlaceChange::Level::worker}) {
    Ratio most = 0;
    for (PlaceChange& change : changes) {
      if (change.level != level) continue;
      change.excess = times(change.excess, left);
      most = std::max(most, change.excess);
    }
    left -= most;
  }
}

void describe_by(const PlaceChange& change, RankedSuspect& suspect) {
  suspect.place = change.place;
  suspect.text = change.text();
  suspect.excess = change.excess;
  suspect.silent = change.silent;
  suspect.unseen = 0;
}

void add_evidence(const Case& now, const PlaceChanges& changes, std::vector<RankedSuspect>& ranked) {
  std::map<std::string, const PlaceChange*> largest;
  Ratio most = 0;
  for (const PlaceChange& change : changes) {
    if (change.excess <= kLeastChange) continue;
    const PlaceChange*& known = largest[account_of(change)];
    most = std::max(most, change.excess);
    if (known == nullptr || change.excess > known->excess) known = &change;
  }
  // A fault that draws steps out must not prolong the memory of what came before it.
  const int span = std::min({now.span, windows_in(now.before.usual_step), kEvidenceSteps});
  std::map<std::string, RankedSuspect> accounts;
  for (RankedSuspect& suspect : ranked) {
    const auto own = largest.find(suspect.account);
    const Ratio outdone = most - (own == largest.end() ? 0 : own->second->excess);
    // A place that another outdoes by far is soon forgotten.
    suspect.evidence -= times(suspect.evidence, std::max(kOne / (kEvidenceSteps * span), times(outdone, outdone) / 2));
    suspect.windows = std::min(suspect.windows, kMostLessons) + 1;
    if (++suspect.unseen <= kRateSteps * span) accounts[suspect.account] = std::move(suspect);
  }
  for (const auto& [account, change] : largest)
    accounts.try_emplace(account, RankedSuspect{.account = account, .windows = 1}).first->second.evidence +=
        change->excess - kLeastChange;
  ranked.clear();
  for (auto& [account, suspect] : accounts) ranked.push_back(std::move(suspect));
  keep_first(ranked, kSuspectsKept, [](const RankedSuspect& a, const RankedSuspect& b) {
    return std::tie(a.evidence, b.account) > std::tie(b.evidence, a.account);
  });
  for (RankedSuspect& suspect : ranked) {
    if (const auto change = largest.find(suspect.account); change != largest.end())
      describe_by(*change->second, suspect);
  }
}

// A confirmed verdict has passed tests that a suspect has not.
void put_first(const Verdict& verdict, PlaceChange confirmed, std::vector<RankedSuspect>& listed) {
  confirmed.excess = std::max(confirmed.excess, verdict.cost);
  const std::string account = account_of(confirmed);
  auto own = std::ranges::find(listed, account, &RankedSuspect::account);
  if (own == listed.end()) own = listed.insert(own, {.account = account, .windows = verdict.next.incident.windows});
  if (own->place != confirmed.place || own->unseen > 0) describe_by(confirmed, *own);
  std::rotate(listed.begin(), own, own + 1);
}

Json suspect_json(const RankedSuspect& suspect) {
  const Whereabouts& place = suspect.place;
  Json json{{"text",
             suspect.unseen == 0 ? suspect.text : fmt::format("{} That was {} s ago.", suspect.text, suspect.unseen)}};
  for (const auto& [key, number] :
       {std::pair("worker", place.worker), {"from", place.from}, {"to", place.to}, {"partition", place.partition}}) {
    if (number != kNobody) json[key] = number;
  }
  for (const auto& [key, name] : {std::pair("name", &place.name),
                                  {"process", &place.process},
                                  {"host", &place.host},
                                  {"op", &place.op},
                                  {"dependency", &place.dependency},
                                  {"from_host", &place.from_host},
                                  {"to_host", &place.to_host}})
    put_unless_empty(json, key, *name);
  json["excess"] = decimal((suspect.excess + 50) / 100 * 100);
  json["windows"] = suspect.windows;
  put_unless_empty(json, "silent", suspect.silent && suspect.unseen == 0);
  return json;
}

}  // namespace

Json list_suspects(const Case& now, const Verdict& verdict, SuspectsPast& past) {
  Json list = Json::array();
  if (verdict.abstained) return list;
  const std::map<std::string, ProcessRows> processes = rows_by_process(now);
  PlaceChanges changes;
  add_findings(now, verdict, changes);
  add_silences(now, processes, changes);
  add_vital_changes(now, verdict, processes, past, changes);
  add_tcp_change(now, verdict, past, changes);
  if (!verdict.in_interlude) add_stage_changes(now, changes);
  discount_effects(changes);
  add_evidence(now, changes, past.ranked);

  const Finding* const finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  const std::optional<PlaceChange> lead = finding == nullptr ? std::nullopt : change_in(now, verdict, *finding);
  std::vector<RankedSuspect> listed = past.ranked;
  const bool is_fine = verdict.health == Verdict::Health::fine;
  const Ratio least = is_fine ? kLeastListedInHealth : kLeastListed;
  const auto is_named = [&](const RankedSuspect& suspect) { return lead && account_of(*lead) == suspect.account; };
  std::erase_if(listed, [&](const RankedSuspect& suspect) { return suspect.evidence < least && !is_named(suspect); });
  if (lead && finding->confirmed) put_first(verdict, *lead, listed);
  if (listed.size() > kSuspectsListed) listed.resize(kSuspectsListed);
  for (const RankedSuspect& suspect : listed) list.push_back(suspect_json(suspect));
  return list;
}

}  // namespace holdup::analysis
