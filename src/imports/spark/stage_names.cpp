#include "imports/spark/stage_names.hpp"

#include <fmt/core.h>

#include "base/limits.hpp"

namespace holdup::imports::spark {
namespace {

// PySpark's calls reach the JVM by reflection, whose frame has one name for the first 15 calls and another after them.
std::string steady_site(std::string_view site) {
  constexpr std::string_view kFirstCalls = " at NativeMethodAccessorImpl.java:0";
  if (!site.ends_with(kFirstCalls)) return std::string(site);
  return fmt::format("{} at <unknown>:0", site.substr(0, site.size() - kFirstCalls.size()));
}

}  // namespace

std::string call_site(std::string_view text) {
  constexpr std::string_view kAt = " at ";
  const std::size_t at = text.find(kAt), line = text.find_last_not_of("0123456789");
  if (at == text.npos || text[line] != ':' || text.find('\n') != text.npos || text.size() > kMaxNameBytes / 2)
    return "";
  const std::string_view file = text.substr(at + kAt.size());
  return steady_site(fmt::format("{}{}{}", text.substr(0, at), kAt, file.substr(file.rfind('/') + 1)));
}

void StageNames::name(Stage& stage, const JsonValue& info, const std::string& query_site) {
  stage.site = query_site.empty() ? call_site(info["Stage Name"].text()) : query_site;
  if (stage.site.empty()) stage.site = "unnamed";
  std::size_t shape = 0;
  for (const JsonValue& rdd : info["RDD Info"].items()) {
    // A scope is JSON in a string, with a fresh id before its name.
    const std::string_view scope = rdd["Scope"].text();
    const std::hash<std::string_view> hash;
    shape += hash(scope.substr(scope.find(',') + 1)) + hash(steady_site(rdd["Callsite"].text()));
  }
  std::vector<std::size_t>& shapes = shapes_[stage.site];
  const std::size_t index = std::ranges::find(shapes, shape) - shapes.begin();
  if (index == shapes.size() && ++ops_ < kMaxOperators / 2) shapes.push_back(shape);
  stage.op = index == shapes.size() ? "stage"
             : index == 0           ? "stage " + stage.site
                                    : fmt::format("stage {} #{}", stage.site, index + 1);
}

}  // namespace holdup::imports::spark
