#include "sim/parts/disk.hpp"

#include <algorithm>

namespace holdup::sim {
namespace {

constexpr std::size_t kSectorBytes = 512;

void overwrite(std::string& contents, std::uint64_t offset, std::string_view bytes) {
  if (contents.size() < offset) contents.resize(offset);
  contents.replace(offset, bytes.size(), bytes);
}

}  // namespace

struct Disk::Inode {
  struct Change {
    std::uint64_t offset = 0;
    std::optional<std::string> bytes;  // nothing truncates
  };

  std::string cached, durable;
  std::vector<Change> unsynced;
  bool cache_lies = false;

  static void apply(std::string& contents, const Change& change) {
    change.bytes ? overwrite(contents, change.offset, *change.bytes) : contents.resize(change.offset);
  }

  void change(Change change) {
    apply(cached, change);
    unsynced.push_back(std::move(change));
  }

  void persist_some(Random& random) {
    const std::uint64_t loss_odds = random.below(4);  // none, all, or some
    for (const Change& change : std::exchange(unsynced, {})) {
      if (!change.bytes && !random.one_in(loss_odds)) apply(durable, change);
      for (std::size_t done = 0; change.bytes && done < change.bytes->size();) {
        const std::size_t size = kSectorBytes - (change.offset + done) % kSectorBytes;
        if (!random.one_in(loss_odds)) overwrite(durable, change.offset + done, change.bytes->substr(done, size));
        done += size;
      }
    }
  }
};

class Disk::Handle final : public store::File {
 public:
  Handle(Disk& disk, std::shared_ptr<Inode> inode, store::Access access)
      : disk_(disk), inode_(std::move(inode)), direct_(access == store::Access::direct) {}

  std::uint64_t size() const override { return inode_->cached.size(); }

  Blob read(std::uint64_t offset, std::size_t size) const override {
    const auto is_this = [&](const std::string& name) {
      return disk_.files_.contains(name) && disk_.files_.at(name) == inode_;
    };
    if (disk_.unreadable || std::ranges::any_of(disk_.unreadable_files, is_this))
      throw Error("the simulated disk failed a read");
    const auto part = [&](const std::string& all) { return Blob(all.substr(std::min(offset, all.size()), size)); };
    if (!direct_ || !inode_->cache_lies) return part(inode_->cached);
    std::string on_disk = inode_->durable;
    for (const Inode::Change& change : inode_->unsynced) Inode::apply(on_disk, change);
    return part(on_disk);
  }

  void write(std::uint64_t offset, std::span<const std::string_view> parts) override {
    disk_.step();
    std::string bytes;
    for (const std::string_view part : parts) bytes += part;
    if (direct_ && (offset % store::kBlockBytes != 0 || bytes.size() % store::kBlockBytes != 0)) {
      throw std::logic_error("a direct write must be whole blocks");
    }
    const std::uint64_t most = disk_.over_quota                  ? 0
                               : offset + bytes.size() <= size() ? size()
                                                                 : size() + disk_.free_bytes();
    const bool fits = offset + bytes.size() <= most;
    if (!fits) bytes.resize(most - std::min(most, offset));
    if (!bytes.empty()) inode_->change({offset, std::move(bytes)});
    if (!fits) throw store::DiskFull("no space left on the simulated disk");
  }

  void truncate(std::uint64_t size) override {
    disk_.step();
    inode_->change({size, std::nullopt});
  }

  void sync() override {
    disk_.step();
    if (disk_.failing_syncs > 0) {
      --disk_.failing_syncs;
      inode_->persist_some(disk_.random_);
      inode_->cache_lies = true;
      throw Error("the simulated disk failed a sync");
    }
    for (const Inode::Change& change : inode_->unsynced) Inode::apply(inode_->durable, change);
    inode_->unsynced.clear();
  }

 private:
  Disk& disk_;
  std::shared_ptr<Inode> inode_;
  bool direct_;
};

void Disk::step() {
  if (!steps_to_crash_ || --*steps_to_crash_ > 0) return;
  if (on_crash_) std::exchange(on_crash_, nullptr)();
  throw Crash{};
}

void Disk::crash_after(int steps, World::Callback on_crash) {
  steps_to_crash_ = steps;
  on_crash_ = std::move(on_crash);
}

void Disk::revive() {
  steps_to_crash_.reset();
  on_crash_ = nullptr;
}

std::vector<std::string> Disk::list() const {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, inode] : files_) names.push_back(name);
  return names;
}

std::shared_ptr<store::File> Disk::open(const std::string& name, store::Access access) {
  if (!files_.contains(name)) {
    step();
    files_[name] = std::make_shared<Inode>();
  }
  return std::make_shared<Handle>(*this, files_.at(name), access);
}

void Disk::rename(const std::string& from, const std::string& to) {
  step();
  files_[to] = files_.at(from);
  files_.erase(from);
}

void Disk::remove(const std::string& name) {
  step();
  files_.erase(name);
}

std::uint64_t Disk::used_bytes() const {
  std::uint64_t bytes = 0;
  for (const auto& [name, inode] : files_) bytes += inode->cached.size();
  return bytes;
}

std::uint64_t Disk::free_bytes() const { return capacity_bytes - std::min(capacity_bytes, used_bytes()); }

void Disk::cut_power() {
  for (const auto& [name, inode] : files_) {
    inode->persist_some(random_);
    inode->cached = inode->durable;
    inode->cache_lies = false;
  }
}

Disk::Image Disk::image() const {
  Image image;
  for (const auto& [name, inode] : files_) image[name] = inode->durable;
  return image;
}

void Disk::restore(const Image& image) {
  files_.clear();
  for (const auto& [name, contents] : image) files_[name] = std::make_shared<Inode>(contents, contents);
}

void Disk::corrupt(const std::string& name) {
  Inode& inode = *files_.at(name);
  const std::size_t size = std::min(inode.cached.size(), inode.durable.size());
  if (size == 0) return;
  // Blocks are mostly padding, so aim for a byte that is in use.
  const std::size_t offset = std::min(inode.durable.find_first_not_of('\0', random_.below(size)), size - 1);
  const bool cut_short = random_.one_in(4);
  for (std::string* contents : {&inode.cached, &inode.durable}) {
    if (cut_short) {
      contents->resize(offset);
    } else {
      (*contents)[offset] ^= 1;
    }
  }
}

}  // namespace holdup::sim
