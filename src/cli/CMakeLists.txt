file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(holdup ${sources})
target_compile_definitions(holdup PRIVATE HOLDUP_VERSION="${PROJECT_VERSION}")
target_link_libraries(holdup PRIVATE holdup_api holdup_client holdup_imports holdup_launcher holdup_peer holdup_synth
                                     holdup_traces)
# glibc's allocator took up to a quarter of a peer's time (journal/data-path.md). The sanitizers bring their own.
if(NOT HOLDUP_SANITIZE)
  find_package(PkgConfig REQUIRED)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(holdup PRIVATE PkgConfig::jemalloc)
  set_source_files_properties(peer_memory.cpp PROPERTIES COMPILE_DEFINITIONS HOLDUP_JEMALLOC)
endif()
