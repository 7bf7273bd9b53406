# libholdup_mpi.so, the recorder that it loads, and the programs that test them. Without Open MPI, the rest builds as before.
find_package(PkgConfig REQUIRED)
pkg_check_modules(HOLDUP_MPI QUIET IMPORTED_TARGET ompi-c)
if(NOT HOLDUP_MPI_FOUND OR HOLDUP_SANITIZE OR NOT CMAKE_SYSTEM_PROCESSOR MATCHES "^(x86_64|aarch64)$")
  return()
endif()
target_compile_definitions(PkgConfig::HOLDUP_MPI INTERFACE OMPI_SKIP_MPICXX)
set(exports LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--no-undefined LINKER:--as-needed)

# A process has one library of each name, and the first to be loaded serves everybody. So the recorder keeps its own copies
# of libstdc++ and OpenSSL to itself, as the program may later load code that needs newer ones.
find_library(HOLDUP_STATIC_SSL libssl.a REQUIRED)
find_library(HOLDUP_STATIC_CRYPTO libcrypto.a REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS src/*.cpp)
add_library(holdup_openmpi MODULE ${sources} preload/symbols.c)
target_compile_definitions(holdup_openmpi PRIVATE _GNU_SOURCE)
# The client is named before OpenSSL's archives, or the linker would take the shared libraries for it.
target_link_libraries(holdup_openmpi PRIVATE holdup_in_library holdup_client holdup_wire ${HOLDUP_STATIC_SSL}
                                             ${HOLDUP_STATIC_CRYPTO} PkgConfig::HOLDUP_MPI)
target_link_options(holdup_openmpi PRIVATE ${exports} -static-libstdc++)
set_target_properties(holdup_openmpi PROPERTIES SKIP_BUILD_RPATH ON)

enable_language(ASM)
add_library(holdup_mpi SHARED preload/entries.S preload/lookup.c preload/preload.c preload/symbols.c)
target_compile_definitions(holdup_mpi PRIVATE _GNU_SOURCE HOLDUP_RECORDER="libholdup_openmpi.so")
target_link_options(holdup_mpi PRIVATE ${exports})
set_target_properties(holdup_mpi PROPERTIES C_VISIBILITY_PRESET hidden)
add_dependencies(holdup_mpi holdup_openmpi)

file(GLOB programs CONFIGURE_DEPENDS programs/*.cpp)
add_custom_target(mpi_programs)
foreach(source ${programs})
  cmake_path(GET source STEM name)
  add_executable(mpi_${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(mpi_${name} PRIVATE PkgConfig::HOLDUP_MPI Threads::Threads)
  add_dependencies(mpi_programs mpi_${name})
endforeach()
