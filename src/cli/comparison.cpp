#include "cli/comparison.hpp"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/terminal.hpp"

namespace holdup::cli {
namespace {

using api::Json;

constexpr std::size_t kMostBlocks = 9, kLeastCompared = 3, kLongestWarmUp = 30;
constexpr double kLeastFactor = 1.25, kLeastOfWork = 0.1, kLeastOfPath = 0.2;

struct Spread {
  explicit Spread(std::vector<double> values) {
    if (values.empty()) return;
    std::ranges::sort(values);
    low = values[values.size() / 4];
    median = (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
    high = values[values.size() - 1 - values.size() / 4];
  }
  bool differs_from(const Spread& other) const {
    return (low > other.high && median >= kLeastFactor * other.median) ||
           (other.low > high && other.median >= kLeastFactor * median);
  }

  double low = 0, median = 0, high = 0;
};

class Blocks {
 public:
  explicit Blocks(const Side& side) : blocks_(std::min(side.windows.size(), kMostBlocks)) {
    for (std::size_t i = 0; i < side.windows.size(); ++i) {
      Block& block = blocks_[i * blocks_.size() / side.windows.size()];
      block.seconds += 1;
      block.events += side.windows[i].events;
      for (const auto& [op, own] : side.windows[i].operators) {
        OperatorTotals& sum = block.operators[op];
        sum = {sum.busy + own.busy, sum.share + own.share, sum.records + own.records, sum.record_ns + own.record_ns,
               std::max(sum.workers, own.workers)};
        work_ += own.busy / static_cast<double>(side.windows.size());
        ops_.insert(op);
      }
    }
  }

  const std::set<std::string>& ops() const { return ops_; }
  double work() const { return work_; }
  Spread per_second(const std::string& op, double OperatorTotals::*field) const {
    return spread(op, [&](const OperatorTotals& own, const Block& block) { return own.*field / block.seconds; });
  }
  Spread workers(const std::string& op) const {
    return spread(op, [](const OperatorTotals& own, const Block&) { return own.workers > 0 ? own.workers : NAN; });
  }
  // Reports round it down to whole nanoseconds, so the busy time supplies the fraction.
  Spread ns_per_record(const std::string& op) const {
    return spread(op, [](const OperatorTotals& own, const Block&) {
      if (own.records == 0) return double{NAN};
      const double whole = own.record_ns / own.records;
      return std::clamp(own.busy * kSecond / own.records, whole, whole + 1);
    });
  }
  // Where an operator counts no records, the whole job's events stand for how much has been done.
  Spread ns_per_event(const std::string& op) const {
    return spread(op, [](const OperatorTotals& own, const Block& block) {
      return own.busy * kSecond / std::max(block.events, 1.0);
    });
  }

 private:
  struct Block {
    double seconds = 0, events = 0;
    std::map<std::string, OperatorTotals> operators;
  };

  template <class Figure>
  Spread spread(const std::string& op, Figure figure) const {
    std::vector<double> values;
    for (const Block& block : blocks_) {
      const double value = figure(block.operators.contains(op) ? block.operators.at(op) : OperatorTotals(), block);
      if (!std::isnan(value)) values.push_back(value);
    }
    return Spread(std::move(values));
  }

  std::vector<Block> blocks_;
  std::set<std::string> ops_;
  double work_ = 0;  // busy workers
};

struct OperatorFigures {
  OperatorFigures(const Blocks& side, const std::string& op)
      : busy(side.per_second(op, &OperatorTotals::busy)),
        share(side.per_second(op, &OperatorTotals::share)),
        load(side.per_second(op, &OperatorTotals::records)),
        workers(side.workers(op)),
        per_record(side.ns_per_record(op)),
        per_event(side.ns_per_event(op)),
        runs(side.ops().contains(op)),
        weight(std::max(busy.median > 0 ? busy.median / side.work() / kLeastOfWork : 0, share.median / kLeastOfPath)) {}

  Json json() const {
    if (!runs) return {};
    const auto rounded = [](const Spread& figure) { return std::round(figure.median * 1e4) / 1e4; };
    Json fields{{"workers", std::llround(workers.median)}, {"busy_workers", rounded(busy)}, {"share", rounded(share)}};
    if (per_record.median > 0)
      fields.update({{"records_per_s", rounded(load)}, {"ns_per_record", std::llround(per_record.median)}});
    return fields;
  }

  Spread busy, share, load, workers, per_record, per_event;
  bool runs;
  double weight;  // 1 if it would just matter, were all of its time a change
};

std::string format_cost(double ns) {
  return ns < 10 ? fmt::format("{:.2g} ns", ns) : format_duration(std::llround(ns));
}

struct Difference {
  std::string op, what, text;
  double factor = 0, weight = 0;
};

void add_differences(const std::string& op, const OperatorFigures& was, const OperatorFigures& is,
                     std::vector<Difference>& into) {
  const std::string name = op.empty() ? "The work" : op;
  if (was.runs != is.runs) {
    const OperatorFigures& own = is.runs ? is : was;
    if (own.weight < 1 || own.busy.low == 0) return;
    const std::string text = fmt::format("{} is {} {:.1f} workers busy.", name,
                                         is.runs ? "new, and keeps" : "gone. It kept", own.busy.median);
    return into.push_back({op, is.runs ? "new" : "gone", text, 0, own.weight});
  }
  // It matters by the weight of the side on which the operator has the harder time.
  const auto add = [&](const char* what, Spread OperatorFigures::*figure, bool more_is_harder, auto describe) {
    const Spread &before = was.*figure, &after = is.*figure;
    if (before.median == 0 || after.median == 0 || !after.differs_from(before)) return;
    const double factor = after.median / before.median;
    const double weight = ((factor > 1) == more_is_harder ? is : was).weight * (1 - std::min(factor, 1 / factor));
    if (weight >= 1) into.push_back({op, what, name + describe(before.median, after.median), factor, weight});
  };
  const auto of_what_it_was = [](double factor) {
    return factor > 1 ? format_times(factor) : format_percent(factor) + " of";
  };
  const bool counts = was.per_record.median > 0 && is.per_record.median > 0;
  add("cost", counts ? &OperatorFigures::per_record : &OperatorFigures::per_event, true,
      [&](double before, double after) {
        return fmt::format(
            " takes {} the time {}.", of_what_it_was(after / before),
            counts ? fmt::format("for each record: {}, where it took {}", format_cost(after), format_cost(before))
                   : "for the same number of the job's events");
      });
  add("workers", &OperatorFigures::workers, false, [](double before, double after) {
    return fmt::format(" has {:.0f} workers, where it had {:.0f}.", after, before);
  });
  add("load", &OperatorFigures::load, true, [&](double before, double after) {
    return fmt::format(" handles {} the records: {:.0f} a second, where it handled {:.0f}.",
                       of_what_it_was(after / before), after, before);
  });
}

Json side_json(const Side& side) {
  if (side.windows.size() < kLeastCompared) {
    throw Error(printable(fmt::format("{} has {} complete reports to go by, and a comparison needs {}", side.label,
                                      side.windows.size(), kLeastCompared)));
  }
  return {{"label", side.label},
          {"from", side.windows.front().id},
          {"to", side.windows.back().id},
          {"reports", side.windows.size()},
          {"partial", side.partial}};
}

}  // namespace

void Side::add(const Json& report) {
  const auto is_own = [](const Json& gap) { return gap.at("reason") != "refused"; };
  const Json& missing = report.at("missing");
  if (std::any_of(missing.begin(), missing.end(), is_own) || report.contains("given_up") ||
      report.contains("unanalysed"))
    return void(++partial);
  Window& window = windows.emplace_back(Window{report.at("window"), report.at("events")});
  for (const Json& entry : report.at("operators")) {
    const double workers = entry.at("workers"), records = entry.value("records", 0.0);
    window.operators[entry.at("op")] = {workers * entry.value("busy", 0.0), entry.at("share"), records,
                                        records * entry.value("ns_per_record", 0.0), workers};
  }
}

void Side::skip_warm_up() {
  windows.erase(windows.begin(), windows.begin() + std::min(windows.size() / 4, kLongestWarmUp));
}

Json compare_sides(const Side& before, const Side& after) {
  Json result{{"before", side_json(before)}, {"after", side_json(after)}, {"changes", Json::array()}};
  const Blocks earlier(before), later(after);
  std::set<std::string> ops = earlier.ops();
  ops.insert(later.ops().begin(), later.ops().end());
  std::vector<Difference> differences;
  std::multimap<double, Json, std::greater<>> rows;
  for (const std::string& op : ops) {
    const OperatorFigures was(earlier, op), is(later, op);
    add_differences(op, was, is, differences);
    rows.emplace(std::max(was.weight, is.weight), Json{{"op", op}, {"before", was.json()}, {"after", is.json()}});
  }
  // In a job that runs flat out, any other change moves every operator's load.
  std::ranges::stable_sort(differences, {},
                           [](const Difference& one) { return std::pair(one.what == "load", -one.weight); });
  for (const Difference& one : differences) {
    Json& change = result["changes"].emplace_back(Json{{"op", one.op}, {"what", one.what}, {"text", one.text}});
    if (one.factor > 0) change["factor"] = std::round(one.factor * 1000) / 1000;
  }
  result["operators"] = Json::array();
  for (auto& [weight, row] : rows) result["operators"].push_back(std::move(row));
  return result;
}

}  // namespace holdup::cli
