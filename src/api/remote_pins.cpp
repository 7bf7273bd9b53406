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

PeerShelf list_shelf(const Client& peer) {
  const Json answer = Json::parse(peer.get("/api/v1/pins", kListPatience));
  const auto listed = [&](const char* field) {
    PinSizes pins;
    for (const Json& pin : answer.at(field)) pins[PinId::parse(pin.at("name")).value()] = pin.at("bytes");
    return pins;
  };
  PeerShelf stock{.shelf = PinShelf(answer.at("budget_bytes").get<std::uint64_t>()),
                  .leaving = listed("leaving"),
                  .gone = listed("gone"),
                  .unreadable = listed("unreadable"),
                  .inherited = answer.at("inherited")};
  for (const auto& [id, bytes] : listed("pins")) stock.shelf.put({id, bytes});
  return stock;
}

void read_pin(const Client& peer, const PinId& id, const traces::ByteSink& sink) {
  download_pin(peer, "/api/v1/pins?name=" + id.file_name(), sink);
}

}  // namespace holdup::api
