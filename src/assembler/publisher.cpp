#include "assembler/publisher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "assembler/stock.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kRetryPause = 100 * kMillisecond;

}  // namespace

Publisher::Publisher(cluster::Context& context, Asker& asker, std::string job, cluster::Ref<cluster::Manifest> manifest)
    : context_(context),
      asker_(asker),
      name_(std::move(job)),
      manifest_(std::move(manifest)),
      window_(manifest_->spec.window),
      begun_at_(context.ledger().revision),
      inquiry_(std::make_shared<analysis::Inquiry>(manifest_->spec)) {}

const cluster::Job* Publisher::pending() const {
  const cluster::Job* job = context_.ledger().job(name_);
  if (!job || job->head >= window_ || !job->manifests.contains(window_)) return nullptr;
  // Its look-ups go to the earlier manifests, so it starts again if any of those has been salvaged.
  const bool replaced = std::any_of(job->manifests.begin(), job->manifests.upper_bound(window_),
                                    [&](const auto& entry) { return entry.second->revision > begun_at_; });
  return replaced ? nullptr : job;
}

wire::Task<> Publisher::run(Gate& gate) {
  const Gate::Pass pass = co_await gate.enter();
  while (pending() && !co_await analyse()) {
    co_await salvage();
    co_await wire::sleep(context_.loop, kRetryPause);
  }
  pass.set(true);
  const auto concerned = [&mirror = context_.mirror, name = name_] { return mirror.last_change().concerns(name); };
  while (const cluster::Job* job = pending()) {
    if (job->head == manifest_->previous && context_.mirror.fresh()) {
      co_await publish();
    } else {
      co_await context_.mirror.changed(kSecond, concerned);
    }
  }
}

wire::Task<bool> Publisher::analyse() {
  while (!inquiry_->questions().empty()) {
    const cluster::Job* job = pending();
    if (!job) co_return false;
    std::vector<cluster::Ask> requests;
    for (const analysis::Question& question : inquiry_->questions()) {
      reach_ = std::min(reach_, question.slice);
      const cluster::Manifest& manifest = *job->manifests.at(window_of(question.slice));
      requests.push_back({{}, manifest.slice(question.slice), manifest_->spec.workers, question.bytes});
    }
    auto answers = co_await asker_.ask_all(std::move(requests));
    if (!answers) co_return false;
    auto accept = [inquiry = inquiry_, answers = std::move(*answers)] { inquiry->accept(answers); };
    co_await wire::offload(context_.loop, wire::Lane::analysis, std::move(accept), manifest_->stream);
  }
  co_return true;
}

wire::Task<> Publisher::publish() {
  const cluster::Job& job = *pending();
  const auto previous = job.head == 0 ? nullptr : job.reports.at(job.head);
  ledger::Transaction transaction{
      {{cluster::keys::head(name_), job.head_revision}, {cluster::keys::manifest(name_, window_), manifest_->revision}},
      {{cluster::keys::head(name_), pack(window_)}}};
  const auto write = [inquiry = inquiry_, manifest = manifest_, previous, reach = reach_] {
    const std::string report = inquiry->report(previous ? previous->report() : "");
    return pack(store::Published{manifest->spec.job, manifest->spec.window, manifest->previous,
                                 store::Published::compress(report), pack<cluster::Manifest>(*manifest), reach});
  };
  std::string record = co_await wire::offload(context_.loop, wire::Lane::analysis, write, manifest_->stream);
  transaction.writes.push_back({cluster::keys::report(name_, window_), std::move(record)});
  if (pending() && co_await context_.mirror.commit(std::move(transaction))) ++context_.counters.reports_published;
}

wire::Task<> Publisher::salvage() {
  const cluster::Job* job = pending();
  const WindowId oldest = std::max(manifest_->spec.earliest, window_ - analysis::kHorizonWindows);
  const auto given_up = [&](const auto& peer) { return peer.second->given_up_through >= oldest; };
  const auto heard_or_given_up = [&](const auto& peer) {
    return given_up(peer) || peer.second->duty == cluster::Duty::removed || context_.roll.responsive(peer.first);
  };
  const auto& peers = context_.ledger().peers;
  if (!job || job->head != manifest_->previous || std::ranges::none_of(peers, given_up) ||
      !std::ranges::all_of(peers, heard_or_given_up)) {
    co_return;
  }
  const auto listings = co_await take_stock(context_, manifest_->stream, window_);
  job = pending();
  if (!listings || !job) co_return;

  cluster::Manifest salvaged = *manifest_;
  salvaged.spec.earliest = window_;
  salvaged.spec.given_up = true;
  std::array<cluster::Checksums, kSlicesPerWindow> checksums;
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    Stock stock(first_slice(window_) + i, *listings);
    stock.keep_only(manifest_->slice(first_slice(window_) + i).keys);
    checksums[i] = stock.checksums();
  }
  salvaged.set_segments(checksums);
  spdlog::warn("window {} goes on without the peers that were given up", window_);
  ledger::Transaction transaction{{{cluster::keys::head(name_), job->head_revision},
                                   {cluster::keys::manifest(name_, window_), manifest_->revision}},
                                  {{cluster::keys::manifest(name_, window_), pack(salvaged)}}};
  co_await context_.mirror.commit(std::move(transaction));
}

}  // namespace holdup::assembler
