# Compiler settings, and the functions that each directory's CMakeLists.txt calls.

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
# In a unity build GCC takes each .cpp file for a header, and warns of its types in unnamed namespaces.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
if(HOLDUP_SANITIZE)
  add_compile_options(-fsanitize=${HOLDUP_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1 -g1)
  add_link_options(-fsanitize=${HOLDUP_SANITIZE})
endif()

find_package(Threads REQUIRED)

# The client library's header-only dependencies, which have no CMake package of their own on Debian.
set(headers asio.hpp msgpack.hpp xxhash.h)
set(packages libasio-dev libmsgpack-cxx-dev libxxhash-dev)
foreach(header package IN ZIP_LISTS headers packages)
  find_path(HOLDUP_INCLUDE_${package} ${header})
  if(NOT HOLDUP_INCLUDE_${package})
    message(FATAL_ERROR "holdup needs ${header}: on Debian, install ${package}")
  endif()
  include_directories(SYSTEM ${HOLDUP_INCLUDE_${package}})
endforeach()

# holdup_module(NAME LIBRARY...): the static library holdup_NAME, from every .cpp file under this directory.
function(holdup_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  if(sources)
    add_library(holdup_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(holdup_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(holdup_${name} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(holdup_${name} ${scope} ${ARGN})
endfunction()

# For a target whose files spend most of their compile time on the same templates. CMAKE_UNITY_BUILD=OFF undoes it.
function(holdup_compile_together target)
  if(NOT DEFINED CMAKE_UNITY_BUILD)
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON)
  endif()
endfunction()

# holdup_test(NAME LIBRARY... [SHARDS COUNT]): the GoogleTest program NAME_test, from every .cpp file in this directory.
function(holdup_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" SHARDS "")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  holdup_compile_together(${name}_test)
  target_compile_options(${name}_test PRIVATE -O1)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE HOLDUP_TEST_DATA="${PROJECT_SOURCE_DIR}/tests/data")
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main ${test_UNPARSED_ARGUMENTS})
  if(test_SHARDS)
    holdup_test_shards(${name} ${test_SHARDS} ${name}_test)
  else()
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

# Divides the cases of a GoogleTest command among the tests NAME_0, NAME_1 and so on, which can run side by side.
function(holdup_test_shards name count)
  math(EXPR last "${count} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}_${shard} COMMAND ${ARGN})
    set_tests_properties(${name}_${shard} PROPERTIES SKIP_RETURN_CODE 77
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

# Adds every directory directly under `parent` that has a CMakeLists.txt.
function(holdup_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list ${lists})
    cmake_path(GET list PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()
