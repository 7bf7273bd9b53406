#include <fmt/core.h>

#include <array>

#include "cli/command.hpp"
#include "store/disk.hpp"
#include "wire/issuer.hpp"

namespace holdup::cli::credentials_command {
namespace {

namespace fs = std::filesystem;

int write_credentials(const fs::path& directory, const std::vector<std::string>& hosts) {
  if (fs::exists(directory) && !(fs::is_directory(directory) && fs::is_empty(directory))) {
    throw Error(directory.string() + " already exists; new credentials would lock out all who hold the old ones");
  }
  const auto files = wire::issue_credentials(hosts);
  const auto hand_out = [&](const char* role, const char* purpose, std::initializer_list<const char*> names) {
    const auto disk = store::open_disk(directory / role);
    for (const char* name : names) {
      const auto file = disk->open(name);
      file->write(0, std::array{std::string_view(files.at(name))});
      file->sync();
    }
    fmt::print("{:<{}}  {}\n", (directory / role).string(), directory.string().size() + std::strlen("/reader"),
               purpose);
  };
  hand_out("peer", "for every peer, and for administration",
           {"ca.pem", "peer.pem", "peer.key", "source.token", "reader.token", "peer.token"});
  hand_out("job", "for machines that send events", {"ca.pem", "source.token"});
  hand_out("reader", "for people and tools that read reports", {"ca.pem", "reader.token"});
  fmt::print("Copy each to where it is needed, and name it there in HOLDUP_CREDENTIALS. They last {} years.\n",
             wire::kCertificateYears);
  return 0;
}

const Command kCredentials(
    "credentials", "Make the certificates and tokens for a cluster", [](CLI::App& app) -> Command::Action {
      const auto hosts = std::make_shared<std::vector<std::string>>();
      const auto directory = std::make_shared<std::string>("holdup-credentials");
      app.add_option("hosts", *hosts, "Every name and IP address that peers have or will have; *.DOMAIN covers many")
          ->required()
          ->delimiter(',');
      app.add_option("--out", *directory, "A new directory for them")->capture_default_str();
      return [=] { return write_credentials(*directory, *hosts); };
    });

}  // namespace
}  // namespace holdup::cli::credentials_command
