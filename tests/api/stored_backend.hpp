#pragma once

#include <atomic>
#include <functional>
#include <limits>
#include <mutex>

#include "api/backend.hpp"
#include "segment/segment.hpp"

namespace holdup::test {

// A peer with a real report store and no cluster. Its windows hold no events unless a test gives some, and can be made
// to age out.
class StoredBackend : public api::Backend {
 public:
  explicit StoredBackend(const std::filesystem::path& directory, store::ReportStore::Retention retention = {})
      : disk_(store::open_disk(directory)), reports_(*disk_, retention) {}

  peer::Status status() override {
    const std::scoped_lock lock(mutex_);
    return status_;
  }
  store::ReportStore& reports() override { return reports_; }
  std::string early_answer(const std::string& job, WindowId after) override { return early_answer_of(job, after); }
  analysis::WindowSpec spec_of(const store::Published& report) override {
    analysis::WindowSpec spec{.job = report.job, .workers = 1, .window = report.window};
    spec.given_up = report.window == given_up;
    const bool stands_alone = spec.given_up || report.window == unanalysed || report.compressed_report.empty();
    spec.earliest = stands_alone ? report.window : reports_.range(report.job)->first;
    return spec;
  }
  std::optional<store::Published> set_aside_in(const store::Published& report) override {
    if (report.window < second_launch_from) return std::nullopt;
    return store::Published{.job = report.job, .window = report.window};
  }
  std::vector<Blob> load(const store::Published& report, SliceId slice, peer::Purpose /*purpose*/) override {
    if (report.window < oldest_events || is_lost(report.window)) throw Error("aged out");
    return segments_of(slice);
  }
  std::vector<Blob> load_part(const store::Published& report, SliceId slice,
                              const std::set<WorkerId>& workers) override {
    std::vector<Blob> segments = load(report, slice, peer::Purpose::glance);
    std::erase_if(segments,
                  [&](const Blob& bytes) { return !workers.contains(segment::peek(bytes.view()).key.worker); });
    return segments;
  }
  peer::Coverage coverage(const store::Published& report, SliceId /*from*/) override {
    const bool is_kept = report.window >= oldest_events && report.window != retired && !is_lost(report.window);
    return {is_kept || report.window < empty_before, {oldest_events - 1, retired}, alone};
  }
  void lease(const peer::Lease& lease, const store::Published& /*report*/) override {
    const std::scoped_lock lock(mutex_);
    leases_.push_back(lease);
  }
  bool retire_pins(const std::vector<std::string>& /*names*/) override { return has_ledger; }
  void note_pins(const peer::PinState& pins) override {
    const std::scoped_lock lock(mutex_);
    pin_trouble_ = pins.trouble;
    awaits_pins = pins.awaits;
    pins_doubled = pins.doubled;
  }
  std::string administer(peer::Order order, const std::string& peer) override {
    if (order != peer::Order::drain) throw Error(peer + " is still alive");
    return "draining " + peer;
  }
  std::string accept_pace(const std::string& job) override { return "accepted " + job; }
  ObjectiveTexts update_objectives(const std::string& /*job*/, const std::optional<std::string>& ordered) override {
    objectives.ordered = ordered.value_or(objectives.ordered);
    return objectives;
  }
  ObjectiveTexts objectives;
  std::string dismiss_workers(const std::string& job, const std::set<WorkerId>& workers) override {
    return "dismissed " + std::to_string(workers.size()) + " of " + job;
  }

  std::vector<peer::Lease> leases() {
    const std::scoped_lock lock(mutex_);
    return leases_;
  }
  std::string pin_trouble() {
    const std::scoped_lock lock(mutex_);
    return pin_trouble_;
  }
  void change(const std::function<void(peer::Status&)>& change) {
    const std::scoped_lock lock(mutex_);
    change(status_);
  }

  std::atomic<WindowId> oldest_events = 0, given_up = 0, unanalysed = 0;
  std::atomic<WindowId> second_launch_from = std::numeric_limits<WindowId>::max();
  std::atomic<std::uint64_t> pins_doubled = 0;
  std::atomic<bool> awaits_pins = false;
  std::atomic<bool> alone = false, has_ledger = true;
  std::atomic<WindowId> retired = 0;       // out of turn, as older ones were leased
  std::atomic<WindowId> empty_before = 0;  // such windows lack nothing, whatever has been retired
  std::function<bool(WindowId)> is_lost = [](WindowId) { return false; };  // with disks, and so known to no peer
  std::function<std::vector<Blob>(SliceId)> segments_of = [](SliceId) { return std::vector<Blob>(); };
  std::function<std::string(const std::string&, WindowId)> early_answer_of = [](const auto&, auto) { return ""; };

 private:
  std::unique_ptr<store::Disk> disk_;
  store::ReportStore reports_;
  std::mutex mutex_;
  std::vector<peer::Lease> leases_;
  std::string pin_trouble_;
  peer::Status status_{.self = "127.0.0.1:1", .current = true, .ready = true};
};

}  // namespace holdup::test
