#include "client/process/will.hpp"

#include <algorithm>
#include <ctime>
#include <limits>

#include "client/delivery/source.hpp"
#include "client/recording/doubts.hpp"

namespace holdup::client {

void Will::speak_for(Source source, Nanos present) {
  constexpr WindowId kAllSettled = std::numeric_limits<WindowId>::max();
  made_at = present;
  made_at_uptime = machine_uptime();
  if (source.identity().began == 0) source.set_began(present);
  owed_from = source.news(0, window_at(present)).window;
  source.close(present);
  while (source.may_close_window()) source.skip_window();
  goodbye = source.news(kAllSettled, window_at(present));
}

std::vector<wire::Statement> Will::statements(Nanos uptime, const std::set<WorkerId>& opened_since) const {
  using enum wire::LifeState;
  wire::Statement last = goodbye;
  last.window = std::max(goodbye.window, window_at(made_at + uptime - made_at_uptime));
  last.deadline = std::max(goodbye.deadline, last.window + wire::kHelloWindows);
  last.unacknowledged_from = std::min(goodbye.unacknowledged_from, owed_from);
  if (last.window != goodbye.window) last.segments.clear();
  // The witness may have been slow, so any later time could outrank a successor's life.
  const Nanos stopped_at = std::max(made_at, window_start(last.window));
  std::erase_if(last.lives, [&](const wire::Life& life) { return opened_since.contains(life.worker); });
  for (const WorkerId worker : opened_since) last.lives.push_back({worker, failed, made_at, made_at});
  for (wire::Life& life : last.lives) {
    const Nanos age = made_at - life.until;
    if (life.state == failed && age <= 0) {
      life.state = terminated;
      life.until = std::max(life.until, stopped_at);
      // No segment has this key, so the window lists the worker even if a successor runs it by then.
      last.segments.push_back({.worker = life.worker, .incarnation = 0, .slices = 1});
    } else if (life.state == failed && std::chrono::nanoseconds(age) <= Doubt::kLasts) {
      life.state = terminated;
    }
  }
  for (wire::Vouch& vouch : last.vouches) {
    if (vouch.is_dismissed()) continue;
    vouch.dismissal = wire::Dismissal::stopped;
    vouch.released = true;
    vouch.until = std::max(vouch.began, stopped_at);
  }

  // The stop may have taken an earlier window's watermark with it. A hello says why, and does not close that window.
  wire::Statement hello = last;
  hello.kind = wire::Statement::Kind::hello;
  hello.window = std::max(owed_from, window_at(made_at) - 1);
  if (hello.window >= last.window) return {last};
  hello.segments.clear();
  hello.vouches.clear();
  for (wire::Life& life : hello.lives) {
    if (life.state == terminated)
      life.until = std::max(life.began, std::min(life.until, window_start(hello.window + 1)));
  }
  return {hello, last};
}

Nanos machine_uptime() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

}  // namespace holdup::client
