#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace holdup::traces {

// A private file in $TMPDIR that has no name, so it is gone however the process ends. Any thread may read it; one at a
// time may append. Failures are thrown as Error.
class ScratchFile {
 public:
  struct Extent {
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  ScratchFile();
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  Extent append(std::string_view bytes);
  void truncate(std::uint64_t size);
  void read(Extent extent, std::string& into) const;
  // Another descriptor for it, which the caller must close.
  int duplicate() const;

 private:
  [[noreturn]] void fail() const;

  std::string directory_;
  int descriptor_ = -1;
  std::uint64_t size_ = 0;
};

}  // namespace holdup::traces
