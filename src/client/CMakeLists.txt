holdup_module(client holdup_segment holdup_wire)
get_target_property(client_sources holdup_client SOURCES)
list(FILTER client_sources EXCLUDE REGEX client/shared/)
set_target_properties(holdup_client PROPERTIES SOURCES "${client_sources}")

# The kernel's own header for TCP has more than the C library's, and clashes with it.
set_source_files_properties(vitals/transfer_meter.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# For a shared library that has the client in it.
add_library(holdup_in_library INTERFACE)
target_sources(holdup_in_library INTERFACE shared/no_static_destructors.cpp)
target_link_libraries(holdup_in_library INTERFACE holdup_client)
target_link_options(holdup_in_library INTERFACE LINKER:--wrap=__cxa_atexit)

# libholdup.so, which jobs load. It exports the C interface, and stays loaded for its threads.
add_library(holdup_shared SHARED api.cpp)
set_source_files_properties(api.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)  # the static library has it too
set_target_properties(holdup_shared PROPERTIES OUTPUT_NAME holdup VERSION ${PROJECT_VERSION} SOVERSION 0
                                               LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(holdup_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(holdup_shared PRIVATE holdup_in_library)
target_link_options(holdup_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:-z,nodelete LINKER:--as-needed)
add_library(holdup::holdup ALIAS holdup_shared)
