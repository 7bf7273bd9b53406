// What no report may say, whatever the job did: words that its own figures belie.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>

namespace holdup::accuracy {

// Reads one job's reports, in order.
class Proofreader {
 public:
  // How the report contradicts itself, or "".
  std::string read(const nlohmann::json& report);

 private:
  bool backlog_grows(const nlohmann::json& report);

  std::int64_t backlog_ = 0, first_backlog_ = 0;  // the latter when it began to rise
  int rises_ = 0;                                 // windows in a row
};

}  // namespace holdup::accuracy
