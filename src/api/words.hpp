// Phrases that the API and the commands share.
#pragma once

#include <string>
#include <vector>

#include "api/windows.hpp"

namespace holdup::api {

// Spells out control characters, and those that reorder text, so that a name cannot drive a terminal or fake a line.
std::string printable(std::string_view text);

// A window's start: "2027-01-15T08:00:03Z", as --from and --to accept it.
std::string utc(WindowId window);
// "from 2027-01-15T08:00:03Z to 2027-01-15T08:00:09Z (windows 1800000003 to 1800000009)"
std::string describe(Windows windows);
// "a, b and 3 more"
std::string some_of(std::vector<std::string> items, std::size_t most = 8);
// "'a', 'b' and 3 more"
std::string list_names(const std::vector<std::string>& names);

std::string no_such_job(const std::string& job, const std::vector<std::string>& jobs);
std::string no_reports_then(const std::string& job, Windows held);
std::string all_aged_out(const std::string& job);

}  // namespace holdup::api
