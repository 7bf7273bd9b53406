#include "traces/jsonl_reader.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "traces/export_notes.hpp"
#include "traces/line_parser.hpp"

namespace holdup::traces {
namespace {

// Small enough that a chunk is still in the core's cache when it is parsed.
constexpr std::size_t kChunkBytes = 256 * kKiB;

struct Chunk {
  std::string buffer;
  std::string_view text;  // whole lines
  ParsedLines parsed;
};

// An editor may have put a byte-order mark or blank lines before an export's first line.
constexpr std::size_t kLeadBytes = kKiB;

bool begins_as_an_export(Input& input) { return input.peek(kLeadBytes).find(kExportStart) != std::string_view::npos; }

class JsonlReader {
 public:
  explicit JsonlReader(Input& input) : input_(input) {}

  bool at_end() const { return at_end_; }

  // A line that is too long ends the input, and `finish` reports it.
  void fill(Chunk& chunk) {
    std::size_t size = carried_.size(), whole = 0;
    chunk.buffer.replace(0, size, carried_);
    while (whole == 0 && !at_end_) {
      chunk.buffer.resize(std::max(chunk.buffer.size(), size + kChunkBytes + kParserPadding));
      const std::size_t got = input_.read(chunk.buffer.data() + size, kChunkBytes);
      const std::string_view text(chunk.buffer.data(), size += got);
      too_long_ = std::min(text.find('\n'), size) > longest_line_;
      at_end_ = got < kChunkBytes || too_long_;
      if (!too_long_) whole = at_end_ ? size : text.rfind('\n') + 1;
    }
    if (whole > kLeadBytes) longest_line_ = kMaxLineBytes;
    if (at_end_ && whole != 0 && chunk.buffer[whole - 1] != '\n') chunk.buffer[whole++] = '\n';
    chunk.text = {chunk.buffer.data(), whole};
    carried_.assign(chunk.buffer, whole, at_end_ ? 0 : size - whole);
  }

  // Adds the chunks' lines to the trace, in the file's order.
  void commit(ParsedLines& parsed) {
    std::uint32_t line = 0;
    const auto add_naming = [&](const ParsedLines::Naming& naming) {
      line = naming.line;
      if (naming.makes_elastic) return trace_.make_elastic();
      if (naming.note.empty()) return trace_.name(naming.worker, naming.names);
      apply_note(naming.worker, naming.names, naming.note, trace_);
    };
    try {
      // An export's first line comes before its operators, as it decides how many there may be.
      auto naming = parsed.namings.begin();
      for (; naming != parsed.namings.end() && naming->events_before == 0; ++naming) add_naming(*naming);
      std::vector<segment::OpId> ops;
      for (const ParsedLines::Text& op : parsed.ops) {
        line = op.line;
        ops.push_back(trace_.op(op.name));
      }
      ops.push_back(0);  // so that there is a first
      std::vector<std::uint32_t> frames;
      for (const ParsedLines::Text& frame : parsed.frames) {
        line = frame.line;
        frames.push_back(trace_.frame(frame.name, frame.holds));
      }
      for (Event& event : parsed.events) {
        if (event.kind == kFrame) event.label = frames[event.label];
        if ((event.peer & -std::uint32_t{segment::names_system(event.kind)}) != 0) event.peer = ops[event.peer - 1];
        const segment::OpId op = event.label & -std::uint32_t{segment::names_op(event.kind)};
        const segment::OpId known = ops[op] & -std::uint32_t{segment::names_op(event.kind)};
        event.label += known - op;  // kinds come in no order that a branch could learn
      }
      std::size_t next = 0;
      const auto add_events = [&](std::size_t until) {
        for (; next < until; ++next) {
          line = parsed.event_lines[next];
          trace_.add(parsed.events[next]);
        }
      };
      for (; naming != parsed.namings.end(); ++naming) {
        add_events(naming->events_before);
        add_naming(*naming);
      }
      add_events(parsed.events.size());
    } catch (const Error& error) {
      fail(line, error.what());
    }
    if (parsed.fault) fail(parsed.lines, *parsed.fault);
    lines_ += parsed.lines;
  }

  Trace finish() {
    if (too_long_)
      fail(0, fmt::format("it is longer than {} bytes; a trace has one event on each line", longest_line_));
    try {
      trace_.close();
    } catch (const Error& error) {
      throw Error(fmt::format("{}: {}", input_.name(), error.what()));
    }
    return std::move(trace_);
  }

 private:
  [[noreturn]] void fail(std::uint32_t line, std::string_view cause) const {
    throw Error(fmt::format("{}:{}: {}", input_.name(), lines_ + line + 1, cause));
  }

  Input& input_;
  std::string carried_;  // the start of a line whose end is not yet read
  std::size_t longest_line_ = begins_as_an_export(input_) ? kMaxExportStartBytes : kMaxLineBytes;
  bool at_end_ = false, too_long_ = false;
  std::uint64_t lines_ = 0;
  Trace trace_;
};

}  // namespace

// Three batches of chunks are under way at once: one is read, one is parsed by many threads, and one is committed.
Trace read_jsonl(Input& input, Pool& pool, const std::function<void()>& on_progress) {
  JsonlReader reader(input);
  // A lone thread does each step while the chunk is in its cache.
  for (Chunk chunk; pool.threads() == 1 && !reader.at_end();) {
    reader.fill(chunk);
    parse_lines(chunk.text, chunk.parsed);
    reader.commit(chunk.parsed);
    if (on_progress) on_progress();
  }
  const std::size_t size = 2 * std::min<std::size_t>(pool.threads(), 16);
  std::vector<Chunk> to_read(size), to_parse(size), to_commit(size);
  for (int draining = 0; draining < 3; draining += reader.at_end() ? 1 : 0) {
    pool.for_each(size + 2, [&](std::size_t turn) {
      if (turn == 0) {
        for (Chunk& chunk : to_commit) reader.commit(chunk.parsed);
      } else if (turn == 1) {
        for (Chunk& chunk : to_read) reader.fill(chunk);
      } else {
        parse_lines(to_parse[turn - 2].text, to_parse[turn - 2].parsed);
      }
    });
    std::swap(to_commit, to_parse);
    std::swap(to_parse, to_read);
    if (on_progress) on_progress();
  }
  return reader.finish();
}

}  // namespace holdup::traces
