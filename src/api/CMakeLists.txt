find_package(PkgConfig REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(simdjson REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd gnutls)
holdup_module(api holdup_store holdup_traces holdup_wire
  nlohmann_json::nlohmann_json simdjson::simdjson PkgConfig::httplib PkgConfig::microhttpd)

set(web ${PROJECT_SOURCE_DIR}/web)
file(GLOB web_files CONFIGURE_DEPENDS ${web}/*.css ${web}/*.html ${web}/*.js ${web}/*.svg ${web}/openapi.json)
add_custom_command(OUTPUT web_files.cpp DEPENDS embed.cmake ${web_files} VERBATIM
  COMMAND ${CMAKE_COMMAND} "-DFILES=${web_files}" -DOUTPUT=web_files.cpp -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake)
target_sources(holdup_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_files.cpp)
set_source_files_properties(${CMAKE_CURRENT_BINARY_DIR}/web_files.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
