// The files that commands write. None may take the place of an input, or of a file that holdup did not write.
#pragma once

#include <filesystem>
#include <optional>

#include "traces/input.hpp"

struct gzFile_s;

namespace holdup::traces {

enum class FileKind { bundle, jsonl, perfetto, page, acknowledgements, cluster_description };

// The kind that a name's extension stands for, before any .gz.
std::optional<FileKind> kind_by_name(std::string_view path);

// Throws Error unless `path` may be written as `kind`. It must not be `input` (a path, "-" or empty) under any name,
// nor have the extension of another kind, nor hold anything but earlier output of this kind.
void check_writable(const std::string& path, FileKind kind, const std::string& input = "");

// A file that appears whole or not at all, or standard output ("-"). A name that ends in .gz is compressed. Failures,
// those of check_writable too, are thrown as Error, with the file's name.
class Output {
 public:
  Output(std::string path, FileKind kind, const std::string& input);
  ~Output();

  void write(std::string_view bytes);
  void commit();

 private:
  [[noreturn]] void fail() const;

  std::string path_;
  std::string draft_, target_;  // empty for a pipe or a device, which is written directly
  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> file_;
};

}  // namespace holdup::traces
