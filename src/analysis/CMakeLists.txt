find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
holdup_module(analysis holdup_segment fmt::fmt nlohmann_json::nlohmann_json)
