#pragma once

#include <future>

#include "ledger/etcd_client.hpp"
#include "wire/loop.hpp"

namespace holdup::ledger {

// Runs an EtcdClient's calls on threads that start when first needed, so that the loop never waits for etcd and etcd's
// calls never wait behind a lane's. Belongs to the loop's thread. Destroying it waits for the calls in progress.
class EtcdThreads {
 public:
  EtcdThreads(wire::Loop& loop, std::unique_ptr<GrpcChannel> channel);
  EtcdThreads(wire::Loop& loop, std::string socket);
  ~EtcdThreads();

  // Returns or throws what `work(client)` does, which may outlive the caller. Throws Error at the timeout, or as soon
  // as anyone else sets `done` to false.
  template <class Work, class T = std::invoke_result_t<Work, const EtcdClient&>>
  wire::Task<T> run(Nanos timeout, Work work, wire::Promise<bool> done = {}) {
    loop_.after(timeout, [done] { done.set(false); });
    return stream(timeout, std::move(work), done);
  }

  // The same, for work that may go on until etcd has been silent for that long.
  template <class Work, class T = std::invoke_result_t<Work, const EtcdClient&>>
  wire::Task<T> stream(Nanos silence, Work work, wire::Promise<bool> done = {}) {
    const auto job = std::make_shared<std::packaged_task<T(const EtcdClient&)>>(std::move(work));
    std::future<T> result = job->get_future();
    submit(silence, done, [job](const EtcdClient& client) { (*job)(client); });
    const bool in_time = co_await done;
    if (!in_time) throw Error("etcd does not answer in time");
    co_return result.get();
  }

 private:
  struct Threads;
  // The job is dropped if no thread is free within `timeout`.
  void submit(Nanos timeout, const wire::Promise<bool>& done, std::function<void(const EtcdClient&)> job);

  wire::Loop& loop_;
  std::unique_ptr<GrpcChannel> channel_;
  std::unique_ptr<Threads> pool_;
};

}  // namespace holdup::ledger
