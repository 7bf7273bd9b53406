add_executable(codec_bench codec_bench.cpp)
target_include_directories(codec_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(codec_bench PRIVATE holdup_segment)
