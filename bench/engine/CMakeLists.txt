find_package(CLI11 REQUIRED)
add_executable(engine_bench engine_bench.cpp)
target_link_libraries(engine_bench PRIVATE holdup_analysis holdup_synth CLI11::CLI11)
