find_package(nlohmann_json REQUIRED)
add_executable(early_accuracy main.cpp recorded_job.cpp study.cpp)
target_link_libraries(early_accuracy PRIVATE accuracy_suite nlohmann_json::nlohmann_json)

add_test(NAME accuracy_336_a_stage_that_hangs_is_not_its_punctual_workers
         COMMAND early_accuracy --jobs 1 --first-seed 111000059 --failures)
set_tests_properties(accuracy_336_a_stage_that_hangs_is_not_its_punctual_workers
                     PROPERTIES FAIL_REGULAR_EXPRESSION "says slow_worker")

# An expected failure: it passes for as long as the output shows its bug, and only as a lead.
add_test(NAME accuracy_open_336_early_answer_names_a_worker_that_is_cut_off
         COMMAND early_accuracy --jobs 1 --first-seed 97600044 --failures)
set_tests_properties(accuracy_open_336_early_answer_names_a_worker_that_is_cut_off
                     PROPERTIES PASS_REGULAR_EXPRESSION "says silent_worker"
                                FAIL_REGULAR_EXPRESSION "says silent_worker confirmed")
