#include "assembler/shed_window.hpp"

namespace holdup::assembler {
namespace {

constexpr Nanos kShedListTimeout = 2 * kSecond;
// A fault needs two or three windows to be named, and that should take under 10 s. So a window that is this old makes
// way, for those that are sealed behind it.
constexpr WindowId kOldestAnalysed = 7;
constexpr std::ptrdiff_t kWindowsForAnAnswer = 3;

}  // namespace

int slices_to_shed(const cluster::Context& context, const cluster::Job& job, const cluster::Manifest& manifest) {
  const wire::Shed shed = cluster::shed_of(context.ledger(), manifest.stream);
  if (shed.slices == 0) return 0;
  const WindowId window = manifest.spec.window;
  const bool is_old = context.open_window() - window >= kOldestAnalysed;
  const bool followed =
      std::distance(job.manifests.upper_bound(window), job.manifests.end()) >= kWindowsForAnAnswer - 1;
  const auto overdue = context.overdue_through.find(manifest.stream);
  const bool is_overdue = overdue != context.overdue_through.end() && window <= overdue->second;
  return (is_old && followed) || is_overdue ? kSlicesPerWindow : shed.slices;
}

analysis::WindowSpec with_slices_shed(const cluster::Manifest& manifest, int slices, std::span<const Stock> stocks) {
  analysis::WindowSpec spec = manifest.spec;
  spec.shed = std::max(spec.shed, slices);
  std::map<WorkerId, analysis::ShedWorker> workers;
  for (const analysis::ShedWorker& each : std::exchange(spec.shed_workers, {}))
    workers[each.worker].dropped = each.dropped;
  for (int i = 0; i < spec.shed; ++i) {
    std::optional<WorkerId> last;
    for (const segment::Key& key : manifest.slice(first_slice(spec.window) + i).keys) {
      const Stock::Entry& entry = stocks[i].entries().at(key);
      analysis::ShedWorker& worker = workers[key.worker];
      worker.counted += entry.events;
      worker.ended = (std::exchange(last, key.worker) != key.worker || worker.ended) && entry.final;
    }
  }
  for (const auto& [worker, each] : workers)
    spec.shed_workers.push_back({worker, each.counted, each.dropped, each.ended});
  return spec;
}

wire::Task<std::optional<analysis::WindowSpec>> shed_sealed(cluster::Context& context,
                                                            cluster::Ref<cluster::Manifest> manifest, int slices) {
  const WindowId window = manifest->spec.window;
  const cluster::Ref<wire::Span> span = context.ledger().span_of(window);
  if (!span) co_return std::nullopt;
  std::optional<analysis::WindowSpec> spec;
  const auto enough = [&](const cluster::Replies<cluster::ListSegments>& replies) {
    if (spec) return true;
    std::vector<Stock> stocks;
    for (SliceId id = first_slice(window); id < first_slice(window) + std::max(slices, manifest->spec.shed); ++id) {
      const cluster::SliceManifest sealed = manifest->slice(id);
      Stock& stock = stocks.emplace_back(id, replies);
      stock.keep_only(sealed.keys);
      if (cluster::digest_of(stock.checksums()) != sealed.digest) return false;
    }
    spec = with_slices_shed(*manifest, slices, stocks);
    return true;
  };
  const cluster::ListSegments request{{}, manifest->stream, window};
  // The fence and repair may have put a segment's copies on any peers.
  const std::vector<wire::Address> anyone = context.roll.responsive_peers();
  const std::array rounds{span->peers_of(manifest->stream, window), std::set(anyone.begin(), anyone.end())};
  for (const std::set<wire::Address>& peers : rounds) {
    const auto replies =
        co_await cluster::canvass<cluster::ListSegments>(context, peers, request, kShedListTimeout, enough);
    if (enough(replies)) break;
  }
  co_return spec;
}

}  // namespace holdup::assembler
