holdup_test(mpi THREADED)
target_sources(mpi_test PRIVATE ${PROJECT_SOURCE_DIR}/adapters/mpi/src/polling.cpp)
target_include_directories(mpi_test PRIVATE ${PROJECT_SOURCE_DIR}/adapters/mpi/src)
