#include "analysis/verdict.hpp"

#include "analysis/judges.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kTracks = 6, kWindowsRemembered = 5;
constexpr int kHabitWindows = 8;

char digit(Strength strength) { return static_cast<char>('0' + static_cast<int>(strength)); }

// In how many of the last `windows` the evidence was at least this strong.
std::ptrdiff_t count(const Track& track, std::size_t windows, Strength strength) {
  const std::string& all = track.strengths;
  return std::count_if(all.end() - std::min(windows, all.size()), all.end(),
                       [&](char c) { return c >= digit(strength); });
}

bool holds(const Track& track) {
  using enum Strength;
  if (track.windows > 0) return count(track, 2, fading) > 0;
  if (count(track, 1, overwhelming) == 1) return true;
  if (count(track, 1, strong) == 1 && count(track, 2, weak) == 2) return true;
  return count(track, 1, weak) == 1 && count(track, 4, weak) >= 3;
}

std::vector<Track> follow(std::vector<Track> tracks, std::vector<Finding> findings) {
  for (Track& track : tracks) {
    track.strengths += digit(Strength::none);
    if (track.strengths.size() > kWindowsRemembered) track.strengths.erase(0, 1);
    track.finding.strength = Strength::none;
  }
  for (Finding& finding : findings) {
    auto track = std::ranges::find_if(tracks, [&](const Track& t) { return t.finding.culprit == finding.culprit; });
    if (track == tracks.end()) track = tracks.insert(track, {finding, "0"});
    track->strengths.back() = digit(finding.strength);
    track->finding = std::move(finding);
  }
  for (Track& track : tracks) track.windows = holds(track) ? track.windows + 1 : 0;
  std::erase_if(tracks,
                [](const Track& t) { return t.windows == 0 && count(t, kWindowsRemembered, Strength::weak) == 0; });
  // One that is already the verdict keeps its place against a slightly larger rival.
  const auto rank = [](const Track& t) {
    const Ratio weight = t.finding.excess + (t.windows > 1 ? t.finding.excess / 4 : 0);
    return std::tuple(t.windows > 0, t.finding.strength >= Strength::weak, t.finding.strength != Strength::none,
                      weight);
  };
  keep_first(tracks, kTracks, [&](const Track& a, const Track& b) {
    return std::tuple(rank(b), a.finding.culprit) < std::tuple(rank(a), b.finding.culprit);
  });
  return tracks;
}

bool too_much_missing(const Case& now) {
  std::size_t missing = 0, expected = 0;
  for (const Member& member : now.members) {
    missing += member.absence != Member::Absence::none ? 1 : 0;
    expected += member.absence != Member::Absence::none || member.life != Life::ended ? 1 : 0;
  }
  const Ratio hidden = now.of_active(ratio(now.path.time_in(Activity::unknown), kWindowLength));
  return 2 * missing > expected || hidden >= percent(50);
}

// A job that keeps up with its input has no worker that is always busy, and paths that end there.
bool is_saturated(const Case& now, const Workload& load) {
  Ratio pressed = 0;
  for (WorkerId worker = 0; worker < now.members.size(); ++worker) {
    const Ratio blocked = ratio(now.seen.workers[worker].total(&WorkerSummary::blocked), kWindowLength);
    if (load.busy[worker] + blocked >= percent(85)) pressed += now.members[worker].share;
  }
  return pressed >= percent(50) || now.path.time_in(Activity::input) + now.path.time_in(Activity::buffered) == 0;
}

void learn_pace(const Case& now, History& next) {
  const auto follow_value = [](std::int64_t& usual, std::int64_t value) {
    usual = usual == 0 ? value : usual + (value - usual) / kHabitWindows;
  };
  follow_value(next.messages, now.seen.total(&WorkerSummary::received));
  follow_value(next.outputs, now.seen.total(&WorkerSummary::outputs));
  follow_value(next.busy, now.seen.total(&WorkerSummary::busy));
}

}  // namespace

Verdict reach_verdict(const Case& now) {
  Verdict verdict{.next = now.before};
  History& next = verdict.next;
  for (WorkerId worker = 0; worker < now.members.size(); ++worker) {
    next.lives[worker] = static_cast<char>(now.members[worker].life);
  }
  const Workload window = measure_window(now);
  const Workload load = pool_window(now, window, next);
  std::vector<Finding> findings = judge_workers(now, load, window);
  std::ranges::move(judge_links(now), std::back_inserter(findings));
  next.tracks = follow(now.before.tracks, std::move(findings));

  for (const Track& track : next.tracks) {
    if (track.windows == 0 || verdict.findings.size() == 2) break;
    if (verdict.findings.empty() || track.finding.strength >= Strength::weak) verdict.findings.push_back(track);
  }
  verdict.unknown = too_much_missing(now);
  verdict.saturated = is_saturated(now, load);
  if (verdict.findings.empty()) {
    learn_habits(window, next);
    learn_pace(now, next);
  }
  return verdict;
}

}  // namespace holdup::analysis
