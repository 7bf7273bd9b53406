#include "client/process/account.hpp"

#include <csignal>

#include "segment/envelope.hpp"
#include "segment/incarnation.hpp"
#include "wire/address.hpp"
#include "wire/rpc.hpp"
#include "wire/runtime.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kTellAgainAfter = 100 * kMillisecond;

std::vector<wire::Life> revised_lives(const Account& account, Exit exit) {
  using enum wire::LifeState;
  std::vector<wire::Life> revised;
  for (const wire::Life& life : account.lives) {
    if (exit == Exit::failure && life.state == ended) revised.emplace_back(life).state = failed;
    if (exit == Exit::termination && life.state == failed) revised.emplace_back(life).state = terminated;
  }
  for (wire::Life& life : revised) life.serial = 0;
  return revised;
}

// `speaker` is the id of a new source, whose only statement restates the lives.
std::vector<wire::Statement> last_statements(const Account& account, Exit exit, Nanos now, wire::SourceId speaker) {
  wire::Statement common = account.identity;
  common.window = common.unacknowledged_from = window_at(now);
  common.deadline = common.window + wire::kHelloWindows;
  std::vector<wire::Statement> all;
  for (const wire::SourceId source : account.sources) {
    wire::Statement stop = common;
    stop.kind = exit == Exit::none ? wire::Statement::Kind::refusal : wire::Statement::Kind::stop;
    stop.source = source;
    stop.stopped_at = now;
    stop.failed = exit == Exit::failure;
    all.push_back(stop);
    all.emplace_back(stop).window -= 1;  // whose watermark may have died with the process
  }
  common.lives = revised_lives(account, exit);
  if (common.lives.empty()) return all;
  common.kind = wire::Statement::Kind::goodbye;
  common.source = speaker;
  common.began = now;
  common.first_window = common.window;
  common.process = segment::process_of(static_cast<Incarnation>(speaker));
  all.push_back(common);
  return all;
}

// Tries one peer, or those of the job's cell that it names, until it has filed everything, which ends the telling.
wire::Task<> tell_through(wire::Runtime& runtime, wire::Address seed, const Account& account, Exit exit,
                          wire::SourceId speaker, std::string& problem) {
  const wire::Locate locate;
  wire::Address peer = seed;
  for (Nanos pause = 0;; pause = kTellAgainAfter) {
    co_await wire::sleep(runtime.loop(), pause);
    const auto located = co_await wire::call(runtime.network(), peer, locate, 2 * wire::Hello::kPatience);
    if (!located) {
      problem = located.failure;
      peer = seed;
    }
    if (!located || located->time == 0) continue;
    std::vector<wire::Statement> untold = last_statements(account, exit, located->time, speaker);
    for (; !untold.empty(); untold.pop_back()) {
      const wire::Hello hello{account.job, {segment::enclose(untold.back().window, pack(untold.back()))}};
      const auto reply = co_await wire::call(runtime.network(), peer, hello, 2 * wire::Hello::kPatience);
      problem = reply ? reply->reason : reply.failure;
      if (reply && !reply->cell.empty()) peer = reply->cell[runtime.loop().random() % reply->cell.size()];
      if (!reply || reply->status != wire::HelloStatus::filed) break;
    }
    if (untold.empty()) co_return;
  }
}

}  // namespace

Exit exit_with(int status) {
  const int signal = status - kSignalled;
  if (signal == SIGHUP || signal == SIGINT || signal == SIGTERM) return Exit::termination;
  return status == 0 ? Exit::success : Exit::failure;
}

std::string tell_of_exit(const Account& account, Exit exit, std::chrono::steady_clock::time_point deadline) try {
  if (account.sources.empty() && revised_lives(account, exit).empty()) return "";
  wire::Runtime runtime(wire::Credentials::load(account.credentials));
  const wire::SourceId speaker = runtime.loop().random() | 1U;
  std::string problem = "no peer has answered";
  bool is_told = false;
  const auto attempt = [&](wire::Address peer, Nanos delay) -> wire::Task<> {
    co_await wire::sleep(runtime.loop(), delay);
    co_await tell_through(runtime, peer, account, exit, speaker, problem);
    is_told = true;
    runtime.stop();
  };
  wire::Scope attempts;
  Nanos delay = 0;
  for (const wire::Address& peer : wire::cluster_addresses(account.cluster))
    attempts.spawn(attempt(peer, std::exchange(delay, delay + kTellAgainAfter)));
  const std::chrono::nanoseconds left = deadline - std::chrono::steady_clock::now();
  runtime.loop().after(std::max<Nanos>(left.count(), 0), [&] { runtime.stop(); });
  runtime.run();
  return is_told ? "" : problem.empty() ? "the cluster was too slow" : problem;
} catch (const Error& error) {
  return error.what();
}

}  // namespace holdup::client
