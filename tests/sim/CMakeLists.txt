# A simulated loop, network, disk and ledger, for any test to link.
file(GLOB parts CONFIGURE_DEPENDS parts/*.cpp)
add_library(holdup_sim_parts STATIC ${parts})
target_include_directories(holdup_sim_parts PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(holdup_sim_parts PUBLIC holdup_base)
