#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace holdup::traces {

// Takes the next bytes of a file or a response. What it throws stops the writer.
using ByteSink = std::function<void(std::string_view)>;
// Small pieces are gathered into about this many bytes for a sink, which may make a system call or wake a thread.
inline constexpr std::size_t kSinkBytes = std::size_t{256} << 10U;

// A file or standard input ("-"), read from start to end, and unpacked if it is gzip. Failures are thrown as
// Error, with the file's name.
class Input {
 public:
  explicit Input(const std::string& path);
  // Takes over an open file, which messages call `name`.
  Input(int descriptor, std::string name);
  Input(Input&& other) noexcept;
  Input& operator=(Input&& other) noexcept;
  ~Input();

  // Fills `into`, and returns how much it read: less than `size` only at the end.
  std::size_t read(char* into, std::size_t size);
  // The next `size` bytes, or all that are left. They stay unread.
  std::string_view peek(std::size_t size);
  bool starts_with(std::string_view prefix) { return peek(prefix.size()) == prefix; }

  // From now on, gzip data that ends too soon is the end of the file, and no error.
  void allow_truncation() { allows_truncation_ = true; }

  bool is_packed() const { return gzip_ != nullptr; }
  // Whether it is a plain file, and so `rewind` and `read_again` work.
  bool can_read_again() const;
  // Makes all of it unread again.
  void rewind();
  // Like `read`, from `position` bytes after the first that was read. It does not move the place of the next `read`.
  std::size_t read_again(std::uint64_t position, char* into, std::size_t size) const;

  const std::string& name() const { return name_; }
  // How much of the file has been read, from 0 to 1. Always 0 for a pipe.
  double fraction_read() const;

 private:
  struct Gzip;

  std::size_t read_file(char* into, std::size_t size);
  std::size_t read_bytes(char* into, std::size_t size) const;
  std::size_t unpack(char* into, std::size_t size);
  [[noreturn]] void fail() const;

  std::string name_;
  Descriptor file_;
  std::unique_ptr<Gzip> gzip_;
  std::int64_t file_bytes_ = 0, first_byte_ = 0;
  std::string peeked_;
  std::size_t taken_ = 0;  // of those
  bool allows_truncation_ = false;
};

}  // namespace holdup::traces
