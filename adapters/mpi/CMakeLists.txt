# libholdup_mpi.so, and the programs that test it. Without Open MPI and libelf, the rest builds as before.
find_package(PkgConfig REQUIRED)
pkg_check_modules(HOLDUP_MPI QUIET IMPORTED_TARGET ompi-c libelf)
if(NOT HOLDUP_MPI_FOUND OR HOLDUP_SANITIZE)
  return()
endif()
target_compile_definitions(PkgConfig::HOLDUP_MPI INTERFACE OMPI_SKIP_MPICXX)

file(GLOB sources CONFIGURE_DEPENDS src/*.cpp)
add_library(holdup_mpi SHARED ${sources})
target_link_libraries(holdup_mpi PRIVATE holdup::holdup PkgConfig::HOLDUP_MPI)
target_link_options(holdup_mpi PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:--no-undefined)
set_target_properties(holdup_mpi PROPERTIES BUILD_RPATH_USE_ORIGIN ON)

file(GLOB programs CONFIGURE_DEPENDS programs/*.cpp)
add_custom_target(mpi_programs)
foreach(source ${programs})
  cmake_path(GET source STEM name)
  add_executable(mpi_${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(mpi_${name} PRIVATE PkgConfig::HOLDUP_MPI Threads::Threads)
  add_dependencies(mpi_programs mpi_${name})
endforeach()
