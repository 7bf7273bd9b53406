#include "analysis/sequence.hpp"

#include <bit>
#include <cstring>

#include "segment/column.hpp"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace holdup::analysis {
namespace {

using Bits = std::uint64_t;  // one for each event of a block, with the earliest lowest
constexpr std::size_t kBlock = 64;
constexpr std::array<Tag, segment::kKinds> kTags{Tag::run,     Tag::idle,   Tag::on,      Tag::group, Tag::send,
                                                 Tag::receive, Tag::output, Tag::records, Tag::gap,   Tag::ended};

// A block's tags, as their four bits.
struct Planes {
  std::array<Bits, 32 - kPlaceBits> bits{};

  Bits are(Tag tag) const {
    Bits all = UINT64_MAX;
    for (unsigned bit = 0; bit < bits.size(); ++bit)
      all &= (static_cast<unsigned>(tag) >> bit & 1U) != 0 ? bits[bit] : ~bits[bit];
    return all;
  }
};

std::array<std::uint8_t, kBlock> tags_of(const Ticket* block) {
  std::array<std::uint8_t, kBlock> tags;
  for (std::size_t i = 0; i < kBlock; ++i) tags[i] = block[i] >> kPlaceBits;
  return tags;
}

Planes planes_plainly(const Ticket* block) {
  const std::array tags = tags_of(block);
  Planes planes;
  for (std::size_t i = 0; i < kBlock; i += 8) {
    std::uint64_t eight = 0;
    std::memcpy(&eight, &tags[i], sizeof eight);
    for (unsigned bit = 0; bit < planes.bits.size(); ++bit) {
      planes.bits[bit] |= (eight >> bit & 0x0101010101010101U) * 0x0102040810204080U >> 56U << i;
    }
  }
  return planes;
}

using Eight = std::array<std::uint32_t, 8>;

// For each pattern of eight bits, how many are set up to and including each.
alignas(sizeof(Eight)) constexpr auto kRunningCounts = [] {
  std::array<Eight, 256> counts{};
  for (unsigned bits = 0; bits < counts.size(); ++bits) {
    for (unsigned i = 0; i < 8; ++i) counts[bits][i] = std::popcount(bits & ((2U << i) - 1));
  }
  return counts;
}();

void pick_plainly(std::span<const Bits> set, const std::uint32_t* from, std::uint32_t* into) {
  for (Bits bits : set) {
    for (; bits != 0; bits &= bits - 1) *into++ = from[std::countr_zero(bits)];
    from += kBlock;
  }
}

#ifdef __x86_64__
constexpr std::size_t kVector = 16;

// For each pattern of eight bits, which are set.
alignas(sizeof(Eight)) constexpr auto kSetBits = [] {
  std::array<Eight, 256> places{};
  for (unsigned bits = 0; bits < places.size(); ++bits) {
    for (unsigned i = 0, rest = bits; rest != 0; ++i, rest &= rest - 1) places[bits][i] = std::countr_zero(rest);
  }
  return places;
}();

[[HOLDUP_AVX2]] Planes planes_by_avx2(const Ticket* block) {
  const std::array tags = tags_of(block);
  Planes planes;
  for (std::size_t i = 0; i < kBlock; i += sizeof(__m256i)) {
    const __m256i half = _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(&tags[i]));
    for (unsigned bit = 0; bit < planes.bits.size(); ++bit) {
      const int tops = _mm256_movemask_epi8(_mm256_slli_epi16(half, static_cast<int>(7 - bit)));
      planes.bits[bit] |= Bits{static_cast<std::uint32_t>(tops)} << i;
    }
  }
  return planes;
}

[[HOLDUP_AVX2]] void pick_by_avx2(std::span<const Bits> set, const std::uint32_t* from, std::uint32_t* into) {
  const auto at = [](const std::uint32_t* eight) { return reinterpret_cast<const __m256i_u*>(eight); };
  for (const Bits bits : set) {
    for (std::size_t i = 0; i < kBlock && bits != 0; i += 8) {
      const Bits wanted = bits >> i & 255U;
      *reinterpret_cast<__m256i_u*>(into) = _mm256_permutevar8x32_epi32(*at(from + i), *at(kSetBits[wanted].data()));
      into += std::popcount(wanted);
    }
    from += kBlock;
  }
}

[[HOLDUP_AVX512]] Planes planes_by_avx512(const Ticket* block) {
  Planes planes;
  for (std::size_t i = 0; i < kBlock; i += kVector) {
    const __m512i tickets = _mm512_loadu_si512(block + i);
    for (unsigned bit = 0; bit < planes.bits.size(); ++bit) {
      const __m512i wanted = _mm512_set1_epi32(static_cast<int>(1U << (kPlaceBits + bit)));
      planes.bits[bit] |= Bits{_mm512_test_epi32_mask(tickets, wanted)} << i;
    }
  }
  return planes;
}

[[HOLDUP_AVX512]] void pick_by_avx512(std::span<const Bits> set, const std::uint32_t* from, std::uint32_t* into) {
  for (const Bits bits : set) {
    for (std::size_t i = 0; i < kBlock && bits != 0; i += kVector) {
      const auto wanted = static_cast<__mmask16>(bits >> i);
      const __m512i numbers = _mm512_loadu_si512(from + i);
      _mm512_storeu_si512(into, _mm512_mask_compress_epi32(numbers, wanted, numbers));
      into += std::popcount(Bits{wanted});
    }
    from += kBlock;
  }
}
#else
constexpr auto planes_by_avx512 = planes_plainly, planes_by_avx2 = planes_plainly;
constexpr auto pick_by_avx512 = pick_plainly, pick_by_avx2 = pick_plainly;
#endif

// A condition that some events switch on and others off. It passes over the rest as a carry does through a sum.
class Latch {
 public:
  explicit Latch(bool on) : on_(on) {}

  // Whether it held just before each event of the next block. No event may do both.
  Bits before(Bits on, Bits off) {
    const Bits held = (~off + on + (on_ ? 1 : 0)) ^ ~off ^ on;
    on_ = ((on | (held & ~off)) >> (kBlock - 1)) != 0;
    return held;
  }
  bool on() const { return on_; }

 private:
  bool on_;
};

bool sends_to_strangers(const segment::EventColumns& events, std::size_t workers) {
  return std::ranges::any_of(events.groups, [&](const segment::EventColumns::Group& group) {
    return group.kind == segment::Kind::send &&
           segment::column_range<std::uint32_t>(events.fields.peers.subspan(group.first, group.size)).second >= workers;
  });
}

}  // namespace

void Sequence::fill(const segment::EventColumns& events, Tag opening, std::uint32_t number, std::size_t workers) {
  const std::span<Ticket> merged = merge(events);
  if (sends_to_strangers(events, workers)) {
    for (Ticket& ticket : merged) {
      if (tag_of(ticket) == Tag::send && events.fields.peers[place_of(ticket)] >= workers)
        ticket = ticket_of(Tag::nothing);
    }
  }
  tickets = merged;
  for (std::vector<Bits>& set : sets_) set.resize((tickets.size() + kBlock - 1) / kBlock);
  segment::with_best_instructions([&] {
    sort_into_sets(opening);
    number_stretches(number);
  });
}

std::span<Ticket> Sequence::merge(const segment::EventColumns& events) {
  std::array<Ticket, segment::kMaxGroups> next;
  std::ranges::transform(events.groups, next.begin(), [](const segment::EventColumns::Group& group) {
    return ticket_of(kTags[static_cast<std::size_t>(group.kind)], group.first);
  });
  const std::size_t size = events.size();
  Ticket* const merged = tickets_.take(size).data();
  std::uint32_t* const times = offsets_.take(size).data();
  const std::uint32_t *const order = events.order.data(), *const gaps = events.fields.gaps.data();
  std::uint32_t time = events.first_time;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < size; ++i) {
    const Ticket ticket = merged[i] = next[order[i]]++;
    times[i] = time;
    time += gaps[place_of(ticket)];
  }
  std::fill_n(merged + size, kBlock, ticket_of(Tag::nothing));
  segment::with_best_instructions([times, size, shift = events.shift] {
    for (std::size_t i = 0; i < size; ++i) times[i] <<= shift;
  });
  offsets = {times, size};
  return {merged, size};
}

// This is segment::apply, for a block at a time.
void Sequence::sort_into_sets(Tag opening) {
  Latch in_gap(opening == Tag::gap), busy(is_work(opening));
  Latch prompted(false);  // a receive has come since the last run began
  Latch in_touch(true);   // this run followed a receive, or has sent
  const bool avx512 = segment::use_vectors(), avx2 = segment::use_avx2();
  std::array<std::size_t, kSets> sizes{};
  for (std::size_t block = 0; block * kBlock < tickets.size(); ++block) {
    const Ticket* const first = &tickets[block * kBlock];
    const Planes tags = avx512 ? planes_by_avx512(first) : avx2 ? planes_by_avx2(first) : planes_plainly(first);
    const Bits run = tags.are(Tag::run), receive = tags.are(Tag::receive), send = tags.are(Tag::send);
    const Bits gap = tags.are(Tag::gap);
    const Bits wait = tags.are(Tag::idle) | tags.are(Tag::on) | tags.are(Tag::group) | tags.are(Tag::ended) | gap;

    const Bits heeded = receive & ~in_gap.before(gap, (run | wait) & ~gap);
    const Bits was_busy = busy.before(run | heeded, wait);
    const Bits waking = heeded & ~was_busy;
    const Bits was_prompted = prompted.before(receive, run);
    const Bits unprompted = run & ~was_prompted;
    const Bits was_in_touch = in_touch.before((run & ~unprompted) | waking | send, unprompted);

    const auto add = [&](Set set, Bits bits) { sizes[set] += std::popcount(sets_[set][block] = bits); };
    add(stretches, run | wait | waking);
    add(waits, wait);
    add(sends, send);
    add(receives, receive);
    add(outputs, tags.are(Tag::output));
    add(counts, tags.are(Tag::records));
    add(asides, (run | wait) & was_busy & ~was_in_touch);
    add(interruptions, receive & was_busy & ~was_in_touch & ~was_prompted);
  }
  sizes_ = sizes;
  ends_aside = busy.on() && !in_touch.on();
}

void Sequence::number_stretches(std::uint32_t number) {
  using Lanes = std::uint32_t __attribute__((vector_size(sizeof(Eight)), aligned(4), may_alias));
  const std::span<std::uint32_t> all = numbers_.take(tickets.size());
  auto* into = reinterpret_cast<Lanes*>(all.data());
  Lanes before = Lanes{} + number;
  for (const Bits bits : sets_[stretches]) {
    for (std::size_t i = 0; i < kBlock; i += 8) {
      const auto& running = kRunningCounts[bits >> i & 255U];
      *into++ = before + *reinterpret_cast<const Lanes*>(running.data());
      before += running.back();
    }
  }
  numbers = all;
}

std::span<std::uint32_t> Sequence::pick(Set set, std::span<const std::uint32_t> column,
                                        std::span<std::uint32_t> into) const {
  const auto copy = segment::use_vectors() ? pick_by_avx512 : segment::use_avx2() ? pick_by_avx2 : pick_plainly;
  if (size(set) > 0) copy(sets_[set], column.data(), into.data());
  return into.first(size(set));
}

}  // namespace holdup::analysis
