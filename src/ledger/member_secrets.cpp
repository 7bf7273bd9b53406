#include "ledger/member_secrets.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

namespace holdup::ledger {
namespace {

Descriptor file_in_memory(std::string_view bytes) {
  Descriptor file(check_call(memfd_create("credentials", MFD_CLOEXEC), "keep credentials for etcd"));
  while (!bytes.empty()) {
    const auto written = static_cast<int>(write(file.number(), bytes.data(), bytes.size()));
    bytes.remove_prefix(check_call(written, "keep credentials for etcd"));
  }
  return file;
}

}  // namespace

MemberSecrets::MemberSecrets(wire::Credentials credentials) : credentials_(std::move(credentials)) {
  for (Descriptor& file : files_) file = file_in_memory("");
  follow();
}

std::string MemberSecrets::path(File file) const {
  return fmt::format("/proc/{}/fd/{}", std::filesystem::read_symlink("/proc/self").string(), files_.at(file).number());
}

void MemberSecrets::follow() {
  std::shared_ptr<const wire::Secrets> now = credentials_.now();
  if (now == written_) return;
  const std::array fresh{file_in_memory(now->authority), file_in_memory(now->certificate), file_in_memory(now->key)};
  for (int file = 0; file < kFiles; ++file)
    check_call(dup3(fresh.at(file).number(), files_.at(file).number(), O_CLOEXEC), "keep credentials for etcd");
  written_ = std::move(now);
}

}  // namespace holdup::ledger
