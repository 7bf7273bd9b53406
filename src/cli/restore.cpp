#include <fmt/core.h>

#include "cli/command.hpp"
#include "ledger/member.hpp"
#include "store/disk.hpp"

namespace holdup::cli::restore_command {
namespace {

namespace fs = std::filesystem;

int restore(const std::vector<fs::path>& directories) {
  std::map<fs::path, std::unique_ptr<store::Disk>> locked;  // so that no peer runs on any of them
  for (const fs::path& directory : directories) {
    if (!fs::is_directory(directory / "ledger"))
      throw Error(directory.string() + " is not a peer's directory: put the peer's backup there first");
    if (auto& lock = locked[fs::canonical(directory)]; !lock) lock = store::open_disk(directory);
  }
  for (const auto& [directory, lock] : locked) {
    ledger::mark_restored(directory / "ledger");
    fmt::print("{} is ready to be restored from.\n", directory.string());
  }
  fmt::print("Start the peers once every directory is. Reports go on when all have started or been given up.\n");
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto directories = std::make_shared<std::vector<fs::path>>();
  app.add_option("--dir", *directories, "A stopped peer's directory, which holds its backup; there may be several")
      ->required();
  app.footer(R"(Stop all peers, put each one's copy or disk image in its place, run this for each, and start them.
The copies may be from different times. Each job goes on from the last report that any of them has.

Example:
  holdup restore --dir /var/lib/holdup)");
  return [directories] { return restore(*directories); };
}

const Command kRestore("restore", "Have a cluster start again from backups", setup);

}  // namespace
}  // namespace holdup::cli::restore_command
