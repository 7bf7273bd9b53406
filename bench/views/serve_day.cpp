// Serves a day of reports from a real report store through the real HTTP server, until its input closes.
// Usage: serve_day DIRECTORY PORT SAMPLE.jsonl    An empty directory is first filled by repeating the sample.
#include <fmt/format.h>

#include <fstream>
#include <future>
#include <iostream>

#include "api/server.hpp"
#include "api/stored_backend.hpp"

namespace holdup {
namespace {

constexpr WindowId kFirst = 1'800'000'000, kWindows = 86'400, kBatch = 200;
constexpr int kThreads = 8;

// Keeps the sample's own bytes from `complete` on.
store::Published moved_to(const std::string& report, WindowId window) {
  const std::string head = fmt::format(R"({{"version":1,"engine":1,"job":"day","generation":1,"window":{0},)"
                                       R"("start_ms":{0}000,"end_ms":{1}000,)",
                                       window, window + 1);
  return {"day", window, window == kFirst ? 0 : window - 1,
          store::Published::compress(head + report.substr(report.find("\"complete\"")))};
}

void fill(store::ReportStore& reports, const std::vector<std::string>& sample) {
  const auto make_batch = [&](WindowId first) {
    std::vector<store::Published> batch;
    for (WindowId i = first; i < first + kBatch; ++i) batch.push_back(moved_to(sample[i % sample.size()], kFirst + i));
    return batch;
  };
  for (WindowId first = 0; first < kWindows;) {
    std::vector<std::future<std::vector<store::Published>>> batches;
    for (; batches.size() < kThreads; first += kBatch)
      batches.push_back(std::async(std::launch::async, make_batch, first));
    for (auto& batch : batches) reports.append(batch.get());
  }
}

void serve(const std::filesystem::path& directory, int port, const char* sample_path) {
  test::StoredBackend backend(directory / "reports");
  if (!backend.reports().range("day")) {
    std::vector<std::string> sample;
    std::ifstream file(sample_path);
    for (std::string line; std::getline(file, line);) sample.push_back(line);
    if (sample.empty()) throw Error("the sample holds no reports");
    fill(backend.reports(), sample);
  }
  backend.change([](peer::Status& status) {
    status.time = window_start(kFirst + kWindows + 1);
    status.jobs = {{.job = "day", .running = true, .published = kFirst + kWindows - 1}};
  });
  const api::Server server({"127.0.0.1", static_cast<std::uint16_t>(port), "", {}, directory / "incidents", 0},
                           backend);
  std::cout << backend.reports().usage().bytes << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}

}  // namespace
}  // namespace holdup

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: serve_day DIRECTORY PORT SAMPLE.jsonl\n";
    return 2;
  }
  holdup::serve(argv[1], std::stoi(argv[2]), argv[3]);
}
