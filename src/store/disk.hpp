// The files of one directory. Tests substitute a simulated disk, which loses what was not synced.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/blob.hpp"
#include "base/error.hpp"

namespace holdup::store {

inline constexpr std::size_t kBlockBytes = 4096;
constexpr std::uint64_t whole_blocks(std::uint64_t bytes) {
  return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

// A smaller part is cheaper to copy than to write from where it is.
inline constexpr std::size_t kLeastInPlaceBytes = 4 * kBlockBytes;

enum class Access {
  cached,
  // Past the kernel's cache, which after a failed sync shows bytes that are not on the disk. Writes must be whole
  // blocks.
  direct,
};

// A write found no room. Unlike other failures, it leaves what was synced in no doubt.
class DiskFull : public Error {
 public:
  using Error::Error;
};

// Thread-safe. Failures throw Error.
class File {
 public:
  virtual ~File() = default;
  virtual std::uint64_t size() const = 0;
  virtual Blob read(std::uint64_t offset, std::size_t size) const = 0;  // shorter at the end of the file
  virtual void write(std::uint64_t offset, std::span<const std::string_view> parts) = 0;
  virtual void truncate(std::uint64_t size) = 0;
  virtual void sync() = 0;
};

// Thread-safe. Failures throw Error. Creating, renaming and removing are durable when they return.
class Disk {
 public:
  virtual ~Disk() = default;
  virtual std::vector<std::string> list() const = 0;
  virtual std::shared_ptr<File> open(const std::string& name,
                                     Access access = Access::cached) = 0;  // creates it if need be
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;  // if it exists
  virtual std::uint64_t free_bytes() const = 0;
  // Whether a write copies nothing of a large part that lies in its blocks of memory as it will in the file's.
  virtual bool writes_in_place() const { return false; }
  // Runs steps that mostly wait for syncs, so that they wait together. They must not throw.
  virtual void overlap(std::span<const std::function<void()>> steps) = 0;
};

// Creates the directory, private to this user, and locks it while the result lives. Throws Error if it is locked.
std::unique_ptr<Disk> open_disk(const std::filesystem::path& directory);

}  // namespace holdup::store
