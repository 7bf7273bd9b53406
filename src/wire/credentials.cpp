#include "wire/credentials.hpp"

#include <fcntl.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdlib>
#include <ctime>
#include <mutex>
#include <sstream>

#include "base/descriptor.hpp"
#include "base/parse.hpp"
#include "base/units.hpp"
#include "wire/certificates.hpp"
#include "wire/socket.hpp"

namespace holdup::wire {
namespace {

namespace fs = std::filesystem;
using Steady = std::chrono::steady_clock;

constexpr std::size_t kMinTokenBytes = 16, kMaxTokenBytes = 512;
constexpr std::size_t kMaxSecretBytes = kMiB;
constexpr std::chrono::seconds kReadAgainAfter{1}, kTryAgainAfter{60};

// Nothing if there is no such file.
std::optional<std::string> read_secret(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file && errno == ENOENT) return std::nullopt;
  check_call(file.number(), "read " + path.string());
  std::string text;
  for (std::array<char, 4 * kKiB> part{}; text.size() <= kMaxSecretBytes;) {
    const int size =
        check_call(static_cast<int>(read(file.number(), part.data(), part.size())), "read " + path.string());
    if (size == 0) return text;
    text.append(part.data(), size);
  }
  throw Error(path.string() + " is larger than 1 MiB");
}

Tokens read_tokens(const fs::path& path, bool may_be_blank) {
  const std::optional<std::string> text = read_secret(path);
  if (!text) return {};
  if (text->find('\0') != std::string::npos) throw Error(path.string() + " is not UTF-8 text");
  Tokens tokens = tokens_in(*text);
  const auto is_sound = [](const std::string& token) {
    return token.size() >= kMinTokenBytes && token.size() <= kMaxTokenBytes;
  };
  if ((tokens.empty() && !may_be_blank) || !std::ranges::all_of(tokens, is_sound)) {
    throw Error(path.string() + " must hold a token of " + std::to_string(kMinTokenBytes) + " to " +
                std::to_string(kMaxTokenBytes) + " characters on each line");
  }
  return tokens;
}

Tokens read_role(const fs::path& from, const std::string& role) {
  Tokens tokens = read_tokens(from / (role + ".token"), false);
  if (!tokens.empty()) std::ranges::move(read_tokens(from / (role + ".accepted"), true), std::back_inserter(tokens));
  return tokens;
}

Secrets read_secrets(const fs::path& from) {
  const auto text = [&](const char* name) { return read_secret(from / name).value_or(""); };
  Secrets found{from,
                text(Secrets::kAuthority),
                text(Secrets::kCertificate),
                text(Secrets::kKey),
                read_role(from, "source"),
                read_role(from, "reader"),
                read_role(from, "peer")};
  if (found.authority.empty() || (found.source.empty() && found.reader.empty() && found.peer.empty())) {
    throw Error(from.string() + " lacks ca.pem or a token: name the peer, job or reader directory that " +
                "`holdup credentials` made");
  }
  return found;
}

bool have_same_certificates(const Secrets& one, const Secrets& other) {
  return one.authority == other.authority && one.certificate == other.certificate && one.key == other.key;
}

// What is asked of each reading. Files are changed one at a time, and sometimes wrongly.
class Fitness {
 public:
  Fitness() = default;
  Fitness(std::string host, std::function<void(const Secrets&)> trial)
      : host_(std::move(host)), trial_(std::move(trial)) {}

  // A peer whose certificate is out of date still starts, and so takes its renewal.
  void check_first(const Secrets& secrets) {
    if (check_files(secrets).empty()) run_trial(secrets);
  }

  void check_replacement(const Secrets& now, const Secrets& before) {
    authorities_of(now);
    if (before.certificate.empty()) return;
    for (const auto& [role, name] : {std::pair(&Secrets::source, "source.token"), {&Secrets::reader, "reader.token"}}) {
      if ((now.*role).empty() && !(before.*role).empty()) throw Error((now.directory / name).string() + " is missing");
    }
    check_peer_files(now);
    if (have_same_certificates(now, before)) return;
    const std::string lapse = check_files(now);
    if (lapse.empty()) return run_trial(now);
    if (now.certificate != before.certificate || is_vouched_for(before.certificate, before.authority))
      throw Error(lapse);
  }

 private:
  // Returns what is out of date, if anything.
  std::string check_files(const Secrets& secrets) const {
    serving_tls(secrets);
    std::string lapse = lapse_of(secrets, std::time(nullptr));
    if (!host_.empty()) check_names_host(secrets, host_);
    return lapse;
  }

  void run_trial(const Secrets& secrets) {
    if (Steady::now() < retry_at_ && have_same_certificates(secrets, refused_)) throw Error(refusal_);
    try {
      trial_(secrets);
    } catch (const Error& error) {
      refused_ = secrets;
      refusal_ = error.what();
      retry_at_ = Steady::now() + kTryAgainAfter;
      throw;
    }
  }

  std::string host_;
  std::function<void(const Secrets&)> trial_ = [](const Secrets& /*secrets*/) {};
  Secrets refused_;  // by the last trial that failed
  std::string refusal_;
  Steady::time_point retry_at_;
};

}  // namespace

Tokens tokens_in(const std::string& text) {
  Tokens tokens;
  std::istringstream lines(text);
  for (std::string line, word; std::getline(lines, line);) {
    if (std::istringstream(std::string(without_mark(line))) >> word && !word.starts_with('#')) tokens.push_back(word);
  }
  return tokens;
}

struct Credentials::State {
  const fs::path directory;
  std::shared_ptr<const Secrets> secrets;
  Steady::time_point due_at = Steady::time_point::max();
  bool is_being_read = false, is_read_when_due = true;
  std::string trouble;
  std::shared_ptr<Fitness> fitness = std::make_shared<Fitness>();  // for the thread that reads
  std::mutex mutex;
};

Credentials::Credentials(Secrets secrets)
    : state_(std::make_shared<State>(secrets.directory, std::make_shared<const Secrets>(secrets))) {}

std::optional<Credentials> Credentials::load(const fs::path& directory) {
  fs::path from = directory;
  if (const char* variable = std::getenv("HOLDUP_CREDENTIALS"); from.empty() && variable != nullptr) from = variable;
  if (from.empty()) return std::nullopt;
  Secrets first = read_secrets(from);
  first.directory = fs::absolute(from);
  Credentials credentials(std::move(first));
  credentials.state_->due_at = Steady::now() + kReadAgainAfter;
  return credentials;
}

std::shared_ptr<const Secrets> Credentials::now() const {
  std::unique_lock lock(state_->mutex);
  if (state_->is_read_when_due && Steady::now() >= state_->due_at) {
    lock.unlock();
    refresh();
    lock.lock();
  }
  return state_->secrets;
}

void Credentials::refresh() const {
  std::unique_lock lock(state_->mutex);
  if (std::exchange(state_->is_being_read, true)) return;
  std::shared_ptr<const Secrets> secrets = state_->secrets;
  const std::shared_ptr<Fitness> fitness = state_->fitness;
  lock.unlock();
  std::string trouble;
  try {
    if (Secrets found = read_secrets(state_->directory); found != *secrets) {
      fitness->check_replacement(found, *secrets);
      secrets = std::make_shared<const Secrets>(std::move(found));
    }
  } catch (const std::runtime_error& error) {
    trouble = error.what();
  }
  lock.lock();
  state_->secrets = std::move(secrets);
  state_->trouble = std::move(trouble);
  state_->due_at = Steady::now() + kReadAgainAfter;
  state_->is_being_read = false;
}

void Credentials::require_fit(const std::string& host, std::function<void(const Secrets&)> trial) const {
  auto fitness = std::make_shared<Fitness>(host, std::move(trial));
  fitness->check_first(*now());
  const std::scoped_lock lock(state_->mutex);
  state_->fitness = std::move(fitness);
  state_->is_read_when_due = false;
}

std::string Credentials::trouble() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->trouble;
}

const fs::path& Credentials::directory() const { return state_->directory; }

bool token_matches(const Tokens& tokens, std::string_view offered) {
  return std::ranges::any_of(tokens, [offered](const std::string& token) {
    return !token.empty() && token.size() == offered.size() &&
           CRYPTO_memcmp(token.data(), offered.data(), token.size()) == 0;
  });
}

std::string token_for(const Secrets& secrets, Tokens Secrets::*role) {
  const Tokens& tokens = secrets.peer.empty() ? secrets.*role : secrets.peer;
  return tokens.empty() ? "" : tokens.front();
}

}  // namespace holdup::wire
