#include "store/report_surplus.hpp"

namespace holdup::store::report_chunks {
namespace {

// Of the budget, for the reports that come while the ledger retires old ones.
constexpr std::uint64_t kPartForNewReports = 32;

// The running job that holds the most and has a chunk to spare, if any. Jobs that have ended count together as one,
// or enough of them would leave those that run next to nothing; then it is the one with the oldest chunk.
std::optional<Jobs::iterator> greediest(Jobs& jobs, WindowId newest) {
  std::optional<Jobs::iterator> running, ended;
  std::uint64_t ended_bytes = 0;
  for (auto each = jobs.begin(); each != jobs.end(); ++each) {
    const Job& job = each->second;
    if (newest - job.last >= kEndedAfterWindows) {
      ended_bytes += job.bytes;
      if (!ended || job.oldest_chunk_end() < (*ended)->second.oldest_chunk_end()) ended = each;
    } else if (job.chunks.size() > 1 && (!running || job.bytes > (*running)->second.bytes)) {
      running = each;
    }
  }
  return running && (*running)->second.bytes >= ended_bytes ? running : ended;
}

}  // namespace

ReportStore::Surplus surplus_of(const Jobs& held, std::uint64_t bytes, ReportStore::Retention retention) {
  retention.bytes -= retention.bytes / kPartForNewReports;
  WindowId newest = 0;
  for (const auto& [name, job] : held) newest = std::max(newest, job.last);
  const auto is_too_old = [&](const auto& job) { return newest - job.second.oldest_chunk_end() > retention.windows; };
  if (bytes <= retention.bytes && std::ranges::none_of(held, is_too_old)) return {};

  ReportStore::Surplus surplus;
  for (Jobs jobs = held; !jobs.empty();) {
    const auto oldest =
        std::ranges::min_element(jobs, {}, [](const auto& job) { return job.second.oldest_chunk_end(); });
    if (oldest->second.oldest_chunk_end() == newest || (bytes <= retention.bytes && !is_too_old(*oldest))) break;
    const auto victim = is_too_old(*oldest) ? oldest : greediest(jobs, newest).value_or(oldest);
    Job& job = victim->second;
    surplus[victim->first] = job.oldest_chunk_end() + 1;
    bytes -= job.chunks.front().bytes;
    job.pop_oldest();
    if (job.chunks.empty()) jobs.erase(victim);
  }
  return surplus;
}

// A full store is short of its budget by the last file that it dropped, so it needs room for two.
bool has_room_for_earlier(const Jobs& held, std::uint64_t bytes, ReportStore::Retention retention,
                          const std::string& name, Chunk earlier) {
  if (const auto job = held.find(name); job != held.end()) {
    if (job->second.chunks.front().first <= earlier.first) return true;
    earlier.bytes = std::max(earlier.bytes, std::ranges::max(job->second.chunks, {}, &Chunk::bytes).bytes);
  }
  earlier.bytes *= 2;
  earlier.gap_after = earlier.first;
  const auto outdates_it = [&](const auto& job) { return job.second.last - earlier.first > retention.windows; };
  if (std::ranges::any_of(held, outdates_it)) return false;
  if (bytes + earlier.bytes <= retention.bytes - retention.bytes / kPartForNewReports) return true;

  Jobs jobs = held;
  Job& job = jobs[name];
  job.chunks.push_front(earlier);
  job.bytes += earlier.bytes;
  job.last = std::max(job.last, earlier.first);
  return !surplus_of(jobs, bytes + earlier.bytes, retention).contains(name);
}

}  // namespace holdup::store::report_chunks
