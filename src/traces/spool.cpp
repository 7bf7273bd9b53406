#include "traces/spool.hpp"

#include <array>
#include <bit>
#include <cstring>

#include "base/raw.hpp"

namespace holdup::traces {
namespace {

// An event is 16 bits that hold its kind and the widths of its four numbers, and then those numbers' low bytes. Every
// number is moved as eight bytes, so there are no branches, and a block is followed by that much slack.
constexpr std::size_t kBlockBytes = 16 * kKiB;
constexpr std::size_t kSlackBytes = 40;
constexpr unsigned kKindBits = 4, kWidthBits = 3;

}  // namespace

void Spool::append(const Event& event) {
  if (tail_.size() < tail_bytes_ + kSlackBytes) tail_.resize(std::min(2 * tail_bytes_, kBlockBytes) + kSlackBytes);
  char* const start = tail_.data() + tail_bytes_;
  char* out = start + sizeof(std::uint16_t);
  auto shape = static_cast<std::uint16_t>(event.kind);
  unsigned shift = kKindBits;
  const auto put = [&](std::uint64_t number) {
    // Counting leading zeros is slow on some processors.
    const auto extra_bytes = static_cast<unsigned>(63 - std::countr_zero(__builtin_bswap64(number | 1U))) / 8;
    std::memcpy(out, &number, sizeof number);
    out += extra_bytes + 1;
    shape |= extra_bytes << shift;
    shift += kWidthBits;
  };
  put(event.time - last_);
  put(event.label);
  put(event.peer);
  put(event.value);
  std::memcpy(start, &shape, sizeof shape);
  last_ = event.time;
  tail_bytes_ += out - start;
  if (tail_bytes_ >= kBlockBytes) {
    blocks_.push_back(file_->append({tail_.data(), tail_bytes_}));
    tail_bytes_ = 0;
  }
}

Spool::Reader::Reader(const Spool& spool) : spool_(&spool), block_(kSlackBytes, '\0') {
  event_.worker = spool.worker_;
  next();
}

// The spool's next block, if there is one.
bool Spool::Reader::read_block() {
  if (next_block_ < spool_->blocks_.size()) {
    spool_->file_->read(spool_->blocks_[next_block_], block_);
  } else if (next_block_ == spool_->blocks_.size() && spool_->tail_bytes_ != 0) {
    block_.assign(spool_->tail_, 0, spool_->tail_bytes_);
  } else {
    return false;
  }
  block_.append(kSlackBytes, '\0');
  ++next_block_;
  position_ = 0;
  return true;
}

void Spool::Reader::next() {
  if (position_ + kSlackBytes == block_.size() && !read_block()) {
    done_ = true;
    return;
  }
  const char* in = block_.data() + position_;
  std::size_t shape = from_raw<std::uint16_t>({in, sizeof(std::uint16_t)});
  in += sizeof(std::uint16_t);
  event_.kind = static_cast<segment::Kind>(shape % (1U << kKindBits));
  shape >>= kKindBits;
  static constexpr auto kMasks = [] {
    std::array<std::uint64_t, 1U << kWidthBits> masks{};
    for (unsigned extra = 0; extra < masks.size(); ++extra) masks[extra] = UINT64_MAX >> (56 - 8 * extra);
    return masks;
  }();
  const auto take = [&] {
    const std::size_t extra_bytes = shape % (1U << kWidthBits);
    shape >>= kWidthBits;
    std::uint64_t number = 0;
    std::memcpy(&number, in, sizeof number);
    in += extra_bytes + 1;
    return number & kMasks[extra_bytes];
  };
  event_.time += static_cast<Nanos>(take());
  event_.label = static_cast<std::uint32_t>(take());
  event_.peer = static_cast<std::uint32_t>(take());
  event_.value = take();
  position_ = in - block_.data();
}

}  // namespace holdup::traces
