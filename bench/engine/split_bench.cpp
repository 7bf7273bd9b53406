// What a split job's analysis moves between peers. It analyses one window of the virtual job, in which worker 7 is a
// straggler, with each slice divided into parts. It exits with 1 unless the report is that of whole slices.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "analysis/split_slice.hpp"
#include "recording.hpp"

namespace holdup {
namespace {

int bench(int argc, char** argv) {
  synth::Settings settings{.workers = 16'384, .rate = 20'000};
  synth::Scenario scenario{.start = window_start(kFirst), .seed = static_cast<std::uint64_t>(std::time(nullptr))};
  std::size_t parts = 24;
  CLI::App app("Counts the traffic and the round trips of a split job's analysis");
  app.add_option("--workers", settings.workers)->check(CLI::Range(8, 16'384));
  app.add_option("--rate", settings.rate, "Events a second from each worker");
  app.add_option("--seed", scenario.seed);
  app.add_option("--shape", scenario.shape)->transform(CLI::CheckedTransformer(synth::kShapes));
  app.add_option("--parts", parts, "One for each peer")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  settings.faults.all.push_back({.worker = 7, .factor = 3});
  Recording recording = record(settings, scenario, kFirst + 1);

  const analysis::WindowSpec spec{"bench", 1, settings.workers, kFirst, kFirst};
  std::map<SliceId, analysis::SplitSlice> slices;
  analysis::Inquiry inquiry(spec);
  std::size_t segment_bytes = 0, canvassed_bytes = 0, pulled_bytes = 0, answer_bytes = 0;
  int pulls_in_turn = 0, most_pulls = 0;
  while (!inquiry.questions().empty()) {
    std::vector<std::string> answers;
    int pulls = 0;
    for (const auto& [id, question] : inquiry.questions()) {
      analysis::SplitSlice& slice =
          slices.try_emplace(id, id, spec.workers, recording[id], parts, analysis::Matching::by_size).first->second;
      answer_bytes += answers.emplace_back(slice.answer(question)).size();
      pulls = std::max(pulls, std::exchange(slice.pulls, 0));
    }
    pulls_in_turn += pulls;
    most_pulls = std::max(most_pulls, pulls);
    inquiry.accept(answers);
  }
  for (const auto& [id, slice] : slices) {
    for (const Blob& blob : recording[id]) segment_bytes += blob.size();
    canvassed_bytes += slice.canvassed_bytes;
    pulled_bytes += slice.pulled_bytes;
  }
  fmt::print("seed {}: {} MiB of segments; {} to and from parts, {} pulled and {} of answers; ", scenario.seed,
             segment_bytes / kMiB, canvassed_bytes / kMiB, pulled_bytes / kMiB, answer_bytes / kMiB);
  fmt::print("{} pulls in turn, and at most {} for a question\n", pulls_in_turn, most_pulls);
  const auto whole =
      analyse(recording, spec, kFirst + 1, analysis::Matching::by_size, [](std::string_view /*step*/) {});
  return inquiry.report("") == whole.front() ? 0 : 1;
}

}  // namespace
}  // namespace holdup

int main(int argc, char** argv) try { return holdup::bench(argc, argv); } catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
