#include "ledger/etcd_threads.hpp"

#include <httplib.h>

#include "ledger/system.hpp"

namespace holdup::ledger {
namespace {

constexpr std::size_t kThreads = 24;
constexpr int kMaxPendingCalls = 512;

}  // namespace

struct EtcdThreads::Threads {
  std::atomic<int> pending = 0;
  httplib::ThreadPool threads{kThreads};
};

EtcdThreads::EtcdThreads(wire::Loop& loop, std::unique_ptr<GrpcChannel> channel)
    : loop_(loop), channel_(std::move(channel)) {}

EtcdThreads::EtcdThreads(wire::Loop& loop, std::string socket)
    : EtcdThreads(loop, std::make_unique<GrpcChannel>(std::move(socket))) {}

EtcdThreads::~EtcdThreads() {
  if (pool_) pool_->threads.shutdown();
}

void EtcdThreads::submit(Nanos timeout, const wire::Promise<bool>& done, std::function<void(const EtcdClient&)> job) {
  using Clock = std::chrono::steady_clock;
  if (!pool_) pool_ = std::make_unique<Threads>();
  if (pool_->pending >= kMaxPendingCalls) throw Error("too many calls are waiting for etcd");
  ++pool_->pending;
  const Clock::time_point deadline = Clock::now() + std::chrono::nanoseconds(timeout);
  pool_->threads.enqueue([this, done, deadline, job = std::move(job)]() mutable {
    block_signals();
    const Clock::duration left = deadline - Clock::now();
    const bool in_time = left.count() > 0;
    if (in_time) job(EtcdClient(*channel_, left));
    --pool_->pending;
    // The job holds its result, and so ends on the thread that reads it.
    loop_.post([done, in_time, job = std::move(job)] { done.set(in_time); });
  });
}

}  // namespace holdup::ledger
