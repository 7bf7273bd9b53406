#include "api/remote_pins.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace holdup::api {
namespace {

constexpr std::chrono::seconds kListPatience{1}, kReadPinPatience{10};

void download_pin(const Client& peer, const std::string& path, const traces::ByteSink& sink) {
  peer.stream(path, kReadPinPatience, [&](std::string_view part) {
    sink(part);
    return true;
  });
}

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
  download_pin(peer, fmt::format("{}local=1&from={}&to={}", job_path(job, "bundle"), windows.from, windows.to), sink);
}

std::optional<PinShelf> list_shelf(const Client& peer) try {
  const Json answer = Json::parse(peer.get("/api/v1/pins", kListPatience));
  PinShelf shelf(answer.at("budget_bytes").get<std::uint64_t>());
  for (const Json& pin : answer.at("pins")) shelf.put({PinId::parse(pin.at("name")).value(), pin.at("bytes")});
  return shelf;
} catch (const Refusal& refusal) {
  if (refusal.code != Code::not_found) throw;
  return std::nullopt;
}

void read_pin(const Client& peer, const PinId& id, const traces::ByteSink& sink) {
  download_pin(peer, "/api/v1/pins?name=" + id.file_name(), sink);
}

}  // namespace holdup::api
