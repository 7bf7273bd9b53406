#include "ledger/member.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/limits.hpp"
#include "ledger/checked_file.hpp"
#include "ledger/etcd_program.hpp"
#include "wire/address.hpp"
#include "wire/issuer.hpp"

namespace holdup::ledger {
namespace {

namespace fs = std::filesystem;

constexpr const char* kData = "etcd";
constexpr const char* kSocket = "client:0";  // etcd wants a socket's name to look like HOST:PORT
constexpr const char* kLearnerMark = "learner";
constexpr const char* kUnpromotedMark = "unpromoted";
constexpr const char* kDamagedMark = "etcd/damaged";
constexpr const char* kRestoredMark = "restored";
constexpr const char* kRosterFile = "roster";
constexpr std::string_view kScheme = "https://";
constexpr int kRosterFormat = 1;
// Go's monitor thread naps for 20 µs at a time whenever anything runs, which would be a third of etcd's wake-ups.
constexpr Nanos kTimerSlack = kMillisecond;

const fs::path& make_private(const fs::path& directory) {
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
  return directory;
}

wire::Address move_port(const wire::Address& address, int by) {
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')), wire::endpoint(address).port + by);
}

// Without credentials etcd is on loopback, where a certificate that nobody trusts keeps browsers out.
std::vector<std::string> tls_flags(const MemberSecrets* secrets, const EtcdVersion& version) {
  return secrets == nullptr ? std::vector<std::string>{"--peer-auto-tls"} : secrets->flags(version);
}

// etcd would make one with a P-521 key, whose handshakes every few seconds cost a fifth of an idle member's CPU.
void write_own_certificate(const fs::path& directory) {
  const std::map<std::string, std::string> issued = wire::issue_credentials({});
  make_private(directory.parent_path().parent_path());
  replace_file(make_private(directory) / "cert.pem", issued.at("peer.pem"));
  replace_file(directory / "key.pem", issued.at("peer.key"));
}

}  // namespace

std::string member_url(const wire::Address& peer) {
  return std::string(kScheme) + move_port(peer, static_cast<int>(wire::Port::ledger_peers));
}

wire::Address peer_at(const std::string& member_url) {
  return move_port(member_url.substr(kScheme.size()), -static_cast<int>(wire::Port::ledger_peers));
}

void mark_restored(const fs::path& directory) { replace_file(directory / kRestoredMark, ""); }

Member::Member(ServiceOptions options)
    : options_(std::move(options)),
      directory_(open_path(make_private(options_.directory), O_DIRECTORY)),
      secrets_(options_.credentials ? std::make_shared<MemberSecrets>(*options_.credentials->now()) : nullptr) {}

std::string Member::socket() const { return fmt::format("/proc/self/fd/{}/{}", directory_.number(), kSocket); }

Roster Member::saved_roster() const {
  return read_checked<Roster>(options_.directory / kRosterFile, kRosterFormat)
      .value_or(Roster{.members = options_.founders});
}

void Member::save(const Roster& roster) const {
  write_checked(options_.directory / kRosterFile, kRosterFormat, roster);
}

std::string Member::check_runnable() const {
  find_etcd(options_.search_path);
  const wire::Endpoint own = wire::endpoint(options_.self, wire::Port::ledger_peers);
  const std::string& host = options_.bind_host.empty() ? own.host : options_.bind_host;
  if (!options_.credentials && !wire::is_loopback(host)) {
    throw Error("the ledger needs credentials to listen on " + host);
  }
  return check_listenable(host, own.port);
}

EtcdVersion Member::check_program(const EtcdVersion& ledger) const {
  const EtcdVersion version = ask_version(find_etcd(options_.search_path));
  check_version(version, ledger);
  return version;
}

LogEnd Member::log_end() const {
  if (fs::exists(options_.directory / kLearnerMark)) return {.restored = is_marked_restored()};
  LogEnd end = read_log_end(options_.directory / kData);
  end.usable &= !fs::exists(options_.directory / kDamagedMark);
  end.unpromoted = fs::exists(options_.directory / kUnpromotedMark);
  end.restored = is_marked_restored();
  return end;
}

void Member::mark_restored() const { ledger::mark_restored(options_.directory); }

void Member::end_restore() const {
  if (fs::remove(options_.directory / kRestoredMark))
    check_call(fsync(directory_.number()), "sync " + options_.directory.string());
}

bool Member::is_marked_restored() const { return fs::exists(options_.directory / kRestoredMark); }

void Member::mark_damaged() const { replace_file(options_.directory / kDamagedMark, ""); }

bool Member::has_snapshot() const {
  std::error_code absent;
  const fs::directory_iterator files(options_.directory / kData / "member/snap", absent);
  return std::any_of(begin(files), end(files), [](const auto& file) { return file.path().extension() == ".snap"; });
}

fs::file_time_type Member::last_written() const {
  fs::file_time_type last = fs::file_time_type::min();
  std::error_code gone;  // etcd renames and removes files meanwhile
  for (fs::recursive_directory_iterator file(options_.directory / kData, gone), end; file != end;
       file.increment(gone)) {
    last = std::max(last, file->last_write_time(gone));
  }
  return last;
}

void Member::wipe() const {
  replace_file(options_.directory / kLearnerMark, "");
  fs::remove_all(options_.directory / kData);
}

void Member::count_log(bool promoted) const {
  if (promoted) {
    fs::remove(options_.directory / kUnpromotedMark);
  } else {
    replace_file(options_.directory / kUnpromotedMark, "");
  }
  fs::remove(options_.directory / kLearnerMark);
  check_call(fsync(directory_.number()), "sync " + options_.directory.string());
}

std::unique_ptr<ChildProcess> Member::launch(const std::vector<wire::Address>& members,
                                             std::optional<std::uint64_t> founding, bool alone) const {
  std::vector<std::string> cluster;
  cluster.reserve(members.size());
  for (const wire::Address& member : members) cluster.push_back(member + "=" + member_url(member));
  const int port = wire::endpoint(options_.self, wire::Port::ledger_peers).port;
  std::vector<std::string> argv = {
      find_etcd(options_.search_path), "--name=" + options_.self, fmt::format("--data-dir={}", kData),
      fmt::format("--listen-client-urls=unix://{}", kSocket), fmt::format("--advertise-client-urls=unix://{}", kSocket),
      fmt::format("--listen-peer-urls={}{}:{}", kScheme, check_runnable(), port),
      "--initial-advertise-peer-urls=" + member_url(options_.self),
      fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
      fmt::format("--initial-cluster-state={}", founding ? "new" : "existing"),
      fmt::format("--initial-cluster-token=holdup-{:x}", founding.value_or(0)), "--pre-vote",
      "--heartbeat-interval=100", "--election-timeout=500",
      // It refuses any change for 5 s after a member connects. A stopped member's removal proves a quorum by
      // committing.
      "--strict-reconfig-check=false", "--auto-compaction-mode=periodic", "--auto-compaction-retention=5s",
      "--snapshot-count=500", "--max-wals=1", fmt::format("--quota-backend-bytes={}", kQuotaBytes),
      fmt::format("--max-request-bytes={}", kMaxTransactionBytes), "--logger=zap", "--log-level=warn"};
  const EtcdVersion version = check_program();  // it may have been replaced since the peer started
  std::ranges::copy(tls_flags(secrets_.get(), version), std::back_inserter(argv));
  if (version < EtcdVersion{3, 8, 0}) argv.emplace_back("--max-snapshots=2");  // 3.8 drops the flag
  if (alone) {
    commit_whole_log(options_.directory / kData);
    argv.emplace_back("--force-new-cluster");
  }

  fs::remove(options_.directory / kSocket);
  fs::remove_all(options_.directory / kData / "fixtures");
  if (!options_.credentials) write_own_certificate(options_.directory / kData / "fixtures/peer");
  auto process = std::make_unique<ChildProcess>(
      ChildProcess::Options{std::move(argv), etcd_environment(), options_.directory, log_path(), kTimerSlack});
  // A founder first asks the others about itself, and loses a second on each that is at the same step.
  for (int waits = 0; founding && waits < 200 && !fs::exists(options_.directory / kData / "member/wal"); ++waits) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return process;
}

}  // namespace holdup::ledger
