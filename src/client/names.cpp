#include "client/names.hpp"

#include <sys/utsname.h>
#include <unistd.h>

#include <bit>
#include <cerrno>

#include "base/limits.hpp"

namespace holdup::client {
namespace {

// The length of the character that starts `text`, or 0 if it is malformed, overlong, a surrogate or out of range.
std::size_t character_bytes(std::string_view text) {
  constexpr char32_t kLeast[] = {0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<unsigned char>(text[0]);
  const std::size_t bytes = std::countl_one(lead);
  if (bytes == 0) return 1;
  if (bytes == 1 || bytes > 4 || bytes > text.size()) return 0;
  char32_t code = lead & (0x7FU >> bytes);
  for (const unsigned char next : text.substr(1, bytes - 1)) {
    if (std::countl_one(next) != 1) return 0;
    code = code << 6U | (next & 0x3FU);
  }
  return code >= kLeast[bytes] && code <= 0x10FFFF && (code < 0xD800 || code > 0xDFFF) ? bytes : 0;
}

}  // namespace

std::string clean_name(std::string_view text) {
  std::string name;
  while (!text.empty()) {
    const std::size_t bytes = character_bytes(text);
    const std::string_view character = bytes == 0 ? "\xEF\xBF\xBD" : text.substr(0, bytes);
    if (name.size() + character.size() > kMaxNameBytes) break;
    name += character;
    text.remove_prefix(bytes == 0 ? 1 : bytes);
  }
  return name;
}

std::string process_name() { return program_invocation_short_name + ("[" + std::to_string(getpid()) + "]"); }

std::string host_name() {
  utsname machine{};
  uname(&machine);
  return machine.nodename;
}

}  // namespace holdup::client
