add_executable(example_steps steps.cpp)
target_link_libraries(example_steps PRIVATE holdup::holdup Threads::Threads)
