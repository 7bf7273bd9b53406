set(libraries holdup_api holdup_cluster holdup_ledger holdup_sim_parts)
holdup_test(formats ${libraries})

add_executable(write_samples EXCLUDE_FROM_ALL writer/write_samples.cpp)
target_include_directories(write_samples PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(write_samples PRIVATE HOLDUP_TEST_DATA="${PROJECT_SOURCE_DIR}/tests/data")
target_link_libraries(write_samples PRIVATE ${libraries})
