find_package(nlohmann_json REQUIRED)
add_executable(early_accuracy main.cpp recorded_job.cpp study.cpp)
holdup_compile_together(early_accuracy)
target_link_libraries(early_accuracy PRIVATE accuracy_suite nlohmann_json::nlohmann_json)
