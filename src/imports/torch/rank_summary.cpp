#include "imports/torch/rank_summary.hpp"

#include <fmt/core.h>

#include <array>
#include <numeric>

#include "base/median.hpp"
#include "imports/torch/turns.hpp"
#include "imports/words.hpp"

namespace holdup::imports::torch {
namespace {

constexpr std::size_t kPhases = std::size(kPhaseNames), kLoader = static_cast<std::size_t>(Phase::loader);
// The parts of the job's time from which a rank's extra work, the loader and communication are worth telling.
constexpr double kLateShare = 0.1, kLoaderShare = 0.2, kCommonShare = 0.3;
// A GPU that is idle for this part of the time, outside the loader, is not what limits its rank.
constexpr double kStarvedShare = 0.4;

struct RankTotals {
  const Profile* profile = nullptr;
  std::array<Nanos, kPhases> phases{};
  std::vector<Nanos> work_in_steps;
  Nanos waiting = 0;
  Nanos idle = 0;      // the part of that with nothing else to do
  Nanos transfer = 0;  // the part of that after the last member had entered
  Nanos starved = 0;   // the part of its work, outside the loader, in which its GPU had nothing to run
  std::size_t meetings = 0, last = 0;

  Nanos work() const { return std::reduce(phases.begin(), phases.end()); }
};

class RankSummary {
 public:
  explicit RankSummary(const std::vector<Cycle>& cycles) : ranks_(cycles.front().profiles.size()) {
    for (const Cycle& cycle : cycles) add(cycle);
    length_ = typical([](const RankTotals& rank) { return rank.work() + rank.waiting; });
    steps_ = typical([](const RankTotals& rank) { return std::ssize(rank.work_in_steps); });
    usual_.work_in_steps.resize(steps_);
    for (RankTotals& rank : ranks_) rank.work_in_steps.resize(steps_);
    for (std::int64_t step = 0; step < steps_; ++step)
      usual_.work_in_steps[step] = typical([&](const RankTotals& rank) { return rank.work_in_steps[step]; });
    for (std::size_t phase = 0; phase < kPhases; ++phase)
      usual_.phases[phase] = typical([&](const RankTotals& rank) { return rank.phases[phase]; });
    usual_work_ = typical(&RankTotals::work);
    // The greater of two middle values, as that rank is the one that works less.
    usual_.waiting = -typical([](const RankTotals& rank) { return -rank.waiting; });
    usual_.idle = -typical([](const RankTotals& rank) { return -rank.idle; });

    summary_.title = fmt::format("PyTorch profile of {}: {}{}", counted(ranks_.size(), "rank"),
                                 has_steps() ? counted(steps_, "step") + " of " : "", a_step(length_));
    if (cycles.size() > 1) summary_.title += fmt::format(", in {} cycles that are joined end to end", cycles.size());
    const bool have_met = std::ranges::any_of(ranks_, [](const RankTotals& rank) { return rank.meetings > 0; });
    summary_.all_clear = have_met     ? "No rank holds the others up."
                         : is_alone() ? "This is the job's only rank, so it waits for no other."
                                      : "There is no telling who holds the job up, as no two ranks here communicate. "
                                        "Give the folder that has the traces of all ranks.";
    for (const RankTotals& rank : ranks_) {
      if (have_met) judge(rank);
    }
    if (have_met && summary_.findings.empty()) tell_uneven_work();
    judge_all();
    std::ranges::stable_sort(summary_.findings, std::greater(), &Summary::Finding::lost);
    tabulate();
  }

  Summary take() { return std::move(summary_); }

 private:
  void add(const Cycle& cycle) {
    std::map<const Call*, Nanos> all_in;  // on the caller's clock
    for (const Meeting& meeting : cycle.meetings) {
      const Meeting::Member last = cycle.last_to_enter(meeting);
      const std::size_t count = meeting.members.size() > 1 ? 1 : 0;
      ranks_[last.profile].last += count;
      has_messages_ = has_messages_ || !cycle.call(last).is_collective();
      for (const Meeting::Member member : meeting.members) {
        ranks_[member.profile].meetings += count;
        all_in[&cycle.call(member)] = cycle.aligned(last).from - cycle.offsets[member.profile];
      }
    }
    for (std::size_t i = 0; i < ranks_.size(); ++i) add(cycle.profiles[i], all_in, ranks_[i]);
  }

  static void add(const Profile& profile, const std::map<const Call*, Nanos>& all_in, RankTotals& rank) {
    const auto overlap = [](const Span& a, const Span& b) {
      return std::max<Nanos>(0, std::min(a.to, b.to) - std::max(a.from, b.from));
    };
    rank.profile = &profile;
    auto step = profile.steps.begin();
    rank.work_in_steps.push_back(0);
    for (const Turn& turn : turns_of(profile)) {
      for (;; ++step, rank.work_in_steps.push_back(0)) {
        if (turn.call == nullptr) rank.work_in_steps.back() += overlap(turn, *step);
        if (turn.to <= step->to) break;
      }
      if (turn.call == nullptr) {
        rank.phases[static_cast<std::size_t>(turn.phase)] += turn.length();
        for (auto gap = std::ranges::upper_bound(profile.device_idle, turn.from, {}, &Span::to);
             turn.phase != Phase::loader && gap != profile.device_idle.end() && gap->from < turn.to; ++gap)
          rank.starved += overlap(turn, *gap);
        continue;
      }
      const Span idle = turn.call->idle;
      rank.waiting += turn.length();
      rank.idle += overlap(turn, idle);
      if (const auto found = all_in.find(turn.call); found != all_in.end())
        rank.transfer += overlap(turn, {std::max(idle.from, found->second), idle.to});
    }
  }

  template <class Measure>
  std::int64_t typical(Measure measure) const {
    std::vector<std::int64_t> values(ranks_.size());
    std::ranges::transform(ranks_, values.begin(), measure);
    return lower_median(std::move(values));
  }
  bool is_alone() const {
    return ranks_.size() == 1 && ranks_[0].profile->world_size <= 1 && ranks_[0].profile->calls.empty();
  }
  bool has_steps() const { return ranks_[0].profile->steps[0].number != kUnknown; }
  std::string a_step(Nanos total) const { return format_duration(total / steps_); }
  std::string_view each_step() const { return has_steps() ? " a step" : ""; }

  void judge(const RankTotals& rank) {
    // A rank whose profile is merely longer has kept nobody waiting.
    const Nanos excess = std::min(rank.work() - usual_work_, usual_.waiting - rank.waiting);
    if (part_of(excess, length_) < kLateShare) return;
    const int number = rank.profile->rank;
    std::size_t phase = 0;
    for (std::size_t other = 0; other < kPhases; ++other) {
      if (rank.phases[other] - usual_.phases[other] > rank.phases[phase] - usual_.phases[phase]) phase = other;
    }
    std::int64_t late_steps = 0;
    for (std::int64_t step = 0; step < steps_; ++step)
      late_steps += rank.work_in_steps[step] - usual_.work_in_steps[step] >= excess / steps_ / 3 ? 1 : 0;
    if (late_steps == 1 && steps_ > 2) {
      summary_.notes.push_back(fmt::format("In one step alone, rank {} took {} longer than the others, mostly in {}.",
                                           number, format_duration(excess), kPhaseNames[phase]));
      return;
    }
    std::string text = fmt::format(
        "Rank {}{} holds the others up{}: it spends {}{} in {}, against their {}. It is the last to arrive in {} of {} "
        "{}, and they wait {} of the time for it.",
        number, rank.profile->host.empty() ? "" : " on " + rank.profile->host,
        late_steps < steps_ ? fmt::format(" in {} of {} steps", late_steps, steps_) : "", a_step(rank.phases[phase]),
        each_step(), kPhaseNames[phase], a_step(usual_.phases[phase]), rank.last, rank.meetings,
        has_messages_ ? "collectives and messages" : "collectives", format_percent(part_of(excess, length_)));
    if (usual_.idle < excess / 2) text += " Their GPUs compute during most of that wait, so a fix will gain less.";
    summary_.findings.push_back({"slow_worker",
                                 {{"rank", number}, {"op", std::string(kPhaseNames[phase])}},
                                 excess,
                                 text,
                                 advice_for(static_cast<Phase>(phase))});
  }

  // No rank stands out from the median if most are slow, or if they are slow in turn.
  void tell_uneven_work() {
    std::vector<Nanos> overruns(steps_);
    for (const RankTotals& rank : ranks_) {
      for (std::int64_t step = 0; step < steps_; ++step)
        overruns[step] = std::max(overruns[step], rank.work_in_steps[step] - usual_.work_in_steps[step]);
    }
    const Nanos one_step = steps_ > 2 ? std::ranges::max(overruns) : 0;
    const Nanos in_turn = std::min(std::reduce(overruns.begin(), overruns.end()), usual_.waiting);
    const RankTotals& quickest = *std::ranges::min_element(ranks_, {}, &RankTotals::work);
    const Nanos spare = std::min(usual_work_ - quickest.work(), quickest.waiting - usual_.waiting);
    const bool are_late_in_turn = part_of(in_turn - one_step, length_) >= kLateShare;
    if (!are_late_in_turn && part_of(spare, length_) < kCommonShare) return;
    summary_.all_clear = "The ranks wait for each other, and no one of them is to blame.";
    summary_.notes.push_back(
        are_late_in_turn
            ? fmt::format("Different ranks are late in different steps, and the others wait {} of the time "
                          "for them. Look for uneven batches, or pauses such as garbage collection.",
                          format_percent(part_of(in_turn, length_)))
            : fmt::format("Most ranks take longer than rank {}, which waits {} of the time for them. "
                          "Either it has less work, or they are all slow.",
                          quickest.profile->rank, format_percent(part_of(spare, length_))));
  }

  static const char* advice_for(Phase phase) {
    if (phase == Phase::loader) return "Check that rank's storage, its shard of the data and its loader's workers.";
    if (phase == Phase::other) return "Look at what that rank alone does between passes, such as loading or logging.";
    return "A profile does not say why. If that rank's inputs and layers are no larger than the others', check its "
           "machine for a throttled device or a rival for its cores.";
  }

  void judge_all() {
    if (const Nanos loading = usual_.phases[kLoader]; part_of(loading, length_) >= kLoaderShare) {
      summary_.findings.push_back({"slow_operator",
                                   {{"op", std::string(kPhaseNames[kLoader])}},
                                   loading,
                                   fmt::format("The data loader takes {} of a typical rank's time, or {}{}.",
                                               format_percent(part_of(loading, length_)), a_step(loading), each_step()),
                                   "Give the loader more workers or faster storage, or prepare the data beforehand."});
    }
    if (const Nanos starved = typical(&RankTotals::starved); part_of(starved, length_) >= kStarvedShare) {
      summary_.findings.push_back(
          {"slow_operator",
           {{"op", "host"}},
           starved,
           fmt::format("The host is the limit: the GPU has nothing to run for {} of a typical rank's time, or {}{}.",
                       format_percent(part_of(starved, length_)), a_step(starved), each_step()),
           "Launch fewer and larger kernels, with larger batches, torch.compile or CUDA graphs, and look for calls "
           "that "
           "wait for the GPU. Profiling slows the host, so compare the step's length without it."});
    }
    if (const double share = part_of(typical(&RankTotals::transfer), length_); share >= kCommonShare) {
      summary_.notes.push_back(fmt::format(
          "{} of the time goes to communication that every rank here has entered. That is the network's time{}.",
          format_percent(share),
          std::ssize(ranks_) < ranks_[0].profile->world_size ? ", or a wait for a rank that has no trace" : ""));
    }
  }

  void tabulate() {
    constexpr std::size_t kMostRows = 16;
    std::ranges::stable_sort(ranks_, std::greater(), &RankTotals::work);
    ranks_.resize(std::min(ranks_.size(), kMostRows));
    summary_.table.resize(ranks_.size() + 1);
    const auto column = [&](std::string_view heading, const auto& cell) {
      summary_.table[0].emplace_back(heading);
      for (std::size_t i = 0; i < ranks_.size(); ++i) summary_.table[i + 1].push_back(cell(ranks_[i]));
    };
    column("rank", [](const RankTotals& rank) { return std::to_string(rank.profile->rank); });
    for (std::size_t phase = 0; phase < kPhases; ++phase) {
      if (std::ranges::any_of(ranks_, [&](const RankTotals& rank) { return rank.phases[phase] > 0; }))
        column(kPhaseNames[phase], [&](const RankTotals& rank) { return a_step(rank.phases[phase]); });
    }
    if (std::ranges::any_of(ranks_, [](const RankTotals& rank) { return rank.starved > 0; }))
      column("of that, GPU idle", [&](const RankTotals& rank) { return a_step(rank.starved); });
    column("waiting", [&](const RankTotals& rank) { return a_step(rank.waiting); });
    column("arrives last", [](const RankTotals& rank) { return fmt::format("{} of {}", rank.last, rank.meetings); });
  }

  std::vector<RankTotals> ranks_;
  RankTotals usual_;  // the median of each measure
  Nanos length_ = 0, usual_work_ = 0;
  std::int64_t steps_ = 0;
  bool has_messages_ = false;
  Summary summary_;
};

}  // namespace

Summary summarize(const std::vector<Cycle>& cycles) { return RankSummary(cycles).take(); }

}  // namespace holdup::imports::torch
