add_executable(limits_flood flood.cpp)
target_link_libraries(limits_flood PRIVATE holdup_shared)
