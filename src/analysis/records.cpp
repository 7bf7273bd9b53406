// The packed form is the raw size, then each batch of records column by column, and then a word that a Reader may
// look at.
#include "analysis/records.hpp"

#include "segment/column.hpp"
#include "segment/room.hpp"

namespace holdup::analysis {
namespace {

using Word = std::uint32_t;
// So many records and their columns stay in the cache.
constexpr std::size_t kBatchRecords = 512;

// Calls `visit(count, records)` for each batch.
template <class Byte>
void for_each_batch(std::span<Byte> records, std::size_t width, auto visit) {
  for (std::size_t first = 0, count = records.size() / width; first < count; first += kBatchRecords)
    visit(std::min(kBatchRecords, count - first), &records[first * width]);
}

struct ColumnSizes : msgpack::null_visitor {
  bool visit_ext(const char* type_and_data, std::uint32_t size) {
    packed += size;
    unpacked += unpacked_column_bytes({type_and_data + 1, size - 1});
    return true;
  }

  std::size_t packed = 0, unpacked = 0;
};

}  // namespace

std::string pack_columns(std::span<const std::byte> records, std::size_t width) {
  segment::Writer out;
  out.reserve(records.size() / 6);
  out.number(records.size());
  segment::Room<Word> room;
  for_each_batch(records, width, [&, width](std::size_t count, const std::byte* batch) {
    const std::span column = room.take(count);
    for (const std::byte* field = batch; field < batch + width; field += sizeof(Word)) {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < count; ++i) std::memcpy(&column[i], field + i * width, sizeof(Word));
      segment::write_column<Word>(out, column);
    }
  });
  out.raw(std::string(sizeof(std::uint64_t), '\0'));
  return std::string(out.view());
}

std::size_t unpacked_column_bytes(std::string_view packed) { return segment::Reader(packed).number(kMaxFrameBytes); }

void unpack_columns(std::string_view packed, std::span<std::byte> records, std::size_t width) {
  packed.remove_suffix(std::min(packed.size(), sizeof(std::uint64_t)));
  segment::Reader in(packed);
  if (in.number() != records.size()) throw Error("a list has records of another size");
  segment::Room<Word> room;
  for_each_batch(records, width, [&, width](std::size_t count, std::byte* batch) {
    const std::span column = room.take(count);
    for (std::byte* field = batch; field < batch + width; field += sizeof(Word)) {
      segment::read_column(in, column);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < count; ++i) std::memcpy(field + i * width, &column[i], sizeof(Word));
    }
  });
}

std::size_t unpacked_bytes(std::string_view answer) {
  ColumnSizes sizes;
  msgpack::parse(answer.data(), answer.size(), sizes);
  return answer.size() - sizes.packed + sizes.unpacked;
}

}  // namespace holdup::analysis
