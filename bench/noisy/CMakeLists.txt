find_package(nlohmann_json REQUIRED)
add_executable(noisy_job main.cpp machine.cpp network.cpp tape.cpp worker.cpp)
target_link_libraries(noisy_job PRIVATE holdup_analysis holdup_synth nlohmann_json::nlohmann_json)
target_compile_options(noisy_job PRIVATE -ffp-contract=off)
