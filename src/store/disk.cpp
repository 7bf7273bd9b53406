#include "store/disk.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <future>

#include "base/bulk_memory.hpp"
#include "base/descriptor.hpp"
#include "base/units.hpp"

namespace holdup::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kStageBytes = kMiB;

template <class Result>
Result checked(Result result, const char* action, const fs::path& path) {
  if (result >= 0) return result;
  const int code = errno;
  const std::string message =
      std::string("cannot ") + action + " " + path.string() + ": " + std::generic_category().message(code);
  if (code == ENOSPC || code == EDQUOT) throw DiskFull(message);
  throw Error(message);
}

Descriptor open_path(const fs::path& path, int flags) {
  return Descriptor(checked(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), "open", path));
}

void sync_directory(const fs::path& path) {
  checked(fsync(open_path(path, O_RDONLY | O_DIRECTORY).number()), "sync", path);
}

// Writes a run of bytes with few system calls, all from whole blocks of memory. Only what does not already lie in such
// blocks is copied.
class BlockWriter {
 public:
  BlockWriter(int descriptor, const fs::path& path, std::uint64_t offset)
      : descriptor_(descriptor), path_(path), offset_(offset) {}

  void add(std::string_view part) {
    const std::size_t phase = reinterpret_cast<std::size_t>(part.data()) % kBlockBytes;
    if (part.size() < kLeastInPlaceBytes || phase != staged_ % kBlockBytes) return copy(part);
    const std::size_t head = whole_blocks(phase) - phase, body = (part.size() - head) / kBlockBytes * kBlockBytes;
    copy(part.substr(0, head));
    if (pieces_.size() + 2 > IOV_MAX) flush();
    pieces_.push_back({const_cast<char*>(part.data() + head), body});
    copy(part.substr(head + body));
  }

  void flush() {
    for (std::span<iovec> left = pieces_; !left.empty();) {
      auto done = static_cast<std::size_t>(
          checked(pwritev(descriptor_, left.data(), static_cast<int>(left.size()), static_cast<off_t>(offset_)),
                  "write", path_));
      offset_ += done;
      for (; !left.empty() && done >= left.front().iov_len; left = left.subspan(1)) done -= left.front().iov_len;
      if (done > 0) left.front() = {static_cast<char*>(left.front().iov_base) + done, left.front().iov_len - done};
    }
    pieces_.clear();
    staged_ = 0;
  }

 private:
  static char* stage() {
    struct alignas(kBlockBytes) Stage {
      std::array<char, kStageBytes> bytes;
    };
    thread_local const auto own = std::make_unique_for_overwrite<Stage>();
    return own->bytes.data();
  }

  void copy(std::string_view part) {
    while (!part.empty()) {
      char* const into = stage() + staged_;
      if (pieces_.empty() || static_cast<char*>(pieces_.back().iov_base) + pieces_.back().iov_len != into) {
        pieces_.push_back({into, 0});
      }
      const std::size_t taken = part.copy(into, kStageBytes - staged_);
      part.remove_prefix(taken);
      pieces_.back().iov_len += taken;
      staged_ += taken;
      if (staged_ == kStageBytes) flush();
    }
  }

  int descriptor_;
  const fs::path& path_;
  std::uint64_t offset_;
  std::size_t staged_ = 0;
  std::vector<iovec> pieces_;
};

// Reads and writes go through aligned memory whatever the access, so that there is one path.
class PosixFile final : public File {
 public:
  PosixFile(fs::path path, Access access) : path_(std::move(path)), descriptor_(open_path(path_, O_RDWR | O_CREAT)) {
    if (access == Access::direct)
      fcntl(descriptor_.number(), F_SETFL, O_DIRECT);  // a file system in memory may decline
  }

  std::uint64_t size() const override {
    struct stat status {};
    checked(fstat(descriptor_.number(), &status), "examine", path_);
    return status.st_size;
  }

  Blob read(std::uint64_t offset, std::size_t size) const override {
    const std::size_t skipped = offset % kBlockBytes;
    const std::size_t wanted = whole_blocks(skipped + size);
    const auto blocks = allocate_bulk(wanted, kBlockBytes);
    std::size_t got = 0;
    for (ssize_t step = 1; step > 0 && got < wanted && got % kBlockBytes == 0; got += step) {
      step =
          checked(pread(descriptor_.number(), blocks.get() + got, wanted - got, offset - skipped + got), "read", path_);
    }
    return Blob(blocks, {blocks.get(), got}).part(std::min(skipped, got), size);
  }

  void write(std::uint64_t offset, std::span<const std::string_view> parts) override {
    BlockWriter writer(descriptor_.number(), path_, offset);
    for (const std::string_view part : parts) writer.add(part);
    writer.flush();
  }

  void truncate(std::uint64_t size) override { checked(ftruncate(descriptor_.number(), size), "truncate", path_); }
  void sync() override { checked(fdatasync(descriptor_.number()), "sync", path_); }

 private:
  fs::path path_;
  Descriptor descriptor_;
};

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(fs::path path) : path_(std::move(path)), lock_(open_path(path_, O_RDONLY | O_DIRECTORY)) {
    if (flock(lock_.number(), LOCK_EX | LOCK_NB) != 0) throw Error(path_.string() + " is in use by another peer");
    checked(fchmod(lock_.number(), S_IRWXU), "make private", path_);
    sync_names();  // the last owner may have been killed before it could
  }

  std::vector<std::string> list() const override try {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(path_)) names.push_back(entry.path().filename());
    std::ranges::sort(names);
    return names;
  } catch (const fs::filesystem_error& error) {
    throw Error("cannot list " + path_.string() + ": " + error.code().message());
  }

  std::shared_ptr<File> open(const std::string& name, Access access) override {
    auto file = std::make_shared<PosixFile>(path_ / name, access);
    if (file->size() == 0) sync_names();
    return file;
  }

  void rename(const std::string& from, const std::string& to) override {
    checked(::rename((path_ / from).c_str(), (path_ / to).c_str()), "rename", path_ / from);
    sync_names();
  }

  void remove(const std::string& name) override {
    const int result = unlink((path_ / name).c_str());
    if (result != 0 && errno == ENOENT) return;
    checked(result, "remove", path_ / name);
    sync_names();
  }

  std::uint64_t free_bytes() const override {
    struct statvfs status {};
    checked(fstatvfs(lock_.number(), &status), "examine", path_);
    return status.f_bavail * status.f_frsize;
  }

  bool writes_in_place() const override { return true; }

  void overlap(std::span<const std::function<void()>> steps) override {
    if (steps.empty()) return;
    std::vector<std::future<void>> others;
    for (const std::function<void()>& step : steps.subspan(1)) others.push_back(std::async(std::cref(step)));
    steps.front()();
    for (std::future<void>& other : others) other.get();
  }

 private:
  void sync_names() const { checked(fsync(lock_.number()), "sync", path_); }

  fs::path path_;
  Descriptor lock_;
};

void create_durably(const fs::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) return;
  create_durably(directory.parent_path());
  const int result = mkdir(directory.c_str(), S_IRWXU);
  if (result != 0 && errno != EEXIST) checked(result, "create", directory);
  sync_directory(directory.parent_path());
}

}  // namespace

std::unique_ptr<Disk> open_disk(const fs::path& directory) {
  const fs::path path = fs::absolute(directory);
  create_durably(path);
  return std::make_unique<PosixDisk>(path);
}

}  // namespace holdup::store
