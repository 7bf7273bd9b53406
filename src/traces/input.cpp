#include "traces/input.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <cstring>

#include "base/error.hpp"
#include "base/units.hpp"

namespace holdup::traces {
namespace {

int open_for_reading(const std::string& path) {
  const int descriptor = path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) throw Error(fmt::format("cannot open {}: {}", path, std::strerror(errno)));
  return descriptor;
}

}  // namespace

Input::Input(const std::string& path) : Input(open_for_reading(path), path == "-" ? "standard input" : path) {}

Input::Input(int descriptor, std::string name)
    : name_(std::move(name)), file_(gzdopen(descriptor, "rb"), gzclose), descriptor_(descriptor) {
  if (!file_) throw Error(fmt::format("cannot read {}", name_));
  gzbuffer(file_.get(), 64 * kKiB);
  struct stat status {};
  if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) file_bytes_ = status.st_size;
  first_byte_ = lseek(descriptor, 0, SEEK_CUR);
}

bool Input::can_read_again() const { return file_bytes_ > 0 && gzdirect(file_.get()) != 0; }

void Input::rewind() {
  if (gzrewind(file_.get()) != 0) throw Error(fmt::format("cannot read {}: {}", name_, std::strerror(errno)));
  peeked_.clear();
}

std::size_t Input::read_again(std::uint64_t position, char* into, std::size_t size) const {
  const ssize_t got = pread(descriptor_, into, size, first_byte_ + static_cast<off_t>(position));
  if (got < 0) throw Error(fmt::format("cannot read {}: {}", name_, std::strerror(errno)));
  return got;
}

std::size_t Input::read(char* into, std::size_t size) {
  const std::size_t early = peeked_.copy(into, size);
  peeked_.erase(0, early);
  return early + read_file(into + early, size - early);
}

std::string_view Input::peek(std::size_t size) {
  if (const std::size_t held = peeked_.size(); held < size) {
    peeked_.resize(size);
    peeked_.resize(held + read_file(peeked_.data() + held, size - held));
  }
  return std::string_view(peeked_).substr(0, size);
}

double Input::fraction_read() const {
  return file_bytes_ == 0 ? 0 : static_cast<double>(gzoffset(file_.get())) / static_cast<double>(file_bytes_);
}

std::size_t Input::read_file(char* into, std::size_t size) {
  const std::size_t got = gzfread(into, 1, size, file_.get());
  int code = Z_OK;
  const std::string_view cause = gzerror(file_.get(), &code);
  if (code == Z_OK) return got;
  if (code == Z_BUF_ERROR) throw Error(fmt::format("{} is truncated: its gzip data ends too soon", name_));
  // zlib puts its own name for the file before the cause.
  throw Error(fmt::format("cannot read {}: {}{}", name_,
                          code == Z_ERRNO ? "" : "its gzip data is damaged: ", cause.substr(cause.find(' ') + 1)));
}

}  // namespace holdup::traces
