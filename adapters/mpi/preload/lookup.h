// What the dynamic linker would have done without this library.
#pragma once

#include <link.h>

// The loaded file that holds `address`, or null.
struct link_map* file_of(const void* address);

// The definition of `name` that code at `site` would have reached, or null if the process has none.
void* own_definition(const char* name, const void* site);
