#include "traces/analyzer.hpp"

#include <ranges>
#include <set>

#include "analysis/cost.hpp"
#include "base/limits.hpp"
#include "segment/segment.hpp"

namespace holdup::traces {
namespace {

// A sealed slice is the union of what its holders took, and it has up to five.
constexpr std::uint64_t kMaxSealedEvents = 5 * kMaxSliceEvents;
// Windows are gathered until there is one for each thread, or until their segments take this much.
constexpr std::size_t kBatchBytes = 64 * kMiB;
// Or until the tables with a row for each worker, which even an empty slice has, would take this much.
constexpr std::size_t kBatchTableBytes = 384 * kMiB;
// Decoded slices of the horizon are kept up to the first size, and up to the second as far back as the last windows
// asked. The older ones are loaded and decoded again if need be.
constexpr std::size_t kDecodedBytes = 4 * kMiB, kWantedDecodedBytes = 16 * kMiB;

std::uint32_t count_workers(const analysis::SealedWindow& window) {
  if (!window.spec.is_elastic()) return window.spec.workers;
  std::set<WorkerId> numbers(window.spec.silent.begin(), window.spec.silent.end());
  for (const analysis::ShedWorker& each : window.spec.shed_workers) numbers.insert(each.worker);
  for (const std::vector<Blob>& segments : window.slices) {
    for (const Blob& segment : segments) numbers.insert(segment::peek(segment.view()).key.worker);
  }
  if (numbers.size() <= kMaxWorkers) return numbers.size();
  throw Error("window " + std::to_string(window.spec.window) + " has more than the limit of " +
              std::to_string(kMaxWorkers) + " workers");
}

}  // namespace

void check_window(const analysis::WindowSpec& spec, const analysis::WindowSpec* previous) {
  const auto is_stray = [&](const analysis::ShedWorker& each) {
    return each.worker >= (spec.is_elastic() ? kWorkerNumbers : spec.workers);
  };
  if (spec.shed < 0 || spec.shed > kSlicesPerWindow || std::ranges::any_of(spec.shed_workers, is_stray) ||
      spec.workers > kMaxWorkers || spec.job.size() > kMaxNameBytes || spec.version.size() > kMaxVersionBytes ||
      spec.unanalysed > analysis::Unanalysed::overload || spec.earliest < 0 || spec.earliest > spec.window ||
      spec.window >= window_at(std::numeric_limits<Nanos>::max() / 2)) {
    throw Error("a window's description is out of range");
  }
  if (previous != nullptr &&
      std::tie(spec.generation, spec.window) <= std::tie(previous->generation, previous->window)) {
    throw Error("the windows are out of order");
  }
}

Analyzer::Analyzer(Pool& pool, ReportSink sink, std::string previous, Loader horizon)
    : pool_(pool), sink_(std::move(sink)), previous_(std::move(previous)), horizon_(std::move(horizon)) {}

void Analyzer::add(analysis::SealedWindow window, const Loader& reload) {
  if (!held_.empty() && window.spec.generation != last_.generation) {
    flush();
    held_.clear();
    horizon_ = {};
  }
  last_ = window.spec;
  const std::uint32_t workers = count_workers(window);
  SliceId id = first_slice(window.spec.window);
  for (std::vector<Blob>& segments : window.slices) {
    for (const Blob& segment : segments) pending_bytes_ += segment.size();
    held_[id++] = {std::move(segments), reload, nullptr};
  }
  inquiries_.push_back(std::make_unique<analysis::Inquiry>(window.spec));
  const std::size_t table_bytes = inquiries_.size() * kSlicesPerWindow * analysis::slice_peak_bytes(workers, {});
  if (table_bytes >= kBatchTableBytes) return flush();
  if (inquiries_.size() >= pool_.threads() || pending_bytes_ >= kBatchBytes) analyse_batch();
}

void Analyzer::flush() {
  analyse_batch();
  write_reports();
  give_reports();
}

// Each report needs the one before, so one thread writes a batch's while the others begin on the next batch.
void Analyzer::analyse_batch() {
  const SliceId first = first_slice(last_.window + 1 - std::ssize(inquiries_));
  oldest_asked_ = first;
  while (ask_round()) {
  }
  answered_ = std::exchange(inquiries_, {});
  if (pool_.threads() == 1) write_reports();
  give_reports();
  pending_bytes_ = 0;
  forget(first - oldest_asked_);
}

void Analyzer::write_reports() {
  for (const auto& inquiry : std::exchange(answered_, {})) reports_.push_back(previous_ = inquiry->report(previous_));
}

void Analyzer::give_reports() {
  for (const std::string& report : std::exchange(reports_, {})) sink_(report);
}

// Answers the current questions of every inquiry. Returns false if there were none.
bool Analyzer::ask_round() {
  struct Asked {
    analysis::Slice* slice;
    const std::string* question;
    std::string* answer;
  };
  std::vector<Asked> round;
  std::vector<std::vector<std::string>> answers(inquiries_.size());
  for (std::size_t i = 0; i < inquiries_.size(); ++i) {
    const std::vector<analysis::Question>& questions = inquiries_[i]->questions();
    answers[i].resize(questions.size());
    for (std::size_t q = 0; q < questions.size(); ++q) {
      round.push_back({&slice(questions[q].slice), &questions[q].bytes, &answers[i][q]});
    }
  }
  pool_.for_each(round.size() + 1, [&](std::size_t turn) {
    if (turn == 0) return write_reports();
    const Asked& asked = round[turn - 1];
    *asked.answer = asked.slice->answer(*asked.question);
  });
  pool_.for_each(inquiries_.size(), [&](std::size_t i) {
    if (!answers[i].empty()) inquiries_[i]->accept(answers[i]);
  });
  return !round.empty();
}

analysis::Slice& Analyzer::slice(SliceId id) {
  oldest_asked_ = std::min(oldest_asked_, id);
  if (horizon_ && !held_.contains(id)) held_[id].load = horizon_;
  Held& held = held_[id];
  if (held.slice) return *held.slice;
  if (held.load && held.segments.empty()) held.segments = held.load(id);
  std::uint64_t events = 0;
  for (const Blob& bytes : held.segments) events += segment::decoded_events(bytes.view());
  if (events > kMaxSealedEvents) {
    throw Error("100 ms of window " + std::to_string(window_of(id)) + " hold more than the limit of " +
                std::to_string(kMaxSealedEvents) + " events");
  }
  held.slice = std::make_unique<analysis::Slice>(id, last_.workers, held.segments);
  return *held.slice;
}

void Analyzer::forget(SliceId reach) {
  held_.erase(held_.begin(), held_.lower_bound(first_slice(last_.window + 1 - analysis::kHorizonWindows)));
  std::size_t bytes = 0;
  for (auto& [id, held] : held_ | std::views::reverse) {
    const bool wanted = id >= first_slice(last_.window + 1) - reach;
    if (bytes > (wanted ? kWantedDecodedBytes : kDecodedBytes)) held.slice.reset();
    if (held.load) held.segments = {};
    if (held.slice) bytes += held.slice->memory_bytes();
  }
}

}  // namespace holdup::traces
