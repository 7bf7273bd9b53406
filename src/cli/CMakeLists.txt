file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(holdup ${sources})
target_compile_definitions(holdup PRIVATE HOLDUP_VERSION="${PROJECT_VERSION}")
target_link_libraries(holdup PRIVATE holdup_api holdup_client holdup_peer holdup_synth holdup_traces)
