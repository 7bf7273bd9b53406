#include "ledger/member_secrets.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include "wire/certificates.hpp"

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

MemberSecrets::MemberSecrets(const wire::Secrets& secrets) {
  const wire::Secrets plain = wire::rewritten(secrets);
  files_ = {file_in_memory(plain.authority), file_in_memory(plain.certificate), file_in_memory(plain.key)};
}

std::vector<std::string> MemberSecrets::flags(const EtcdVersion& version) const {
  return {"--peer-client-cert-auth", "--peer-trusted-ca-file=" + path(kAuthority),
          "--peer-cert-file=" + path(kCertificate), "--peer-key-file=" + path(kKey),
          // It would match the caller's IP address against the certificate, which names hosts that may move.
          fmt::format("--{}peer-skip-client-san-verification", version < EtcdVersion{3, 6, 0} ? "experimental-" : "")};
}

std::string MemberSecrets::path(File file) const {
  return fmt::format("/proc/{}/fd/{}", std::filesystem::read_symlink("/proc/self").string(), files_.at(file).number());
}

void MemberSecrets::replace(File file, std::string_view text) {
  check_call(dup3(file_in_memory(text).number(), files_.at(file).number(), O_CLOEXEC), "keep credentials for etcd");
}

}  // namespace holdup::ledger
