#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace holdup::wire {

// The contents of a directory that `holdup credentials` made. A job's holds only the authority and the source token,
// and a reader's only the authority and the reader token; what is not there is empty.
struct Credentials {
  std::filesystem::path authority;         // ca.pem
  std::filesystem::path certificate, key;  // peer.pem, peer.key: good for serving and as a client's, so also for etcd
  std::string source_token, reader_token, peer_token;  // source.token, reader.token, peer.token

  // From `directory`, or if that is empty from $HOLDUP_CREDENTIALS. Nothing if neither is set. Throws Error.
  static std::optional<Credentials> load(const std::filesystem::path& directory);
};

inline constexpr const char* kWrongToken = "the token is not this cluster's, for a job or a peer";

// Compares in constant time. An empty `token` matches nothing.
bool token_matches(std::string_view token, std::string_view offered);

}  // namespace holdup::wire
