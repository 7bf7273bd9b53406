#include "early/recorded_job.hpp"

#include <unistd.h>

#include "accuracy/product.hpp"
#include "traces/bundle.hpp"
#include "traces/playback.hpp"

namespace holdup::early_accuracy {

RecordedJob::RecordedJob(const accuracy::Trial& trial, std::size_t most_windows) {
  traces::Trace trace;
  accuracy::record(trial, trace);
  traces::Pool pool(1);
  traces::ScratchFile bundle;
  traces::write_bundle(trace, "job", pool, [&](std::string_view bytes) { bundle.append(bytes); });
  const int descriptor = bundle.duplicate();
  ::lseek(descriptor, 0, SEEK_SET);
  traces::Input input(descriptor, "bundle");
  traces::BundleReader reader(input);
  for (auto window = reader.next(); window && specs_.size() < most_windows; window = reader.next()) {
    const analysis::SealedWindow& sealed = window->sealed;
    if (!specs_.empty() && sealed.spec.generation != specs_.front().generation) break;
    specs_.push_back(sealed.spec);
    for (int i = 0; i < kSlicesPerWindow; ++i) segments_[first_slice(sealed.spec.window) + i] = sealed.slices[i];
  }
}

Workers RecordedJob::held_back(WindowId window, const Delay& delay) {
  Workers held;
  for (SliceId slice = std::max(delay.from, first_slice(window)); slice < first_slice(window + 1); ++slice) {
    for (const Blob& bytes : segments_[slice]) {
      const WorkerId worker = segment::peek(bytes.view()).key.worker;
      if (delay.workers.contains(worker)) held.insert(worker);
    }
  }
  return held;
}

const std::string& RecordedJob::answer(const analysis::Question& question, const Delay& delay) {
  const bool is_partial = question.slice >= delay.from && !delay.workers.empty();
  if (is_partial && std::exchange(lacking_, delay.workers) != delay.workers) partial_.clear();
  Answered& known = (is_partial ? partial_ : whole_)[question.slice];
  if (!known.slice) {
    std::vector<Blob> arrived = segments_[question.slice];
    std::erase_if(arrived, [&](const Blob& bytes) {
      return is_partial && delay.workers.contains(segment::peek(bytes.view()).key.worker);
    });
    known.slice = std::make_unique<analysis::Slice>(question.slice, specs_.front().workers, std::move(arrived));
  }
  const auto [entry, is_new] = known.answers.try_emplace(question.bytes);
  if (is_new) entry->second = known.slice->answer(question.bytes);
  return entry->second;
}

std::string RecordedJob::report(const analysis::WindowSpec& spec, const std::string& previous, const Delay& delay) {
  analysis::Inquiry inquiry(spec);
  while (!inquiry.questions().empty()) {
    std::vector<std::string> answers;
    for (const analysis::Question& question : inquiry.questions()) answers.push_back(answer(question, delay));
    inquiry.accept(answers);
  }
  return inquiry.report(previous);
}

}  // namespace holdup::early_accuracy
