holdup_module(client holdup_segment holdup_wire)
get_target_property(client_sources holdup_client SOURCES)
list(FILTER client_sources EXCLUDE REGEX client/shared/)
set_target_properties(holdup_client PROPERTIES SOURCES "${client_sources}")

# libholdup.so, which jobs load. It exports the C interface alone, and stays loaded while its threads may run.
# With the C runtime's start-up code, the dynamic loader can also run it as a program.
add_library(holdup_shared SHARED api.cpp shared/no_static_destructors.cpp shared/witness_main.cpp)
set_source_files_properties(api.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)  # the static library has it too
set_target_properties(holdup_shared PROPERTIES OUTPUT_NAME holdup VERSION ${PROJECT_VERSION} SOVERSION 0
                                               LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(holdup_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(holdup_shared PRIVATE holdup_client -l:Scrt1.o)
target_link_options(holdup_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:-z,nodelete LINKER:--as-needed LINKER:--entry=_start LINKER:--wrap=__cxa_atexit)
add_library(holdup::holdup ALIAS holdup_shared)
