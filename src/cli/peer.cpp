#include <semaphore.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>
#include <limits>
#include <thread>

#include "analysis/side_by_side.hpp"
#include "api/server.hpp"
#include "base/cores.hpp"
#include "base/cpu_meter.hpp"
#include "cli/command.hpp"
#include "cli/config_file.hpp"
#include "cli/credential_watch.hpp"
#include "cli/options.hpp"
#include "cli/peer_address.hpp"
#include "cli/peer_backend.hpp"
#include "cli/peer_memory.hpp"
#include "ledger/identity.hpp"
#include "store/disk_probe.hpp"
#include "store/segment_log.hpp"
#include "wire/address.hpp"
#include "wire/runtime.hpp"

namespace holdup::cli::peer_command {
namespace {

struct Options {
  wire::Address address;
  std::vector<wire::Address> founders, cell_seeds;
  cluster::CellNumber cell = 0;
  std::string bind_host, zone;
  int tolerate = 1;
  assembler::SplitRule split;
  std::filesystem::path directory, credentials;
  std::uint64_t segment_bytes = 8 * kGiB;
  std::uint64_t incident_bytes = 8 * kGiB;
  std::uint64_t memory_bytes = 0;  // 0 for what is available
  store::ReportStore::Retention reports;
  bool early_answers = true;
};

sem_t interrupted;

void catch_interrupts() {
  sem_init(&interrupted, 0, 0);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int) { sem_post(&interrupted); });  // NOLINT(bugprone-signal-handler): it is signal-safe
  }
  for (const int signal : {SIGPIPE, SIGHUP}) std::signal(signal, SIG_IGN);
}

// Runs the loop on a thread of its own while it lives.
class Running {
 public:
  explicit Running(wire::Runtime& runtime) : runtime_(runtime), thread_([&runtime] { runtime.run(); }) {}
  ~Running() { runtime_.stop(); }

 private:
  wire::Runtime& runtime_;
  std::jthread thread_;
};

MemoryBudget choose_budget(std::uint64_t asked) {
  const std::uint64_t limit = read_cgroup_limits().memory_bytes.value_or(UINT64_MAX);
  if (asked > limit) spdlog::warn("--memory-bytes is more than the cgroup's limit, which is used instead");
  const MemoryBudget budget{asked == 0 ? available_memory() : std::min(asked, limit)};
  spdlog::info("it has {} MiB of memory, with its ledger member, and {} cores", budget.total / kMiB, usable_cores());
  return budget;
}

// Syncs the deferred reports once the peer has stopped, so that a backup has every report that it served.
class FilingAtExit {
 public:
  explicit FilingAtExit(store::ReportStore& reports) : reports_(reports) {}
  FilingAtExit(const FilingAtExit&) = delete;
  ~FilingAtExit() {
    try {
      std::vector<std::string> jobs;
      std::ranges::transform(reports_.jobs(), std::back_inserter(jobs), &store::ReportStore::Range::job);
      reports_.flush(jobs);
    } catch (const std::exception& error) {
      spdlog::warn("cannot save its last reports: {}", error.what());
    }
  }

 private:
  store::ReportStore& reports_;
};

// Returns whether another boot is to follow.
bool run_boot(const Options& options, const MemoryBudget& memory) {
  std::atomic<bool> again = false;
  const auto start_again = [&again] {
    spdlog::warn("no other process has this peer's address any more, so it starts again");
    again = true;
    sem_post(&interrupted);
  };
  const auto credentials = wire::Credentials::load(options.credentials);
  const CredentialWatch credential_watch(credentials, options.address);
  const wire::Endpoint http = wire::endpoint(options.address, wire::Port::http);
  const std::string bind_host = options.bind_host.empty() ? http.host : options.bind_host;

  const std::filesystem::path identity_file = options.directory / "identity";
  // A peer that has joined a ledger under its address keeps it, wherever a founder's name has come to point.
  if (ledger::read_identity(identity_file, options.address) == ledger::LedgerId{})
    check_spelling(options.address, options.founders);
  check_peer_address(options.address, options.founders, credentials);

  const auto directory = store::open_disk(options.directory);
  const auto segment_disk = store::open_disk(options.directory / "segments");
  const auto report_disk = store::open_disk(options.directory / "reports");
  store::SegmentStore segments(
      *segment_disk, options.segment_bytes,
      {memory.segment_index / store::SegmentStore::Memory::kBytesPerSegment, memory.recent_segments});
  store::mark_version(*segment_disk, store::kSegmentFiles);  // every release looks there first
  store::ReportStore reports(*report_disk, options.reports);
  const FilingAtExit filing(reports);

  wire::Runtime runtime(credentials, wire::Role::peer);
  runtime.listen(options.address, bind_host, memory);
  wire::Router router(runtime.network());
  // With fewer founders than that, the ledger grows once enough peers have joined.
  const std::size_t members = wire::holders_to_tolerate(options.tolerate);
  const auto ledger = ledger::Service::start({options.address,
                                              bind_host,
                                              options.founders,
                                              options.directory / "ledger",
                                              credentials,
                                              {},
                                              identity_file,
                                              options.founders.size() >= members ? members : ledger::kLeastMembers},
                                             runtime.loop(), runtime.network(), router);
  const auto member_trouble = [&ledger] {
    const ledger::ServiceStatus status = ledger->status();
    return status.is_member && !status.voting ? status.state : "";
  };
  const auto credentials_warning = [&] {
    const std::string of_peer = credential_watch.warning(), of_member = ledger->status().warning;
    return of_peer.empty() && !of_member.empty() ? options.address + " " + of_member : of_peer;
  };
  const store::DiskProbe probe(*directory);
  CpuMeter meter;
  const auto present = std::make_shared<api::Present>();
  peer::Node node({.address = options.address,
                   .memory = memory,
                   .crash_file = options.directory / "crashes-v1",
                   .member_trouble = member_trouble,
                   .ledger_refusal = [&ledger] { return ledger->status().refusal; },
                   .start_again = start_again,
                   .member_votes = [&ledger] { return ledger->status().voting; },
                   .disk_passes_probe = [&probe] { return probe.passes(); },
                   .warning = credentials_warning,
                   .zone = options.zone,
                   .tolerate = options.tolerate,
                   .split = options.split,
                   .early_answers = options.early_answers,
                   .on_present = std::bind_front(&api::Present::add, present),
                   .measure_cpu = [&] { return meter.read(runtime.loop().now(), ledger->status().pid); },
                   .loop_time = &CpuMeter::thread_time,
                   .cell = options.cell,
                   .cell_seeds = options.cell_seeds},
                  runtime.loop(), runtime.network(), router, *ledger, segments, reports);
  PeerBackend backend(runtime, node, *ledger, reports);
  backend.present = present;

  const Running running(runtime);
  const api::Server server(
      {bind_host, http.port, http.host, credentials, options.directory / "incidents", options.incident_bytes, memory},
      backend);
  spdlog::info("serving on port {}, and HTTP on port {}", wire::endpoint(options.address).port, http.port);
  while (sem_wait(&interrupted) != 0) {
  }
  return again;
}

int run_peer(const Options& options) {
  if (options.founders.size() < 3) throw Error("--founders must name at least three peers");
  if (options.cell > 1 && options.cell_seeds.empty()) throw Error("--cell needs --join, with peers of another cell");
  for (const wire::Address& seed : options.cell_seeds) {
    wire::endpoint(seed);
    if (std::ranges::count(options.founders, seed) > 0) throw Error("--join must name peers of another cell");
  }
  start_logging(options.address);
  catch_interrupts();
  const MemoryBudget memory = choose_budget(options.memory_bytes);
  const HeapTrimmer trimmer(memory);
  analysis::use_cores(usable_cores());
  while (run_boot(options, memory)) {
  }
  return 0;
}

// A size whose unit was forgotten would evict all that the peer has, and a negative one would wrap.
void add_budget(CLI::App& app, const char* name, std::uint64_t& bytes, const char* help, bool may_be_zero,
                std::uint64_t least = 64 * kKiB) {
  constexpr std::uint64_t kMost = kGiB * kMiB;
  const auto plausible = [may_be_zero, least](const std::string& number) -> std::string {
    const std::uint64_t given = std::stoull(number);
    if ((given >= least && given <= kMost) || (may_be_zero && given == 0)) return "";
    const std::string from = least < kMiB ? fmt::format("{}KB", least / kKiB) : fmt::format("{}MB", least / kMiB);
    return "it must be from " + from + " to 1PB; give a unit, as in 8GB";
  };
  app.add_option(name, bytes, help)->transform(as_bytes())->check(plausible);
}

std::string check_zone(const std::string& name) {
  constexpr std::size_t kLongest = 63;  // as a Kubernetes label
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  const bool is_sound = name.size() <= kLongest && std::ranges::all_of(name, is_plain);
  return is_sound ? "" : "a zone's name has at most 63 letters, digits, '-', '_' and '.'";
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_config_option(app);
  app.add_option("--address", options->address, "HOST:PORT at which others reach it; it uses four ports from PORT")
      ->required();
  app.add_option("--founders", options->founders, "The cluster's first three peers, or five; the same on every peer")
      ->delimiter(',')
      ->required();
  app.add_option("--dir", options->directory, "Where it keeps its data")->required();
  app.add_option("--zone", options->zone, "Its zone or rack; with three zones, any one may be lost")->check(check_zone);
  app.add_option("--tolerate", options->tolerate, "How many peers may fail at once; 2 needs five peers [1]")
      ->check(CLI::Range(1, wire::kMostTolerated));
  CLI::Option* cell = app.add_option("--cell", options->cell, "Its cell's number, in a cluster of several")
                          ->check(CLI::Range(cluster::CellNumber{1}, cluster::kMostCells));
  app.add_option("--join", options->cell_seeds, "Peers of another cell, through which its cell joins the cluster")
      ->delimiter(',')
      ->needs(cell);
  app.add_option("--listen", options->bind_host, "The interface to listen on, if not the address's host");
  app.add_option("--credentials", options->credentials, "The peers' directory from `holdup credentials`");
  add_budget(app, "--memory-bytes", options->memory_bytes,
             "Memory for it and its etcd [3/4 of the machine's, or a lower cgroup limit]", false, MemoryBudget::kLeast);
  add_budget(app, "--segment-bytes", options->segment_bytes, "Disk for raw events [8GB]", false);
  add_budget(app, "--report-bytes", options->reports.bytes, "Disk for reports [4GB]", false);
  app.add_option("--report-seconds", options->reports.windows, "How long reports are kept, in seconds or as 7d [1d]")
      ->transform(as_seconds())
      ->check(CLI::Range(1, std::numeric_limits<int>::max()));
  add_budget(app, "--incident-bytes", options->incident_bytes, "Disk for incidents' pinned events, or 0 [8GB]", true);
  add_budget(app, "--split-bytes", options->split.slice_bytes,
             "Split a job by workers if 100 ms of it are larger [50MB]", false);
  app.add_option("--early-answers", options->early_answers, "Whether to answer while a report waits [on]")
      ->type_name("on|off");
  add_log_level_option(app);
  read_options_from_environment(app);
  app.footer("Example:\n  holdup peer --address a:7420 --founders a:7420,b:7420,c:7420 --dir data --credentials peer");
  return [options] { return run_peer(*options); };
}

const Command kPeer("peer", "Run one node of a cluster", setup);

}  // namespace
}  // namespace holdup::cli::peer_command
