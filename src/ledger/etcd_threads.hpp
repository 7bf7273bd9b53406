#pragma once

#include <future>

#include "ledger/etcd_client.hpp"
#include "wire/loop.hpp"

namespace holdup::ledger {

// Runs an EtcdClient's calls on threads that start when first needed, so that the loop never waits for etcd and etcd's
// calls never wait behind a lane's. Belongs to the loop's thread. Destroying it waits for the calls in progress.
class EtcdThreads {
 public:
  EtcdThreads(wire::Loop& loop, std::string socket);
  ~EtcdThreads();

  // Returns or throws what `work(client)` does, or throws Error at the timeout. `work` may outlive the caller.
  template <class Work, class T = std::invoke_result_t<Work, const EtcdClient&>>
  wire::Task<T> run(Nanos timeout, Work work) {
    const auto job = std::make_shared<std::packaged_task<T(const EtcdClient&)>>(std::move(work));
    std::future<T> result = job->get_future();
    const wire::Promise<bool> done = submit(timeout, [job](const EtcdClient& client) { (*job)(client); });
    loop_.after(timeout, [done] { done.set(false); });
    const bool in_time = co_await done;
    if (!in_time) throw Error("etcd does not answer in time");
    co_return result.get();
  }

  // Says, when `job` has ended, whether it ran: it is dropped if no thread is free within `timeout`. It must not throw.
  wire::Promise<bool> submit(Nanos timeout, std::function<void(const EtcdClient&)> job);

 private:
  struct Pool;
  wire::Loop& loop_;
  std::string socket_;
  std::unique_ptr<Pool> pool_;
};

}  // namespace holdup::ledger
