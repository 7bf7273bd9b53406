#include "assembler/rivals.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace holdup::assembler {
namespace {

using cluster::Rival;

constexpr std::size_t kMaxRivals = 8;
// A launch that has had no events for this long is counted afresh.
constexpr WindowId kRivalLapseWindows = 2;

bool prevails(const Rival& rival, const cluster::JobRecord& job, std::size_t sending) {
  // A run that has given way to a later one comes back only in place of nothing, and only if it is more than a remnant.
  if (rival.launch.run != job.run && (rival.earlier || !rival.launch.run.empty())) {
    return sending == 0 && has_majority(rival);
  }
  return rival.counted ? rival.workers.count() > sending : 2 * sending <= job.workers - job.left.count();
}

}  // namespace

bool add_rival(cluster::Rivals& rivals, const Rival& news) {
  std::erase_if(rivals.list, [&](const Rival& rival) {
    return rival.launch == news.launch && rival.last + kRivalLapseWindows < news.first;
  });
  const auto known = std::ranges::find(rivals.list, news.launch, &Rival::launch);
  if (known == rivals.list.end()) {
    if (rivals.list.size() >= kMaxRivals) rivals.list.erase(std::ranges::min_element(rivals.list, {}, &Rival::last));
    rivals.list.push_back(news);
    return true;
  }
  known->earlier |= news.earlier;
  known->counted &= news.counted;
  known->first = std::min(known->first, news.first);
  known->last = std::max(known->last, news.last);
  known->workers |= news.workers;
  return false;
}

bool has_majority(const Rival& rival) { return rival.counted && 2 * rival.workers.count() > rival.launch.workers; }

bool is_sought(const cluster::Job& job) {
  const auto recent = [&](const Rival& rival) { return rival.last + 1 >= job.record->next; };
  return job.rivals && std::ranges::any_of(job.rivals->list, recent);
}

bool awaits_rival(const cluster::Job& job) {
  return job.rivals && std::ranges::any_of(job.rivals->list, [&](const Rival& rival) {
           return rival.last + 1 == job.record->next && rival.launch != job.record->launch();
         });
}

const Rival* find_heir(const cluster::Job& job, std::size_t sending) {
  if (!job.rivals) return nullptr;
  const auto heir = std::ranges::find_if(job.rivals->list, [&](const Rival& rival) {
    return rival.launch != job.record->launch() && rival.last >= job.record->next &&
           prevails(rival, *job.record, sending);
  });
  return heir == job.rivals->list.end() ? nullptr : &*heir;
}

void add_turned_away(const cluster::JobRecord& record, const cluster::Rivals* rivals, cluster::BitSet& workers) {
  // The heir's sources need not all have been heard from yet.
  if (record.successor != 0 && record.next >= record.successor) {
    for (WorkerId worker = 0; worker < record.heir.workers; ++worker) workers.set(worker);
  }
  if (rivals == nullptr) return;
  for (const Rival& rival : rivals->list) {
    if (rival.launch != record.launch() && rival.first <= record.next && record.next <= rival.last) {
      workers |= rival.workers;
    }
  }
}

std::vector<std::string> describe_rivals(const cluster::LedgerState& ledger, WindowId now) {
  std::vector<std::string> sentences;
  for (const auto& [name, job] : ledger.jobs) {
    if (job.record->phase != cluster::Phase::open) continue;
    if (const std::size_t count = job.record->contested.count(); count > 0) {
      sentences.push_back(
          fmt::format("job '{}' has been launched twice: a second copy of {} of its workers", name, count));
    }
    if (!job.rivals) continue;
    for (const Rival& rival : job.rivals->list) {
      if (rival.launch == job.record->launch() || rival.last + kRivalLapseWindows < now) continue;
      sentences.push_back(fmt::format("job '{}' has another launch, with run '{}' and {} workers", name,
                                      rival.launch.run, rival.launch.workers));
    }
  }
  return sentences;
}

}  // namespace holdup::assembler
