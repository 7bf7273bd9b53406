find_package(simdjson REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
holdup_module(ledger holdup_wire simdjson::simdjson spdlog::spdlog PkgConfig::httplib PkgConfig::isal
              PkgConfig::nghttp2)
