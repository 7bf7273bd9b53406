// The static objects of libholdup.so are never destroyed. Its threads may outlive an exit's wait for them, and an exit
// from a signal's handler must free no memory. The linker sends their registrations here.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __wrap___cxa_atexit(void (* /*destructor*/)(void*), void* /*object*/, void* /*library*/) { return 0; }
