#include "traces/scratch.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

#include "base/error.hpp"

namespace holdup::traces {

ScratchFile::ScratchFile() {
  const char* chosen = std::getenv("TMPDIR");
  directory_ = chosen != nullptr && *chosen != '\0' ? chosen : "/tmp";
  std::string path = directory_ + "/holdup-XXXXXX";
  descriptor_ = mkstemp(path.data());
  if (descriptor_ < 0) fail();
  unlink(path.c_str());
}

ScratchFile::~ScratchFile() { close(descriptor_); }

ScratchFile::Extent ScratchFile::append(std::string_view bytes) {
  const Extent extent{size_, bytes.size()};
  while (!bytes.empty()) {
    const ssize_t written = pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(size_));
    if (written < 0) fail();
    size_ += written;
    bytes.remove_prefix(written);
  }
  return extent;
}

void ScratchFile::truncate(std::uint64_t size) {
  if (ftruncate(descriptor_, static_cast<off_t>(size)) != 0) fail();
  size_ = size;
}

void ScratchFile::read(Extent extent, std::string& into) const {
  into.resize(extent.size);
  if (pread(descriptor_, into.data(), extent.size, static_cast<off_t>(extent.offset)) != std::ssize(into)) fail();
}

int ScratchFile::duplicate() const {
  const int copy = dup(descriptor_);
  if (copy < 0) fail();
  return copy;
}

void ScratchFile::fail() const {
  throw Error(fmt::format("cannot use a scratch file in {}: {}; TMPDIR chooses another directory", directory_,
                          std::strerror(errno)));
}

}  // namespace holdup::traces
