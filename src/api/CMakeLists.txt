find_package(PkgConfig REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd)
holdup_module(api holdup_store holdup_traces holdup_wire
  nlohmann_json::nlohmann_json simdjson::simdjson PkgConfig::httplib PkgConfig::microhttpd)
