#include "api/compression.hpp"

#include <zlib.h>

#include <algorithm>

#include "api/reader_turn.hpp"
#include "base/parse.hpp"

namespace holdup::api {
namespace {

constexpr std::size_t kLeastBytes = 512;
// A large report shrinks to a tenth. Higher levels gain little more, for several times the CPU.
constexpr int kGzipLevel = 4;

class Gzip {
 public:
  Gzip() {
    constexpr int kWindowBitsWithGzipHeader = MAX_WBITS + 16, kMemoryLevel = 8;
    if (deflateInit2(&stream_, kGzipLevel, Z_DEFLATED, kWindowBitsWithGzipHeader, kMemoryLevel, Z_DEFAULT_STRATEGY) !=
        Z_OK) {
      throw std::bad_alloc();
    }
  }
  ~Gzip() { deflateEnd(&stream_); }
  Gzip(const Gzip&) = delete;
  Gzip& operator=(const Gzip&) = delete;

  std::string add(std::string_view text, bool is_last) {
    stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(text.data()));
    stream_.avail_in = text.size();
    std::string result;
    do {
      const std::size_t room = text.size() / 4 + 4 * kKiB;
      result.resize(result.size() + room);
      stream_.next_out = reinterpret_cast<Bytef*>(result.data() + result.size() - room);
      stream_.avail_out = room;
      deflate(&stream_, is_last ? Z_FINISH : Z_SYNC_FLUSH);
    } while (stream_.avail_out == 0);
    result.erase(result.size() - stream_.avail_out);
    return result;
  }

 private:
  z_stream stream_{};
};

bool accepts_gzip(const Request& request) {
  std::string codings = lower_case(request.header("accept-encoding"));
  std::erase(codings, ' ');
  return std::ranges::any_of(split(codings, ','), [](std::string_view coding) {
    return coding == "gzip" || (coding.starts_with("gzip;q=") && coding.find_first_of("123456789") != coding.npos);
  });
}

}  // namespace

Response compressed(const Request& request, Response response) {
  const bool is_worth_it = response.stream ? response.type.ends_with("json") : response.body.size() >= kLeastBytes;
  if (!is_worth_it || !accepts_gzip(request)) return response;
  response.headers.insert({{"Content-Encoding", "gzip"}, {"Vary", "Accept-Encoding"}});
  if (!response.stream) {
    response.body = Gzip().add(response.body, true);
    return response;
  }
  response.stream = [plain = std::move(response.stream),
                     gzip = std::make_shared<Gzip>()]() mutable -> std::optional<Blob> {
    if (!gzip) return std::nullopt;
    const std::optional<Blob> part = plain();
    if (!part) return Blob(std::exchange(gzip, nullptr)->add("", true));
    const auto turn = reader_turn();
    // The plain part stays too, as it is what counts against the readers' memory.
    const auto both = std::make_shared<std::pair<Blob, std::string>>(*part, gzip->add(part->view(), false));
    return Blob(both, both->second);
  };
  return response;
}

}  // namespace holdup::api
