#pragma once

#include <filesystem>

#include "traces/input.hpp"

namespace holdup::traces {

// A file that appears whole or not at all, or standard output ("-"). A name that ends in .gz is compressed. Failures
// are thrown as Error, with the file's name.
class Output {
 public:
  explicit Output(std::string path);
  ~Output();

  void write(std::string_view bytes);
  void commit();

 private:
  [[noreturn]] void fail() const;

  std::string path_;
  std::string draft_;  // empty for a pipe or a device, which is written directly
  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> file_;
};

}  // namespace holdup::traces
