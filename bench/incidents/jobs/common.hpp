// What the C++ jobs share: the input that the benchmark gives them, and their own record of their progress.
#pragma once

#include <chrono>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <map>
#include <string>

namespace incidents {

inline constexpr std::int64_t kMillisecond = 1'000'000, kSecond = 1000 * kMillisecond;

inline std::int64_t now_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

// What the input is like now, from a file of lines "NAME NUMBER". Each thread has its own.
class Input {
 public:
  explicit Input(const std::string& directory) : path_(directory + "/input") {}

  std::int64_t operator[](const std::string& name) {
    if (now_ns() - read_at_ > 100 * kMillisecond) {
      read_at_ = now_ns();
      values_.clear();
      std::ifstream file(path_);
      for (std::string key; file >> key;) file >> values_[key];
    }
    return values_[name];
  }

 private:
  std::string path_;
  std::map<std::string, std::int64_t> values_;
  std::int64_t read_at_ = 0;
};

inline void log_progress(std::int64_t records, std::int64_t latency_ns) {
  std::printf("progress %ld %ld %ld\n", now_ns(), records, latency_ns);
  std::fflush(stdout);
}

// A fixed amount of work, of about 2 ns a step.
inline void compute(std::int64_t steps) {
  volatile double result = 0;
  double x = 1;
  for (std::int64_t i = 0; i < steps; ++i) x = x * 0.999 + 0.5;
  result = result + x;
}

}  // namespace incidents
