#include <fmt/core.h>

#include "cli/command.hpp"
#include "cli/credential_files.hpp"

namespace holdup::cli::credentials_command {
namespace {

struct Options {
  std::vector<std::string> hosts;
  std::string directory = "holdup-credentials", rotate;
  bool renew = false;
};

void tell_of_new(const std::filesystem::path& directory) {
  const auto list = [&](const char* role, const char* purpose) {
    const std::size_t width = directory.string().size() + std::strlen("/authority");
    fmt::print("{:<{}}  {}\n", (directory / role).string(), width, purpose);
  };
  list("peer", "for every peer, and for administration");
  list("job", "for machines that send events");
  list("reader", "for people and tools that read reports");
  list("authority", "for no machine: keep it safe, to add hosts or renew the certificate");
  fmt::print("Copy each to where it is needed, and name it there in HOLDUP_CREDENTIALS. They last {} years.\n",
             wire::kCertificateYears);
}

void tell_of_rotation(int step) {
  constexpr std::array kEffects{"The new credentials are accepted beside the old ones.",
                                "The new credentials are used, and the old ones are still accepted.",
                                "The old credentials are no longer accepted."};
  fmt::print("Step {} of {}. {}\nCopy the peer, job and reader directories over the old ones everywhere. {}\n", step,
             kEffects.size(), kEffects.at(step - 1),
             step < std::ssize(kEffects) ? "A minute after the last has arrived, run this again." : "That is all.");
}

int run(const Options& options) {
  if (!options.rotate.empty()) {
    tell_of_rotation(rotate_credentials(options.directory, options.rotate == "all", options.hosts));
  } else if (options.renew) {
    renew_certificate(options.directory, options.hosts);
    fmt::print("{}/peer has a new certificate. Copy it to any new peer, and over the others' when you like.\n",
               options.directory);
  } else {
    if (options.hosts.empty()) throw Error("name the peers' hosts, as in `holdup credentials a.example b.example`");
    make_credentials(options.directory, options.hosts);
    tell_of_new(options.directory);
  }
  return 0;
}

const Command kCredentials(
    "credentials", "Make, renew or replace the certificates and tokens of a cluster",
    [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      app.add_option("hosts", options->hosts, "The peers' names and IP addresses; *.DOMAIN covers many")
          ->delimiter(',');
      app.add_option("--out", options->directory, "Their directory")->capture_default_str();
      CLI::Option* const renew =
          app.add_flag("--renew", options->renew, "Make a new certificate, for the old one's hosts and any others");
      app.add_option("--rotate", options->rotate, "Take the next of three steps that replace the `tokens`, or `all`")
          ->check(CLI::IsMember({"tokens", "all"}))
          ->excludes(renew);
      return [options] { return run(*options); };
    });

}  // namespace
}  // namespace holdup::cli::credentials_command
