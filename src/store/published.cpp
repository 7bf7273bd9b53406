// A compressed report is one Zstandard frame. In a large one a block ends with the front of its outline, and a
// skippable frame follows that has the outline's marks.
#include <zstd.h>

#include <atomic>

#include "base/outline.hpp"
#include "base/raw.hpp"
#include "store/outline.hpp"

namespace holdup::store {
namespace {

constexpr int kCompressionLevel = 3;
constexpr std::size_t kMaxReportBytes = 256 * kMiB;

struct Trailer {
  std::uint32_t magic = ZSTD_MAGIC_SKIPPABLE_START, size = sizeof(OutlineMarks);
  OutlineMarks marks;
};

std::size_t checked(std::size_t result) {
  if (ZSTD_isError(result) != 0) throw Error(std::string("a report is damaged: ") + ZSTD_getErrorName(result));
  return result;
}

// Making a context asks the processor for its features, which in a virtual machine takes as long as a small report. So
// one is kept for the next use.
template <class Context, Context* (*Make)(), std::size_t (*Free)(Context*), auto Reset>
class Borrowed {
 public:
  Borrowed() : context_(spare().exchange(nullptr)) {
    if (context_ == nullptr) context_ = Make();
    if (context_ == nullptr) throw std::bad_alloc();
    Reset(context_, ZSTD_reset_session_only);
  }
  Borrowed(const Borrowed&) = delete;
  ~Borrowed() { Free(spare().exchange(context_)); }

  Context* get() const { return context_; }

 private:
  static std::atomic<Context*>& spare() {
    static std::atomic<Context*> kept;
    return kept;
  }

  Context* context_;
};
using Compressor = Borrowed<ZSTD_CCtx, ZSTD_createCCtx, ZSTD_freeCCtx, ZSTD_CCtx_reset>;
using Decompressor = Borrowed<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx, ZSTD_DCtx_reset>;

// Returns the size.
std::size_t compress_marked(std::string_view report, OutlineMarks marks, std::string& into) {
  const Compressor context;
  checked(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel));
  checked(ZSTD_CCtx_setPledgedSrcSize(context.get(), report.size()));
  ZSTD_outBuffer out{into.data(), into.size() - sizeof(Trailer), 0};
  ZSTD_inBuffer in{report.data(), marks.front_bytes, 0};
  checked(ZSTD_compressStream2(context.get(), &out, &in, ZSTD_e_flush));
  in.size = report.size();
  if (checked(ZSTD_compressStream2(context.get(), &out, &in, ZSTD_e_end)) != 0)
    throw Error("a report does not fit its room");
  return out.pos + raw_bytes(Trailer{.marks = marks}).copy(&into[out.pos], sizeof(Trailer));
}

std::optional<OutlineMarks> marks_of(std::string_view compressed) {
  const std::string_view rest =
      compressed.substr(checked(ZSTD_findFrameCompressedSize(compressed.data(), compressed.size())));
  return rest.size() == sizeof(Trailer) ? std::optional(from_raw<Trailer>(rest).marks) : std::nullopt;
}

}  // namespace

std::string Published::compress(std::string_view report) {
  std::string bytes(ZSTD_compressBound(report.size()) + 2 * sizeof(Trailer), '\0');
  const std::optional<OutlineMarks> marks = report.size() < kLargeReportBytes ? std::nullopt : find_outline(report);
  bytes.resize(marks ? compress_marked(report, *marks, bytes)
                     : checked(ZSTD_compressCCtx(Compressor().get(), bytes.data(), bytes.size(), report.data(),
                                                 report.size(), kCompressionLevel)));
  bytes.shrink_to_fit();
  return bytes;
}

std::size_t Published::report_bytes() const {
  const auto size = ZSTD_getFrameContentSize(compressed_report.data(), compressed_report.size());
  if (size > kMaxReportBytes) throw Error("a report is damaged: its size is unknown or absurd");
  return size;
}

std::string Published::report() const {
  const std::size_t size = report_bytes();
  std::string text(size, '\0');
  text.resize(checked(ZSTD_decompressDCtx(Decompressor().get(), text.data(), size, compressed_report.data(),
                                          compressed_report.size())));
  return text;
}

std::string read_outline(const Published& report) {
  const std::optional<OutlineMarks> marks = marks_of(report.compressed_report);
  if (!marks || marks->front_bytes == 0 || marks->front_bytes > report.report_bytes())
    return outline_of(report.report());
  const Decompressor context;
  // The front ends in a colon. With room for that too, the next block would be decompressed before the call returned.
  std::string front(marks->front_bytes, ':');
  ZSTD_outBuffer out{front.data(), front.size() - 1, 0};
  ZSTD_inBuffer in{report.compressed_report.data(), report.compressed_report.size(), 0};
  checked(ZSTD_decompressStream(context.get(), &out, &in));
  if (out.pos < out.size) throw Error("a report is damaged: it ends too soon");
  return outline_of(front, *marks);
}

}  // namespace holdup::store
