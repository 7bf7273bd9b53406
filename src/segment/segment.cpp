#include "segment/segment.hpp"

#include <algorithm>
#include <cstring>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace holdup::segment {
namespace {

template <class T>
void put(std::string& out, const T& value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}
void put(std::string& out, const std::string& text) {
  put(out, static_cast<std::uint32_t>(text.size()));
  out += text;
}
std::string_view take(std::string_view& in, std::size_t size) {
  if (size > in.size()) throw Error("segment is cut short");
  const std::string_view part = in.substr(0, size);
  in.remove_prefix(size);
  return part;
}
template <class T>
void get(std::string_view& in, T& value) {
  std::memcpy(&value, take(in, sizeof value).data(), sizeof value);
}
void get(std::string_view& in, std::string& text) {
  std::uint32_t size = 0;
  get(in, size);
  text = take(in, size);
}
void put_all(std::string& out, const auto&... values) { (put(out, values), ...); }
void get_all(std::string_view& in, auto&... values) { (get(in, values), ...); }

Header get_header(std::string_view& in) {
  Header h;
  std::uint8_t final = 0;
  get_all(in, h.checksum, h.slice, h.key, h.events, final);
  h.final = final != 0;
  return h;
}

}  // namespace

Blob encode(const Segment& s) {
  std::string out(8, 0);
  const std::uint32_t counted = std::ranges::count_if(s.events, is_counted, &Event::kind);
  put_all(out, s.header.slice, s.header.key, counted, !s.events.empty() && s.events.back().kind == Kind::end);
  put_all(out, s.names.worker, s.names.process, s.names.host, s.clock, s.opening.activity, s.opening.op, s.opening.peer,
          s.opening.value, s.opening.since, s.opening.period_since, static_cast<std::uint16_t>(s.ops.size()));
  for (const auto& op : s.ops) put(out, op);
  for (const Event& e : s.events) put_all(out, e.offset_ns, e.kind, e.label, e.peer, e.value);
  const std::uint64_t checksum = hash(std::string_view(out).substr(8));
  std::memcpy(out.data(), &checksum, 8);
  return Blob(std::move(out));
}

Header verify(std::string_view bytes) {
  const Header header = peek(bytes);
  if (header.checksum != hash(bytes.substr(8))) throw Error("segment fails its checksum");
  return header;
}

Header peek(std::string_view bytes) { return get_header(bytes); }

void decode(std::string_view in, Segment& s) {
  s.header = get_header(in);
  std::uint16_t ops = 0;
  get_all(in, s.names.worker, s.names.process, s.names.host, s.clock, s.opening.activity, s.opening.op, s.opening.peer,
          s.opening.value, s.opening.since, s.opening.period_since, ops);
  s.ops.resize(ops);
  for (auto& op : s.ops) get(in, op);
  s.events.clear();
  while (!in.empty()) {
    Event& e = s.events.emplace_back();
    get_all(in, e.offset_ns, e.kind, e.label, e.peer, e.value);
  }
}

}  // namespace holdup::segment
