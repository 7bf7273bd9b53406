// libFuzzer's entry points. Usage: fuzzer --TARGET CORPUS_DIRECTORY [libFuzzer's options], or --TARGET FILE to replay.
#include <filesystem>
#include <fstream>

#include "fuzz/targets.hpp"

namespace {
const holdup::fuzz::Target* target = nullptr;
}

extern "C" int LLVMFuzzerInitialize(const int* /*argc*/, char*** argv) {
  target = holdup::fuzz::kTargets.at(std::string((*argv)[1]).substr(2));
  const std::filesystem::path corpus = (*argv)[2];
  if (!std::filesystem::is_directory(corpus)) return 0;
  int number = 0;
  for (const std::string& seed : target->seeds()) std::ofstream(corpus / ("seed-" + std::to_string(++number))) << seed;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  target->run({data, size});
  return 0;
}
