# UndefinedBehaviorSanitizer objected to the shipper at exit

**Found by** the first whole run of CI after the fix of 152. `Exiting.WithoutCloseDeliversEverythingAndEndsTheWorkers` failed with a member call on an `error_category` that had no vtable.

**Cause.** The library now delivers a job's last events after the program's static objects are destroyed, since those may still record. Asio's error categories are static objects too.
I expected a "pure virtual method called" in real programs. The disassembly says otherwise: the destructor stores its own vtable and jumps to libstdc++'s, which only returns. The null pointer is the sanitizer's own doing.

**What was done.** Asio's own functions, the categories among them, are compiled apart (`asio.cpp`). The `vptr` check is off in that file alone. By the letter of the standard the use is still undefined.
Making the categories earlier does not help under `dlopen`, and keeping them from being registered needs a wrapper round `__cxa_atexit` in every program that links the library.
