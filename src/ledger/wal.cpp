#include "ledger/wal.hpp"

#include <endian.h>
#include <fcntl.h>
#include <isa-l/crc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <protozero/pbf_reader.hpp>
#include <set>

#include "base/units.hpp"
#include "ledger/protobuf.hpp"
#include "ledger/system.hpp"
#include "ledger/voters.hpp"

namespace holdup::ledger {
namespace {

enum RecordType : std::uint64_t { kMetadata = 1, kEntry, kState, kChecksum, kSnapshot };
constexpr std::uint64_t kConfChangeEntry = 1;
constexpr std::size_t kSectorBytes = 512;
constexpr std::size_t kLengthBytes = 8;
constexpr std::size_t kMaxFrameBytes = 10 * kMiB;

// Each message that matters here has its numbers in fields 1 to 3, and at most one field of bytes.
struct Fields {
  std::array<std::uint64_t, 4> number{};
  std::string_view bytes;
};

std::optional<Fields> parse(std::string_view message) {
  Fields fields;
  try {
    for (protozero::pbf_reader reader(message.data(), message.size()); reader.next();) {
      if (reader.wire_type() == protozero::pbf_wire_type::length_delimited) {
        const protozero::data_view view = reader.get_view();
        fields.bytes = {view.data(), view.size()};
      } else if (reader.wire_type() == protozero::pbf_wire_type::varint && reader.tag() < fields.number.size()) {
        fields.number[reader.tag()] = reader.get_uint64();
      } else {
        reader.skip();
      }
    }
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
  return fields;
}

std::uint32_t carry_checksum(std::uint32_t checksum, std::string_view bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~checksum);
}

bool has_blank_sector(std::string_view frame, std::size_t offset) {
  while (!frame.empty()) {
    const std::string_view sector = frame.substr(0, kSectorBytes - offset % kSectorBytes);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    frame.remove_prefix(sector.size());
    offset += sector.size();
  }
  return false;
}

// It is read only as far as it is needed, since most of the last file is room that etcd has allocated in advance.
class LogFile {
 public:
  explicit LogFile(std::filesystem::path path)
      : path_(std::move(path)), file_(open_path(path_, O_RDONLY)), size_(std::filesystem::file_size(path_)) {}

  bool reaches(std::size_t end) {
    if (end > bytes_.size()) read_up_to(file_, path_, std::min<std::size_t>(end + kMiB, size_), bytes_);
    return end <= bytes_.size();
  }
  std::string_view substr(std::size_t offset, std::size_t length) const {
    return std::string_view(bytes_).substr(offset, length);
  }

 private:
  std::filesystem::path path_;
  Descriptor file_;
  std::size_t size_;
  std::string bytes_;
};

class LogReader {
 public:
  LogEnd end;
  ConfChanges changes;

  std::filesystem::path last_file;
  std::size_t sound_bytes = 0;  // of that

  // False if the log is missing or damaged.
  bool read(const std::filesystem::path& etcd_directory) {
    const std::filesystem::path directory = etcd_directory / "member" / "wal";
    if (!std::filesystem::exists(directory)) return false;
    std::set<std::filesystem::path> files;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (entry.path().extension() == ".wal") files.insert(entry.path());
    }
    const auto intact = [&](const auto& path) { return read(LogFile(last_file = path), path == *files.rbegin()); };
    return std::ranges::all_of(files, intact) && end.index > 0;
  }

  // The frame that, put after those that were read, commits every entry.
  std::string committing_frame() const {
    const ProtoWriter state = ProtoWriter().number(1, std::max(term_, end.term)).number(2, vote_).number(3, end.index);
    const ProtoWriter record =
        ProtoWriter().number(1, kState).number(2, carry_checksum(checksum_, state)).bytes(3, state);
    const std::string_view bytes = record;
    const std::uint64_t padding = -bytes.size() % kLengthBytes;
    const std::uint64_t word = htole64(bytes.size() | (padding == 0 ? 0 : (0x80U | padding) << 56U));
    return std::string(reinterpret_cast<const char*>(&word), kLengthBytes).append(bytes).append(padding, '\0');
  }

 private:
  // False if the file is damaged.
  bool read(LogFile file, bool is_last) {
    for (std::size_t offset = sound_bytes = 0; file.reaches(offset + kLengthBytes);) {
      std::uint64_t word = 0;
      std::memcpy(&word, file.substr(offset, kLengthBytes).data(), kLengthBytes);
      word = le64toh(word);
      if (word == 0) break;
      const std::size_t length = word << 8U >> 8U;
      const std::size_t padded = length + (word >> 56U & 7U);
      offset += kLengthBytes;
      if (padded >= kMaxFrameBytes) return false;
      if (!file.reaches(offset + padded)) return is_last;
      if (!take(file.substr(offset, length))) return is_last && has_blank_sector(file.substr(offset, padded), offset);
      sound_bytes = offset += padded;
    }
    return true;
  }

  bool take(std::string_view frame) {
    const std::optional<Fields> record = parse(frame);
    if (!record) return false;
    const auto type = record->number[1];
    const auto checksum = static_cast<std::uint32_t>(record->number[2]);
    if (type == kChecksum && checksum_ == 0) checksum_ = checksum;
    const std::optional<Fields> fields = parse(record->bytes);
    if (carry_checksum(checksum_, record->bytes) != checksum || !fields) return false;
    checksum_ = checksum;
    apply(type, fields->number);
    if (type == kEntry) {
      changes.erase(changes.lower_bound(end.index), changes.end());
      if (fields->number[1] == kConfChangeEntry) changes[end.index] = {end.term, std::string(fields->bytes)};
    }
    return type >= kMetadata && type <= kSnapshot;
  }

  void apply(std::uint64_t type, const std::array<std::uint64_t, 4>& field) {
    if (type == kMetadata) end.ledger = field[2];
    if (type == kEntry) std::tie(end.term, end.index) = std::pair(field[2], field[3]);
    if (type == kSnapshot) snapshot_ = {field[2], field[1]};
    if (type == kState) std::tie(term_, vote_, end.committed) = std::tie(field[1], field[2], field[3]);
    if (snapshot_.second <= end.committed && snapshot_ > end.position()) std::tie(end.term, end.index) = snapshot_;
  }

  std::uint32_t checksum_ = 0;
  std::uint64_t term_ = 0, vote_ = 0;
  std::pair<std::uint64_t, std::uint64_t> snapshot_;  // term and index
};

}  // namespace

LogEnd read_log_end(const std::filesystem::path& etcd_directory) {
  LogReader reader;
  try {
    reader.end.usable = reader.read(etcd_directory);
    if (reader.last_file.empty()) return {};
    reader.end.few_voters = count_voters(etcd_directory, reader.changes, reader.end.committed) <= kLeastMembers;
  } catch (const std::runtime_error& error) {
    spdlog::warn("ledger: this member's log cannot be read: {}", error.what());
    reader.end.unreadable = true;
  }
  return reader.end;
}

void commit_whole_log(const std::filesystem::path& etcd_directory) {
  LogReader reader;
  if (!reader.read(etcd_directory)) throw Error("its log is missing or damaged");
  const std::string frame = reader.committing_frame();
  const std::string action = "write " + reader.last_file.string();
  const Descriptor file = open_path(reader.last_file, O_WRONLY | O_APPEND);
  check_call(ftruncate(file.number(), static_cast<off_t>(reader.sound_bytes)), action);
  if (write(file.number(), frame.data(), frame.size()) != std::ssize(frame)) throw Error("cannot " + action);
  check_call(fsync(file.number()), action);
}

}  // namespace holdup::ledger
