// The entry of the library as a program, which is a job's witness (process/witness.hpp). One file is then all that a
// job needs to have installed.
#include <dlfcn.h>
#include <sys/prctl.h>

#include "client/process/testimony.hpp"
#include "client/process/will_box.hpp"
#include "client/process/witness.hpp"

namespace {

[[gnu::constructor]] void name_this_library() {
  Dl_info self;
  if (dladdr(reinterpret_cast<void*>(name_this_library), &self) != 0)
    holdup::client::set_witness_program(self.dli_fname);
}

}  // namespace

int main(int count, char** arguments) try {
  if (count != 2) return 2;
  prctl(PR_SET_NAME, holdup::client::kWitnessName);
  holdup::client::testify(std::stoi(arguments[1]));
} catch (const std::exception&) {
  return 1;
}
