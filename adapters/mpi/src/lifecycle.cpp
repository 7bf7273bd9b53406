// Joining and leaving the job. Nothing is sent through MPI, so a rank without the library holds up no other.
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <utility>

#include "client/process/job.hpp"
#include "python.hpp"
#include "rank.hpp"
#include "redirect.hpp"

using namespace holdup::mpi;

namespace {

constexpr std::uint32_t kFlushMs = 2000;
// The shipper shares the rank's core. Given a size it visits the ring every 20 ms, which a rank that only passes
// messages needs.
constexpr std::uint32_t kRingEvents = 1U << 18U;

bool speaks = false;  // rank 0 does, for all

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// The same in all ranks of a launch. mpirun's namespaces have only 16 bits of its own, so its random key is added. A
// single rank may have had no launcher, and has nobody to agree with.
std::string launch_id(int ranks) {
  std::uint64_t hash = ranks == 1 ? std::random_device()() : 0;
  for (const char* name : {"PMIX_NAMESPACE", "OMPI_MCA_orte_precondition_transports"}) {
    for (const char c : environment(name)) hash = mix(hash, c);
  }
  char text[9];
  std::snprintf(text, sizeof text, "%08x", static_cast<std::uint32_t>(hash));
  return text;
}

// A launch under a name that is in use replaces the other, so only a name that the user gave is used bare.
std::string job_name(const std::string& launch) {
  std::string name = environment("HOLDUP_JOB");
  MPI_Comm parent = MPI_COMM_NULL;
  PMPI_Comm_get_parent(&parent);
  if (!name.empty()) return parent == MPI_COMM_NULL ? name : name + "-" + launch;
  const std::string programs = environment("OMPI_NUM_APP_CTX");
  return (programs.empty() || programs == "1" ? program_invocation_short_name : "mpi") + ("-" + launch);
}

// mpirun fails the job if a rank exits without it, whatever its status. Other launchers go by the status.
bool must_finalize() {
  for (const char* name : {"OMPI_MCA_orte_allowed_exit_without_sync", "PRTE_MCA_prte_allowed_exit_without_sync"}) {
    if (const std::string allowed = environment(name); !allowed.empty() && allowed != "0" && allowed != "false")
      return false;
  }
  return !environment("OMPI_COMM_WORLD_RANK").empty();
}

int turn() {
  if (Watch::is_on() && (is_concurrent() || Watch::is_on_this_thread())) {
    record([](Rank& rank) {
      rank.note_progress();
      rank.watch.turn();
    });
  }
  return 0;
}

void join(Site site) {
  int number = 0, size = 0;
  PMPI_Comm_rank(MPI_COMM_WORLD, &number);
  PMPI_Comm_size(MPI_COMM_WORLD, &size);
  speaks = number == 0;
  recording.yields = yields_when_idle();
  look_on(turn);
  if (!holdup::client::switched_on("HOLDUP_DISABLE")) Redirect::apply_all();

  const std::string launch = launch_id(size), name = job_name(launch), label = "rank " + std::to_string(number);
  holdup_options options{sizeof options, name.c_str(), static_cast<std::uint32_t>(size), launch.c_str()};
  options.ring_events = kRingEvents;
  options.quiet = speaks ? 0 : 1;
  recording.job = holdup_open(&options);
  if (recording.job != nullptr) recording.worker = holdup_worker_open(recording.job, number, label.c_str(), {}, {});
  if (recording.worker == nullptr) {
    if (speaks && recording.job != nullptr) std::fprintf(stderr, "holdup: not recording: %s\n", holdup_error());
    return;
  }
  if (speaks) std::fprintf(stderr, "holdup: recording %d ranks as job %s\n", size, name.c_str());
  reinterpret_cast<holdup::client::Worker*>(recording.worker)->must_end = must_finalize();
  watch_python();
  recording.rank = new Rank(recording.job, recording.worker);
  record([&](Rank& rank) { rank.activity.run(now(), site); });
}

int initialized(int code, Site site) {
  try {
    if (code == MPI_SUCCESS) join(site);
  } catch (const std::exception& error) {
    if (speaks) std::fprintf(stderr, "holdup: not recording: %s\n", error.what());
  }
  return code;
}

void leave() {
  char problem[512] = "";
  holdup_problem(recording.job, problem, sizeof problem);
  holdup_counters events;
  holdup_close(std::exchange(recording.job, nullptr), kFlushMs, &events);
  if (speaks && events.acknowledged < events.recorded) {
    std::fprintf(stderr, "holdup: %" PRIu64 " of rank 0's %" PRIu64 " events were not delivered. %s\n",
                 events.recorded - events.acknowledged, events.recorded, problem);
  }
}

int finalize(PythonState state) {
  bool waits = false;
  if (const std::unique_ptr<Rank> rank{recording.rank.exchange(nullptr)}) {
    rank->activity.take_back_worker();
    // Nobody knows yet whether such a rank has failed, so it has not ended while it waits for the others.
    waits = state == PythonState::unwinding;
    if (waits) {
      holdup_wait(recording.worker, HOLDUP_NO_OP);
    } else if (state == PythonState::running) {
      holdup_end_in_doubt(recording.job, recording.worker);
    } else {
      state == PythonState::raised ? holdup_abandon(recording.worker) : holdup_end(recording.worker);
    }
  }
  const int code = PMPI_Finalize();
  if (waits) holdup_end_in_doubt(recording.job, recording.worker);
  leave();
  return code;
}

bool is_put_off = false;

void finalize_at_exit(int status, void* /*unused*/) {
  using holdup::client::Exit;
  if (!is_put_off) return;
  finalize(holdup::client::exit_with(status) == Exit::failure ? PythonState::raised : PythonState::exiting);
}

}  // namespace

int MPI_Init(int* argc, char*** argv) { return initialized(PMPI_Init(argc, argv), HOLDUP_CALL_SITE); }

int MPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  HiddenWork::note_start();
  return initialized(PMPI_Init_thread(argc, argv, required, provided), HOLDUP_CALL_SITE);
}

int MPI_Finalize() {
  const PythonState state = python_state();
  // mpi4py finalizes as the interpreter's last act. The handler that is registered last is the first that `exit` runs.
  is_put_off = !is_put_off && state == PythonState::exiting && recording.rank.load() != nullptr &&
               on_exit(finalize_at_exit, nullptr) == 0;
  return is_put_off ? MPI_SUCCESS : finalize(state);
}
