// What the dynamic linker would have done without this library.
#pragma once

#include <link.h>
#include <stdbool.h>

// Then every file sees that MPI first. Otherwise MPI comes with a plugin, and another plugin may bring another.
extern bool mpi_was_linked;

// The loaded file that holds `address`, or null.
struct link_map* file_of(const void* address);

// How many loaded files define `name`. Unlike the others, this does not wait for a library that is being loaded.
int count_definitions(const char* name);

// The definition of `name` that code at `site` would have reached, or null if the process has none.
void* own_definition(const char* name, const void* site);
