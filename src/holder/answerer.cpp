#include "holder/answerer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "analysis/cost.hpp"
#include "base/limits.hpp"
#include "cluster/asking_order.hpp"
#include "cluster/inability.hpp"

namespace holdup::holder {
namespace {

constexpr Nanos kReviewEvery = 100 * kMillisecond;
// Of one job: one for each of the lane's threads, and one that is being read. The lane keeps no order but that of
// arrival.
constexpr std::size_t kSurveysAtOnce = 5;
// A longer wait is told as this, so that it is forgotten as soon.
constexpr Nanos kLongestWait = 4 * kSecond;
// Paths that hop at every step would need thousands of pulls, so the one after this many gathers the whole slice.
constexpr int kMostPulls = 12;

SliceCache::Id id_of(const cluster::Ask& request) {
  return {request.slice.stream, request.slice.slice, request.slice.digest, request.workers};
}

bool is_survey(const cluster::Ask& request, const SliceCache::Entry* entry) {
  static const std::string kFirst = analysis::first_question();
  return entry == nullptr || !entry->slice || request.question == kFirst;
}

// Its window's analysis is about to start again without it. A later window's may still look into it.
bool is_shed(const cluster::LedgerState& ledger, const cluster::Ask& request) {
  const SliceId place = request.slice.slice - first_slice(request.window);
  return place >= 0 && place < cluster::shed_of(ledger, request.slice.stream).slices;
}

}  // namespace

Answerer::Answerer(cluster::Context& context, Exchange& exchange)
    : context_(context),
      exchange_(exchange),
      cache_(context),
      layouts_(context),
      canvasser_(context, cache_, [this](cluster::Ask request) { return answer(std::move(request)); }) {
  context.router.on<cluster::Ask>([this](cluster::Ask request) { return answer(std::move(request)); });
  scope_.spawn(review_periodically());
}

wire::Task<cluster::Ask::Reply> Answerer::answer(cluster::Ask request) {
  std::shared_ptr<const Layout> layout;
  if (!request.is_part && cluster::is_split(context_, request.slice)) {
    layout = co_await layouts_.find(request.slice);
    if (layout && analysis::Canvass::can_answer(request.question)) {
      std::optional<std::string> canvassed = co_await canvasser_.answer(request, layout);
      if (canvassed) co_return cluster::Ask::Reply{std::move(*canvassed)};
    }
  } else if (request.only_if_held && !knows(request) && !exchange_.holds_most(request.slice)) {
    throw Error("this peer lacks much of the slice");
  }
  const Id id = id_of(request);
  const SliceCache::Entry* entry = cache_.find(id);
  std::size_t peak_bytes = entry != nullptr ? entry->peak_bytes : 0;
  if (peak_bytes == 0) {
    const std::uint64_t events = layout ? 0 : exchange_.likely_events(request.slice);
    const analysis::Load load{.segments = layout ? 0 : request.slice.keys.size(),
                              .events = events,
                              .bytes = events * cluster::kUsualEventBytes};
    peak_bytes = analysis::slice_peak_bytes(request.workers, load);
  }
  queue_.push_back({std::move(request), id, peak_bytes, context_.loop.now(), std::move(layout)});
  const wire::Promise<Outcome> settled = queue_.back().outcome;
  dispatch(!cache_.is_small(peak_bytes));
  Outcome outcome = co_await settled;
  if (!outcome) throw Error(outcome.failure);
  co_return std::move(*outcome);
}

bool Answerer::knows(const cluster::Ask& request) const {
  return cache_.find(id_of(request)) != nullptr || std::ranges::count(queue_, id_of(request), &Question::id) > 0;
}

// Work that has nothing to wait for ends inside the round that started it, and must not settle that round's questions.
void Answerer::dispatch(bool with_large) {
  next_round_ = with_large || next_round_.value_or(false);
  if (std::exchange(dispatching_, true)) return;
  while (next_round_) start_waiting(*std::exchange(next_round_, std::nullopt));
  dispatching_ = false;
}

void Answerer::start_waiting(bool with_large) {
  std::vector<Queue::iterator> waiting;
  for (auto question = queue_.begin(); question != queue_.end(); ++question) {
    const SliceCache::Entry* entry = cache_.find(question->id);
    if (entry != nullptr && entry->slice) question->peak_bytes = entry->peak_bytes;
    if (question->started || !(with_large || cache_.is_small(question->peak_bytes))) continue;
    const cluster::Ask& request = question->request;
    if (request.window != 0) question->turn = cache_.turn(request.slice.stream, request.window).value_or(0);
    if (SliceCache::is_past_backlog(question->turn)) question->turn = 0;
    waiting.push_back(question);
  }
  std::ranges::stable_sort(waiting, {}, [](Queue::iterator question) { return question->turn; });

  std::array<bool, 2> short_of_memory{};  // for large slices, and for small ones
  for (const Queue::iterator question : waiting) {
    if (settle_at_once(question)) continue;
    const SliceCache::Entry* known = cache_.find(question->id);
    const auto surveys = surveys_.find(question->request.slice.stream);
    const bool crowded = surveys != surveys_.end() && surveys->second.size() >= kSurveysAtOnce;
    if ((known != nullptr && known->busy) || (crowded && is_survey(question->request, known))) continue;
    bool& earlier_waits = short_of_memory[cache_.is_small(question->peak_bytes) ? 1 : 0];
    if (earlier_waits) continue;
    const Nanos waited = context_.loop.now() - question->asked_at;
    if (SliceCache::Entry* entry = cache_.begin({question->id, question->peak_bytes, question->turn, waited})) {
      scope_.spawn(work_on(question, *entry));
      // If that step is over already, the question comes first again, or a later one could push its slice out.
      if (next_round_) return dispatch(with_large);
    } else {
      earlier_waits = true;
    }
  }
}

bool Answerer::settle_at_once(Queue::iterator question) {
  Outcome outcome;
  const SliceCache::Entry* entry = cache_.find(question->id);
  if (entry != nullptr && entry->answers.contains(question->request.question)) {
    outcome.emplace(entry->answers.at(question->request.question));
  } else if (question->turn < 0) {
    outcome.failure = "the window has been published";
  } else if (is_shed(context_.ledger(), question->request)) {
    outcome.failure = "the slice has been shed";
  } else if (context_.loop.now() - question->asked_at > cluster::Ask::kTimeout) {
    outcome.failure = "its turn did not come in time";
  } else {
    return false;
  }
  settle(question, std::move(outcome));
  return true;
}

void Answerer::settle(Queue::iterator question, Outcome outcome) {
  context_.loop.post(
      [promise = question->outcome, outcome = std::move(outcome)]() mutable { promise.set(std::move(outcome)); });
  queue_.erase(question);
}

// Takes the question one step on. Only once its slice is loaded is it known how much memory the answer takes.
wire::Task<> Answerer::work_on(Queue::iterator question, SliceCache::Entry& entry) {
  const Id id = question->id;
  const StreamId stream = question->request.slice.stream;
  const bool survey = is_survey(question->request, &entry), loading = !entry.slice;
  const Nanos begun_at = awake_for_;
  question->started = true;
  if (survey) surveys_[stream].insert(begun_at);
  const auto pulling = question->lacking.empty() ? pulls_.end() : pulls_.insert(begun_at);
  try {
    if (loading || !question->lacking.empty()) {
      wire::Task<> fetching = loading ? load(*question, entry) : pull(*question, entry);
      co_await fetching;
      entry.peak_bytes = std::max(entry.peak_bytes, question->least_bytes);
      question->started = false;
    } else {
      co_await put(question->request, entry);
      settle_at_once(question);
    }
  } catch (const analysis::Lacking& lacking) {
    plan_pull(*question, entry, lacking.workers);
  } catch (const analysis::Outgrown&) {
    allow_more(*question, entry);
  } catch (const std::exception& error) {
    settle(question, {std::nullopt, error.what()});
  }
  if (pulling != pulls_.end()) pulls_.erase(pulling);
  if (survey) {
    std::multiset<Nanos>& begun = surveys_.at(stream);
    begun.erase(begun.find(begun_at));
    if (begun.empty()) surveys_.erase(stream);
  }
  const bool large = !entry.small || !cache_.is_small(entry.peak_bytes);
  cache_.end(id);
  dispatch(large);
}

wire::Task<> Answerer::load(const Question& question, SliceCache::Entry& entry) {
  const cluster::Ask& request = question.request;
  std::vector<Blob> segments;
  if (!question.layout) segments = co_await exchange_.load(request.slice);
  if (!request.is_part) ++context_.counters.slices_loaded;
  entry.layout = question.layout;
  entry.load = analysis::load_of(segments);
  entry.peak_bytes = analysis::slice_peak_bytes(request.workers, entry.load);
  entry.slice = std::make_shared<analysis::Slice>(request.slice.slice, request.workers, std::move(segments));
  if (entry.layout) entry.slice->expect(entry.layout->workers());
}

// The question waits for the memory that it will need with those segments.
void Answerer::plan_pull(Question& question, SliceCache::Entry& entry, std::vector<WorkerId> lacking) {
  std::ranges::sort(lacking);
  lacking.erase(std::unique(lacking.begin(), lacking.end()), lacking.end());
  std::vector<WorkerId> rest = entry.slice->expected();
  const bool gathers = question.pulls++ >= kMostPulls || 2 * lacking.size() >= rest.size();
  question.lacking = std::move(gathers ? rest : lacking);
  question.started = false;
  analysis::Load load = entry.load;
  for (const segment::Header& header : entry.layout->segments_of(question.lacking)) {
    ++load.segments;
    load.events += header.events;
    load.bytes += header.events * cluster::kUsualEventBytes;
  }
  entry.peak_bytes = analysis::slice_peak_bytes(question.request.workers, load);
}

wire::Task<> Answerer::pull(Question& question, SliceCache::Entry& entry) {
  const cluster::SliceManifest& whole = question.request.slice;
  std::vector<WorkerId> workers;  // another question may have pulled some meanwhile
  std::ranges::set_intersection(std::exchange(question.lacking, {}), entry.slice->expected(),
                                std::back_inserter(workers));
  if (workers.empty()) co_return;
  cluster::SliceManifest wanted = cluster::manifest_of(whole.stream, whole.slice, entry.layout->segments_of(workers));
  std::vector<Blob> segments = co_await exchange_.load(std::move(wanted));
  ++context_.counters.pulls;
  entry.load = analysis::load_of(segments, entry.load);
  entry.peak_bytes = analysis::slice_peak_bytes(question.request.workers, entry.load);
  entry.slice->add(std::move(segments));
}

wire::Task<> Answerer::put(const cluster::Ask& request, SliceCache::Entry& entry) {
  const bool survey = is_survey(request, &entry);
  const bool census = request.question == analysis::census_question();
  const bool counting = census || request.question == analysis::head_count_question();
  const auto work = [&crashes = context_.crashes, slice = entry.slice, question = request.question, census, counting,
                     bytes = entry.allowance, stream = request.slice.stream, window = window_of(request.slice.slice)] {
    const auto step = [&] { return slice->answer(question); };
    if (census) return cluster::attempt(crashes, cluster::census_of(stream), window, step);
    if (counting) return cluster::attempt(crashes, cluster::chore_of(stream, cluster::Chore::head_count), window, step);
    const auto within_allowance = [&] { return analysis::Allowance(bytes).spend(step); };
    return cluster::attempt(crashes, stream, window, within_allowance);
  };
  std::string answer;
  try {
    if (!counting && entry.peak_bytes > context_.memory.slices) throw cluster::Unable{analysis::Unanalysed::too_large};
    const wire::Lane lane = survey ? wire::Lane::survey : wire::Lane::analysis;
    answer = co_await wire::offload(context_.loop, lane, work, request.slice.stream);
    if (answer.size() > kMaxFrameBytes / 2) throw cluster::Unable{analysis::Unanalysed::too_large};
  } catch (const cluster::Unable& unable) {
    answer = cluster::to_answer(unable);
  }
  entry.answers.emplace(request.question, std::move(answer));
}

void Answerer::allow_more(Question& question, SliceCache::Entry& entry) {
  question.started = false;
  const std::size_t most = context_.memory.slices;
  spdlog::info("slice {} needs over the {} MiB that it was given", question.request.slice.slice,
               entry.peak_bytes / kMiB);
  if (entry.peak_bytes >= most) {
    entry.answers.emplace(question.request.question, cluster::to_answer({analysis::Unanalysed::too_large}));
  } else {
    entry.peak_bytes = question.least_bytes = std::min(2 * entry.peak_bytes + analysis::Allowance::kSlackBytes, most);
  }
}

wire::Task<> Answerer::review_periodically() {
  for (;;) {
    const Nanos slept_at = context_.loop.now();
    co_await wire::sleep(context_.loop, kReviewEvery);
    awake_for_ += std::min(context_.loop.now() - slept_at, 2 * kReviewEvery);
    cache_.sweep();
    layouts_.sweep();
    dispatch(true);
    Nanos& wait = context_.roll.own_health().decoding_wait;
    wait -= wait * kReviewEvery / cluster::kSymptomMemory;
    for (const auto& [stream, begun] : surveys_) {
      wait = std::clamp(awake_for_ - *begun.begin(), wait, kLongestWait);
    }
    if (!pulls_.empty()) wait = std::clamp(awake_for_ - *pulls_.begin(), wait, kLongestWait);
  }
}

}  // namespace holdup::holder
