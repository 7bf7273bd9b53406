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
  add_test(NAME accuracy_quick COMMAND accuracy --failures /w4, --min-right 98 --max-wrong 16)
  # In long steps: a stop that looks like one late message, and a slow network that looks like a dead link.
  add_test(NAME accuracy_long_steps COMMAND accuracy --first-round 1000 --rounds 104 "/(4e761e31|86f48950)"
           --min-right 100 --max-wrong 2)
  add_test(NAME accuracy_random COMMAND accuracy --random 200 --failures
           --min-right 97.5 --max-wrong-machine 0 --max-false-none 0 --max-false-per-hour 4)

  # Expected failures: each passes for as long as the output shows its bug.
  function(open_bug name shown)
    add_test(NAME accuracy_open_${name} COMMAND accuracy --failures ${ARGN})
    set_tests_properties(accuracy_open_${name} PROPERTIES PASS_REGULAR_EXPRESSION ${shown})
  endfunction()
  open_bug(22_wrong_machine "wrong-machine from" --random 1 --first-seed 2500934 --wider)
  open_bug(22_false_none "false-none from" --random 1 --first-seed 2001776)
  open_bug(22_false_finding " false from" --random 1 --first-seed 2000428)
  open_bug(23_absent_receiver "wrong from window [0-9]+ .stalled group" /50a720b1)
  open_bug(26_hedged_hosts "missed from window [0-9]+ .none" --random 1 --first-seed 500395 --wider)
  open_bug(26_quiet_source "missed from window [0-9]+ .unexplained" --random 1 --first-seed 500789 --wider)
  open_bug(30_wrong_cause " cause. " --random 1 --first-seed 2001712)
  open_bug(36_clock_step "wrong from window [0-9]+ .slow_link" /b26f683c)
  open_bug(67_quick "wrong from" /w4,)
  open_bug(67_long_steps "wrong from" --first-round 1000 --rounds 104 "/(4e761e31|86f48950)")
  open_bug(deadlock_with_unread_message "other-wrong from" --random 1 --first-seed 2000590)
endif()
