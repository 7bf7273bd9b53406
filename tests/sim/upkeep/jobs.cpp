// Jobs end, rest, deliver late and are exported.
#include "peer/retrieval.hpp"
#include "sim/upkeep/run.hpp"

namespace holdup::sim::upkeep {

void Upkeep::forget(Job& job) {
  job.finish();
  await("a job to be forgotten", [&] { return !stage_.ledger.contents().contains(cluster::keys::job(job.name)); });
}

void Upkeep::end_jobs(std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) cluster_.jobs[i].finish();
  for (std::size_t i = 0; i < count; ++i) {
    const std::string key = cluster::keys::job(cluster_.jobs[i].name);
    await("a job to close", [&] {
      const auto job = unpack<cluster::JobRecord>(*stage_.ledger.contents().at(key).value);
      return job.is_closed() && cluster_.oracle.reports(cluster_.jobs[i].name).contains(job.sealed);
    });
  }
}

// Its reports may all age out. It runs again once the peers have restarted, beside one that is down.
void Upkeep::rest_a_job() {
  Job& job = cluster_.jobs.front();
  end_jobs(1);
  pass(random_.between(1, 2 * kFewReportWindows) * kSecond);
  Machine& down = any_machine();
  std::vector<Machine*> rest = cluster_.members();
  if (rest.size() > layout_.least_peers()) {  // or it would keep its seats, and the restarts be a second failure
    down.kill();
    pass(peer::kDeadAfter + cluster::kGrace);
    std::erase(rest, &down);
  }
  for (Machine* machine : rest) restart(*machine, machine->settings);
  await("the others to be ready", [&] { return std::ranges::all_of(rest, &Machine::ready); });
  job.begin_run();
  await("a report", [&, before = cluster_.oracle.reports(job.name).size()] {
    return cluster_.oracle.reports(job.name).size() > before;
  });
  down.start();
}

// Nothing of this job arrives until it has ended. It takes the room of the one that was forgotten.
void Upkeep::deliver_backlog() {
  if (cluster_.jobs.size() == 1) return;
  Job& job = cluster_.add_job(1);
  const Nanos lateness = random_.between(20, 45) * kSecond;
  job.lateness[0] = lateness;
  job.begin_run();
  pass(random_.between(3, 15) * kSecond);
  job.finish();
  pass(lateness);
  await("a backlog to be delivered", [&] { return job.done() && cluster_.oracle.caught_up(job.name); });
  forget(job);
}

// A disk may be lost while the lease keeps events below the floor. They must be repaired like any others.
void Upkeep::export_slowly() {
  const Job& job = cluster_.jobs.front();
  const auto& reports = cluster_.oracle.reports(job.name);
  const auto& [first, report] = *reports.lower_bound(reports.rbegin()->first - random_.between(0, 25));
  const peer::Lease lease{random_.next(), job.name, first, first + random_.between(0, 10), 30 * kSecond};
  stage_.tell("windows {} to {} are leased", Stage::since_start(lease.first), Stage::since_start(lease.last));
  for (std::int64_t left = random_.between(1, 30); left > 0; --left) {
    any_machine().boot()->node.retrieval().lease(lease, report.manifest.stream);
    pass(kSecond);
  }
  if (random_.one_in(2)) empty(any_machine());
}

}  // namespace holdup::sim::upkeep
