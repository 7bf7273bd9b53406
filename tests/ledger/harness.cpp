#include "ledger/harness.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "ledger/protocol.hpp"
#include "ledger/system.hpp"
#include "wire/address.hpp"

namespace holdup::ledger::test {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxPeers = 48;

int random_below(int limit) { return static_cast<int>(std::random_device()() % limit); }

// Below the range from which the kernel gives ports to outgoing connections.
int find_ports(const std::string& host) {
  for (int tries_left = 100;; --tries_left) {
    const int first = 22500 + random_below(300);
    try {
      for (int i = 0; i < kMaxPeers * wire::kPortsPerPeer; ++i) check_listenable(host, first + i);
      return first;
    } catch (const Error&) {
      if (tries_left == 0) throw;
    }
  }
}

fs::path make_root() {
  std::string path = fs::temp_directory_path() / "holdup-ledger-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) throw Error("cannot make " + path);
  return path;
}

wire::Task<ServiceStatus> status_of(Service& service) { co_return service.status(); }

}  // namespace

void freeze(int pid) {
  if (pid <= 0) throw Error("no member runs");  // the signal would go to the test's own group
  kill(pid, SIGSTOP);
  siginfo_t info{};
  if (waitid(P_PID, pid, &info, WSTOPPED | WEXITED | WNOWAIT) != 0 || info.si_code != CLD_STOPPED)
    throw Error(fmt::format("process {} did not stop", pid));
}

bool eventually(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

Peer::Peer(const ServiceOptions& options)
    : runtime_(options.credentials, wire::Role::peer), router_(runtime_.network()) {
  runtime_.listen(options.self, options.bind_host);
  service_ = Service::start(options, runtime_.loop(), runtime_.network(), router_);
  thread_ = std::jthread([this] { runtime_.run(); });
}

Peer::~Peer() { runtime_.stop(); }

ServiceStatus Peer::status() { return run(status_of); }

std::optional<Revision> Peer::commit(const Transaction& transaction) {
  return run([&](Service& service) { return service.commit(transaction); });
}

std::optional<Update> Peer::follow(Revision revision) {
  return run([&](Service& service) { return service.follow(revision); });
}

void Peer::replace_member(const wire::Address& leaving, const wire::Address& joining) {
  run([&](Service& service) { return service.change_members({leaving}, {joining}); });
}

void Peer::change_members(const std::vector<wire::Address>& leaving, const std::vector<wire::Address>& joining) {
  run([&](Service& service) { return service.change_members(leaving, joining); });
}

void Peer::set_peers(std::vector<wire::Address> peers) {
  runtime_.loop().post([this, peers = std::move(peers)] { service_->set_peers(peers); });
}

void Peer::set_starved(std::set<wire::Address> peers) {
  runtime_.loop().post([this, peers = std::move(peers)] { service_->set_starved(peers); });
}

void Peer::stand_down() {
  runtime_.loop().post([this] { service_->stand_down(); });
}

void Peer::refuse_promotions() {
  run([this](Service& service) {
    router_.on<PromoteLearner>([](PromoteLearner) -> wire::Task<Done> { throw Error("not now"); });
    return status_of(service);
  });
}

void Peer::give_up_member(const wire::Address& lost) {
  run([&](Service& service) { return service.give_up_member(lost); });
}

Revision Peer::put(const std::string& key, const std::string& value) {
  std::optional<Revision> revision;
  if (!eventually([&] { return (revision = commit({{}, {{key, value}}})).has_value(); })) throw Error(status().state);
  return *revision;
}

Update Peer::read(Revision revision) {
  std::optional<Update> update;
  if (!eventually([&] { return (update = follow(revision)).has_value(); })) throw Error(status().state);
  return *update;
}

std::map<std::string, std::string> Peer::contents() {
  std::map<std::string, std::string> contents;
  for (const Write& write : read(0).writes) contents[write.key] = *write.value;
  return contents;
}

Cluster::Cluster(std::string host) : root(make_root()), host_(std::move(host)) {
  spdlog::default_logger();  // made before any thread, since ThreadSanitizer cannot see how spdlog guards it
  if (host_.empty()) host_ = fmt::format("127.{}.{}.1", 1 + random_below(250), random_below(250));
  first_port_ = find_ports(host_);
}

Cluster::~Cluster() {
  peers_.clear();
  fs::remove_all(root);
}

wire::Address Cluster::address(int peer) const {
  return fmt::format("{}:{}", host_, first_port_ + peer * wire::kPortsPerPeer);
}

// Longer than a Unix socket's path may be.
fs::path Cluster::directory(int peer) const { return root / fmt::format("peer {} {}", peer, std::string(120, 'x')); }

ServiceOptions Cluster::options(int peer) const {
  std::vector<wire::Address> first;
  while (std::ssize(first) < founders) first.push_back(address(static_cast<int>(first.size())));
  return {address(peer), "", first, directory(peer), {}, {}, directory(peer) / "identity", first.size()};
}

void Cluster::start(std::initializer_list<int> peers) {
  for (const int peer : peers) start(peer, options(peer));
}

void Cluster::kill(std::initializer_list<int> peers) {
  for (const int peer : peers) peers_.erase(peer);
}

void Cluster::await_voting(std::initializer_list<int> peers) {
  for (const int peer : peers) {
    if (!eventually([&] { return (*this)[peer].status().voting; })) throw Error((*this)[peer].status().state);
  }
}

void Cluster::start_voting(std::initializer_list<int> peers) {
  start(peers);
  await_voting(peers);
}

bool Cluster::comes_to_say(int peer, const std::string& words) {
  return eventually([&] { return (*this)[peer].status().state.find(words) != std::string::npos; });
}

int Cluster::leader() {
  const auto leads = [](const auto& entry) { return entry.second->status().leader; };
  auto found = peers_.end();
  if (!eventually([&] { return (found = std::ranges::find_if(peers_, leads)) != peers_.end(); })) {
    throw Error("there is no leader");
  }
  return found->first;
}

void Cluster::erase_disk(int peer) const { fs::remove_all(directory(peer)); }

void Cluster::keep_disk(int peer) const {
  const fs::path kept = root / std::to_string(peer);
  fs::create_directory(kept);
  for (const char* name : {"etcd", "roster"}) {
    if (fs::exists(directory(peer) / name)) fs::copy(directory(peer) / name, kept / name, fs::copy_options::recursive);
  }
}

void Cluster::restore_disk(int peer) const {
  erase_disk(peer);
  fs::rename(root / std::to_string(peer), directory(peer));
}

}  // namespace holdup::ledger::test
