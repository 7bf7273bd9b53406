#include "api/pin_store.hpp"

#include <spdlog/spdlog.h>

#include <ranges>
#include <utility>

#include "base/assert.hpp"
#include "base/error.hpp"
#include "base/hash.hpp"

namespace holdup::api {
namespace {

constexpr const char* kUnfinished = "unfinished";
constexpr const char* kAsideSuffix = ".aside";
// Syncing as it goes keeps a pile of dirty pages from getting in the way of the syncs that acknowledge events.
constexpr std::size_t kSyncEveryBytes = 4 * kMiB;
constexpr std::size_t kMostGoneRemembered = 4096;
constexpr std::uint64_t kSpareDiskBytes = 64 * kMiB;

std::string aside_name(const PinId& id) { return id.file_name() + kAsideSuffix; }
std::string gone_name(const PinId& id) { return id.file_name() + ".gone"; }
std::string borrowed_name(const PinId& id) { return id.file_name() + ".borrowed"; }
std::string lent_name(const Pin& pin) { return pin.id.file_name() + ".lent-" + std::to_string(pin.bytes); }

// It may just have been copied from a backup. One bad file must not keep the peer from starting.
std::uint64_t synced_size(store::File& file) {
  try {
    file.sync();
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
  return file.size();
}

}  // namespace

std::optional<Blob> PinReader::next() {
  const Blob part = file_->read(offset_, kMiB);
  offset_ += part.size();
  if (part.size() == 0 ? !scanner_.ended() : !scanner_.scan(part.view()))
    throw Error("this peer's copy of the pin is damaged");
  return part.size() == 0 ? std::nullopt : std::optional(part);
}

PinStore::PinStore(const std::filesystem::path& directory, std::uint64_t budget_bytes)
    : disk_(store::open_disk(directory)), budget_bytes_(budget_bytes), shelf_(budget_bytes) {
  for (const std::string& name : disk_->list()) {
    if (name == kUnfinished) disk_->remove(name);
    if (const auto id = PinId::parse(name)) shelf_.put({*id, synced_size(*disk_->open(name))});
    const auto id = PinId::parse(name.substr(0, name.rfind('.')));
    if (id && name == gone_name(*id)) gone_[*id] = 0;
    if (id) read_mark(*id, name);
    if (!id || name != aside_name(*id)) continue;
    if (shelf_.pins().contains(*id)) {  // the list is in order, and that copy was made to replace this
      disk_->remove(name);
    } else {
      aside_[*id] = disk_->open(name)->size();
    }
  }
  make_room(std::nullopt);
}

// The list is in order, so a pin is on the shelf before its marks are read.
void PinStore::read_mark(const PinId& id, const std::string& name) {
  const Pin lent{id, std::strtoull(name.c_str() + name.rfind('-') + 1, nullptr, 10)};
  if (name != lent_name(lent) && name != borrowed_name(id)) return;
  marks_.insert(name);
  const auto held = shelf_.pins().find(id);
  if (name == lent_name(lent) && held == shelf_.pins().end()) lent_[id] = lent.bytes;
  if (name == borrowed_name(id) && held != shelf_.pins().end()) borrowed_.insert(*held);
}

void PinStore::write_marks() try {
  std::set<std::string> wanted;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, bytes] : lent_) wanted.insert(lent_name({id, bytes}));
    for (const auto& [id, bytes] : borrowed_) wanted.insert(borrowed_name(id));
  }
  for (const std::string& name : std::set(marks_)) {
    if (wanted.erase(name) != 0) continue;
    disk_->remove(name);
    marks_.erase(name);
  }
  for (const std::string& name : wanted) {
    disk_->open(name);
    marks_.insert(name);
  }
} catch (const Error& error) {
  spdlog::warn("cannot record which pins have lent their room: {}", error.what());
}

void PinStore::add(PinId id, const std::function<void(const traces::ByteSink&)>& write) {
  Pin pin{id};
  const std::shared_ptr<store::File> file = disk_->open(kUnfinished);
  std::string pending;
  const auto flush = [&] {
    const std::uint64_t offset = std::exchange(pin.bytes, pin.bytes + pending.size());
    if (pin.bytes > budget_bytes_) throw Error("it is larger than --incident-bytes");
    if (disk_->free_bytes() < kSpareDiskBytes) make_room(pin);
    if (disk_->free_bytes() < kSpareDiskBytes) throw Error("the disk is nearly full");
    file->write(offset, std::array<std::string_view, 1>{pending});
    file->sync();
    pending.clear();
  };
  try {
    write([&](std::string_view bytes) {
      pending += bytes;
      if (pending.size() >= kSyncEveryBytes) flush();
    });
    flush();
    if (!shelf().would_keep(pin)) throw Error("later incidents fill --incident-bytes");
    make_room(pin);
    disk_->rename(kUnfinished, id.file_name());
  } catch (...) {
    disk_->remove(kUnfinished);
    throw;
  }
  std::unique_lock lock(mutex_);
  shelf_.put(pin);
  leaving_.erase(id);
  lent_.erase(id);
  if (aside_.erase(id) + leaving_aside_.erase(id) != 0) disk_->remove(aside_name(id));
  lock.unlock();
  write_marks();
}

void PinStore::make_room(const std::optional<Pin>& added) {
  const std::scoped_lock lock(mutex_);
  PinShelf all = shelf_;
  for (const auto& [id, bytes] : aside_) all.put({id, bytes});
  for (const PinId& id : all.surplus(added)) {
    if (aside_.erase(id) != 0) leaving_aside_.insert(id);
    take_off_shelf(id);
  }
}

void PinStore::let_go(std::span<const PinId> ids, bool lent) {
  const std::scoped_lock lock(mutex_);
  for (const PinId& id : ids) {
    take_off_shelf(id);
    if (lent && leaving_.contains(id) && !borrowed_.contains(id)) lent_[id] = leaving_.at(id);
  }
}

void PinStore::keep(std::span<const PinId> ids) {
  const std::scoped_lock lock(mutex_);
  for (const PinId& id : ids) {
    if (const auto pin = leaving_.extract(id)) shelf_.put({id, pin.mapped()});
    lent_.erase(id);
  }
}

void PinStore::borrow(const Pin& pin) {
  const std::scoped_lock lock(mutex_);
  if (!lent_.contains(pin.id)) borrowed_[pin.id] = pin.bytes;
}

void PinStore::forget_lent() {
  std::unique_lock lock(mutex_);
  lent_.clear();
  borrowed_.clear();
  lock.unlock();
  write_marks();
}

void PinStore::take_off_shelf(const PinId& id) {
  if (shelf_.pins().contains(id)) leaving_[id] = shelf_.pins().at(id);
  shelf_.remove(id);
}

void PinStore::erase(PinId id) {
  std::unique_lock lock(mutex_);
  const bool sound = leaving_.erase(id) != 0, aside = leaving_aside_.erase(id) != 0;
  HOLDUP_ASSERT(!(sound || aside) || !shelf_.pins().contains(id));
  if (!sound && !aside) return;
  std::optional<PinId> forgotten;
  if (gone_.size() >= kMostGoneRemembered)
    forgotten =
        gone_.extract(std::ranges::min_element(gone_, {}, [](const auto& pin) { return pin.first.from; })).key();
  gone_[id] = 0;
  borrowed_.erase(id);
  lock.unlock();
  write_marks();
  disk_->remove(sound ? id.file_name() : aside_name(id));
  if (forgotten) disk_->remove(gone_name(*forgotten));
  disk_->open(gone_name(id));
}

std::vector<PinStore::Bundle> PinStore::list(const std::string& job) const {
  const std::uint64_t job_hash = hash(job);
  const std::scoped_lock lock(mutex_);
  std::vector<Bundle> found;
  for (const auto& [id, bytes] : shelf_.pins()) {
    if (id.job_hash == job_hash) found.push_back({id.windows(), bytes});
  }
  return found;
}

std::shared_ptr<store::File> PinStore::open(PinId id) const {
  const std::scoped_lock lock(mutex_);
  return shelf_.pins().contains(id) || leaving_.contains(id) ? disk_->open(id.file_name()) : nullptr;
}

void PinStore::set_aside(PinId id) {
  const std::scoped_lock lock(mutex_);
  if (!shelf_.pins().contains(id)) return;
  spdlog::warn("the pin {} is damaged on this disk, or cannot be read", id.file_name());
  aside_[id] = shelf_.pins().at(id);
  shelf_.remove(id);
  ++damaged_;
  disk_->rename(id.file_name(), aside_name(id));
}

bool PinStore::take_back(PinId id) try {
  for (PinReader reader(disk_->open(aside_name(id))); reader.next();) {
  }
  const std::scoped_lock lock(mutex_);
  disk_->rename(aside_name(id), id.file_name());
  shelf_.put({id, aside_.extract(id).mapped()});
  spdlog::info("the pin {} is sound after all", id.file_name());
  return true;
} catch (const Error&) {
  return false;
}

bool PinStore::reexamine() {
  bool any = false;
  for (const PinId& id : aside()) any |= take_back(id);
  return any;
}

std::vector<PinId> PinStore::aside() const {
  const std::scoped_lock lock(mutex_);
  const auto ids = std::views::keys(aside_);
  return {ids.begin(), ids.end()};
}

PinShelf PinStore::shelf() const {
  const std::scoped_lock lock(mutex_);
  return shelf_;
}

PeerShelf PinStore::stock() const {
  const std::scoped_lock lock(mutex_);
  PeerShelf stock{.shelf = shelf_, .leaving = leaving_, .lent = lent_, .gone = gone_, .borrowed = borrowed_};
  std::erase_if(stock.borrowed, [&](const auto& pin) { return !shelf_.pins().contains(pin.first); });
  return stock;
}

std::vector<PinId> PinStore::leaving() const {
  const std::scoped_lock lock(mutex_);
  std::vector<PinId> ids(leaving_aside_.begin(), leaving_aside_.end());
  for (const auto& [id, bytes] : leaving_) ids.push_back(id);
  return ids;
}

PinStore::Usage PinStore::usage() const {
  const std::scoped_lock lock(mutex_);
  return {shelf_.bytes(), budget_bytes_, shelf_.pins().size(), damaged_};
}

}  // namespace holdup::api
