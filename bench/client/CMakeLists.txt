add_executable(client_bench client_bench.cpp)
target_include_directories(client_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
# Recording goes through the shared library, as in a job; the rest is for the peers that stand in for a cluster.
target_link_libraries(client_bench PRIVATE holdup_shared holdup_segment holdup_wire)

add_executable(client_job client_job.cpp)
target_include_directories(client_job PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(client_job PRIVATE holdup_shared Threads::Threads)

find_package(OpenSSL REQUIRED)
add_executable(bare_sender bare_sender.cpp)
target_include_directories(bare_sender PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(bare_sender PRIVATE holdup_shared OpenSSL::Crypto Threads::Threads)

add_executable(sampler_bench sampler_bench.cpp)
target_include_directories(sampler_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(sampler_bench PRIVATE holdup_client)

add_executable(ring_bench ring_bench.cpp)
target_include_directories(ring_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ring_bench PRIVATE holdup_client)
