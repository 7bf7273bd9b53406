#include "store/file_name.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <map>

namespace holdup::store {

std::string FileName::text(const FileKind& kind) const {
  return fmt::format("{}-v{}-{}-{:012}", kind.name, kind.version, group, number);
}

std::vector<FileName> adopt_files(Disk& disk, const FileKind& kind) {
  const std::string prefix = fmt::format("{}-v", kind.name);
  std::map<FileName, unsigned> versions;  // the latest under each name
  for (const std::string& text : disk.list()) {
    unsigned version = 0;
    const char* end = text.data() + text.size();
    if (!text.starts_with(prefix) || std::from_chars(text.data() + prefix.size(), end, version).ec != std::errc())
      continue;
    if (version > kind.version) {
      throw Error(fmt::format("{} holds {} in format version {}, and this build reads version {}", text, kind.name,
                              version, kind.version));
    }
    const std::size_t group = text.find('-', prefix.size()) + 1;
    const std::size_t number = text.rfind('-') + 1;
    FileName name{text.substr(group, number - group - 1)};
    std::from_chars(text.data() + number, end, name.number);
    if (name.text({kind.name, version}) == text) versions[name] = std::max(versions[name], version);
  }
  std::vector<FileName> names;
  for (const auto& [name, version] : versions) {
    if (version < kind.version) disk.rename(name.text({kind.name, version}), name.text(kind));
    names.push_back(name);
  }
  return names;
}

void mark_version(Disk& disk, const FileKind& kind) { disk.open(fmt::format("{}-v{}", kind.name, kind.version)); }

}  // namespace holdup::store
