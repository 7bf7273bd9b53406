// Operators, named after the functions that call MPI.
#pragma once

#include <holdup/holdup.h>

#include <string>
#include <unordered_map>

namespace holdup::mpi {

// The address that an MPI call returns to.
using Site = const void*;
#define HOLDUP_CALL_SITE __builtin_return_address(0)

// Of the function that holds it. This may read its file's symbol table.
std::string name_of(Site site);

// Not thread-safe.
class CallSites {
 public:
  explicit CallSites(holdup_job* job) : job_(job) {}
  holdup_op op(Site site);

 private:
  holdup_job* job_;
  std::unordered_map<Site, holdup_op> ops_;
  Site last_site_ = nullptr;
  holdup_op last_op_ = HOLDUP_NO_OP;
};

}  // namespace holdup::mpi
