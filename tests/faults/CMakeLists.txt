# The programs behind the fault harness. They see only the public C header.
find_package(fmt REQUIRED)

add_executable(fault_source source.cpp)
target_link_libraries(fault_source PRIVATE holdup_shared fmt::fmt)

add_executable(fault_busy_job busy_job.cpp)
target_link_libraries(fault_busy_job PRIVATE holdup_shared fmt::fmt)

add_executable(fault_burst burst.cpp)
target_link_libraries(fault_burst PRIVATE holdup_shared fmt::fmt)

add_library(fault_shim MODULE shim.cpp)
target_link_libraries(fault_shim PRIVATE ${CMAKE_DL_LIBS})

add_library(fault_poison MODULE poison.cpp)
