#include "store/file_name.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace holdup::store {

std::string FileName::text(const FileKind& kind) const {
  return fmt::format("{}-v{}-{}-{:012}", kind.name, kind.version, group, number);
}

std::vector<FileName> list_files(const Disk& disk, const FileKind& kind) {
  const std::string prefix = fmt::format("{}-v", kind.name);
  std::vector<FileName> names;
  for (const std::string& text : disk.list()) {
    unsigned version = 0;
    const char* end = text.data() + text.size();
    if (!text.starts_with(prefix) || std::from_chars(text.data() + prefix.size(), end, version).ec != std::errc())
      continue;
    if (version != kind.version) {
      throw Error(fmt::format("{} holds {} in format version {}, and this build reads version {}", text, kind.name,
                              version, kind.version));
    }
    const std::size_t group = text.find('-', prefix.size()) + 1;
    const std::size_t number = text.rfind('-') + 1;
    FileName name{text.substr(group, number - group - 1)};
    std::from_chars(text.data() + number, end, name.number);
    if (name.text(kind) == text) names.push_back(std::move(name));
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace holdup::store
