holdup_module(launcher holdup_client)
get_target_property(launcher_sources holdup_launcher SOURCES)
list(FILTER launcher_sources EXCLUDE REGEX launcher/program/)
set_target_properties(holdup_launcher PROPERTIES SOURCES "${launcher_sources}")

# It is shipped beside the library, so it may need no more than that does.
add_executable(holdup-run program/main.cpp)
target_link_libraries(holdup-run PRIVATE holdup_launcher)
target_link_options(holdup-run PRIVATE LINKER:--as-needed)
