#include "peer/lineage.hpp"

#include <set>

#include "cluster/manifest.hpp"

namespace holdup::peer {
namespace {

// A report ends with its `previous` and `digest`, so there is no need to parse the rest.
std::string closing_field(std::string_view report, const std::string& name) {
  const std::string key = '"' + name + "\":\"";
  const std::size_t found = report.rfind(key);
  if (found == std::string_view::npos) throw Error("a report lacks its " + name);
  report.remove_prefix(found + key.size());
  return std::string(report.substr(0, report.find('"')));
}

// A report names an earlier one, or none, if the one before it was on no peer but those that an operator had given up.
bool names_as_previous(const store::Published& report, std::string_view text, const std::string& digest) {
  const std::string named = closing_field(text, "previous");
  return named == digest || named.empty() ||
         (!report.manifest.empty() && unpack<cluster::Manifest>(report.manifest).surviving_previous != 0);
}

}  // namespace

bool follows_on(const store::Published& earlier, const store::Published& later) {
  return later.previous == earlier.window &&
         names_as_previous(later, later.report(), closing_field(earlier.report(), "digest"));
}

std::vector<store::Published> committed_among(std::span<const store::Proposal> proposals,
                                              const store::Published* next) {
  std::set<std::string> named;
  for (const store::Proposal& each : proposals)
    named.insert(closing_field(unpack<store::Published>(each.packed.view()).report(), "previous"));
  if (next != nullptr) named.insert(closing_field(next->report(), "previous"));
  const std::uint64_t lost = next != nullptr ? unpack<cluster::Manifest>(next->manifest).lost_previous : 0;
  std::vector<store::Published> committed;
  for (const store::Proposal& each : proposals) {
    auto report = unpack<store::Published>(each.packed.view());
    if (each.digest == lost || named.contains(closing_field(report.report(), "digest")))
      committed.push_back(std::move(report));
  }
  return committed;
}

Lineage::Tip Lineage::held_tip(const std::string& job) {
  const auto held = store_.range(job);
  if (!held) return {};
  if (tips_[job].window == held->last) return tips_[job];
  const std::vector<store::Published> last = store_.read(job, held->last, 1);
  if (last.empty()) throw Error("a job's last report has gone");
  return {held->last, closing_field(last.front().report(), "digest")};
}

std::optional<Lineage::Held> Lineage::contradicted(std::span<const store::Published> reports, WindowId expired) {
  std::set<std::string> begun;
  for (const store::Published& report : reports) {
    const Tip tip = begun.insert(report.job).second ? held_tip(report.job) : tips_.at(report.job);
    const std::string text = report.report();
    Tip next{report.window, closing_field(text, "digest")};
    const bool afresh = report.previous < tip.window && tip.window <= expired;
    const bool after_a_gap = report.previous > tip.window;
    const bool follows = report.previous == tip.window && names_as_previous(report, text, tip.digest);
    if (report.window == tip.window ? next.digest != tip.digest : !(afresh || after_a_gap || follows))
      return Held{report.job, tip.window};
    tips_[report.job] = std::move(next);
  }
  return std::nullopt;
}

}  // namespace holdup::peer
