// Profiles of a job on GPUs, with the events and fields that Kineto writes for CUDA and NCCL.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

namespace holdup::imports {

// Times are microseconds. A host launches its kernels at once, and catches up with its GPU at the end of each step.
class GpuJob {
 public:
  explicit GpuJob(int ranks) : ranks_(ranks) {}

  void skew_clock(int rank, std::int64_t error) { ranks_[rank].clock_error = error; }
  // As before PyTorch 2.3.
  void hide_labels() { has_labels_ = false; }

  void load(int rank, std::int64_t length) { on_host(ranks_[rank], "enumerate(DataLoader)#__next__", length); }
  void script(int rank, std::int64_t length) { on_host(ranks_[rank], "aten::item", length); }
  void forward(int rank, std::int64_t length) { compute(ranks_[rank], "aten::mm", length); }
  void backward(int rank, std::int64_t length) { compute(ranks_[rank], "autograd::engine::evaluate_function", length); }

  void all_reduce(const std::string& group, const std::vector<int>& members) {
    const std::int64_t end = all_in(members) + kTransfer;
    const std::string labels = fmt::format(R"(,"Collective name":"allreduce","Process Group Name":"{}")", group);
    for (const int rank : members)
      launch(ranks_[rank], "nccl:all_reduce", "ncclDevKernel_AllReduce_Sum(x)", end, labels);
  }

  void send(int from, int to) {
    const std::int64_t end = all_in({from, to}) + kTransfer;
    const char* kernel = "ncclDevKernel_SendRecv(x)";
    launch(ranks_[from], "nccl:coalesced", kernel, end,
           fmt::format(R"(,"Collective name":"send","Process Group Name":"0","Dst Rank":{})", to));
    launch(ranks_[to], "nccl:coalesced", kernel, end,
           fmt::format(R"(,"Collective name":"recv","Process Group Name":"0","Src Rank":{})", from));
  }

  void end_step() {
    for (Rank& rank : ranks_) {
      rank.host = std::max(rank.host, rank.device);
      add(rank, "user_annotation", fmt::format("ProfilerStep#{}", step_), rank.step_start, rank.host);
      rank.step_start = rank.host;
    }
    ++step_;
  }

  std::map<std::string, std::string> files() const {
    std::map<std::string, std::string> files;
    for (std::size_t rank = 0; rank < ranks_.size(); ++rank) {
      files[fmt::format("{}.json", rank)] =
          fmt::format(R"({{"schemaVersion":1,"distributedInfo":{{"rank":{},"world_size":{}}},"traceEvents":[{}]}})",
                      rank, ranks_.size(), fmt::join(ranks_[rank].events, ",\n"));
    }
    return files;
  }

 private:
  static constexpr std::int64_t kTransfer = 500, kLaunch = 10, kEpoch = 1'800'000'000'000'000;

  struct Rank {
    std::int64_t host = 0, device = 0, step_start = 0, clock_error = 0;
    std::vector<std::string> events;

    std::int64_t ready() const { return std::max(host + kLaunch, device); }
  };

  std::int64_t all_in(const std::vector<int>& members) const {
    return ranks_[std::ranges::max(members, {}, [&](int rank) { return ranks_[rank].ready(); })].ready();
  }

  void compute(Rank& rank, const char* op, std::int64_t length) const {
    launch(rank, op, "gemm", rank.ready() + length, "");
  }

  void launch(Rank& rank, const char* op, const char* kernel, std::int64_t end, const std::string& labels) const {
    const std::string id = fmt::format(R"("correlation":{})", rank.events.size() + 1);
    add(rank, "kernel", kernel, rank.ready(), end, id + R"(,"stream":7)" + (has_labels_ ? labels : ""));
    add(rank, "cuda_runtime", "cudaLaunchKernel", rank.host + 2, rank.host + 5, id);
    on_host(rank, op, kLaunch);
    rank.device = end;
  }

  static void on_host(Rank& rank, const char* op, std::int64_t length) {
    add(rank, "cpu_op", op, rank.host, rank.host + length);
    rank.host += length;
  }

  static void add(Rank& rank, const char* category, const std::string& name, std::int64_t from, std::int64_t to,
                  const std::string& arguments = "") {
    rank.events.push_back(fmt::format(R"({{"ph":"X","cat":"{}","name":"{}",)"
                                      "\n"
                                      R"("ts":{},"dur":{},"args":{{{}}}}})",
                                      category, name, kEpoch + rank.clock_error + from, to - from, arguments));
  }

  std::vector<Rank> ranks_;
  int step_ = 0;
  bool has_labels_ = true;
};

}  // namespace holdup::imports
