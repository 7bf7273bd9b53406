#include "ledger/etcd_program.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "base/error.hpp"
#include "ledger/child_process.hpp"

namespace holdup::ledger {

std::string find_etcd(const std::optional<std::string>& search_path) {
  const char* path = std::getenv("PATH");
  std::istringstream directories(search_path.value_or(path != nullptr ? path : "/usr/bin"));
  for (std::string directory; std::getline(directories, directory, ':');) {
    const std::filesystem::path program = std::filesystem::path(directory) / "etcd";
    if (access(program.c_str(), X_OK) == 0) return std::filesystem::absolute(program);
  }
  throw Error("the ledger needs etcd, which is not on the PATH: install the package etcd-server");
}

// Nothing is inherited: not ETCD_* settings, nor a proxy. The last is needed where etcd doubts the architecture.
std::vector<std::string> etcd_environment() { return {"GOMAXPROCS=2", "GOGC=50", "ETCD_UNSUPPORTED_ARCH=arm64"}; }

EtcdVersion ask_version(const std::string& program) {
  constexpr std::chrono::seconds kVersionPatience{30};
  constexpr std::string_view kLabel = "etcd Version: ";
  const ChildProcess asked({{program, "--version"}, etcd_environment()});
  const auto deadline = std::chrono::steady_clock::now() + kVersionPatience;
  while (!asked.exit() && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  const std::string said = asked.exit().value_or(ChildProcess::Exit{}).first_lines;
  const std::size_t label = said.find(kLabel);
  if (label == std::string::npos)
    throw Error(fmt::format("`{} --version` does not give a version: {:?}", program, said));
  return EtcdVersion::parse(said.substr(label + kLabel.size()));
}

}  // namespace holdup::ledger
