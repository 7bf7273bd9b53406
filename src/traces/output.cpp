#include "traces/output.hpp"

#include <fmt/core.h>
#include <unistd.h>
#include <zlib.h>

#include <cstring>

#include "base/error.hpp"
#include "base/units.hpp"

namespace holdup::traces {

Output::Output(std::string path) : path_(std::move(path)), file_(nullptr, gzclose) {
  std::error_code ignored;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path_, ignored);
  if (path_ != "-" && (!exists(status) || is_regular_file(status))) draft_ = fmt::format("{}.{}.part", path_, getpid());
  const char* mode = path_.ends_with(".gz") ? "wb1" : "wbT";
  file_.reset(path_ == "-" ? gzdopen(dup(STDOUT_FILENO), mode)
                           : gzopen((draft_.empty() ? path_ : draft_).c_str(), mode));
  if (!file_) fail();
  gzbuffer(file_.get(), 256 * kKiB);
}

Output::~Output() {
  if (!draft_.empty()) unlink(draft_.c_str());
}

void Output::write(std::string_view bytes) {
  if (gzfwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) fail();
}

void Output::commit() {
  if (gzclose(file_.release()) != Z_OK) fail();
  if (!draft_.empty() && std::rename(draft_.c_str(), path_.c_str()) != 0) fail();
  draft_.clear();
}

void Output::fail() const { throw Error(fmt::format("cannot write {}: {}", path_, std::strerror(errno))); }

}  // namespace holdup::traces
