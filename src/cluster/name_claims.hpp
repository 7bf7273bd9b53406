// Which launch has which form of a default name, such as `train`, `train~2` and `train~3`.
//
// Until two launches have run at once, the name is like any other, and each launch follows on from the last. From then
// on each form belongs to one program, whose next launch finds its own past there.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "wire/statement.hpp"

namespace holdup::cluster {

struct NameClaim {
  std::uint64_t program = 0, launch = 0;  // hashes
  wire::SourceId source = 0;              // which asked first
  Nanos asked_at = 0;
  MSGPACK_DEFINE(program, launch, source, asked_at)
};

struct NameClaims {
  std::map<std::uint32_t, NameClaim> forms;  // by number, from 1
  MSGPACK_DEFINE(forms)
};

inline std::string form_of(const std::string& name, std::uint32_t number) {
  return number == 1 ? name : name + '~' + std::to_string(number);
}

}  // namespace holdup::cluster
