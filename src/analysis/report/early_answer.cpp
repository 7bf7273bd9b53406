#include "analysis/report/early_answer.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

namespace holdup::analysis {
namespace {

using Tree = nlohmann::ordered_json;

class Absences {
 public:
  // In an elastic job, the others' events may name a worker whose process has not registered.
  Absences(const Tree& report, const WindowSpec& spec) : any_quiet_(!spec.quiet.empty()) {
    for (const Tree& entry : report.at("missing")) {
      const WorkerId worker = entry.at("worker");
      (entry.value("replaced", false) ? replaced_ : absent_).insert(worker);
    }
    for (const Tree& row : report.at("workers")) {
      if (row.value("absent", false)) absent_.insert(row.at("worker").get<WorkerId>());
      expected_ += absent_.contains(row.at("worker")) || !row.value("ended", false) ? 1 : 0;
    }
    if (const auto focus = report.find("focus"); focus != report.end())
      expected_ = std::max(absent_.size(), focus->at("of").get<std::size_t>() - focus->value("ended", std::size_t{0}));
  }

  bool any() const { return !absent_.empty() || !replaced_.empty(); }

  bool leave_standing(const Tree& finding) const {
    const Tree& kind = finding.at("kind");
    if (kind == "silent_worker" || (absent_.empty() && kind != "none" && kind != "unknown")) return true;
    if (kind == "skew" && any_quiet_) return false;  // a worker that has stopped leaves its part to the others
    const auto is_absent = [&](const char* field) {
      return finding.contains(field) && absent_.contains(finding[field]);
    };
    return (kind == "slow_worker" || kind == "slow_link" || kind == "slow_network" || kind == "skew") &&
           !are_too_many_absent(absent_.size(), expected_) &&
           std::ranges::none_of(std::array{"worker", "from", "to"}, is_absent);
  }

  // Each worker's entry, as `late` unless the report will list it whatever arrives.
  Tree listed(const Tree& missing, const std::vector<WorkerId>& late) const {
    std::map<WorkerId, Tree> entries;
    for (const WorkerId worker : absent_) entries[worker] = {{"worker", worker}, {"reason", "late"}};
    for (const Tree& entry : missing) {
      const WorkerId worker = entry.at("worker");
      if (!std::ranges::binary_search(late, worker) || entry.contains("terminated")) entries[worker] = entry;
    }
    Tree list = Tree::array();
    for (auto& [worker, entry] : entries) list.push_back(std::move(entry));
    return list;
  }

 private:
  std::set<WorkerId> absent_;
  std::set<WorkerId> replaced_;  // their events are here, and they are listed for a process that may run on beside them
  std::size_t expected_ = 0;
  bool any_quiet_;
};

void drop_unsafe_findings(const Absences& absences, Tree& verdict) {
  if (verdict.contains("second") && !absences.leave_standing(verdict["second"])) verdict.erase("second");
  for (const char* field : {"others", "notes"}) {
    if (!verdict.contains(field)) continue;
    std::erase_if(verdict[field].get_ref<Tree::array_t&>(),
                  [&](const Tree& finding) { return !absences.leave_standing(finding); });
    if (verdict[field].empty()) verdict.erase(field);
  }
}

void withhold_verdict(const std::string& text, const char* advice, Tree& answer) {
  answer["health"] = {{"state", "unknown"}};
  answer["verdict"] = {{"kind", "unknown"}, {"text", text}, {"advice", advice}};
  answer.erase("explanation");
}

// That a process has fallen silent is a fact, whatever it means. The other suspects may be its victims.
bool tell_only_of_silence(const WindowSpec& spec, Tree& answer) {
  auto& suspects = answer.at("suspects").get_ref<Tree::array_t&>();
  std::erase_if(suspects, [](const Tree& suspect) { return !suspect.contains("silent"); });
  if (spec.quiet.empty() || suspects.empty()) return false;
  withhold_verdict(
      suspects.front().at("text").get<std::string>() + " It is not yet known whether the job waits for it.",
      "See whether it is frozen, dead or cut off, and ask again in a few seconds.", answer);
  return true;
}

void tell_only_that_it_runs(Tree& answer) {
  answer["suspects"] = Tree::array();
  withhold_verdict("The job is running, but the events of some of its processes are lacking.",
                   "Restart nothing on this evidence, and ask again in a few seconds.", answer);
}

}  // namespace

std::string early_answer(std::string_view report, const WindowSpec& spec, bool stands_alone, bool may_lack_members) {
  Tree answer = Tree::parse(report);
  if (const Absences absences(answer, spec); absences.any()) {
    if (!absences.leave_standing(answer.at("verdict")) && !tell_only_of_silence(spec, answer)) {
      if (!stands_alone) return "";
      tell_only_that_it_runs(answer);
    }
    drop_unsafe_findings(absences, answer["verdict"]);
    answer["complete"] = false;
    answer["missing"] = absences.listed(answer["missing"], spec.late);
  }
  if (may_lack_members) {
    answer["complete"] = false;
    if (answer["verdict"]["kind"] == "none") {
      withhold_verdict(
          "No fault shows in the events that are here, but a peer that is away may know of another of the job's "
          "processes.",
          "Restart nothing in the job on this evidence. `holdup status` names the peer.", answer);
    }
  }
  for (const char* field : {"state", "previous", "digest"}) answer.erase(field);
  answer["early"] = true;
  return answer.dump();
}

}  // namespace holdup::analysis
