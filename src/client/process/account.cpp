#include "client/process/account.hpp"

#include <csignal>
#include <functional>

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

wire::Statement dated(wire::Statement statement, Nanos now) {
  statement.window = statement.unacknowledged_from = window_at(now);
  statement.deadline = statement.window + wire::kHelloWindows;
  return statement;
}

// `speaker` is the id of a new source, whose only statement restates the lives.
std::vector<wire::Statement> last_statements(const Account& account, Exit exit, Nanos now, wire::SourceId speaker) {
  wire::Statement common = dated(account.identity, now);
  std::vector<wire::Statement> all;
  // What a source has said in its own goodbye is amended too.
  const bool has_departed = account.was_told && account.sources.empty();
  for (const wire::SourceId source : has_departed ? std::vector{account.identity.source} : account.sources) {
    wire::Statement stop = common;
    if (account.was_told) stop.status = exit == Exit::failure ? wire::JobStatus::down : wire::JobStatus::stopped;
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

// One piece of news, on its way to the cluster.
class Telling {
 public:
  using Statements = std::function<std::vector<wire::Statement>(Nanos now, wire::SourceId speaker)>;

  Telling(const Account& account, std::string program, Statements statements)
      : account_(account),
        runtime_(wire::Credentials::load(account.credentials)),
        claim_{account.job, std::move(program), account.identity.launch.run, runtime_.loop().random() | 1U},
        job_(claim_.program.empty() ? account.job : ""),
        statements_(std::move(statements)) {}

  std::string run(std::chrono::steady_clock::time_point deadline) {
    wire::Scope attempts;
    Nanos delay = 0;
    for (const wire::Address& peer : wire::cluster_addresses(account_.cluster))
      attempts.spawn(tell_through(peer, std::exchange(delay, delay + kTellAgainAfter)));
    const std::chrono::nanoseconds left = deadline - std::chrono::steady_clock::now();
    runtime_.loop().after(std::max<Nanos>(left.count(), 0), [this] { runtime_.stop(); });
    runtime_.run();
    return is_told_ ? "" : problem_.empty() ? "the cluster was too slow" : problem_;
  }

 private:
  // Returns whether there was a reply. One that names the job's cell moves the telling there.
  template <class Reply>
  bool follow(const Reply& reply, wire::Address& peer) {
    problem_ = reply ? reply->reason : reply.failure;
    if (reply && !reply->cell.empty()) peer = reply->cell[runtime_.loop().random() % reply->cell.size()];
    return static_cast<bool>(reply);
  }

  // Tries one peer, or those of the job's cell that it names, until it has filed everything, which ends the telling.
  wire::Task<> tell_through(wire::Address seed, Nanos delay) {
    constexpr Nanos kPatience = 2 * wire::Hello::kPatience;
    const wire::Locate locate;
    wire::Address peer = seed;
    for (Nanos pause = delay; !is_told_; pause = kTellAgainAfter) {
      co_await wire::sleep(runtime_.loop(), pause);
      const auto located = co_await wire::call(runtime_.network(), peer, locate, kPatience);
      if (!located) {
        problem_ = located.failure;
        peer = seed;
      }
      if (!located || located->time == 0) continue;
      if (job_.empty()) {
        claim_.waited = runtime_.loop().now() - began_;
        const auto named = co_await wire::call(runtime_.network(), peer, claim_, kPatience);
        if (!follow(named, peer) || named->job.empty()) continue;
        job_ = named->job;
      }
      std::vector<wire::Statement> untold = statements_(located->time, claim_.source);
      for (; !untold.empty(); untold.pop_back()) {
        const wire::Hello hello{job_, {segment::enclose(untold.back().window, pack(untold.back()))}};
        const auto reply = co_await wire::call(runtime_.network(), peer, hello, kPatience);
        if (!follow(reply, peer) || reply->status != wire::HelloStatus::filed) break;
      }
      is_told_ |= untold.empty();
    }
    runtime_.stop();
  }

  const Account& account_;
  wire::Runtime runtime_;
  const Nanos began_ = runtime_.loop().now();
  wire::ClaimName claim_;
  std::string job_;  // once its name is known
  Statements statements_;
  std::string problem_ = "no peer has answered";
  bool is_told_ = false;
};

}  // namespace

bool means_stop(int signal) { return signal == SIGHUP || signal == SIGINT || signal == SIGTERM; }

Exit exit_with(int status) {
  if (means_stop(status - kSignalled)) return Exit::termination;
  return status == 0 ? Exit::success : Exit::failure;
}

bool has_news(const Account& account, Exit exit) {
  const bool amends = account.was_told && account.identity.source != 0;
  return amends || !account.sources.empty() || !revised_lives(account, exit).empty();
}

std::string tell_of_exit(const Account& account, Exit exit, std::chrono::steady_clock::time_point deadline) try {
  if (!has_news(account, exit)) return "";
  const auto statements = [&](Nanos now, wire::SourceId speaker) {
    return last_statements(account, exit, now, speaker);
  };
  return Telling(account, "", statements).run(deadline);
} catch (const Error& error) {
  return error.what();
}

std::string tell_as_manager(const Account& account, const std::string& program,
                            std::chrono::steady_clock::time_point deadline) {
  const auto statements = [&](Nanos now, wire::SourceId speaker) {
    wire::Statement status = dated(account.identity, now);
    status.source = speaker;
    status.stopped_at = now;
    return std::vector{status};
  };
  return Telling(account, program, statements).run(deadline);
}

}  // namespace holdup::client
