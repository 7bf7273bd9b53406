add_library(holdup_fuzz_targets OBJECT event_targets.cpp frame_target.cpp import_targets.cpp no_checksums.cpp store_target.cpp)
target_compile_definitions(holdup_fuzz_targets PUBLIC HOLDUP_TEST_DATA="${PROJECT_SOURCE_DIR}/tests/data")
target_link_libraries(holdup_fuzz_targets PUBLIC holdup_cluster holdup_imports holdup_sim_parts holdup_store holdup_traces holdup_wire)

add_executable(fuzz_test findings_test.cpp)
target_link_libraries(fuzz_test PRIVATE holdup_fuzz_targets GTest::gtest_main)
add_test(NAME fuzz COMMAND fuzz_test)

# It needs clang: scripts/fuzz builds it.
add_executable(fuzzer EXCLUDE_FROM_ALL fuzzer.cpp)
target_link_libraries(fuzzer PRIVATE holdup_fuzz_targets)
target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
