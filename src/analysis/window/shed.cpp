#include "analysis/window/shed.hpp"

#include "analysis/window/muster.hpp"

namespace holdup::analysis {
namespace {

template <class T, class... Fields>
void scale_up(int kept, T& object, Fields... fields) {
  ((object.*fields = scale(object.*fields, kSlicesPerWindow, kept)), ...);
}

// A process with few workers is sampled in only two slices, and the machine's signs are of the whole window anyway.
void scale_vitals(int kept, segment::Vitals& vitals) {
  using segment::Vitals;
  const Nanos sampled = std::clamp(vitals.sampled_ns.value_or(0), kept * kSliceLength, kWindowLength);
  for (const auto sign : {&Vitals::sampled_ns, &Vitals::cpu_ns, &Vitals::run_queue_ns, &Vitals::major_faults,
                          &Vitals::throttled_ns, &Vitals::stopped_ns, &Vitals::runtime_pause_ns}) {
    if (vitals.*sign) vitals.*sign = std::min(scale(*(vitals.*sign), kWindowLength, sampled), segment::kMaxSign);
  }
  if (vitals.records_out)
    vitals.records_out = std::min(scale(*vitals.records_out, kSlicesPerWindow, kept), segment::kMaxSign);
}

void fill_worker(int shed, WorkerFacts& worker) {
  const int kept = kSlicesPerWindow - shed;
  const WorkerSummary& first = worker.slices[shed];
  for (int slice = shed - 1; slice >= 0 && first.born && !first.opened_unborn; --slice) {
    WorkerSummary& summary = worker.slices[slice] = {.present = true,
                                                     .born = true,
                                                     .lives_in = first.lives_in,
                                                     .lives_out = first.lives_in,
                                                     .clock_offset = first.clock_offset};
    for (const auto amount :
         {&WorkerSummary::outputs, &WorkerSummary::sent, &WorkerSummary::received, &WorkerSummary::entries,
          &WorkerSummary::addressed, &WorkerSummary::heard, &WorkerSummary::busy, &WorkerSummary::blocked,
          &WorkerSummary::idle, &WorkerSummary::aside})
      summary.*amount = worker.slices[slice + kept].*amount;
  }
  for (OpUse& use : worker.uses) {
    scale_up(kept, use, &OpUse::busy, &OpUse::looping, &OpUse::done_time, &OpUse::done_records, &OpUse::done_runs,
             &OpUse::woken_time, &OpUse::woken_runs);
  }
  scale_up(kept, worker.results, &Results::records);
  scale_vitals(kept, worker.vitals);
}

void count_worker(int shed, const ShedWorker& known, WorkerFacts& worker) {
  worker.shed = true;
  WorkerSummary& last = worker.slices[shed - 1];
  if (!last.present) {
    std::ranges::fill_n(worker.slices.begin(), shed,
                        WorkerSummary{.present = true, .born = true, .lives_in = 1, .lives_out = 1});
    last.ended = known.ended;
    last.lives_out = known.ended ? 0 : 1;
    last.dropped = true;
  }
  last.events = bounded(known.counted);
  last.lost_events = bounded(known.dropped);
}

void fill_path(int kept, PathFacts& path) {
  Nanos walked = 0;
  for (const auto& [account, charge] : path.charges) walked += charge.time;
  for (auto& [account, charge] : path.charges) charge.time = scale(charge.time, kWindowLength, walked);
  for (auto& [wait, time] : path.blocked) time = scale(time, kSlicesPerWindow, kept);
}

}  // namespace

void fill_shed_slices(Observation& seen) {
  if (seen.spec.shed == 0) return;
  for (WorkerFacts& worker : seen.workers) fill_worker(seen.spec.shed, worker);
}

void count_shed_slices(Observation& seen) {
  const int shed = seen.spec.shed;
  if (shed == 0) return;
  std::vector<WorkerId> numbers;
  numbers.reserve(seen.spec.shed_workers.size());
  for (const ShedWorker& each : seen.spec.shed_workers) numbers.push_back(each.worker);
  if (const Numbering all = seen.numbering.with(numbers); all != seen.numbering) seen = widened(std::move(seen), all);
  for (PathFacts& lane : seen.lanes) fill_path(kSlicesPerWindow - shed, lane);
  for (const ShedWorker& each : seen.spec.shed_workers)
    count_worker(shed, each, seen.workers[seen.numbering.index(each.worker).value()]);
}

}  // namespace holdup::analysis
