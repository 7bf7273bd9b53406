# A simulated loop, network, disk and ledger, for any test to link.
file(GLOB parts CONFIGURE_DEPENDS parts/*.cpp)
add_library(holdup_sim_parts STATIC ${parts})
target_include_directories(holdup_sim_parts PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(holdup_sim_parts PUBLIC holdup_base)

# The whole cluster from one seed. scripts/simulate runs many seeds side by side.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/simulate[.]cpp$")
add_library(holdup_sim STATIC ${sources})
holdup_compile_together(holdup_sim)
target_link_libraries(holdup_sim PUBLIC holdup_sim_parts holdup_client holdup_peer holdup_traces)
add_executable(simulate simulate.cpp)
target_link_libraries(simulate PRIVATE holdup_sim)
if(HOLDUP_SANITIZE)
  add_test(NAME sim COMMAND simulate 1 17)
  add_test(NAME sim_upkeep COMMAND simulate --upkeep 1 2)
else()
  add_test(NAME sim COMMAND simulate 1 335)
  add_test(NAME sim_upkeep COMMAND simulate --upkeep 1 60)
endif()

# Expected failures. They are not strict, as almost any change gives a seed another story.
function(open_seed_of_lives seed shown)
  add_test(NAME sim_open_${seed} COMMAND simulate ${seed} 1)
  set_tests_properties(sim_open_${seed} PROPERTIES PASS_REGULAR_EXPRESSION "${shown}|1 of 1 seeds passed")
endfunction()
open_seed_of_lives(7002974 "listed as refused for no cause")
open_seed_of_lives(7004567 "waited in vain for the peers to be ready")
