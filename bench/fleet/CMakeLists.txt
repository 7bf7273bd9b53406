add_executable(fleet_load fleet_load.cpp)
target_link_libraries(fleet_load PRIVATE holdup_synth)
