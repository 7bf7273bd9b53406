find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)
find_package(ZLIB REQUIRED)
holdup_module(traces holdup_analysis simdjson::simdjson ZLIB::ZLIB nlohmann_json::nlohmann_json)
