// The events that reports set aside, as another launch's, in a bundle with no reports.
#include <fmt/format.h>

#include "api/bundles.hpp"
#include "api/pushed_stream.hpp"
#include "api/routes.hpp"
#include "traces/bundle.hpp"

namespace holdup::api {
namespace {

// The first window of the range that has such events, and has not aged out. Throws Refusal if it cannot tell.
std::optional<store::Published> next_set_aside(Backend& backend, const std::string& job, Windows range) {
  constexpr std::size_t kReportsAtOnce = 64;
  while (range.from <= range.to) {
    const std::vector<store::Published> reports = backend.reports().read(job, range.from, kReportsAtOnce);
    if (reports.empty()) break;
    for (const store::Published& report : reports) {
      if (report.window > range.to) break;
      std::optional<store::Published> aside = backend.set_aside_in(report);
      if (aside && known_coverage(backend, *aside, 0).whole) return aside;
    }
    range.from = reports.back().window + 1;
  }
  return std::nullopt;
}

void write_set_aside(Backend& backend, const std::string& job, Windows range, traces::ByteSink sink) {
  traces::BundleWriter writer(std::move(sink), "", nullptr);
  analysis::WindowSpec last{.generation = 0};
  for (; const auto aside = next_set_aside(backend, job, range); range.from = last.window + 1) {
    analysis::WindowSpec spec = backend.spec_of(*aside);
    if (!spec.is_elastic()) spec.workers = std::max(spec.workers, last.workers);
    spec.generation = last.generation + (spec.workers != last.workers ? 1 : 0);
    writer.add(
        spec, [&](SliceId slice) { return backend.load(*aside, slice, peer::Purpose::user); }, "");
    last = spec;
  }
  writer.finish();
}

}  // namespace

Response get_refused(const Call& call) {
  Backend& backend = call.services.backend;
  std::shared_ptr<void> slot = call.services.bundles.take();
  Windows range = call.asked_and_held();
  const auto first = next_set_aside(backend, call.job, range);
  if (!first) {
    throw Refusal(Code::not_found,
                  fmt::format("job '{}' had no second launch then, or its events have aged out", call.job));
  }
  range.from = first->window;
  const auto write = [&backend, job = call.job, range, slot](const traces::ByteSink& sink) {
    write_set_aside(backend, job, range, sink);
  };
  return {.type = "application/octet-stream",
          .stream = pushed_stream(write),
          .headers = {{"Holdup-Windows", fmt::format("{}-{}", range.from, range.to)}}};
}

}  // namespace holdup::api
