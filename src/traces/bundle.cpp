#include "traces/bundle.hpp"

#include <fmt/core.h>

#include <deque>
#include <ranges>

#include "base/hash.hpp"
#include "base/limits.hpp"
#include "base/raw.hpp"
#include "segment/segment.hpp"

namespace holdup::traces {
namespace {

struct [[gnu::packed]] RecordHead {
  BundleRecord type;
  std::uint32_t size;
  std::uint64_t checksum;
};

struct WindowRecord {
  analysis::WindowSpec spec;
  std::string report;
  MSGPACK_DEFINE(spec, report)
};

std::uint64_t chained(std::uint64_t checksum, BundleRecord type, std::string_view payload) {
  return hash(payload, checksum + static_cast<std::uint64_t>(type));
}

}  // namespace

bool BundleScanner::scan(std::string_view bytes, const std::function<void(const segment::Header&)>& note) {
  if (other_version_) return true;
  unscanned_ += bytes;
  std::string_view rest = unscanned_;
  const auto pass = [&](std::size_t size) {
    rest.remove_prefix(size);
    offset_ += size;
  };
  constexpr std::size_t kOpeningBytes = kBundleMagic.size() + sizeof kBundleVersion;
  if (offset_ == 0 && rest.size() >= kOpeningBytes) {
    if (!rest.starts_with(kBundleMagic)) return false;
    const auto version = from_raw<std::uint32_t>(rest.substr(kBundleMagic.size()));
    if (version == 0 || version > UINT8_MAX) return false;
    names_other_version_ = version != kBundleVersion;
    pass(kOpeningBytes);
  }
  while (offset_ > 0 && rest.size() >= sizeof(RecordHead)) {
    const auto head = from_raw<RecordHead>(rest);
    if (head.size > kMaxFrameBytes) return other_version_ = names_other_version_;
    if (rest.size() < sizeof head + head.size) break;
    const std::string_view payload = rest.substr(sizeof head, head.size);
    if (chained(checksum_, head.type, payload) != head.checksum) return other_version_ = names_other_version_;
    if (names_other_version_) return false;
    if (head.type == BundleRecord::horizon || head.type == BundleRecord::segment) {
      const segment::Header header = segment::verify_form(payload);
      if (header.slice > mark_.slice) mark_ = {offset_, header.slice, checksum_};
      if (note && head.type == BundleRecord::segment) note(header);
    }
    checksum_ = head.checksum;
    ended_ = head.type == BundleRecord::end;
    pass(sizeof head + head.size);
  }
  unscanned_.erase(0, unscanned_.size() - rest.size());
  return true;
}

BundleWriter::BundleWriter(ByteSink sink, BundleMark from, Loader horizon)
    : sink_(std::move(sink)), horizon_(std::move(horizon)), reach_(from.slice), checksum_(from.checksum) {}

BundleWriter::BundleWriter(ByteSink sink, std::string_view previous, Loader horizon, SliceId reach)
    : sink_(std::move(sink)), horizon_(std::move(horizon)), reach_(reach) {
  sink_(kBundleMagic);
  sink_(raw_bytes(kBundleVersion));
  write(BundleRecord::previous, previous);
}

void BundleWriter::add(const analysis::WindowSpec& spec, const Loader& slices, std::string_view report) {
  if (!std::exchange(begun_, true)) {
    const SliceId oldest = first_slice(std::max(spec.earliest, spec.window - analysis::kHorizonWindows));
    write_slices(BundleRecord::horizon, horizon_, std::min(oldest, horizon_from_.value_or(oldest)),
                 first_slice(spec.window));
  }
  write_slices(BundleRecord::segment, slices, first_slice(spec.window), first_slice(spec.window + 1));
  write(BundleRecord::window, pack(WindowRecord{spec, std::string(report)}));
}

void BundleWriter::add(const analysis::SealedWindow& window, std::string_view report) {
  const auto slices = [&](SliceId slice) { return window.slices[slice % kSlicesPerWindow]; };
  add(window.spec, slices, report);
}

void BundleWriter::finish() { write(BundleRecord::end, {}); }

void BundleWriter::write_slices(BundleRecord type, const Loader& load, SliceId first, SliceId end) {
  for (SliceId slice = std::max(first, reach_); slice < end; ++slice) {
    for (const Blob& segment : load(slice)) write(type, segment.view());
    flush();
  }
}

void BundleWriter::write(BundleRecord type, std::string_view payload) {
  checksum_ = chained(checksum_, type, payload);
  unsent_.append(raw_bytes(RecordHead{type, static_cast<std::uint32_t>(payload.size()), checksum_})).append(payload);
  if (unsent_.size() >= kSinkBytes || (type != BundleRecord::segment && type != BundleRecord::horizon)) flush();
}

void BundleWriter::flush() {
  if (!unsent_.empty()) sink_(unsent_);
  unsent_.clear();
}

BundleReader::BundleReader(Input& input, ByteSink copy) : input_(input), copy_(std::move(copy)) {
  if (!input_.starts_with(kBundleMagic)) {
    throw Error(fmt::format("{} is not a bundle; `holdup export --format bundle` makes one", input_.name()));
  }
  std::array<char, kBundleMagic.size()> magic{};
  read_exactly(magic.data(), magic.size());
  std::uint32_t version = 0;
  read_exactly(&version, sizeof version);
  if (version != kBundleVersion) {
    throw Error(fmt::format("{} is a bundle of version {}, and this holdup reads version {}", input_.name(), version,
                            kBundleVersion));
  }
  const auto [type, payload] = read();
  if (type != BundleRecord::previous) damaged("its first record is of the wrong type");
  previous_ = payload.view();
}

std::optional<BundledWindow> BundleReader::next() {
  std::vector<Blob> segments;
  const auto known = std::make_shared<KnownSlices>();
  for (;;) {
    const std::uint64_t seed = checksum_;
    auto [type, payload] = read();
    if (type == BundleRecord::window) {
      BundledWindow window = close_window(payload.view(), segments);
      if (input_.can_read_again()) window.reload = [this, known](SliceId slice) { return load(*known, slice); };
      return window;
    }
    if (type == BundleRecord::end) {
      if (char extra = 0; !segments.empty() || input_.read(&extra, 1) != 0) damaged("there is data after its end");
      return std::nullopt;
    }
    if (type != BundleRecord::segment && type != BundleRecord::horizon) damaged("a record is of the wrong type");
    SliceId slice = 0;
    try {
      slice = segment::verify(payload.view()).slice;
    } catch (const Error& error) {
      damaged(error.what());
    }
    (type == BundleRecord::segment ? *known : horizon_)[slice].push_back({bytes_read_ - payload.size(), payload.size(),
                                                                          seed, checksum_, type,
                                                                          input_.can_read_again() ? Blob() : payload});
    if (type == BundleRecord::segment) segments.push_back(std::move(payload));
  }
}

std::vector<SliceId> BundleReader::horizon() const {
  const auto slices = std::views::keys(horizon_);
  return {slices.begin(), slices.end()};
}

std::vector<Blob> BundleReader::load_horizon(SliceId slice) { return load(horizon_, slice); }

std::vector<Blob> BundleReader::load(const KnownSlices& slices, SliceId slice) {
  const auto found = slices.find(slice);
  if (found == slices.end()) return {};
  std::vector<Blob> segments;
  for (const Known& known : found->second) {
    segments.push_back(known.bytes.size() > 0 ? known.bytes : read_again(known));
  }
  return segments;
}

Blob BundleReader::read_again(const Known& known) {
  const auto [bytes, into] = take_room(known.size);
  if (input_.read_again(known.position, into, known.size) != known.size ||
      chained(known.seed, known.type, bytes.view()) != known.checksum) {
    throw Error(fmt::format("{} changed while it was being read", input_.name()));
  }
  return bytes;
}

// Fresh memory is slow to touch, so records go into an arena's pages, which come back as their last record is dropped.
std::pair<Blob, char*> BundleReader::take_room(std::size_t size) {
  if (size > room_.size()) {
    page_ = std::make_shared<analysis::Arena>();
    room_ = page_->take<char>(std::max(size, analysis::Arena::kPageBytes));
  }
  char* const first = std::exchange(room_, room_.subspan(size)).data();
  return {Blob(page_, {first, size}), first};
}

BundledWindow BundleReader::close_window(std::string_view payload, const std::vector<Blob>& segments) {
  WindowRecord record;
  try {
    record = unpack<WindowRecord>(payload);
    check_window(record.spec, last_ ? &*last_ : nullptr);
  } catch (const Error& error) {
    damaged(error.what());
  }
  const analysis::WindowSpec& spec = record.spec;
  if (!last_) first_window_ = spec.window;
  last_ = spec;
  BundledWindow window{{spec, {}}, std::move(record.report)};
  for (const Blob& segment : segments) {
    const SliceId slice = segment::peek(segment.view()).slice;
    if (slice < 0 || window_of(slice) != spec.window) damaged("a segment lies outside its window");
    window.sealed.slices[slice - first_slice(spec.window)].push_back(segment);
  }
  return window;
}

std::pair<BundleRecord, Blob> BundleReader::read() {
  RecordHead head{};
  read_exactly(&head, sizeof head);
  if (head.size > kMaxFrameBytes) damaged("a record is too large");
  const auto [payload, into] = take_room(head.size);
  read_exactly(into, payload.size());
  checksum_ = chained(checksum_, head.type, payload.view());
  if (checksum_ != head.checksum) damaged("a checksum does not match");
  return {BundleRecord{head.type}, payload};
}

void BundleReader::read_exactly(void* into, std::size_t size) {
  const std::size_t got = input_.read(static_cast<char*>(into), size);
  bytes_read_ += got;
  if (got < size) throw Error(fmt::format("{} is truncated: it ends after {} bytes", input_.name(), bytes_read_));
  if (copy_) copy_({static_cast<char*>(into), size});
}

void BundleReader::damaged(std::string_view cause) const {
  throw Error(fmt::format("{} is damaged before byte {}: {}", input_.name(), bytes_read_, cause));
}

void replay(BundleReader& bundle, Pool& pool, const ReplaySink& sink,
            const std::function<void(analysis::WindowSpec&)>& amend) {
  std::deque<std::string> published;
  const auto compare = [&](const std::string& report) {
    sink(report, published.front());
    published.pop_front();
  };
  Analyzer analyzer(pool, compare, bundle.previous(), [&](SliceId slice) { return bundle.load_horizon(slice); });
  while (std::optional<BundledWindow> window = bundle.next()) {
    published.push_back(std::move(window->report));
    if (amend) amend(window->sealed.spec);
    analyzer.add(std::move(window->sealed), window->reload);
  }
  analyzer.flush();
}

}  // namespace holdup::traces
