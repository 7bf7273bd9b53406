#include "cli/download.hpp"

#include <fmt/core.h>

#include <thread>

#include "api/words.hpp"
#include "cli/progress.hpp"
#include "cli/terminal.hpp"
#include "cli/time_range.hpp"
#include "traces/bundle.hpp"

namespace holdup::cli {
namespace {

using namespace std::chrono_literals;

// Patience doubles each time that no peer gets any further, in case all of them are only slow.
constexpr api::Client::Patience kFirstSilence = 2s;
constexpr std::chrono::milliseconds kGiveUpAfter = 30s, kPauseBetweenRounds = 500ms;
constexpr int kMostRestarts = 2;

std::string show_query(const std::optional<Shown>& shown) {
  if (!shown) return "";
  return fmt::format("show={}&", shown->workers.empty() ? "all" : shown->workers);
}

class Download {
 public:
  Download(std::string path, api::Windows asked, traces::ScratchFile& file, std::optional<Shown> shown)
      : path_(std::move(path) + show_query(shown)),
        ranged_(asked.from > 0),
        asked_(asked),
        file_(file),
        shown_(std::move(shown)) {}

  api::Windows run(Cluster& cluster) {
    auto moved_at = std::chrono::steady_clock::now();
    for (api::Client::Patience patience = kFirstSilence;;) {
      const std::uint64_t reached = scanner_.mark().offset;
      try {
        cluster.with_peer([&](const api::Client& peer) { fetch(peer, patience); });
        return served_;
      } catch (const api::Refusal& refusal) {
        const bool begun = scanner_.mark().offset > 0;
        if (refusal.code != api::Code::gone || (!begun && restarts_ == 0)) throw;
        if (!begun || ++restarts_ > kMostRestarts) throw overtaken();
        start_again();
      } catch (const api::Unreachable&) {
        tried_all_ = true;
        const bool moved = scanner_.mark().offset > reached;
        if (moved) moved_at = std::chrono::steady_clock::now();
        if (std::chrono::steady_clock::now() - moved_at > kGiveUpAfter) throw;
        patience = moved ? kFirstSilence : std::min(2 * patience, kGiveUpAfter);
        std::this_thread::sleep_for(kPauseBetweenRounds);
      }
    }
  }

 private:
  static Error overtaken() {
    return Error(
        "the events aged out faster than they could be fetched, or are out of reach; peers keep them only if "
        "--segment-bytes is twice the size of the export with the ten seconds before it, and has room for twelve more");
  }

  // What is left of the range may be in a pin. Of all that the cluster has, the oldest is given up for a head start.
  void start_again() {
    // A range that ends now must not grow meanwhile: the store had no room even for the first.
    if (ranged_) asked_.to = std::min(asked_.to, served_.to);
    if (asked_.from == 0 || restarts_ > 1) {
      asked_.from = std::max(asked_.from, std::min(served_.from + analysis::kHorizonWindows, served_.to));
    }
    scanner_ = {};
  }

  void fetch(const api::Client& peer, api::Client::Patience patience) {
    const traces::BundleMark mark = scanner_.mark();
    const std::string query = mark.offset == 0 ? range_query(asked_) + (tried_all_ ? "&partial=1" : "")
                                               : fmt::format("{}&resume={}-{}-{}", range_query(served_), mark.offset,
                                                             mark.slice, mark.checksum);
    const auto begin = [&](const api::Client::Headers& headers) {
      const std::string& windows = headers.at("holdup-windows");
      served_ = {std::stoll(windows), std::stoll(windows.substr(windows.find('-') + 1))};
      scanner_ = traces::BundleScanner(headers.contains("holdup-resumed") ? mark : traces::BundleMark{});
      write_out();
      file_.truncate(scanner_.mark().offset);
      if (shown_) shown_->limit.forget_from(scanner_.mark().slice);
    };
    const auto count = [&](const segment::Header& segment) {
      if (shown_) shown_->limit.count(segment);
    };
    const auto take = [&](std::string_view bytes) {
      if (!scanner_.scan(bytes, count)) {
        scanner_ = {};
        throw api::Unreachable("its bundle does not follow from what had been fetched");
      }
      if (unwritten_.append(bytes).size() >= traces::kSinkBytes) write_out();
      return true;
    };
    peer.stream(path_ + query, patience, take, begin);
    // A proxy that speaks HTTP/1.0 to the peer ends a broken answer as if it were whole.
    if (!scanner_.ended()) throw api::Unreachable("its answer broke off");
    write_out();
  }

  void write_out() {
    const traces::ScratchFile::Extent part = file_.append(unwritten_);
    unwritten_.clear();
    progress_.show("fetched " + format_bytes(part.offset + part.size), 0);
  }

  const std::string path_;
  const bool ranged_;
  api::Windows asked_, served_;
  traces::ScratchFile& file_;
  std::optional<Shown> shown_;
  std::string unwritten_;  // a response comes a few kilobytes at a time
  traces::BundleScanner scanner_;
  Progress progress_;
  int restarts_ = 0;
  bool tried_all_ = false;  // so a pin that has a part of the range is better than nothing
};

}  // namespace

api::Windows download_bundle(Cluster& cluster, const std::string& job, api::Windows asked, traces::ScratchFile& file,
                             const std::string& resource, std::optional<Shown> shown) {
  return Download(api::job_path(job, resource), asked, file, std::move(shown)).run(cluster);
}

}  // namespace holdup::cli
