// The routes that serve raw events: from the cluster while it holds them, and from a pinned bundle after that.
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>
#include <sstream>

#include "api/bundles.hpp"
#include "api/index.hpp"
#include "api/pushed_stream.hpp"
#include "api/remote_pins.hpp"
#include "api/routes.hpp"
#include "api/words.hpp"
#include "peer/hazards.hpp"

namespace holdup::api {
namespace {

constexpr std::size_t kMaxPinsInMessage = 5;
constexpr std::chrono::seconds kSilencePatience{1};

struct Pinned : PinStore::Bundle {
  std::string peer;
};

struct PinSearch {
  std::vector<Pinned> found;  // oldest first; of two copies, one on a disk that works, and if possible this peer's
  bool cut_off = false;       // no majority answered, and the rest may have all the copies of a pin

  // Before the client is told that there is nothing, which it takes as final.
  void require_reach() const {
    if (cut_off) throw Refusal(Code::unavailable, "this peer cannot reach those that may have a pin of that time");
  }
};

// Nothing if the peer does not answer.
std::optional<std::vector<PinStore::Bundle>> pinned_on(const Call& call, const std::string& address) try {
  return list_pins(Client(address, call.services.credentials), call.job);
} catch (const Error&) {
  return std::nullopt;
}

PinSearch search_pins(const Call& call) {
  std::vector<std::pair<std::string, std::future<std::optional<std::vector<PinStore::Bundle>>>>> answers;
  std::vector<std::string> unheard;
  for (const peer::PeerState& peer : call.status.peers) {
    if (call.is_local() || peer.address == call.status.self) continue;
    if (peer.live) {
      answers.emplace_back(peer.address, std::async(std::launch::async, pinned_on, std::cref(call), peer.address));
    } else {
      unheard.push_back(peer.address);
    }
  }
  std::vector<Pinned> all;
  for (const PinStore::Bundle& pin : call.services.pins.list(call.job)) all.push_back({pin, call.status.self});
  for (auto& [address, answer] : answers) {
    if (const auto pins = answer.get()) {
      for (const PinStore::Bundle& pin : *pins) all.push_back({pin, address});
    } else {
      unheard.push_back(address);
    }
  }
  const std::vector<std::string> failed = peer::addresses_of(call.status, &peer::PeerState::disk_failed);
  std::ranges::stable_sort(all, {}, [&](const Pinned& pin) {
    return std::tuple(pin.windows.from, pin.windows.to, std::ranges::count(failed, pin.peer));
  });
  all.erase(std::ranges::unique(all, {}, &Pinned::windows).begin(), all.end());
  return {std::move(all), 2 * unheard.size() >= call.status.peers.size() && call.status.redundancy.enough(unheard)};
}

Response bundle_response(const std::string& job, Windows windows, Response::Stream stream) {
  return {.type = "application/octet-stream",
          .stream = std::move(stream),
          .headers = {{"Content-Disposition",
                       fmt::format("attachment; filename=\"{}-{}.bundle\"", percent_encode(job), windows.from)},
                      {"Holdup-Windows", fmt::format("{}-{}", windows.from, windows.to)}}};
}

Response serve_own_pin(const Call& call, const PinId& id) {
  std::shared_ptr<store::File> file;
  try {
    file = call.services.pins.open(id);
  } catch (const Error&) {
    call.services.pins.set_aside(id);
    throw;
  }
  if (!file) throw Refusal(Code::not_found, "this peer has no such pinned bundle");
  return bundle_response(
      call.job, id.windows(),
      [&pins = call.services.pins, id, reader = PinReader(file), slot = call.services.downloads.take()]() mutable {
        try {
          return reader.next();
        } catch (const Error&) {
          pins.set_aside(id);
          throw;
        }
      });
}

// Another peer's is relayed, as the client may not be able to reach that peer.
Response serve_pin(const Call& call, const Pinned& pin) {
  if (pin.peer == call.status.self) return serve_own_pin(call, PinId::of(call.job, pin.windows));
  return bundle_response(call.job, pin.windows,
                         pushed_stream([peer = Client(pin.peer, call.services.credentials), job = call.job,
                                        windows = pin.windows, slot = call.services.downloads.take()](
                                           const traces::ByteSink& sink) { read_pin(peer, job, windows, sink); },
                                       call.services.memory.small_bytes()));
}

// It is written as the client reads it.
Response serve_live(const Call& call, Windows windows, std::shared_ptr<void> slot, traces::BundleMark from = {}) {
  if (call.services.backend.reports().read(call.job, windows.from, 1).at(0).window > windows.to) {
    throw Refusal(Code::not_found, fmt::format("job '{}' was not running then, or the cluster was down", call.job));
  }
  return bundle_response(
      call.job, windows,
      pushed_stream([&backend = call.services.backend, job = call.job, windows, from, shown = shown_by(call.request),
                     slot = std::move(slot)](const traces::ByteSink& sink) {
        export_bundle(backend, job, windows, from, sink, shown);
      }));
}

traces::BundleMark parse_mark(const std::string& text) {
  traces::BundleMark mark;
  std::array<char, 2> dashes{};
  std::istringstream parts(text);
  parts >> mark.offset >> dashes[0] >> mark.slice >> dashes[1] >> mark.checksum;
  if (parts.fail() || !parts.eof() || dashes != std::array{'-', '-'} || mark.offset == 0 || mark.slice <= 0) {
    throw Refusal(Code::bad_request, "'resume' must be OFFSET-SLICE-CHECKSUM");
  }
  return mark;
}

Response::Stream without_first(std::uint64_t bytes, Response::Stream stream) {
  return [bytes, stream = std::move(stream)]() mutable {
    std::optional<Blob> part = stream();
    if (!part) return part;
    const std::uint64_t skipped = std::min<std::uint64_t>(bytes, part->size());
    bytes -= skipped;
    return std::optional(part->part(skipped, std::string_view::npos));
  };
}

// The rest of a bundle that broke off. The client finds out by the checksums if a pin's is not the same bundle.
Response serve_rest(const Call& call, traces::BundleMark from, std::shared_ptr<void> slot) {
  const Windows windows = call.asked();
  if (window_of(from.slice) > windows.to) throw Refusal(Code::bad_request, "'resume' is later than 'to'");
  Response response;
  try {
    call.require_current();
    if (const auto held = call.services.backend.reports().range(call.job); held && held->last < windows.to) {
      throw Refusal(Code::unavailable, "this peer does not have the last of those reports yet");
    }
    if (!can_export(call.services.backend, call.job, windows, from.slice)) {
      call.services.backend.holes.note(window_of(from.slice));  // the client starts again, and here
      throw Refusal(Code::gone,
                    "the rest of the bundle has aged out, as new events needed its room before it was read, or it is "
                    "out of reach; read it faster, ask for less, or raise --segment-bytes");
    }
    response = serve_live(call, windows, std::move(slot), from);
  } catch (const Refusal& refusal) {
    const PinSearch pins = search_pins(call);
    const auto pin = std::ranges::find(pins.found, windows, &Pinned::windows);
    if (pin == pins.found.end()) {
      if (refusal.code == Code::gone) pins.require_reach();
      throw;
    }
    response = serve_pin(call, *pin);
    response.stream = without_first(from.offset, std::move(response.stream));
  }
  response.headers["Holdup-Resumed"] = std::to_string(from.offset);
  return response;
}

// The last minute of a job that crashed has no events, and so none that could age out.
bool is_all_silence(const Call& call, Windows windows) {
  bool is_silence = false;
  call.services.index.read(call.job, windows.to, kSilencePatience,
                           [&](const IncidentLog& history) { is_silence = history.has_no_events(windows); });
  return is_silence;
}

Refusal aged_out(const Call& call, Windows held, const std::vector<Pinned>& pins) {
  const std::optional<Windows> left = latest_replayable(call.services.backend, call.job, held);
  std::string message =
      fmt::format("the raw events of job '{}' at that time have aged out, or are out of reach; ", call.job);
  message += left ? "the cluster has them " + describe(*left) : "the cluster has none";
  for (std::size_t i = pins.size() - std::min(pins.size(), kMaxPinsInMessage); i < pins.size(); ++i) {
    message += "; an incident is pinned " + describe(pins[i].windows);
  }
  return {Code::gone, message};
}

// The one that begins the range, or else has the most of it.
std::optional<Pinned> best_pin(const std::vector<Pinned>& pins, Windows asked) {
  const auto best = std::ranges::max_element(pins.rbegin(), pins.rend(), {}, [&](const Pinned& pin) {
    const WindowId overlap = std::min(pin.windows.to, asked.to) - std::max(pin.windows.from, asked.from);
    return std::pair(pin.windows.covers({asked.from, asked.from}), overlap);
  });
  return best != pins.rend() && best->windows.overlaps(asked) ? std::optional(*best) : std::nullopt;
}

Response serve_range(const Call& call, std::shared_ptr<void> slot) {
  call.require_current();
  const Windows asked = call.asked();
  std::optional<Windows> live;
  if (const auto held = call.services.backend.reports().range(call.job);
      held && asked.overlaps({held->first, held->last})) {
    const Windows wanted = call.asked_and_held();
    live = latest_replayable(call.services.backend, call.job, wanted);
    call.require_current();  // or it has taken reports that it cannot read for events that have aged out
    if (live == wanted) return serve_live(call, wanted, std::move(slot));
  }
  const bool has_events = live && !is_all_silence(call, *live);
  if (has_events && asked.from == 0) return serve_live(call, *live, std::move(slot));

  // A pin stands in for a range that it begins, or that has nothing else left.
  const PinSearch pins = search_pins(call);
  if (const auto pin = best_pin(pins.found, asked); pin && (!has_events || pin->windows.from <= asked.from))
    return serve_pin(call, *pin);
  // Where events are left, more would age out while the user asked again.
  if (!has_events) pins.require_reach();
  if (live) return serve_live(call, *live, std::move(slot));
  call.asked_and_held();
  throw aged_out(call, call.held(), pins.found);
}

}  // namespace

Response get_pins(const Call& call) {
  Json pins = Json::array();
  const PinSearch search = search_pins(call);
  if (search.found.empty()) search.require_reach();
  for (const Pinned& pin : search.found) {
    pins.push_back({{"from", pin.windows.from}, {"to", pin.windows.to}, {"bytes", pin.bytes}});
  }
  return json_response({{"pins", std::move(pins)}});
}

Response get_own_pins(const Call& call) {
  if (const auto name = call.request.query.find("name"); name != call.request.query.end()) {
    return serve_own_pin(call, PinId::parse(name->second).value_or(PinId{}));
  }
  const auto to_json = [](const PinSizes& pins) {
    Json list = Json::array();
    for (const auto& [id, bytes] : pins) list.push_back({{"name", id.file_name()}, {"bytes", bytes}});
    return list;
  };
  const PeerShelf stock = call.services.pins.stock();
  return json_response({{"budget_bytes", call.services.pins.usage().budget_bytes},
                        {"pins", to_json(stock.shelf.pins())},
                        {"leaving", to_json(stock.leaving)},
                        {"unreadable", to_json(stock.unreadable)},
                        {"inherited", stock.inherited},
                        {"gone", to_json(stock.gone)}});
}

Response get_bundle(const Call& call) {
  const Windows asked = call.asked();
  if (call.is_local()) return serve_own_pin(call, PinId::of(call.job, asked));

  std::shared_ptr<void> slot = call.services.bundles.take();
  if (const auto resume = call.request.query.find("resume"); resume != call.request.query.end()) {
    return serve_rest(call, parse_mark(resume->second), std::move(slot));
  }
  try {
    return serve_range(call, std::move(slot));
  } catch (const Refusal& refusal) {
    if (refusal.code != Code::unavailable) throw;
    // A pin needs no other peer and no report. But another peer may have more of the range, so a pin that has only a
    // part is for a client that has tried them all.
    const std::optional<Pinned> pin = best_pin(search_pins(call).found, asked);
    if (!pin || !(pin->windows.covers(asked) || call.request.number("partial").value_or(0) != 0)) throw;
    return serve_pin(call, *pin);
  }
}

}  // namespace holdup::api
