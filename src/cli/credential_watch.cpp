#include "cli/credential_watch.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "api/credential_health.hpp"
#include "api/https.hpp"
#include "ledger/etcd_trial.hpp"
#include "wire/address.hpp"
#include "wire/trial.hpp"

namespace holdup::cli {

CredentialWatch::CredentialWatch(const std::optional<wire::Credentials>& credentials, const wire::Address& self) {
  if (!credentials) return;
  const std::string host = wire::endpoint(self).host;
  credentials->require_fit(host, [host](const wire::Secrets& secrets) {
    wire::try_server(secrets, "the peer", wire::serve_handshake);
    api::try_https(secrets);
    ledger::try_etcd(secrets, host);
  });
  thread_ = std::jthread(std::bind_front(&CredentialWatch::watch, this, *credentials, self));
}

std::string CredentialWatch::warning() const {
  const std::scoped_lock lock(mutex_);
  return warning_;
}

void CredentialWatch::watch(const wire::Credentials& credentials, const wire::Address& self,
                            const std::stop_token& stop) {
  constexpr int kReadingsBetweenReviews = 20;
  std::condition_variable_any never;
  for (std::uint64_t readings = 0; !stop.stop_requested(); ++readings) {
    const auto before = credentials.now();
    const std::string old_trouble = credentials.trouble();
    credentials.refresh();
    const bool is_new = credentials.now() != before;
    if (is_new) spdlog::info("read new credentials from {}", credentials.directory().string());
    const bool is_due = is_new || credentials.trouble() != old_trouble || readings % kReadingsBetweenReviews == 0;
    const std::string found = is_due ? api::health_of(credentials, self, std::time(nullptr)).problem : warning();
    if (!found.empty() && found != warning()) spdlog::warn("{}", found);
    std::unique_lock lock(mutex_);
    warning_ = found;
    never.wait_for(lock, stop, std::chrono::milliseconds(500), [] { return false; });
  }
}

}  // namespace holdup::cli
