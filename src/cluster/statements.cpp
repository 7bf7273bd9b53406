#include "cluster/statements.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/limits.hpp"
#include "segment/envelope.hpp"
#include "segment/names.hpp"

namespace holdup::cluster {
namespace {

using Kind = wire::Statement::Kind;

constexpr WindowId kLastStatedWindow = window_at(std::numeric_limits<Nanos>::max() / 2);

void require_stated(bool condition, std::string_view complaint) {
  if (!condition) throw Error(fmt::format("a source's statement is malformed: {}", complaint));
}

wire::Statement read_statement(std::string_view packed) {
  auto statement = unpack<wire::Statement>(packed);
  const wire::Launch& launch = statement.launch;
  if (launch.workers > kMaxWorkers) throw Error(fmt::format("a job must have at most {} workers", kMaxWorkers));
  if (statement.launch.run.size() > kMaxNameBytes) {
    throw Error(fmt::format("a job's run must have at most {} bytes", kMaxNameBytes));
  }
  require_stated(statement.version.size() <= kMaxVersionBytes && segment::is_clean_name(statement.version),
                 "its version is too long, or is not UTF-8");
  require_stated(statement.kind <= Kind::status && statement.source != 0, "it has no kind or no source");
  require_stated(statement.status <= wire::JobStatus::stopped && segment::is_clean_name(statement.reason),
                 "its status is unknown, or its reason is too long or is not UTF-8");
  require_stated(statement.window > 0 && statement.window < kLastStatedWindow, "its window is out of range");
  require_stated(statement.stopped_at >= 0 && window_at(statement.stopped_at) < kLastStatedWindow,
                 "its stop is out of range");
  statement.unacknowledged_from = std::clamp<WindowId>(statement.unacknowledged_from, 1, statement.window);
  statement.resumes_with = std::min(statement.resumes_with, statement.deadline);
  require_stated((!statement.lives.empty() || !statement.is_own()) &&
                     statement.lives.size() <= (launch.is_elastic() ? wire::kMaxStatedLives : launch.workers),
                 "it has no lives, or too many");
  for (const wire::Life& life : statement.lives) {
    require_stated(launch.may_have(life.worker), "a worker is not one of the job's");
    require_stated(life.state <= wire::LifeState::terminated && life.state != wire::LifeState::expired,
                   "a life has no state");
  }
  for (const wire::Recorded& each : statement.segments) {
    require_stated(launch.may_have(each.worker) && each.slices <= wire::Recorded::kEverySlice,
                   "a segment is out of range");
  }
  require_stated(statement.vouches.size() <= (launch.is_elastic() ? 2 * kMaxWorkers : 0), "it has too many vouches");
  require_stated(statement.deaths.size() <= wire::kMaxStatedDeaths, "it has too many deaths");
  const auto is_time = [](Nanos time) { return time > 0 && window_at(time) < kLastStatedWindow; };
  for (const wire::Vouch& vouch : statement.vouches) {
    require_stated(vouch.count > 0 && std::uint64_t{vouch.first} + vouch.count <= kWorkerNumbers &&
                       is_time(vouch.began) && vouch.dismissal <= wire::Dismissal::lost &&
                       (!vouch.is_dismissed() || is_time(vouch.until)),
                   "a vouch is out of range");
  }
  return statement;
}

}  // namespace

wire::Statement open_envelope(std::string_view envelope) {
  const SliceId slice = segment::verify_stored(envelope).slice;
  const WindowId filed = window_of(slice);
  wire::Statement statement = read_statement(segment::contents_of(envelope));
  const bool in_time = filed == statement.window ||
                       (statement.kind != Kind::watermark && statement.window < filed && filed <= statement.deadline);
  require_stated(slice == segment::envelope_slice(filed) && in_time, "it is filed under the wrong window");
  return statement;
}

std::string too_many_workers() { return fmt::format("the job is over its limit of {} workers at once", kMaxWorkers); }

}  // namespace holdup::cluster
