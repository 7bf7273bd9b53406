holdup_test(client holdup_client holdup_assembler holdup_sim_parts THREADED)
add_dependencies(client_test holdup_shared)

add_test(NAME client_exports COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-exports $<TARGET_FILE:holdup_shared>
                                     ${PROJECT_SOURCE_DIR}/include/holdup/holdup.h)
