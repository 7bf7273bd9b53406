#include "early/drafter.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "cluster/statements.hpp"
#include "segment/envelope.hpp"

namespace holdup::early {
namespace {

std::map<wire::SourceId, std::vector<WorkerId>> sources_of(const cluster::Run& run,
                                                           const std::vector<WorkerId>& workers) {
  std::map<wire::SourceId, std::vector<WorkerId>> sources;
  for (const auto& [id, source] : run.sources) {
    for (const WorkerId worker : source.workers) {
      if (std::ranges::binary_search(workers, worker)) sources[id].push_back(worker);
    }
  }
  return sources;
}

// A silent process leaves the roster by an operator's order, or if its coordinator has let it go and a new one begins.
// If it delivered the last sealed window, a draft may take for silence what is only lateness. The coordinator may have
// said so since that window, in one of the `vouches`.
void list_left_unheard(const cluster::SourceTable& sealed, std::vector<wire::Vouch> vouches,
                       assembler::Attendance& drafted) {
  const cluster::Run& run = sealed.current();
  if (run.launch != drafted.table.current().launch) return;
  for (const auto& [first, vouched] : run.vouches) vouches.push_back(vouched.vouch);
  std::vector<WorkerId>& silent = drafted.spec.silent;
  std::set<WorkerId> ordered_out = sealed.ordered_out;
  for (const auto& [window, workers] : sealed.orders) ordered_out.insert(workers.begin(), workers.end());
  const auto is_ordered_out = [&](WorkerId worker) { return ordered_out.contains(worker); };
  for (const auto& [id, source] : run.sources) {
    if (source.heard_until != 0 || drafted.table.current().sources.contains(id) || drafted.table.departed.contains(id))
      continue;
    const auto releases_it = [&workers = source.workers](const wire::Vouch& vouch) {
      return vouch.released && vouch.covers(workers.front());
    };
    if (source.workers.empty() ||
        (std::ranges::none_of(vouches, releases_it) && std::ranges::none_of(source.workers, is_ordered_out)))
      continue;
    for (const WorkerId worker : source.workers) {
      if (const auto place = std::ranges::lower_bound(silent, worker); place == silent.end() || *place != worker)
        silent.insert(place, worker);
    }
  }
}

}  // namespace

void Drafter::note_statements(const Listings& listings) {
  for (const auto& [peer, listing] : listings) {
    for (const Blob& envelope : listing.blobs) {
      const segment::Header header = segment::verify_stored(envelope.view());
      Sighting& sighting = sightings_[window_of(header.slice)];
      if (sighting.envelopes.insert(header.key).second)
        sighting.window.statements.push_back(cluster::open_envelope(envelope.view()));
    }
  }
}

std::vector<wire::Statement> Drafter::pass_over(WindowId next, WindowId first) {
  sightings_.erase(sightings_.begin(), sightings_.lower_bound(next));
  std::vector<wire::Statement> notices;
  for (auto each = sightings_.begin(); each != sightings_.end() && each->first < first;) {
    std::vector<wire::Statement>& statements = each->second.window.statements;
    std::erase_if(statements, [](const auto& one) { return one.kind == wire::Statement::Kind::watermark; });
    notices.insert(notices.end(), statements.begin(), statements.end());
    each = sightings_.erase(each);
  }
  return notices;
}

Draft Drafter::draft(const std::string& name, const cluster::Job& job, WindowId first, WindowId window,
                     const Listings& listings, const cluster::Manifest* before) {
  const cluster::JobRecord& record = *job.record;
  HOLDUP_ASSERT(record.next <= first && first <= window);
  note_statements(listings);
  const std::vector<wire::Statement> notices = pass_over(record.next, first);
  assembler::WindowStock slices;
  for (int i = 0; i < kSlicesPerWindow; ++i) slices[i] = assembler::Stock(first_slice(window) + i, listings);
  sightings_[window].window.segments = assembler::delivered_in(slices);

  assembler::Attendance attendance{.table = *job.table};
  std::vector<WorkerId> listed;  // by the last manifest, and absent ever since
  if (!job.manifests.empty()) listed = job.manifests.rbegin()->second->spec.silent;
  std::vector<wire::Vouch> releases;
  for (WindowId each = first; each <= window; ++each) {
    assembler::FencedWindow& seen = sightings_[each].window;
    seen.window = each;
    seen.previous = each == first ? record.decided : each - 1;
    std::optional<assembler::FencedWindow> with_notices;
    if (each == first && !notices.empty())
      std::ranges::copy(notices, std::back_inserter(with_notices.emplace(seen).statements));
    const assembler::FencedWindow& taken = with_notices ? *with_notices : seen;
    for (const wire::Statement& statement : taken.statements)
      std::ranges::copy_if(statement.vouches, std::back_inserter(releases), &wire::Vouch::released);
    attendance = assembler::take_attendance(attendance.table, taken);
    std::erase_if(listed, [&](WorkerId worker) {
      return attendance.begins_generation || !std::ranges::binary_search(attendance.spec.silent, worker);
    });
  }

  list_left_unheard(*job.table, std::move(releases), attendance);

  Draft result{assembler::make_manifest(name, record.stream, slices, attendance, before), attendance.reported};
  analysis::WindowSpec& spec = result.manifest.spec;
  spec.ordered_objectives = job.ordered_objectives;
  std::ranges::set_difference(spec.silent, listed, std::back_inserter(spec.late));
  const cluster::Run& run = attendance.table.current();
  result.late_sources = sources_of(run, spec.late);
  result.has_vacancies = run.launch.is_elastic() || run.running() < run.launch.workers;
  return result;
}

}  // namespace holdup::early
