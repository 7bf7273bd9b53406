#include "wire/credentials.hpp"

#include <openssl/crypto.h>

#include <cstdlib>
#include <fstream>

#include "base/error.hpp"
#include "base/parse.hpp"

namespace holdup::wire {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMinTokenBytes = 16;
constexpr std::size_t kMaxTokenBytes = 512;

// Empty if there is no such file.
fs::path readable(const fs::path& path) {
  if (std::ifstream(path)) return fs::absolute(path);
  if (errno == ENOENT) return {};
  throw Error("cannot read " + path.string() + ": " + std::generic_category().message(errno));
}

std::string read_token(const fs::path& path) {
  std::string token;
  if (readable(path).empty()) return token;
  std::ifstream(path) >> token;
  token = std::string(without_mark(token));
  if (token.find('\0') != token.npos) throw Error(path.string() + " is not UTF-8 text");
  if (token.size() < kMinTokenBytes || token.size() > kMaxTokenBytes) {
    throw Error(path.string() + " must hold a token of " + std::to_string(kMinTokenBytes) + " to " +
                std::to_string(kMaxTokenBytes) + " characters");
  }
  return token;
}

}  // namespace

std::optional<Credentials> Credentials::load(const fs::path& directory) {
  fs::path from = directory;
  if (const char* variable = std::getenv("HOLDUP_CREDENTIALS"); from.empty() && variable != nullptr) from = variable;
  if (from.empty()) return std::nullopt;

  Credentials found{readable(from / "ca.pem"),         readable(from / "peer.pem"),
                    readable(from / "peer.key"),       read_token(from / "source.token"),
                    read_token(from / "reader.token"), read_token(from / "peer.token")};
  if (found.authority.empty() || (found.source_token + found.reader_token + found.peer_token).empty()) {
    throw Error(from.string() + " lacks ca.pem or a token: name the peer, job or reader directory that " +
                "`holdup credentials` made");
  }
  return found;
}

bool token_matches(std::string_view token, std::string_view offered) {
  return !token.empty() && token.size() == offered.size() &&
         CRYPTO_memcmp(token.data(), offered.data(), token.size()) == 0;
}

}  // namespace holdup::wire
