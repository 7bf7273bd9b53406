// A bundle: a run of published reports, with everything that is needed to compute them again, in one file.
//
// It is written and read in one pass, so it can be streamed. The writer needs one slice at a time, and the reader a
// window and its horizon. The reader of a plain file does not hold the horizon, but reads again what is asked for.
//
// After the eight bytes of kBundleMagic and a 32-bit version comes a sequence of records:
//
//   type (8 bits) | size (32) | checksum (64) | payload                                  integers are little-endian
//
//   previous   the report before the first, or nothing; always the first record
//   horizon    a segment from before the first window; these come before any other segment
//   segment    a segment of the next window
//   window     MessagePack [WindowSpec, published report]; it closes the segments since the last such record
//   end        nothing; a file without it was cut short
//
// Each checksum is the XXH3 of the payload, seeded with the previous checksum plus the type, so a record that is
// damaged, lost or moved is noticed. Segments are stored as the job sent them. Windows are in the order of their
// reports, and may belong to several generations.
#pragma once

#include <map>
#include <optional>

#include "analysis/slice/arena.hpp"
#include "segment/segment.hpp"
#include "traces/analyzer.hpp"
#include "traces/input.hpp"

namespace holdup::traces {

inline constexpr std::string_view kBundleMagic = "\x89HOLDUP\n";
inline constexpr std::uint32_t kBundleVersion = 1;

enum class BundleRecord : std::uint8_t { previous = 1, horizon, segment, window, end };

// Where a slice's first segment is in a bundle. One that was cut short can be continued from there.
struct BundleMark {
  std::uint64_t offset = 0;  // 0 for the start of the bundle
  SliceId slice = 0;
  std::uint64_t checksum = 0;  // of the record before
};

// Follows a bundle's records as its bytes arrive.
class BundleScanner {
 public:
  BundleScanner() = default;
  // The bytes will begin at the mark.
  explicit BundleScanner(BundleMark from) : mark_(from), offset_(from.offset), checksum_(from.checksum) {}

  // False if a record is damaged, or does not follow from the one before. `note` gets each segment of a window.
  bool scan(std::string_view bytes, const std::function<void(const segment::Header&)>& note = {});
  // Whether the bytes so far are a whole bundle. Those of a later version pass unchecked, unless their first record is
  // sound in this one: it is then the version that is damaged. So a later version must seed its checksums otherwise.
  bool ended() const { return names_other_version_ || (ended_ && unscanned_.empty()); }
  // The latest so far.
  const BundleMark& mark() const { return mark_; }

 private:
  BundleMark mark_;
  std::uint64_t offset_ = 0, checksum_ = 0;  // as of the first byte of `unscanned_`
  std::string unscanned_;
  bool ended_ = false;
  bool names_other_version_ = false, other_version_ = false;  // the second once the first record bears that out
};

// Not thread-safe. What the sink or the loader throws is passed on, and the bundle then has no end.
class BundleWriter {
 public:
  using Loader = Analyzer::Loader;

  // `previous` is the report before the first, or empty. The `horizon` is kept from `reach` on. All of it lets a later
  // engine, which may ask about other slices, analyse the bundle too.
  BundleWriter(ByteSink sink, std::string_view previous, Loader horizon, SliceId reach = 0);
  // Writes only what follows the mark, of the windows that are added.
  BundleWriter(ByteSink sink, BundleMark from, Loader horizon);

  // Before the first window is added: later ones look back to this slice, though its own horizon may begin later.
  void widen_horizon(SliceId from) { horizon_from_ = from; }
  void add(const analysis::WindowSpec& spec, const Loader& slices, std::string_view report);
  void add(const analysis::SealedWindow& window, std::string_view report);
  void finish();

 private:
  void write_slices(BundleRecord type, const Loader& load, SliceId first, SliceId end);
  void write(BundleRecord type, std::string_view payload);
  void flush();

  ByteSink sink_;
  std::string unsent_;  // the small records of a slice go to the sink together
  Loader horizon_;
  SliceId reach_;  // nothing is written of the slices before it
  std::optional<SliceId> horizon_from_;
  std::uint64_t checksum_ = 0;
  bool begun_ = false;
};

struct BundledWindow {
  analysis::SealedWindow sealed;
  std::string report;       // as it was published
  Analyzer::Loader reload;  // reads a slice of it again, while the reader lives; empty unless the input is a plain file
};

// Throws Error, naming the file and the cause, if the input is not a whole and undamaged bundle. Not thread-safe.
class BundleReader {
 public:
  // `copy`, if given, gets every byte as it is read.
  explicit BundleReader(Input& input, ByteSink copy = {});

  const std::string& previous() const { return previous_; }
  // Nothing after the last.
  std::optional<BundledWindow> next();
  // The first and the last of the windows that have been read so far.
  WindowId first_window() const { return first_window_; }
  const std::optional<analysis::WindowSpec>& last() const { return last_; }
  // The slices from before the first window that have been read so far.
  std::vector<SliceId> horizon() const;
  // None, if it is not one of those.
  std::vector<Blob> load_horizon(SliceId slice);

 private:
  // A segment that has been read and verified.
  struct Known {
    std::uint64_t position = 0, size = 0;
    std::uint64_t seed = 0, checksum = 0;  // of the record before its own, and of its own
    BundleRecord type = BundleRecord::segment;
    Blob bytes;  // only if it cannot be read again
  };
  using KnownSlices = std::map<SliceId, std::vector<Known>>;

  std::pair<BundleRecord, Blob> read();
  Blob read_again(const Known& known);
  std::pair<Blob, char*> take_room(std::size_t size);
  std::vector<Blob> load(const KnownSlices& slices, SliceId slice);
  void read_exactly(void* into, std::size_t size);
  BundledWindow close_window(std::string_view payload, const std::vector<Blob>& segments);
  [[noreturn]] void damaged(std::string_view cause) const;

  Input& input_;
  ByteSink copy_;
  WindowId first_window_ = 0;
  std::uint64_t checksum_ = 0, bytes_read_ = 0;
  std::string previous_;
  KnownSlices horizon_;
  std::shared_ptr<analysis::Arena> page_;  // that records are read into
  std::span<char> room_;                   // what is left of it
  std::optional<analysis::WindowSpec> last_;
};

// Computes a bundle's reports again, in order, and gives each with the one that was published.
using ReplaySink = std::function<void(const std::string& recomputed, const std::string& published)>;
void replay(BundleReader& bundle, Pool& pool, const ReplaySink& sink,
            const std::function<void(analysis::WindowSpec&)>& amend = nullptr);

}  // namespace holdup::traces
