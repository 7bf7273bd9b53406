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
constexpr const char* kAdoptedMark = "adopted";
constexpr const char* kAsideSuffix = ".aside";
// Syncing as it goes keeps a pile of dirty pages from getting in the way of the syncs that acknowledge events.
constexpr std::size_t kSyncEveryBytes = 4 * kMiB;
constexpr std::size_t kMostGoneRemembered = 4096;
constexpr std::uint64_t kSpareDiskBytes = 64 * kMiB;
// A last copy that has not been readable for this long is taken to be lost, so that Healthy can come.
constexpr std::chrono::seconds kLostAfter{60};

std::string aside_name(const PinId& id) { return id.file_name() + kAsideSuffix; }
std::string gone_name(const PinId& id) { return id.file_name() + ".gone"; }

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
    const bool is_old_mark = name.ends_with(".borrowed") || name.find(".lent-") != std::string::npos;
    if (name == kUnfinished || is_old_mark) disk_->remove(name);
    if (const auto id = PinId::parse(name)) shelf_.put({*id, synced_size(*disk_->open(name))});
    const auto id = PinId::parse(name.substr(0, name.rfind('.')));
    if (id && name == gone_name(*id)) gone_[*id] = 0;
    if (!id || name != aside_name(*id)) continue;
    if (shelf_.pins().contains(*id)) {  // the list is in order, and that copy was made to replace this
      disk_->remove(name);
    } else {
      aside_[*id] = disk_->open(name)->size();
    }
  }
  make_room(std::nullopt);
  inherited_ = std::ranges::count(disk_->list(), kAdoptedMark) == 0;
  if (shelf_.pins().empty()) adopt();
}

void PinStore::adopt() try {
  if (!inherited_) return;
  disk_->open(kAdoptedMark)->sync();
  const std::scoped_lock lock(mutex_);
  inherited_ = false;
} catch (const Error& error) {
  spdlog::warn("{}", error.what());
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
  const std::scoped_lock names_lock(names_mutex_);
  std::unique_lock lock(mutex_);
  shelf_.put(pin);
  leaving_.erase(id);
  const bool replaces = aside_.erase(id) + leaving_aside_.erase(id) != 0;
  lock.unlock();
  if (replaces) disk_->remove(aside_name(id));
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

void PinStore::keep_only(const std::function<bool(const PinId&)>& wanted) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, bytes] : PinSizes(shelf_.pins())) take_off_shelf(id);
  for (const auto& [id, bytes] : leaving_) {
    if (wanted(id)) shelf_.put({id, bytes});
  }
  std::erase_if(leaving_, [&](const auto& pin) { return shelf_.pins().contains(pin.first); });
}

void PinStore::take_off_shelf(const PinId& id) {
  if (shelf_.pins().contains(id)) leaving_[id] = shelf_.pins().at(id);
  shelf_.remove(id);
}

void PinStore::erase(PinId id) {
  const std::scoped_lock names_lock(names_mutex_);
  std::unique_lock lock(mutex_);
  const bool sound = leaving_.erase(id) != 0, aside = leaving_aside_.erase(id) != 0;
  HOLDUP_ASSERT(!(sound || aside) || !shelf_.pins().contains(id));
  if (!sound && !aside) return;
  std::optional<PinId> forgotten;
  if (gone_.size() >= kMostGoneRemembered)
    forgotten =
        gone_.extract(std::ranges::min_element(gone_, {}, [](const auto& pin) { return pin.first.from; })).key();
  gone_[id] = 0;
  lock.unlock();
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
  const std::scoped_lock names_lock(names_mutex_);
  if (const std::scoped_lock lock(mutex_); !shelf_.pins().contains(id) && !leaving_.contains(id)) return nullptr;
  return disk_->open(id.file_name());
}

void PinStore::set_aside(PinId id) {
  const std::scoped_lock names_lock(names_mutex_);
  std::unique_lock lock(mutex_);
  take_off_shelf(id);
  if (!leaving_.contains(id)) return;
  spdlog::warn("the pin {} is damaged on this disk, or cannot be read", id.file_name());
  aside_.insert(leaving_.extract(id));
  ++damaged_;
  set_aside_at_ = std::chrono::steady_clock::now();
  lock.unlock();
  disk_->rename(id.file_name(), aside_name(id));
}

bool PinStore::take_back(PinId id) try {
  for (PinReader reader(disk_->open(aside_name(id))); reader.next();) {
  }
  const std::scoped_lock names_lock(names_mutex_);
  disk_->rename(aside_name(id), id.file_name());
  const std::scoped_lock lock(mutex_);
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
  const bool is_recent = damaged_ > 0 && std::chrono::steady_clock::now() < set_aside_at_ + kLostAfter;
  return {.shelf = shelf_,
          .leaving = leaving_,
          .gone = gone_,
          .unreadable = is_recent ? aside_ : PinSizes(),
          .inherited = inherited_};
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
