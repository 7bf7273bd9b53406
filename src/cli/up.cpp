#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>

#include "api/client.hpp"
#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/peer_memory.hpp"
#include "cluster/cells.hpp"
#include "ledger/child_process.hpp"
#include "ledger/system.hpp"
#include "traces/output.hpp"
#include "wire/address.hpp"
#include "wire/credentials.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::cli::up_command {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr const char* kHost = "127.0.0.1";
constexpr int kLeastPeers = 3;
constexpr int kMaxPorts = 200;
constexpr auto kStartTimeout = 120s;
constexpr auto kStopTimeout = 5s;
constexpr auto kPollEvery = 20ms;

struct Options {
  int peers = 0;  // in each cell; 0 for as few as the other options allow
  int zones = 0, tolerate = 1, cells = 1;
  int port = 7420;
  fs::path directory, credentials;
  std::map<std::string, std::string> for_peers;  // options that are passed on, if given

  int all_peers() const { return cells * peers; }
  int founders() const { return wire::holders_to_tolerate(tolerate); }
};

fs::path default_directory(int port) {
  const char* state = std::getenv("XDG_STATE_HOME");
  const char* home = std::getenv("HOME");
  const std::string name = fmt::format("holdup/cluster-{}", port);
  if (state != nullptr && *state == '/') return fs::path(state) / name;
  if (home != nullptr && *home == '/') return fs::path(home) / ".local/state" / name;
  throw Error("HOME is not set: say where the data goes with --dir");
}

// Waits for SIGINT and SIGTERM, which stay blocked from now on.
class Interrupts {
 public:
  Interrupts() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM}) sigaddset(&signals_, signal);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    std::signal(SIGPIPE, SIG_IGN);
  }

  bool arrive_within(std::chrono::nanoseconds time) const {
    const timespec timeout{0, time.count()};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t signals_{};
};

struct Peer {
  wire::Address address;
  std::string url, zone;
  int cell = 1;
  fs::path directory, log;
  std::vector<std::string> argv;
  std::unique_ptr<ledger::ChildProcess> process;
};

class LocalCluster {
 public:
  explicit LocalCluster(Options options);
  ~LocalCluster();

  // False if interrupted.
  bool start(const Interrupts& interrupts);
  void announce() const;
  // Says which peers have died since the last call.
  void mourn();

 private:
  wire::Address address(int peer) const {
    return fmt::format("{}:{}", kHost, options_.port + peer * wire::kPortsPerPeer);
  }
  std::string addresses(int peers, int first = 0) const;
  Peer describe(int index) const;
  void check_resumable() const;
  bool is_ready(const Peer& peer) const;

  Options options_;
  std::optional<wire::Credentials> credentials_;
  Descriptor lock_;
  std::vector<Peer> peers_;
};

LocalCluster::LocalCluster(Options options)
    : options_(std::move(options)), credentials_(wire::Credentials::load(options_.credentials)) {
  wire::endpoint(address(options_.all_peers() - 1));
  if (options_.directory.empty()) options_.directory = default_directory(options_.port);
  if (fs::create_directories(options_.directory)) fs::permissions(options_.directory, fs::perms::owner_all);
  options_.directory = fs::canonical(options_.directory);
  lock_ = ledger::open_path(options_.directory, O_DIRECTORY);
  if (flock(lock_.number(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("another `holdup up` is using " + options_.directory.string());
  }
  check_resumable();
  try {
    for (int i = 0; i < options_.all_peers() * wire::kPortsPerPeer; ++i)
      ledger::check_listenable(kHost, options_.port + i);
  } catch (const Error& error) {
    throw Error(fmt::format("{}. Stop what is using it, or choose other ports with --port", error.what()));
  }
  check_writable(options_.directory / "cluster.json", traces::FileKind::cluster_description);
  fs::remove(options_.directory / "cluster.json");
  for (int i = 0; i < options_.all_peers(); ++i) peers_.push_back(describe(i));
}

LocalCluster::~LocalCluster() {
  std::error_code ignored;
  fs::remove(options_.directory / "cluster.json", ignored);
  std::erase_if(peers_, [](const Peer& peer) { return !peer.process; });
  for (const Peer& peer : peers_) peer.process->send_signal(SIGTERM);
  const Clock::time_point deadline = Clock::now() + kStopTimeout;
  for (const Peer& peer : peers_) {
    while (!peer.process->exit() && Clock::now() < deadline) std::this_thread::sleep_for(kPollEvery);
  }
}

std::string LocalCluster::addresses(int peers, int first) const {
  std::string list = address(first);
  for (int i = 1; i < peers; ++i) list.append(",").append(address(first + i));
  return list;
}

Peer LocalCluster::describe(int index) const {
  Peer peer{address(index), api::peer_url(address(index), credentials_.has_value())};
  const std::string name = fmt::format("peer-{}", wire::endpoint(peer.address).port);
  peer.directory = options_.directory / name;
  peer.log = options_.directory / (name + ".log");
  peer.argv = {fs::read_symlink("/proc/self/exe"), "peer"};
  std::map<std::string, std::string> options = options_.for_peers;
  if (options["--memory-bytes"].empty()) {
    options["--memory-bytes"] =
        std::to_string(std::max(available_memory() / options_.all_peers(), MemoryBudget::kLeast));
  }
  options["--address"] = peer.address;
  options["--founders"] = addresses(options_.founders(), index - index % options_.peers);
  peer.cell = index / options_.peers + 1;
  if (options_.cells > 1) {
    options["--cell"] = std::to_string(peer.cell);
    options["--join"] = addresses(options_.founders(), peer.cell == 1 ? options_.peers : 0);
  }
  if (options_.zones > 0)
    options["--zone"] = peer.zone = fmt::format("zone-{}", index % options_.peers % options_.zones + 1);
  if (options_.tolerate > 1) options["--tolerate"] = std::to_string(options_.tolerate);
  options["--dir"] = peer.directory;
  if (credentials_) options["--credentials"] = credentials_->directory();
  for (const auto& [option, value] : options) {
    if (!value.empty()) peer.argv.insert(peer.argv.end(), {option, value});
  }
  return peer;
}

// Peers know each other by address, and each may hold events that no other can give up.
void LocalCluster::check_resumable() const {
  std::set<fs::path> found;
  for (const auto& entry : fs::directory_iterator(options_.directory)) {
    if (entry.is_directory() && fs::exists(entry.path() / "ledger")) found.insert(entry.path());
  }
  for (int i = 0; i < options_.all_peers(); ++i) found.erase(describe(i).directory);
  if (!found.empty()) {
    throw Error(
        fmt::format("{} belongs to a cluster with other ports or more peers. Give the same --port, --peers and --cells "
                    "as before, or another --dir",
                    found.begin()->string()));
  }
}

bool LocalCluster::is_ready(const Peer& peer) const {
  if (const auto exit = peer.process->exit())
    throw Error(fmt::format("peer {} {}: {}", peer.address, exit->describe(), exit->last_line));
  try {
    const api::Client client(peer.address, credentials_);
    client.get("/readyz", 1s);
    if (options_.cells == 1) return true;
    const auto cells = nlohmann::json::parse(client.get("/api/v1/status?cell=0", 1s)).value("cells", nlohmann::json());
    return std::ranges::count_if(cells, [](const auto& cell) { return cell.at("joined") == true; }) == options_.cells;
  } catch (const Error&) {
    return false;
  }
}

bool LocalCluster::start(const Interrupts& interrupts) {
  for (Peer& peer : peers_) {
    peer.process = std::make_unique<ledger::ChildProcess>(ledger::ChildProcess::Options{peer.argv, {}, "/", peer.log});
  }
  const Clock::time_point deadline = Clock::now() + kStartTimeout;
  for (;;) {
    const Peer* late = nullptr;
    for (const Peer& peer : peers_) late = is_ready(peer) ? late : &peer;
    if (late == nullptr) return true;
    if (Clock::now() > deadline) {
      throw Error(fmt::format("peer {} did not become ready: see {}", late->address, late->log.string()));
    }
    if (interrupts.arrive_within(kPollEvery)) return false;
  }
}

void LocalCluster::announce() const {
  nlohmann::ordered_json description = {{"cluster", addresses(options_.all_peers())}};
  for (const Peer& peer : peers_) {
    description["peers"].push_back({{"pid", peer.process->pid()},
                                    {"url", peer.url},
                                    {"zone", peer.zone},
                                    {"cell", peer.cell},
                                    {"dir", peer.directory},
                                    {"argv", peer.argv}});
  }
  ledger::replace_file(options_.directory / "cluster.json", description.dump(2) + "\n");

  fmt::print("{} peers are ready. Their data and logs are in {}\n\nIn another terminal:\n", peers_.size(),
             options_.directory.string());
  const std::string seeds = addresses(options_.cells > 1 ? options_.all_peers() : kLeastPeers);
  if (seeds != wire::kDefaultCluster) fmt::print("  export HOLDUP_CLUSTER={}\n", seeds);
  if (!options_.credentials.empty())
    fmt::print("  export HOLDUP_CREDENTIALS='{}'\n", fs::absolute(options_.credentials).string());
  fmt::print(
      "  holdup synth --job demo --workers 8 --fault straggler:worker=3,factor=3,at=10s &\n"
      "  holdup top\n\nOr open {}/ in a browser. Ctrl-C stops the cluster.\n",
      peers_.front().url);
  std::fflush(stdout);
}

void LocalCluster::mourn() {
  for (Peer& peer : peers_) {
    if (!peer.process || !peer.process->exit()) continue;
    fmt::print(stderr, "holdup: peer {} {}. To start it again, run its argv from {}\n", peer.address,
               peer.process->exit()->describe(), (options_.directory / "cluster.json").string());
    peer.process.reset();
  }
}

int run_cluster(Options options) {
  if (options.peers == 0) options.peers = std::max(options.founders(), options.zones);
  if (options.peers < options.founders()) throw Error("--tolerate 2 needs five peers: give --peers 5 or more");
  if (options.peers < options.zones) throw Error("--zones cannot be more than --peers");
  const Interrupts interrupts;
  LocalCluster cluster(options);
  if (!cluster.start(interrupts)) return 0;
  cluster.announce();
  while (!interrupts.arrive_within(200ms)) cluster.mourn();
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--peers", options->peers, "How many peers [3, or as many as the next two options need]")
      ->check(CLI::Range(kLeastPeers, kMaxPorts / wire::kPortsPerPeer));
  app.add_option("--cells", options->cells, "How many cells, each with so many peers and its own ledger [1]")
      ->check(CLI::Range(1, static_cast<int>(cluster::kMostCells)));
  app.add_option("--zones", options->zones, "Deal the peers to so many zones; with three, any one may be lost")
      ->check(CLI::Range(1, kMaxPorts / wire::kPortsPerPeer));
  app.add_option("--tolerate", options->tolerate, "How many peers may fail at once; 2 needs five peers [1]")
      ->check(CLI::Range(1, wire::kMostTolerated));
  app.add_option("--dir", options->directory,
                 "Where data goes; a cluster that is there resumes "
                 "[~/.local/state/holdup/cluster-PORT]");
  app.add_option("--port", options->port, "The first port; each peer takes four [7420]")->check(CLI::Range(1, 65535));
  app.add_option("--credentials", options->credentials, "The peers' directory from `holdup credentials`");
  for (const char* option : {"--listen", "--memory-bytes", "--segment-bytes", "--report-bytes", "--report-seconds",
                             "--incident-bytes", "--split-bytes", "--early-answers", "--log-level"}) {
    app.add_option(option, options->for_peers[option], "For each peer: see `holdup peer --help`");
  }
  return [options] { return run_cluster(*options); };
}

const Command kUp("up", "Run a cluster on this machine until interrupted", setup);

}  // namespace
}  // namespace holdup::cli::up_command
