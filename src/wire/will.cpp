#include "wire/will.hpp"

#include <cstring>
#include <set>

namespace holdup::wire {

std::optional<Statement> Will::stop(Nanos ended_at) const {
  constexpr std::uint32_t kNewsForSeconds = 2;  // a worker that was opened earlier is known from its segments
  // The stop must not call a process stopped whose loss no watermark has stated. It then dismisses nobody.
  constexpr std::uint32_t kLossIsNewsForSeconds = 10;
  LastWords words;
  std::memcpy(&words, blobs.front().view().data(), sizeof words);
  if (words.mark != LastWords().mark) return std::nullopt;
  if (words.polled.front().revents != POLLIN && words.exits_as_stopped == 0 && words.raises == 0) return std::nullopt;
  std::set<WorkerId> opened;
  for (const auto& [worker, second] : words.openings) {
    if (second != 0 && words.second - second <= kNewsForSeconds) opened.insert(worker);
  }
  const bool has_lost = words.lost_in != 0 && words.second - words.lost_in <= kLossIsNewsForSeconds;
  Statement stop{.kind = Statement::Kind::stop,
                 .source = source,
                 .launch = launch,
                 .deadline = window_at(ended_at) + kHelloWindows,
                 .coordinated = words.has_vouched != 0 && !has_lost,
                 .stopped_at = ended_at};
  for (const WorkerId worker : opened) stop.lives.push_back({worker, LifeState::terminated});
  return stop;
}

}  // namespace holdup::wire
