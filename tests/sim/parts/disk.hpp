#pragma once

#include <map>

#include "sim/parts/world.hpp"
#include "store/disk.hpp"

namespace holdup::sim {

// Thrown by a disk whose process has just died. It is no Error, so no store handles it.
struct Crash {};

// A directory in memory that keeps only what was synced. It outlives the processes that use it.
class Disk final : public store::Disk {
 public:
  static constexpr std::uint64_t kRoomy = 1024 * kGiB;
  using Image = std::map<std::string, std::string>;

  explicit Disk(Random& random) : random_(random) {}

  std::vector<std::string> list() const override;
  std::shared_ptr<store::File> open(const std::string& name, store::Access access = store::Access::cached) override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  std::uint64_t free_bytes() const override;
  void overlap(std::span<const std::function<void()>> steps) override {
    for (const std::function<void()>& step : steps) step();
  }

  // Each sector that was not synced survives or not, by chance.
  void cut_power();
  // What is sure to survive a power cut.
  Image image() const;
  void restore(const Image& image);
  // Changes one byte of a file, or cuts the file short.
  void corrupt(const std::string& name);
  std::uint64_t used_bytes() const;

  // The process dies just before the `steps`-th change from now, a sync included: `on_crash` runs, and that call and
  // all later ones throw Crash, until `revive`.
  void crash_after(int steps, World::Callback on_crash);
  void revive();

  std::uint64_t capacity_bytes = kRoomy;
  bool unreadable = false;
  std::vector<std::string> unreadable_files;
  bool over_quota = false;  // no write fits, though there are free bytes
  // So many syncs fail. As on Linux, what they lose stays in the cache, and the next sync succeeds without it.
  int failing_syncs = 0;

 private:
  struct Inode;
  class Handle;

  void step();

  Random& random_;
  std::map<std::string, std::shared_ptr<Inode>> files_;
  std::optional<int> steps_to_crash_;
  World::Callback on_crash_;
};

}  // namespace holdup::sim
