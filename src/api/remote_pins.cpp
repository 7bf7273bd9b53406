#include "api/remote_pins.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace holdup::api {
namespace {

constexpr std::chrono::seconds kListPatience{1}, kReadPinPatience{10};

}  // namespace

std::vector<PinStore::Bundle> list_pins(const Client& peer, const std::string& job) {
  const Json answer = Json::parse(peer.get(job_path(job, "pins") + "local=1", kListPatience));
  std::vector<PinStore::Bundle> found;
  for (const Json& pin : answer.at("pins")) {
    found.push_back({{pin.at("from"), pin.at("to")}, pin.value("bytes", std::uint64_t{0})});
  }
  return found;
}

void read_pin(const Client& peer, const std::string& job, Windows windows, const traces::ByteSink& sink) {
  const std::string path = fmt::format("{}local=1&from={}&to={}", job_path(job, "bundle"), windows.from, windows.to);
  peer.stream(path, kReadPinPatience, [&](std::string_view part) {
    sink(part);
    return true;
  });
}

}  // namespace holdup::api
