// Buffers for segments on their way between sockets, disks and analysis: hundreds of megabytes a second, each freed
// within seconds and on any thread. From malloc they cost a page fault for every few pages, and scatter its small
// blocks. These lie end to end in huge pages that are used again and again, which also lets the disk take a burst of
// them where they are.
#pragma once

#include <cstddef>
#include <memory>

namespace holdup {

// The bytes are not initialized. `alignment` is a power of two, and at most a page. Thread-safe, as is the next.
std::shared_ptr<char> allocate_bulk(std::size_t bytes, std::size_t alignment = 1);

enum class Trim {
  unneeded,  // what has not been needed since the last trim
  all,
};
// Gives free pages back to the system.
void trim_bulk(Trim trim);

}  // namespace holdup
