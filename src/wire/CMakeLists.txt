find_package(OpenSSL REQUIRED)
holdup_module(wire holdup_base OpenSSL::SSL)
# Asio would export its symbols, and they could clash with those of the job that loads the client library.
target_compile_definitions(holdup_wire PRIVATE ASIO_DISABLE_VISIBILITY ASIO_NO_DEPRECATED)
# Otherwise Asio's allocator depends on the order of includes, and one file frees what another got by other means.
target_compile_definitions(holdup_wire PRIVATE ASIO_DISABLE_STD_ALIGNED_ALLOC)
# A job's last events are sent after static objects are destroyed, Asio's error categories among them. Their destructors
# do nothing, except that this check makes them erase the object.
set(HOLDUP_ASIO_OPTIONS -fno-sanitize=vptr CACHE INTERNAL "")
target_compile_options(holdup_wire PRIVATE ${HOLDUP_ASIO_OPTIONS})
# ThreadSanitizer cannot see Asio's fences, and says so at each. What crosses threads here goes through a mutex.
if(HOLDUP_SANITIZE STREQUAL "thread")
  target_compile_options(holdup_wire PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()
