#include "traces/output.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <array>
#include <cstring>
#include <regex>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "base/units.hpp"
#include "traces/bundle.hpp"
#include "traces/jsonl_reader.hpp"
#include "traces/trace.hpp"

namespace holdup::traces {
namespace {

namespace fs = std::filesystem;

struct KindOfFile {
  const char* noun;
  std::string_view extension;
  std::string_view start;  // holdup's own output begins with this
  const char* then = "";   // and goes on with a match of this pattern, within its first kHeadBytes
};

constexpr std::size_t kHeadBytes = 256;
// In the order of FileKind. A recorded trace is none of these, so nothing is ever written to one.
constexpr std::array<KindOfFile, 6> kKindsOfFile{{
    {"a bundle", ".bundle", kBundleMagic},
    {"a JSON Lines export", ".jsonl", kExportStart},
    {"a Perfetto export", ".json", R"({"displayTimeUnit":"ns","otherData":{"start_unix_s")"},
    {"a page", ".html", "<!doctype html>", R"([^]*<title>holdup</title>)"},
    {"a list of acknowledgements", ".jsonl", R"({"worker":)", R"(\d+,"window":\d+,"events":\d+\}\n)"},
    {"a cluster's description", ".json", "{\n  \"cluster\": ", R"(.*\n  "peers": \[\n    \{\n      "pid": )"},
}};

const KindOfFile& about(FileKind kind) { return kKindsOfFile.at(static_cast<std::size_t>(kind)); }

// Nothing unless `path` leads to a regular file. "-" stands for `descriptor`.
std::optional<struct stat> regular_file(const std::string& path, int descriptor) {
  struct stat status {};
  const int failed = path == "-" ? fstat(descriptor, &status) : stat(path.c_str(), &status);
  return failed == 0 && S_ISREG(status.st_mode) ? std::optional(status) : std::nullopt;
}

bool is_earlier_output(const std::string& path, FileKind kind) {
  Input input(path);
  const std::string_view start = about(kind).start;
  std::string_view head = input.peek(kHeadBytes);
  if (head.starts_with(kElasticLine)) head.remove_prefix(kElasticLine.size());
  if (kind == FileKind::acknowledgements && input.is_packed()) return false;  // plain lines would be appended
  return head.starts_with(start) &&
         std::regex_search(head.begin() + start.size(), head.end(), std::regex(about(kind).then),
                           std::regex_constants::match_continuous);
}

// Any JSON may be called .json.
bool fits_name(const std::string& path, const KindOfFile& kind) {
  const std::optional<FileKind> named = kind_by_name(path);
  return !named || kind.extension.starts_with(about(*named).extension);
}

}  // namespace

std::optional<FileKind> kind_by_name(std::string_view path) {
  if (path.ends_with(".gz")) path.remove_suffix(std::strlen(".gz"));
  for (std::size_t kind = 0; kind < kKindsOfFile.size(); ++kind) {
    if (path.ends_with(kKindsOfFile[kind].extension)) return static_cast<FileKind>(kind);
  }
  return std::nullopt;
}

void check_writable(const std::string& path, FileKind kind, const std::string& input) {
  const KindOfFile& wanted = about(kind);
  const auto refuse = [&](const std::string& cause) {
    return Error(
        fmt::format("will not write {} to {}: {}", wanted.noun, path == "-" ? "standard output" : path, cause));
  };
  const auto old = regular_file(path, STDOUT_FILENO), source = regular_file(input, STDIN_FILENO);
  if (old && source && old->st_dev == source->st_dev && old->st_ino == source->st_ino) throw refuse("it is the input");
  if (old && path != "-") {
    if (access(path.c_str(), W_OK) != 0) throw refuse("it is read-only");
    if (old->st_size > 0 && !is_earlier_output(path, kind)) {
      throw refuse(
          fmt::format("it exists, and is not {} that holdup wrote. Move it, or use another name", wanted.noun));
    }
  }
  if (!fits_name(path, wanted)) {
    throw refuse(fmt::format("that name is for another kind of file. End it in {}", wanted.extension));
  }
}

Output::Output(std::string path, FileKind kind, const std::string& input)
    : path_(path == "/dev/stdout" ? "-" : std::move(path)), file_(nullptr, gzclose) {
  check_writable(path_, kind, input);
  std::error_code ignored;
  const fs::file_status old = fs::status(path_, ignored);
  if (path_ != "-" && (is_regular_file(old) || !exists(fs::symlink_status(path_, ignored)))) {
    target_ = exists(old) ? fs::canonical(path_).string() : path_;  // a symbolic link stays one
    draft_ = fmt::format("{}.{}.part", target_, getpid());
  }
  const char* mode = path_.ends_with(".gz") ? "wb1" : "wbT";
  file_.reset(path_ == "-" ? gzdopen(dup(STDOUT_FILENO), mode)
                           : gzopen((draft_.empty() ? path_ : draft_).c_str(), mode));
  if (!file_) fail();
  if (!draft_.empty() && exists(old)) fs::permissions(draft_, old.permissions(), ignored);
  gzbuffer(file_.get(), 256 * kKiB);
}

Output::~Output() {
  if (!draft_.empty()) unlink(draft_.c_str());
}

void Output::write(std::string_view bytes) {
  if (gzfwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) fail();
}

void Output::commit() {
  if (gzclose(file_.release()) != Z_OK) fail();
  if (draft_.empty()) return;
  // Otherwise a power cut could leave an empty file in the place of the earlier one.
  const Descriptor draft(open(draft_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!draft || fdatasync(draft.number()) != 0 || std::rename(draft_.c_str(), target_.c_str()) != 0) fail();
  draft_.clear();
}

void Output::fail() const { throw Error(fmt::format("cannot write {}: {}", path_, std::strerror(errno))); }

}  // namespace holdup::traces
