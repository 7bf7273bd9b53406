add_executable(serve_day serve_day.cpp)
target_include_directories(serve_day PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(serve_day PRIVATE holdup_api)
