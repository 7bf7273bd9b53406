#include "early/analyst.hpp"

#include <simdjson.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "analysis/cost.hpp"
#include "analysis/report/early_answer.hpp"
#include "assembler/asker.hpp"
#include "cluster/inability.hpp"

namespace holdup::early {
namespace {

template <class Step>
auto compute(cluster::Context& context, const cluster::Manifest& manifest, Step step) {
  auto guarded = [&crashes = context.crashes, stream = cluster::chore_of(manifest.stream, cluster::Chore::early_answer),
                  window = manifest.spec.window,
                  step = std::move(step)] { return cluster::attempt(crashes, stream, window, step); };
  return wire::offload(context.loop, wire::Lane::analysis, std::move(guarded), manifest.stream);
}

// It only decides whose work goes first, so a lead is enough.
bool looks_harmed(const std::string& report) {
  simdjson::dom::parser parser;
  const simdjson::dom::element root = parser.parse(report);
  const std::string_view kind = root["verdict"]["kind"], state = root["health"]["state"];
  const bool has_fault = kind != "none" && kind != "unknown" && !root["verdict"]["standing"].is_bool();
  return has_fault || state == "slower" || state == "stopped";
}

std::vector<cluster::Ask> requests_of(const analysis::Inquiry& inquiry, const Manifests& manifests) {
  std::vector<cluster::Ask> requests;
  for (const analysis::Question& question : inquiry.questions()) {
    const auto asked = manifests.find(window_of(question.slice));
    if (asked == manifests.end()) throw Error("it looks back to a window that has no manifest");
    requests.push_back(
        {{}, asked->second->slice(question.slice), manifests.rbegin()->second->spec.workers, question.bytes});
  }
  return requests;
}

wire::Task<std::optional<Result>> inquire(cluster::Context& context, wire::MemoryPool& memory, std::size_t bytes,
                                          Manifests manifests, Setting setting) {
  const cluster::Ref<cluster::Manifest> manifest = manifests.rbegin()->second;
  const wire::MemoryPool::Lease lease = co_await memory.take(bytes);
  const auto allowance = std::make_shared<analysis::Allowance>(lease.bytes());
  const auto inquiry = std::make_shared<analysis::Inquiry>(manifest->spec);
  const assembler::Asker::GiveUp in_the_way = [&memory] { return memory.has_waiters(); };
  assembler::Asker asker(context, manifest);
  while (!inquiry->questions().empty()) {
    std::vector<cluster::Ask> requests = requests_of(*inquiry, manifests);
    auto answers = co_await asker.ask_all(std::move(requests), in_the_way);
    if (!answers) co_return std::nullopt;
    for (const std::string& answer : *answers) {
      if (const std::optional<cluster::Unable> unable = cluster::unable_in(answer)) throw cluster::Unable{*unable};
    }
    auto accept = [inquiry, allowance, answers = std::move(*answers)] {
      allowance->spend([&] { inquiry->accept(answers); });
    };
    co_await compute(context, *manifest, std::move(accept));
  }
  auto write = [inquiry, manifest, setting = std::move(setting)] {
    Result result{inquiry->report(setting.previous())};
    result.looks_harmed = looks_harmed(result.report);
    result.answer =
        analysis::early_answer(result.report, manifest->spec, setting.stands_alone, setting.may_lack_members);
    if (setting.on_answer && !result.answer.empty()) setting.on_answer(result.answer);
    return result;
  };
  co_return co_await compute(context, *manifest, std::move(write));
}

}  // namespace

wire::Task<std::optional<Result>> analyse(cluster::Context& context, assembler::Gate& gate, Manifests manifests,
                                          Setting setting) {
  const cluster::Ref<cluster::Manifest> manifest = manifests.rbegin()->second;
  const std::size_t bytes = analysis::window_peak_bytes(manifest->workers(), gate.expected_answer_bytes(*manifest));
  if (!gate.memory().has_room_for(2 * bytes)) co_return std::nullopt;
  ++context.counters.windows_analysed_early;
  std::string failure;
  try {
    co_return co_await inquire(context, gate.memory(), bytes, std::move(manifests), std::move(setting));
  } catch (const cluster::Unable&) {
    failure = "it cannot be analysed";
  } catch (const std::exception& error) {
    failure = error.what();
  }
  spdlog::debug("window {} of job {:?} gets no early answer: {}", manifest->spec.window, manifest->spec.job, failure);
  co_return std::nullopt;
}

}  // namespace holdup::early
