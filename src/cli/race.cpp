#include "cli/race.hpp"

#include <condition_variable>
#include <deque>
#include <set>
#include <thread>

namespace holdup::cli {
namespace {

constexpr std::chrono::milliseconds kAskNextAfter{150};

class Race {
 public:
  Race(std::span<const api::Client> peers, std::string path, api::Client::Patience patience)
      : peers_(peers), path_(std::move(path)), patience_(patience) {}

  bool run(const Umpire& umpire) {
    for (std::size_t judged = 0; judged < peers_.size();) {
      std::unique_lock lock(mutex_);
      if (answering_.empty() && finished_.empty() && threads_.size() < peers_.size()) ask_next();
      if (!news_.wait_for(lock, kAskNextAfter, [this] { return !finished_.empty(); })) continue;
      const std::size_t peer = finished_.extract(finished_.begin()).value();
      answering_.erase(peer);
      lock.unlock();
      threads_[peer].join();
      if (umpire(peer, answers_[peer])) return true;
      ++judged;
    }
    return false;
  }

 private:
  void note(std::set<std::size_t>& among, std::size_t peer) {
    const std::scoped_lock lock(mutex_);
    among.insert(peer);
    news_.notify_one();
  }

  void ask_next() {
    const std::size_t peer = threads_.size();
    std::packaged_task<std::string(const std::stop_token&)> call([this, peer](const std::stop_token& stop) {
      return peers_[peer].get(path_, patience_, stop, [&](const api::Client::Headers&) { note(answering_, peer); });
    });
    answers_.push_back(call.get_future());
    threads_.emplace_back([this, peer, call = std::move(call)](const std::stop_token& stop) mutable {
      call(stop);
      note(finished_, peer);
    });
  }

  const std::span<const api::Client> peers_;
  const std::string path_;
  const api::Client::Patience patience_;
  std::mutex mutex_;
  std::condition_variable news_;
  std::set<std::size_t> answering_, finished_;  // under the mutex, and only until they are judged
  std::deque<std::future<std::string>> answers_;
  std::deque<std::jthread> threads_;  // last, so that the calls are stopped first
};

}  // namespace

bool race(std::span<const api::Client> peers, const std::string& path, api::Client::Patience patience,
          const Umpire& umpire) {
  return Race(peers, path, patience).run(umpire);
}

}  // namespace holdup::cli
