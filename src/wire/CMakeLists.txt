find_package(OpenSSL REQUIRED)
holdup_module(wire holdup_base OpenSSL::SSL)
# Asio would export its symbols, and they could clash with those of the job that loads the client library.
target_compile_definitions(holdup_wire PUBLIC ASIO_DISABLE_VISIBILITY ASIO_NO_DEPRECATED)
# Otherwise Asio's allocator depends on the order of includes, and one file frees what another got by other means.
target_compile_definitions(holdup_wire PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
# A job's last events are sent after static objects are destroyed, Asio's error categories among them. Their destructors
# do nothing, except that this check makes them erase the object. So they are compiled apart, without it.
target_compile_definitions(holdup_wire PUBLIC ASIO_SEPARATE_COMPILATION)
set_source_files_properties(asio.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=vptr SKIP_UNITY_BUILD_INCLUSION ON)
# ThreadSanitizer cannot see Asio's fences, and says so at each. What crosses threads here goes through a mutex.
if(HOLDUP_SANITIZE STREQUAL "thread")
  target_compile_options(holdup_wire PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()
