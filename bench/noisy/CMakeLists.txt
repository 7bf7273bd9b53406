find_package(nlohmann_json REQUIRED)
add_executable(noisy_job main.cpp machine.cpp network.cpp tape.cpp worker.cpp)
target_link_libraries(noisy_job PRIVATE holdup_analysis holdup_synth nlohmann_json::nlohmann_json)
target_compile_options(noisy_job PRIVATE -ffp-contract=off)

# Each passes unless a verdict is late, or the table has this.
function(noisy_test name wrong)
  add_test(NAME noisy_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.py --program $<TARGET_FILE:noisy_job> --jobs 1
                                      --plans 1 --all-within 4 ${ARGN})
  set_tests_properties(noisy_${name} PROPERTIES FAIL_REGULAR_EXPRESSION ${wrong})
endfunction()
noisy_test(2096_a_link_and_lost_packets_keep_the_verdict "slow_worker confirmed|saturated" --first-seed 3 --faults 2
           --kinds loss link --healthy 12)
noisy_test(2141_lost_packets_end_on_a_noisy_machine "slow_network" --first-seed 7 --workers 48)
set(small_job --workers 16 --noise 2 --kinds link network loss --faults 6)
noisy_test(2143_tcp_that_backs_off_is_no_deadlock "stalled" --first-seed 23 ${small_job} --list)
add_test(NAME noisy_open_2096_a_link_yields_to_the_slow_machine_at_its_end
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.py --program $<TARGET_FILE:noisy_job> --jobs 1 --plans 1 --first-seed 20
                 ${small_job} --list)
set_tests_properties(noisy_open_2096_a_link_yields_to_the_slow_machine_at_its_end
                     PROPERTIES PASS_REGULAR_EXPRESSION "\"link 10\"[^\n]*\"slow_worker.7.\": [5-9]")
