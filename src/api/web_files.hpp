#pragma once

#include <map>
#include <string_view>

namespace holdup::api {

// The files of web/, by name, as they were when the program was built.
using WebFiles = std::map<std::string_view, std::string_view>;
const WebFiles& web_files();

}  // namespace holdup::api
