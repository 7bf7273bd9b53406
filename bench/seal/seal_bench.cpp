// Times the sealing peer's own work on one window of the largest job, from its holders' replies to the packed manifest.
#include <fmt/core.h>

#include <ctime>

#include "assembler/manifest_maker.hpp"
#include "base/limits.hpp"
#include "base/median.hpp"

namespace holdup::assembler {
namespace {

constexpr WorkerId kRangeWorkers = 256, kSourceWorkers = 8;
constexpr WorkerId kPeers = 12;
constexpr WindowId kFirstWindow = 1'800'000'000;
constexpr int kWindows = 9;

std::map<wire::Address, std::string> packed_listings() {
  cluster::Replies<cluster::ListSegments> replies;
  for (WorkerId worker = 0; worker < kMaxWorkers; ++worker) {
    for (const WorkerId place : {0, 5}) {
      for (auto& slice : replies[fmt::format("node{}:7420", (worker / kRangeWorkers + place) % kPeers)].slices)
        slice.push_back({{{worker, 1}}, ~std::uint64_t{worker}, false, 2000});
    }
  }
  std::map<wire::Address, std::string> packed;
  for (const auto& [peer, reply] : replies) packed[peer] = pack(reply);
  return packed;
}

std::vector<wire::Statement> watermarks(WindowId window) {
  std::vector<wire::Statement> all;
  for (WorkerId worker = 0; worker < kMaxWorkers; ++worker) {
    if (worker % kSourceWorkers == 0) {
      all.push_back({.kind = wire::Statement::Kind::watermark,
                     .source = (worker + 1) * 0x9E3779B97F4A7C15,
                     .launch = {"run", kMaxWorkers},
                     .began = window_start(kFirstWindow),
                     .window = window,
                     .unacknowledged_from = window});
    }
    all.back().lives.push_back(
        {worker, wire::LifeState::running, window_start(kFirstWindow), window_start(window + 1)});
    all.back().segments.push_back({worker, 1, wire::Recorded::kEverySlice});
  }
  return all;
}

int run() {
  const auto packed = packed_listings();
  cluster::SourceTable table{.runs = {{.launch = {"run", kMaxWorkers}}}};
  std::map<std::string, std::vector<std::clock_t>> times;
  for (WindowId window = kFirstWindow; window < kFirstWindow + kWindows; ++window) {
    FencedWindow fenced{window, window - 1, watermarks(window)};
    const auto lap = [&, last = std::make_shared<std::clock_t>(std::clock())](const char* step) {
      const std::clock_t now = std::clock();
      times[step].push_back(now - std::exchange(*last, now));
    };
    cluster::Replies<cluster::ListSegments> replies;
    for (const auto& [peer, bytes] : packed) replies[peer] = unpack<cluster::ListSegments::Reply>(bytes);
    lap("1. unpacking the lists");
    WindowStock slices;
    for (int i = 0; i < kSlicesPerWindow; ++i) slices[i] = Stock(first_slice(window) + i, replies);
    lap("2. merging them");
    fenced.segments = delivered_in(slices);
    lap("3. sorting them by worker");
    Attendance attendance = take_attendance(table, fenced);
    lap("4. taking attendance, off the loop");
    const std::string manifest = pack(make_manifest("job", 1, slices, attendance, nullptr));
    lap("5. making the manifest");
    if (!attendance.spec.silent.empty() || manifest.size() < kMaxWorkers) return 1;
    table = std::move(attendance.table);
  }
  for (const auto& [step, each] : times)
    fmt::print("{}: {:.1f} ms\n", step, 1000.0 * static_cast<double>(lower_median(each)) / CLOCKS_PER_SEC);
  return 0;
}

}  // namespace
}  // namespace holdup::assembler

int main() { return holdup::assembler::run(); }
