#include "early/study.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

#include "accuracy/contradictions.hpp"
#include "analysis/report/early_answer.hpp"
#include "base/error.hpp"

namespace holdup::early_accuracy {
namespace {

using Json = nlohmann::json;
using Machines = std::set<std::string>;

constexpr std::size_t kDelayWindows = 5, kNearWindows = 5, kFirstDelayed = 3;
// A delay begins in one window of so many.
constexpr std::size_t kStride = 2;

std::string machine_of(const Json& row) {
  return row.contains("process") ? row.value("host", "") + '/' + row.value("process", "") : row.at("worker").dump();
}

// A whole stage that is slow, or a harm with no suspect, is no machine.
Machines named_by(const Json& finding, const Json& rows) {
  if (finding.at("kind") == "slow_operator") return {};
  Workers workers = finding.value("cycle", Workers());
  for (const char* field : {"worker", "from", "to"}) {
    if (finding.contains(field)) workers.insert(finding[field].get<WorkerId>());
  }
  const auto is_named = [&](const Json& row) {
    if (!workers.empty()) return workers.contains(row.at("worker"));
    if (finding.contains("process")) return finding["process"] == row.value("process", "");
    return std::ranges::any_of(std::array{"host", "from_host", "to_host"}, [&](const char* field) {
      return finding.contains(field) && finding[field] == row.value("host", "");
    });
  };
  Machines machines;
  for (const Json& row : rows) {
    if (is_named(row)) machines.insert(machine_of(row));
  }
  return machines;
}

bool meet(const Machines& some, const Machines& others) {
  return std::ranges::any_of(some, [&](const std::string& machine) { return others.contains(machine); });
}

struct Final {
  explicit Final(std::string report) : text(std::move(report)) {
    const Json json = Json::parse(text);
    const Json &verdict = json.at("verdict"), &rows = json.at("workers");
    kind = verdict.at("kind");
    all_named = culprit = named_by(verdict, rows);
    for (const Json& other : verdict.value("others", Json::array())) all_named.merge(named_by(other, rows));
    if (verdict.contains("second")) all_named.merge(named_by(verdict["second"], rows));
    for (const Json& entry : json.at("missing")) {
      if (entry.at("reason") == "silent") silent.insert(entry.at("worker").get<WorkerId>());
    }
    for (const Json& row : rows) machines[row.at("worker")] = machine_of(row);
  }

  std::string text, kind;
  Machines culprit, all_named;
  Workers silent;
  std::map<WorkerId, std::string> machines;
};

class Study {
 public:
  Study(RecordedJob& job, std::uint64_t seed) : job_(job), random_(seed) {
    for (const analysis::WindowSpec& spec : job.specs()) {
      finals_.emplace_back(job.report(spec, finals_.empty() ? "" : finals_.back().text));
      for (const auto& [worker, machine] : finals_.back().machines) machines_[worker] = machine;
    }
  }

  Findings run() && {
    const std::size_t size = machines_.size();
    std::vector<std::pair<std::string, Workers>> choices{{"nobody", {}}, {"a worker", some(1)}, {"a worker", some(1)}};
    if (const Workers process = some_process(); process.size() > 1 && process.size() < size)
      choices.emplace_back("a process", process);
    if (size >= 15) choices.emplace_back("a tenth", some((size + 5) / 10));
    if (size >= 4) choices.emplace_back("half", some(size / 2));
    for (const auto& [name, workers] : choices) {
      for (std::size_t first = kFirstDelayed + random_() % kStride; first + 1 < finals_.size(); first += kStride) {
        const auto offset = static_cast<SliceId>(random_() % kSlicesPerWindow);
        const Delay delay{workers, first_slice(job_.specs()[first].window) + offset};
        follow(name + (workers.empty() ? "" : ", heard"), delay, first, false);
        if (!workers.empty()) follow(name + ", cut off", delay, first, true);
      }
    }
    return std::move(findings_);
  }

 private:
  // Neighbours, as those of a host or a rack are.
  Workers some(std::size_t count) {
    Workers workers;
    const std::size_t first = random_() % machines_.size();
    for (std::size_t i = 0; i < count; ++i)
      workers.insert(std::next(machines_.begin(), static_cast<std::ptrdiff_t>((first + i) % machines_.size()))->first);
    return workers;
  }

  Workers some_process() {
    const std::string chosen = machines_.at(*some(1).begin());
    Workers workers;
    for (const auto& [worker, machine] : machines_) {
      if (machine == chosen) workers.insert(worker);
    }
    return workers;
  }

  // One early chain, from the report before the delay until that of its first window would come.
  void follow(const std::string& row, const Delay& delay, std::size_t first, bool cut_off) {
    std::string previous = finals_[first - 1].text;
    for (std::size_t at = first; at < first + kDelayWindows && at + 1 < finals_.size(); ++at) {
      analysis::WindowSpec spec = job_.specs()[at];
      const Workers held = job_.held_back(spec.window, delay);
      Workers absent = finals_[at].silent;
      absent.insert(held.begin(), held.end());
      spec.silent.assign(absent.begin(), absent.end());
      std::ranges::set_difference(absent, finals_[first - 1].silent, std::back_inserter(spec.late));
      std::ranges::copy_if(spec.late, std::back_inserter(spec.quiet),
                           [&](WorkerId worker) { return cut_off || finals_[at].silent.contains(worker); });
      previous = job_.report(spec, previous, delay);
      if (!spec.late.empty()) grade(row, analysis::early_answer(previous, spec), at, delay);
    }
  }

  void grade(const std::string& row, const std::string& text, std::size_t at, const Delay& delay) {
    Tally& tally = findings_.rows[row];
    tally.shown.count(!text.empty());
    const Json answer = text.empty() ? Json() : Json::parse(text);
    const Machines named = text.empty() ? Machines() : named_by(answer.at("verdict"), answer.at("workers"));
    const Final& final = finals_[at];
    const auto is_culprit = [&](WorkerId worker) { return final.culprit.contains(machines_.at(worker)); };
    const bool is_slow = final.kind == "slow_worker" || final.kind == "slow_link" || final.kind == "slow_network" ||
                         final.kind == "skew";
    if (!final.culprit.empty() && std::ranges::none_of(delay.workers, is_culprit)) {
      if (is_slow) tally.slow_kept.count(meet(named, final.culprit));
      if (final.kind == "silent_worker") tally.silent_kept.count(meet(named, final.all_named));
    }
    if (text.empty()) return;
    if (const std::string contradiction = accuracy::Proofreader().read(answer); !contradiction.empty())
      throw Error(fmt::format("the early answer for window {} contradicts itself: {}", at, contradiction));

    tally.cleared += answer["verdict"]["kind"] == "none" ? 1 : 0;
    Machines reported;
    for (std::size_t i = at - std::min(at, kNearWindows); i <= at + kNearWindows && i < finals_.size(); ++i)
      reported.insert(finals_[i].all_named.begin(), finals_[i].all_named.end());
    const bool is_wrong = !named.empty() && !meet(named, reported);
    tally.wrong.count(is_wrong);
    const bool is_confirmed = answer["verdict"].value("confirmed", false);
    if (!is_wrong || (tally.wrong.part > 1 && !is_confirmed)) return;
    findings_.mistakes += fmt::format(
        "  {} ({}) from {:.1f} s: window {} says {} {}, and its report {} {}\n", row, fmt::join(delay.workers, " "),
        static_cast<double>(delay.from - first_slice(job_.specs().front().window)) / kSlicesPerWindow, at,
        answer["verdict"].value("kind", "") + (answer["verdict"].value("standing", false) ? " standing" : "") +
            (is_confirmed ? " confirmed" : ""),
        fmt::join(named, " "), final.kind, fmt::join(final.culprit, " "));
  }

  RecordedJob& job_;
  std::mt19937_64 random_;
  std::vector<Final> finals_;
  std::map<WorkerId, std::string> machines_;
  Findings findings_;
};

}  // namespace

void Tally::operator+=(const Tally& other) {
  for (const auto share : {&Tally::shown, &Tally::wrong, &Tally::slow_kept, &Tally::silent_kept})
    this->*share += other.*share;
  cleared += other.cleared;
}

Findings study(RecordedJob& job, std::uint64_t seed) { return Study(job, seed).run(); }

}  // namespace holdup::early_accuracy
