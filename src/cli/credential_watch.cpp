#include "cli/credential_watch.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace holdup::cli {

std::jthread watch_credentials(const std::optional<wire::Credentials>& credentials) {
  if (!credentials) return {};
  return std::jthread([credentials = *credentials](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    while (!stop.stop_requested()) {
      const auto before = credentials.now();
      const std::string old_trouble = credentials.trouble();
      credentials.refresh();
      if (credentials.now() != before) spdlog::info("read new credentials from {}", credentials.directory().string());
      if (const std::string trouble = credentials.trouble(); !trouble.empty() && trouble != old_trouble)
        spdlog::warn("the earlier credentials stay in use, because {}", trouble);
      never.wait_for(lock, stop, std::chrono::milliseconds(500), [] { return false; });
    }
  });
}

}  // namespace holdup::cli
