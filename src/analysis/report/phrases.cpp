#include "analysis/report/phrases.hpp"

#include <fmt/format.h>

#include "analysis/slice/outside.hpp"

namespace holdup::analysis {

std::string in_percent(Ratio share) { return fmt::format("{}%", (share + 50) / 100); }

std::string factor(std::int64_t value, std::int64_t base) {
  const std::int64_t hundredths = scale(value, 100, std::max<std::int64_t>(base, 1)), tenths = (hundredths + 5) / 10;
  return tenths < 100 ? fmt::format("{}.{}x", tenths / 10, tenths % 10) : fmt::format("{}x", (hundredths + 50) / 100);
}

std::string duration(Nanos time) {
  const std::int64_t micros = time / kMicrosecond;
  if (micros < 1000) return fmt::format("{} µs", micros);
  const std::int64_t unit = micros < 999'500 ? 1000 : 1'000'000;
  const char* name = unit == 1000 ? "ms" : "s";
  const std::int64_t tenths = (10 * micros + unit / 2) / unit;
  return tenths < 100 ? fmt::format("{}.{} {}", tenths / 10, tenths % 10, name)
                      : fmt::format("{} {}", (tenths + 5) / 10, name);
}

std::string worker_name(const Case& now, int worker) {
  const std::string& name = now.members.at(worker).names.worker;
  return name.empty() ? fmt::format("worker {}", now.seen.number(worker)) : name;
}

std::string capitalised_worker(const Case& now, int worker) {
  return now.members.at(worker).names.worker.empty() ? fmt::format("Worker {}", now.seen.number(worker))
                                                     : worker_name(now, worker);
}

std::string place(const std::string& process, const std::string& host) {
  return process.empty() ? host : host.empty() || host == process ? process : fmt::format("{} on {}", process, host);
}

std::string place_of(const Case& now, int worker) {
  const segment::Names& names = now.members.at(worker).names;
  return place(names.process, names.host);
}

std::string located(const Case& now, int worker) {
  const std::string where = place_of(now, worker);
  return where.empty() ? worker_name(now, worker) : fmt::format("{} in {}", worker_name(now, worker), where);
}

std::string op_phrase(std::string_view op) {
  const auto [name, system] = split_op(op);
  if (system.empty()) return std::string(name.empty() ? "work" : name);
  return fmt::format("wait for {}", system);
}

std::string stage_phrase(std::string_view op, std::string_view article) {
  std::string name = op_phrase(op);
  if (name.find(": ") != std::string::npos) return fmt::format("{} work in \"{}\"", article, name);
  if (!name.starts_with("stage ")) return fmt::format("{} {} stage", article, name);
  if (article == "The") name.front() = 'S';
  return name;
}

std::string where_time_went(const Case& now) {
  std::map<std::string, Nanos> times;
  for (const auto& [account, charge] : now.path.charges) {
    constexpr std::array kNames{
        "",        "messages in flight", "messages not yet sent", "collectives", "waiting for input", "missing events",
        "the rest"};
    times[account.activity == Activity::run ? op_phrase(now.seen.ops.at(account.object))
                                            : kNames.at(static_cast<std::size_t>(account.activity))] += charge.time;
  }
  std::vector<std::pair<Nanos, std::string>> ranked;
  ranked.reserve(times.size());
  for (const auto& [name, time] : times) ranked.emplace_back(time, name);
  keep_first(ranked, 3, std::greater());
  std::vector<std::string> parts;
  for (const auto& [time, name] : ranked) {
    if (of_window(time) >= percent(5)) parts.push_back(fmt::format("{} ({})", name, in_percent(of_window(time))));
  }
  return parts.empty() ? "many small things" : fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace holdup::analysis
