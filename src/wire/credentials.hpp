#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace holdup::wire {

// The lines of ROLE.token, and then any of ROLE.accepted. The first is presented, and all are accepted.
using Tokens = std::vector<std::string>;

// One from each line that is not blank or a comment.
Tokens tokens_in(const std::string& text);

// One reading of a directory that `holdup credentials` made. A job's holds only the authority and the source tokens,
// and a reader's only the authority and the reader tokens; what is not there is empty.
struct Secrets {
  static constexpr const char *kAuthority = "ca.pem", *kCertificate = "peer.pem", *kKey = "peer.key";

  std::filesystem::path directory;
  std::string authority;         // one or more certificates
  std::string certificate, key;  // good for serving and as a client's, so also for etcd
  Tokens source, reader, peer;

  bool operator==(const Secrets&) const = default;
};

// Such a directory, whose files may change at any time. Copies share one reading. Thread-safe.
class Credentials {
 public:
  // From `directory`, or if that is empty from $HOLDUP_CREDENTIALS. Nothing if neither is set. Throws Error.
  static std::optional<Credentials> load(const std::filesystem::path& directory);
  // These never change.
  explicit Credentials(Secrets secrets);

  // The latest usable reading, which is the same object until the files change. If it is over a second old, this reads
  // them again first. So a thread that must not wait for a disk relies on another to call `refresh` more often.
  std::shared_ptr<const Secrets> now() const;
  void refresh() const;
  // Throws Error unless these are a peer's, with a certificate that names the host, and `trial` does not throw for
  // them. A later reading must pass too. A trial may take long, so from now on only `refresh` reads the files.
  void require_fit(const std::string& host, std::function<void(const Secrets&)> trial) const;
  // Why the files cannot be used as they are, so that an earlier reading stands; or nothing.
  std::string trouble() const;
  const std::filesystem::path& directory() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

inline constexpr const char* kWrongToken = "the token is not this cluster's, for a job or a peer";
// In place of the token, from a caller that distrusts the peer's certificate. It is too short to be one.
inline constexpr const char* kNoTokenForDistrust = "distrust";

// Compares in constant time. An empty token matches nothing.
bool token_matches(const Tokens& tokens, std::string_view offered);
// The token that a holder of these secrets presents for `role`: a peer's own if it has that. It may be empty.
std::string token_for(const Secrets& secrets, Tokens Secrets::*role);

}  // namespace holdup::wire
