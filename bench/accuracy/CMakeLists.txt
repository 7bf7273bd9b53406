find_package(nlohmann_json REQUIRED)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(accuracy_suite STATIC ${sources})
target_include_directories(accuracy_suite INTERFACE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(accuracy_suite PUBLIC holdup_traces holdup_wire PRIVATE nlohmann_json::nlohmann_json)

add_executable(accuracy main.cpp)
target_link_libraries(accuracy PRIVATE accuracy_suite)
# With a sanitizer, GCC 12 warns about the inside of <regex>.
target_compile_options(accuracy PRIVATE -Wno-maybe-uninitialized)

if(NOT HOLDUP_SANITIZE)
  add_test(NAME accuracy_quick COMMAND accuracy --failures /w4, --min-right 98 --max-wrong 22)
  # In long steps: a stop that looks like one late message, and a slow network that looks like a dead link.
  add_test(NAME accuracy_long_steps COMMAND accuracy --first-round 1000 --rounds 104 "/(4e761e31|86f48950)"
           --min-right 100 --max-wrong 2)
  add_test(NAME accuracy_random COMMAND accuracy --random 200 --failures
           --min-right 97.5 --max-wrong-machine 1 --max-false-none 24 --max-false-per-hour 7)
endif()
