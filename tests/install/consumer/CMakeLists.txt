# A project of its own, which uses the installed library, or with -DHOLDUP_GIT=URL fetches and builds it.
cmake_minimum_required(VERSION 3.25)
project(consumer C)

if(HOLDUP_GIT)
  include(FetchContent)
  FetchContent_Declare(holdup GIT_REPOSITORY ${HOLDUP_GIT} GIT_TAG HEAD)
  FetchContent_MakeAvailable(holdup)
else()
  find_package(holdup 0.1 REQUIRED)
endif()
add_executable(consumer consumer.c)
target_link_libraries(consumer PRIVATE holdup::holdup)
