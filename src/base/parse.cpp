#include "base/parse.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/error.hpp"

namespace holdup {
namespace {

constexpr Nanos kDay = 86400 * kSecond;
constexpr Nanos kLongestDuration = 36500 * kDay;  // added to any present time, it still fits in Nanos

template <class T>
std::optional<T> number(std::string_view text) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !std::isfinite(value) || std::signbit(value)) return std::nullopt;
  return value;
}

Error not_a(std::string_view text, const std::string& what) {
  return Error{"'" + std::string(text) + "' is not " + what};
}

}  // namespace

double parse_number(std::string_view text) {
  if (const auto value = number<double>(text)) return *value;
  throw not_a(text, "a number from 0 up");
}

Nanos parse_duration(std::string_view text) {
  constexpr Nanos kMinute = 60 * kSecond, kHour = 60 * kMinute;
  static const std::map<std::string_view, Nanos> units = {{"us", kMicrosecond},
                                                          {"ms", kMillisecond},
                                                          {"millisecond", kMillisecond},
                                                          {"milliseconds", kMillisecond},
                                                          {"", kSecond},
                                                          {"s", kSecond},
                                                          {"sec", kSecond},
                                                          {"secs", kSecond},
                                                          {"second", kSecond},
                                                          {"seconds", kSecond},
                                                          {"m", kMinute},
                                                          {"min", kMinute},
                                                          {"mins", kMinute},
                                                          {"minute", kMinute},
                                                          {"minutes", kMinute},
                                                          {"h", kHour},
                                                          {"hour", kHour},
                                                          {"hours", kHour},
                                                          {"d", kDay},
                                                          {"day", kDay},
                                                          {"days", kDay}};
  const std::size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  const auto count = number<double>(text.substr(0, digits));
  const auto unit = units.find(text.substr(std::min(text.find_first_not_of(' ', digits), text.size())));
  if (!count || unit == units.end()) throw not_a(text, "a duration such as 40ms, 30s, 5m or 2h");
  const double nanos = *count * static_cast<double>(unit->second);
  if (nanos > static_cast<double>(kLongestDuration)) throw not_a(text, "a duration of at most 100 years");
  return std::llround(nanos);
}

WorkerId parse_worker(std::string_view text, std::uint32_t workers) {
  if (const auto worker = number<WorkerId>(text); worker && *worker < workers) return *worker;
  throw not_a(text, "a worker from 0 to " + std::to_string(workers - 1));
}

std::vector<WorkerId> parse_workers(std::string_view text, std::uint32_t workers, std::size_t most) {
  constexpr WorkerId kLongestRange = 1U << 20U;
  std::set<WorkerId> found;
  std::size_t listed = 0;
  for (const std::string_view range : split(text, ',')) {
    const std::size_t dash = range.find('-');
    const WorkerId first = parse_worker(range.substr(0, dash), workers);
    const WorkerId last = dash == range.npos ? first : parse_worker(range.substr(dash + 1), workers);
    if (last < first) throw not_a(range, "a rising range of workers, such as 0-3");
    if (last - first >= kLongestRange)
      throw not_a(range, "a range of at most " + std::to_string(kLongestRange) + " workers");
    listed += last - first + 1;
    if (listed > most) throw Error("the list has more than " + std::to_string(most) + " workers");
    for (WorkerId worker = first; worker <= last; ++worker) found.insert(worker);
  }
  return {found.begin(), found.end()};
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  for (std::size_t begin = 0; begin <= text.size();) {
    const std::size_t end = std::min(text.find(separator, begin), text.size());
    pieces.push_back(text.substr(begin, end - begin));
    begin = end + 1;
  }
  return pieces;
}

}  // namespace holdup
