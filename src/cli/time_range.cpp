#include "cli/time_range.hpp"

#include <fmt/format.h>

#include <chrono>
#include <ctime>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/error.hpp"
#include "base/parse.hpp"

namespace holdup::cli {
namespace {

constexpr double kSmallestMilliseconds = 1e12;  // the year 2001; as seconds it would be far beyond kLastWindow
constexpr double kSmallestSeconds = 1e9, kSmallestMicroseconds = 1e15;  // the same year

std::optional<std::time_t> parse_date(std::string text) {
  const bool is_compact = text.size() == 8 && text.find_first_not_of("0123456789") == text.npos;
  if (is_compact) text.insert(6, "-").insert(4, "-");
  if (text.size() > 10 && text[10] == ' ') text[10] = 'T';
  for (const char* form : {"%FT%T", "%FT%R", "%F"}) {
    std::tm time{.tm_isdst = -1};
    const char* rest = strptime(text.c_str(), form, &time);
    if (rest == nullptr) continue;
    using namespace std::chrono;
    if (!(year(1900 + time.tm_year) / (time.tm_mon + 1) / time.tm_mday).ok()) break;
    if (*rest == '.') rest += 1 + std::strspn(rest + 1, "0123456789");
    if (*rest == '\0') return std::mktime(&time);
    rest = strptime(rest, "%z", &time);
    const long offset_seconds = time.tm_gmtoff;
    if (rest != nullptr && *rest == '\0') return timegm(&time) - offset_seconds;
    break;
  }
  return std::nullopt;
}

}  // namespace

void TimeRange::add_to(CLI::App& app) {
  CLI::Option* recent = app.add_option("--last", last, "Only this much of the recent past, such as 30s or 2h");
  recent->type_name("DURATION");
  app.add_option("--from", from, "The first window: Unix seconds, 2027-01-15T08:00:03Z, or a time ago such as 5m")
      ->type_name("TIME")
      ->excludes(recent);
  app.add_option("--to", to, "The last window, which is included")->type_name("TIME")->excludes(recent);
}

api::Windows TimeRange::windows(Nanos now, const api::Json& job) const {
  api::Windows range{0, api::kLastWindow};
  const bool is_live = job.value("running", false) && job.value("fresh", false);
  const Nanos end = is_live ? window_start(job.at("last").get<WindowId>() + 1) : now;
  if (!last.empty()) range.from = std::max<WindowId>(0, window_at(end - parse_duration(last)));
  if (!from.empty()) range.from = parse_time(from, now);
  if (!to.empty()) range.to = parse_time(to, now);
  if (range.from > range.to) throw Error("--from is later than --to");
  return range;
}

WindowId parse_time(const std::string& text, Nanos now) {
  const auto bounded = [](double seconds) {
    return static_cast<WindowId>(std::clamp<double>(seconds, 0, api::kLastWindow));
  };
  if (const std::optional<std::time_t> date = parse_date(text)) return bounded(static_cast<double>(*date));
  try {
    if (!text.empty() && std::isalpha(static_cast<unsigned char>(text.back())) != 0) {
      return std::max<WindowId>(0, window_at(now - parse_duration(text)));
    }
    const double number = parse_number(text);
    // Such a number is a time of day, or a duration with no unit, unless the clock began at 0. 0 and 1 are the
    // beginning.
    const bool is_too_early = number > 1 && number < kSmallestSeconds && bounded(kSmallestSeconds) <= window_at(now);
    if (is_too_early || number >= kSmallestMicroseconds) throw Error("it is not in seconds");
    return bounded(number >= kSmallestMilliseconds ? number / 1000 : number);
  } catch (const Error&) {
    throw Error(fmt::format(
        "{:?} is not a time: give Unix seconds, a date such as 2027-01-15T08:00:03Z, or a time ago such as 5m", text));
  }
}

std::string range_query(api::Windows windows) { return fmt::format("from={}&to={}", windows.from, windows.to); }

}  // namespace holdup::cli
