#include "cli/credential_files.hpp"

#include <openssl/x509.h>

#include "base/pack.hpp"
#include "ledger/system.hpp"
#include "store/disk.hpp"
#include "wire/certificates.hpp"

namespace holdup::cli {
namespace {

namespace fs = std::filesystem;
using wire::CredentialFiles;

constexpr const char* kRotationFile = "authority/rotation";

struct Rotation {
  CredentialFiles old_files, new_files;
  int steps_taken = 0;
  MSGPACK_DEFINE(old_files, new_files, steps_taken)
};

// The peers come first, and among their files the authority, so that nothing is presented before it is accepted.
void hand_out(const fs::path& directory, const CredentialFiles& files) {
  const std::vector<std::pair<const char*, std::vector<const char*>>> roles{
      {"peer",
       {"ca.pem", "peer.key", "peer.pem", "source.accepted", "reader.accepted", "peer.accepted", "source.token",
        "reader.token", "peer.token"}},
      {"job", {"ca.pem", "source.token"}},
      {"reader", {"ca.pem", "reader.token"}}};
  for (const auto& [role, names] : roles) {
    store::open_disk(directory / role);  // which makes it, private to this user
    for (const char* name : names) {
      if (files.contains(name)) ledger::replace_file(directory / role / name, files.at(name));
    }
  }
}

void keep_authority(const fs::path& directory, const CredentialFiles& files) {
  store::open_disk(directory / "authority");
  for (const char* name : {"ca.pem", "ca.key"}) ledger::replace_file(directory / "authority" / name, files.at(name));
}

wire::Secrets secrets_in(const fs::path& directory) {
  wire::Secrets secrets = *wire::Credentials::load(directory / "peer").value().now();
  wire::check_peer_files(secrets);
  return secrets;
}

std::vector<std::string> hosts_with(const wire::Secrets& secrets, const std::vector<std::string>& more) {
  std::vector<std::string> hosts = wire::hosts_of(*wire::chain_of(secrets).front());
  hosts.insert(hosts.end(), more.begin(), more.end());
  return hosts;
}

void require_own_authority(const wire::Secrets& secrets) {
  std::array<char, 64> name{};
  X509_NAME_get_text_by_NID(X509_get_issuer_name(wire::chain_of(secrets).front().get()), NID_commonName, name.data(),
                            name.size());
  if (name.data() != std::string_view(wire::kAuthorityName))
    throw Error("the peers' certificate is from your own authority, so ask that for a new one");
}

std::string accepted_beside(const std::string& token_file) {
  return fs::path(token_file).replace_extension("accepted");
}

Rotation plan_rotation(const fs::path& directory, bool with_authority, const std::vector<std::string>& more_hosts) {
  const wire::Secrets secrets = secrets_in(directory);
  if (with_authority) require_own_authority(secrets);
  Rotation rotation{.new_files = with_authority ? wire::issue_credentials(hosts_with(secrets, more_hosts))
                                                : wire::issue_tokens()};
  for (const auto& [name, contents] : rotation.new_files) {
    if (name == "ca.key") continue;
    std::string& old = rotation.old_files[name] = ledger::read_file(directory / "peer" / name);
    if (!old.ends_with('\n')) old += '\n';
    const fs::path accepted = directory / "peer" / accepted_beside(name);
    if (!name.ends_with(".token") || !fs::exists(accepted)) continue;
    for (const std::string& token : wire::tokens_in(ledger::read_file(accepted))) old += token + '\n';
  }
  return rotation;
}

// Prometheus and other programs present all of a token's file, so that has one token. No step deletes a file, since a
// copy over the old directory would not.
CredentialFiles files_of_step(const Rotation& rotation, int step) {
  CredentialFiles files;
  for (const auto& [name, old] : rotation.old_files) {
    const std::string& fresh = rotation.new_files.at(name);
    if (name.ends_with(".token")) {
      files[name] = step == 1 ? wire::tokens_in(old).at(0) + '\n' : fresh;
      files[accepted_beside(name)] = "# Peers also accept any tokens below.\n" + (step < 3 ? old + fresh : "");
    } else if (name == "ca.pem") {
      files[name] = step < 3 ? old + fresh : fresh;
    } else {
      files[name] = step == 1 ? old : fresh;
    }
  }
  return files;
}

}  // namespace

void make_credentials(const fs::path& directory, const std::vector<std::string>& hosts) {
  if (fs::exists(directory) && !(fs::is_directory(directory) && fs::is_empty(directory))) {
    throw Error(directory.string() + " already exists; new credentials would lock out all who hold the old ones, " +
                "so use --renew or --rotate");
  }
  const CredentialFiles files = wire::issue_credentials(hosts);
  keep_authority(directory, files);
  hand_out(directory, files);
}

void renew_certificate(const fs::path& directory, const std::vector<std::string>& more_hosts) {
  const wire::Secrets secrets = secrets_in(directory);
  require_own_authority(secrets);
  if (fs::exists(directory / kRotationFile)) throw Error("a rotation is under way; finish it first, with --rotate");
  const fs::path kept = directory / "authority";
  if (!fs::exists(kept / "ca.key"))
    throw Error((kept / "ca.key").string() + " is missing, so replace the authority too, with --rotate all");
  const CredentialFiles authority{{"ca.pem", ledger::read_file(kept / "ca.pem")},
                                  {"ca.key", ledger::read_file(kept / "ca.key")}};
  hand_out(directory, wire::issue_certificate(authority, hosts_with(secrets, more_hosts)));
}

int rotate_credentials(const fs::path& directory, bool with_authority, const std::vector<std::string>& more_hosts) {
  const fs::path record = directory / kRotationFile;
  const bool is_under_way = fs::exists(record);
  if (!more_hosts.empty() && (is_under_way || !with_authority))
    throw Error("hosts can be added only by --renew, or at the first step of --rotate all");
  Rotation rotation =
      is_under_way ? unpack<Rotation>(ledger::read_file(record)) : plan_rotation(directory, with_authority, more_hosts);
  if (rotation.new_files.contains("ca.key") != with_authority)
    throw Error(std::string("finish the rotation that is under way, with --rotate ") +
                (with_authority ? "tokens" : "all"));
  store::open_disk(directory / "authority");
  ledger::replace_file(record, pack(rotation));
  hand_out(directory, files_of_step(rotation, ++rotation.steps_taken));
  if (rotation.steps_taken < 3) {
    ledger::replace_file(record, pack(rotation));
    return rotation.steps_taken;
  }
  if (with_authority) keep_authority(directory, rotation.new_files);
  fs::remove(record);
  return rotation.steps_taken;
}

}  // namespace holdup::cli
