#include "traces/sample_fields.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "segment/bytes.hpp"
#include "segment/names.hpp"
#include "segment/vitals.hpp"
#include "traces/export_notes.hpp"

namespace holdup::traces {
namespace {

using Fields = nlohmann::json;

// Null if it is absent.
const Fields& sample_field(const Fields& object, const char* name) {
  static const Fields kAbsent;
  return object.contains(name) ? object[name] : kAbsent;
}

// No message here shows a value, which may be a key.
void expect_field(bool holds, const char* name, std::string_view rule) {
  if (!holds) throw Error(fmt::format("\"{}\" must be {}", name, rule));
}

std::string sample_text(const Fields& object, const char* name) {
  const Fields& value = sample_field(object, name);
  expect_field(value.is_null() || value.is_string(), name, "a string");
  return value.is_null() ? "" : segment::clean_name(value.get_ref<const std::string&>());
}

std::int64_t sample_count(const Fields& object, const char* name, std::uint64_t most) {
  const Fields& value = sample_field(object, name);
  expect_field(value.is_number_unsigned() && value.get<std::uint64_t>() <= most, name,
               fmt::format("a whole number from 0 to {}", most));
  return value;
}

void add_stack(const Fields& line, segment::Samples& into) {
  const Fields& listed = sample_field(line, "stack");
  if (listed.is_null()) return;
  expect_field(listed.is_array() && std::all_of(listed.begin(), listed.end(), std::mem_fn(&Fields::is_string)), "stack",
               "an array of strings");
  if (listed.empty()) return;
  std::vector<std::string_view> frames;
  for (const Fields& frame : listed) frames.emplace_back(frame.get_ref<const std::string&>());
  const std::size_t own = sample_field(line, "own").is_null() ? 0 : sample_count(line, "own", frames.size() - 1);
  into.stacks.push_back(segment::Stack::of(frames, own, sample_text(line, "remote")));
}

void add_keys(const Fields& line, segment::Samples& into) {
  const Fields& keys = sample_field(line, "keys");
  if (keys.is_null()) return;
  expect_field(keys.is_object(), "keys", "an object");
  segment::KeyCounts counts{sample_text(keys, "op"), sample_count(keys, "records", segment::kMaxKeyCount)};
  const Fields& heavy = sample_field(keys, "heavy");
  expect_field(heavy.is_null() || (heavy.is_array() && heavy.size() <= segment::kMaxHeavyKeys), "heavy",
               fmt::format("an array of at most {} keys", segment::kMaxHeavyKeys));
  std::int64_t left = counts.records;
  for (const Fields& key : heavy)
    left -= counts.heavy.emplace_back(sample_text(key, "key"), sample_count(key, "records", left)).second;
  into.add({.keys = {counts}});
}

}  // namespace

std::string packed_samples(std::string_view line) {
  const Fields fields = Fields::parse(line, nullptr, false);
  segment::Samples samples;
  add_stack(fields, samples);
  add_keys(fields, samples);
  segment::Writer out;
  write_samples(out, samples);
  return std::string(out.view());
}

segment::Samples unpack_samples(std::string_view packed) {
  segment::Reader in(packed);
  return read_samples(in);
}

std::string packed_transfers(std::string_view line) {
  const Fields listed = sample_field(Fields::parse(line, nullptr, false), "transfers");
  expect_field(listed.is_array() && std::all_of(listed.begin(), listed.end(), std::mem_fn(&Fields::is_object)),
               "transfers", "an array of objects");
  std::vector<segment::Transfer> transfers;
  for (const Fields& given : listed) {
    segment::Transfer& transfer = transfers.emplace_back(sample_text(given, "from"), sample_text(given, "to"));
    expect_field(!transfer.from.empty(), "from", "an address");
    expect_field(!transfer.to.empty(), "to", "an address");
    for (const auto& [name, member] : segment::kTcpFields) {
      const std::string key(name);
      if (!sample_field(given, key.c_str()).is_null())
        transfer.figures.*member = sample_count(given, key.c_str(), segment::kMaxSign);
    }
  }
  segment::keep_worst(transfers);
  segment::Writer out;
  write_transfers(out, transfers);
  return std::string(out.view());
}

std::vector<segment::Transfer> unpack_transfers(std::string_view packed) {
  segment::Reader in(packed);
  return segment::read_transfers(in);
}

std::string packed_mark(std::string_view line) {
  const Fields fields = Fields::parse(line, nullptr, false);
  const auto count = [&](const char* name, std::uint64_t most) {
    return sample_field(fields, name).is_null() ? 0 : sample_count(fields, name, most);
  };
  segment::Writer out;
  write_marks(out, {{sample_text(fields, "planned"), count("limit_ms", segment::kLongestPlannedMs) * kMillisecond,
                     count("elapsed_ns", segment::kLongestPlanned)}});
  return std::string(out.view());
}

std::vector<segment::PlannedMark> unpack_mark(std::string_view packed) {
  segment::Reader in(packed);
  return segment::read_marks(in);
}

std::string stack_fields(const segment::Stack& stack) {
  std::vector<std::string> frames;
  stack.for_each_frame([&](std::string_view frame) { frames.push_back(quoted_json(frame)); });
  return fmt::format(R"(,"stack":[{}],"own":{}{})", fmt::join(frames.rbegin(), frames.rend(), ","),
                     frames.size() - 1 - stack.own_depth,
                     stack.remote.empty() ? "" : R"(,"remote":)" + quoted_json(stack.remote));
}

std::string key_fields(const segment::KeyCounts& counts) {
  std::vector<std::string> heavy;
  heavy.reserve(counts.heavy.size());
  for (const auto& [text, count] : counts.heavy)
    heavy.push_back(
        fmt::format(R"({{{}"records":{}}})", text.empty() ? "" : R"("key":)" + quoted_json(text) + ",", count));
  return fmt::format(R"(,"keys":{{"op":{},"records":{},"heavy":[{}]}})", quoted_json(counts.op), counts.records,
                     fmt::join(heavy, ","));
}

std::string mark_fields(const segment::PlannedMark& mark) {
  return fmt::format(R"(,"planned":{},"limit_ms":{},"elapsed_ns":{})", quoted_json(mark.name),
                     mark.limit / kMillisecond, mark.elapsed);
}

std::string transfer_fields(const std::vector<segment::Transfer>& transfers) {
  std::vector<std::string> objects;
  for (const auto& [from, to, figures] : transfers) {
    std::string& object = objects.emplace_back(fmt::format(R"("from":{},"to":{})", quoted_json(from), quoted_json(to)));
    for (const auto& [name, member] : segment::kTcpFields) object += fmt::format(R"(,"{}":{})", name, figures.*member);
  }
  return fmt::format(R"(,"transfers":[{{{}}}])", fmt::join(objects, "},{"));
}

}  // namespace holdup::traces
