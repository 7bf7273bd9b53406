#include "traces/input.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <array>
#include <cstring>

#include "base/error.hpp"
#include "base/units.hpp"

namespace holdup::traces {
namespace {

constexpr std::string_view kGzipMagic = "\x1F\x8B";

int open_for_reading(const std::string& path) {
  const int descriptor = path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) throw Error(fmt::format("cannot open {}: {}", path, std::strerror(errno)));
  return descriptor;
}

}  // namespace

// zlib's own reader of files passes over whatever follows a member, and does not say so.
struct Input::Gzip : z_stream {
  static constexpr int kWindowBitsAndHeader = MAX_WBITS + 16;

  Gzip() : z_stream{} {
    if (inflateInit2(this, kWindowBitsAndHeader) != Z_OK) throw std::bad_alloc();
  }
  Gzip(const Gzip&) = delete;
  ~Gzip() { inflateEnd(this); }

  std::array<char, 64 * kKiB> packed{};
  bool in_member = true;
};

Input::Input(const std::string& path) : Input(open_for_reading(path), path == "-" ? "standard input" : path) {}

Input::Input(int descriptor, std::string name) : name_(std::move(name)), file_(descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) file_bytes_ = status.st_size;
  first_byte_ = lseek(descriptor, 0, SEEK_CUR);
  if (!starts_with(kGzipMagic)) return;
  gzip_ = std::make_unique<Gzip>();
  gzip_->next_in = reinterpret_cast<Bytef*>(gzip_->packed.data());
  gzip_->avail_in = std::exchange(peeked_, {}).copy(gzip_->packed.data(), kGzipMagic.size());
}

Input::Input(Input&&) noexcept = default;
Input& Input::operator=(Input&&) noexcept = default;
Input::~Input() = default;

bool Input::can_read_again() const { return file_bytes_ > 0 && !gzip_; }

void Input::rewind() {
  if (lseek(file_.number(), first_byte_, SEEK_SET) < 0) fail();
  peeked_.clear();
  taken_ = 0;
}

std::size_t Input::read_again(std::uint64_t position, char* into, std::size_t size) const {
  const ssize_t got = pread(file_.number(), into, size, first_byte_ + static_cast<off_t>(position));
  if (got < 0) fail();
  return got;
}

std::size_t Input::read(char* into, std::size_t size) {
  // A bundle has two small reads for each segment. A pipe is not read ahead, as it may have no more for now.
  constexpr std::size_t kSmallBytes = 4 * kKiB, kAheadBytes = 16 * kKiB;
  if (size < kSmallBytes && size > peeked_.size() - taken_ && can_read_again()) peek(kAheadBytes);
  const std::size_t early = peeked_.copy(into, size, taken_);
  taken_ += early;
  return early + read_file(into + early, size - early);
}

std::string_view Input::peek(std::size_t size) {
  peeked_.erase(0, std::exchange(taken_, 0));
  if (const std::size_t held = peeked_.size(); held < size) {
    peeked_.resize(size);
    peeked_.resize(held + read_file(peeked_.data() + held, size - held));
  }
  return std::string_view(peeked_).substr(0, size);
}

double Input::fraction_read() const {
  if (file_bytes_ == 0) return 0;
  return static_cast<double>(lseek(file_.number(), 0, SEEK_CUR)) / static_cast<double>(file_bytes_);
}

std::size_t Input::read_file(char* into, std::size_t size) {
  return gzip_ ? unpack(into, size) : read_bytes(into, size);
}

std::size_t Input::read_bytes(char* into, std::size_t size) const {
  std::size_t done = 0;
  for (ssize_t got = 1; done < size && got != 0; done += std::max<ssize_t>(got, 0)) {
    got = ::read(file_.number(), into + done, size - done);
    if (got < 0 && errno != EINTR) fail();
  }
  return done;
}

std::size_t Input::unpack(char* into, std::size_t size) {
  Gzip& gzip = *gzip_;
  std::size_t done = 0;
  while (done < size) {
    if (gzip.avail_in == 0) {
      gzip.next_in = reinterpret_cast<Bytef*>(gzip.packed.data());
      gzip.avail_in = read_bytes(gzip.packed.data(), gzip.packed.size());
    }
    if (!gzip.in_member) {
      if (gzip.avail_in == 0) break;
      if (*gzip.next_in == 0) {  // padding, as a tape or a block device leaves
        ++gzip.next_in;
        --gzip.avail_in;
        continue;
      }
      if (*gzip.next_in != kGzipMagic.front()) {
        throw Error(name_ + " has something else after its gzip data: compress all of its parts, or none");
      }
      inflateReset(&gzip);
    }
    const auto room = static_cast<uInt>(std::min(size - done, kGiB));
    gzip.next_out = reinterpret_cast<Bytef*>(into + done);
    gzip.avail_out = room;
    const int code = inflate(&gzip, Z_NO_FLUSH);
    done += room - gzip.avail_out;
    gzip.in_member = code != Z_STREAM_END;
    if (code == Z_BUF_ERROR && allows_truncation_) break;
    if (code == Z_BUF_ERROR) throw Error(fmt::format("{} is truncated: its gzip data ends too soon", name_));
    if (code != Z_OK && code != Z_STREAM_END) {
      throw Error(fmt::format("cannot read {}: its gzip data is damaged: {}", name_,
                              gzip.msg != nullptr ? gzip.msg : zError(code)));
    }
  }
  return done;
}

void Input::fail() const { throw Error(fmt::format("cannot read {}: {}", name_, std::strerror(errno))); }

}  // namespace holdup::traces
