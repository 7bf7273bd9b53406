#include "launcher/error_file.hpp"

#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <random>
#include <string>

#include "base/units.hpp"
#include "client/process/account.hpp"

namespace holdup::launcher {
namespace {

namespace fs = std::filesystem;

constexpr const char* kVariable = "TORCHELASTIC_ERROR_FILE";

fs::file_time_type last_written(const fs::path& path) {
  std::error_code absent;
  return fs::last_write_time(path, absent);
}

}  // namespace

ErrorFile::ErrorFile() {
  if (const char* const given = std::getenv(kVariable)) {
    path_ = given;
  } else {
    std::error_code error;
    const fs::path directory = fs::absolute(fs::temp_directory_path(error), error);
    is_own_ = access(directory.c_str(), W_OK | X_OK) == 0;
    std::random_device random;
    if (is_own_) path_ = directory / ("holdup-run-" + std::to_string(random()) + '-' + std::to_string(random()));
  }
  written_before_ = last_written(path_);
}

void ErrorFile::introduce() const {
  if (is_own_) setenv(kVariable, path_.c_str(), 1);
}

// The exception is the file's first member. Its traceback follows, and may tell of others.
bool ErrorFile::tells_of_stop(pid_t process) const {
  std::error_code absent;
  if (!fs::is_regular_file(path_, absent) || last_written(path_) == written_before_) return false;
  std::string start(kKiB, '\0');
  std::ifstream(path_).read(start.data(), std::ssize(start));
  const std::string words = R"("message": "SignalException: Process )" + std::to_string(process) + " got signal: ";
  const std::size_t found = start.find(words);
  return found != std::string::npos &&
         client::means_stop(static_cast<int>(std::strtol(start.c_str() + found + words.size(), nullptr, 10)));
}

void ErrorFile::remove() const {
  std::error_code absent;
  if (is_own_) fs::remove(path_, absent);
}

}  // namespace holdup::launcher
