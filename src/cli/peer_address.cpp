#include "cli/peer_address.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "api/client.hpp"
#include "wire/address.hpp"
#include "wire/rpc.hpp"
#include "wire/runtime.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::cli {
namespace {

using api::Json;

constexpr Nanos kNamesakeAnswersWithin = 500 * kMillisecond;
constexpr std::chrono::milliseconds kLastBootIsMissedWithin{6000}, kAskEvery{20};

bool a_peer_answers_at(const wire::Address& address, const std::optional<wire::Credentials>& credentials) {
  wire::Runtime runtime(credentials);
  bool answered = false;
  runtime.network().call(address, wire::to_frame(wire::Locate::kType, wire::Locate{}), kNamesakeAnswersWithin,
                         [&](const wire::Frame& reply) {
                           answered = reply.type != wire::kFailureType;
                           runtime.stop();
                         });
  runtime.run();
  return answered;
}

// Nothing if that peer cannot say.
std::optional<bool> hears_from(const api::Client& witness, const wire::Address& address) try {
  const Json status =
      Json::parse(witness.get("/api/v1/status", std::chrono::milliseconds(kNamesakeAnswersWithin / kMillisecond)));
  if (!status.at("ready")) return std::nullopt;
  return std::ranges::any_of(status.at("peers"),
                             [&](const Json& peer) { return peer.at("address") == address && peer.at("live"); });
} catch (const std::exception&) {
  return std::nullopt;
}

// A machine may take its own name for loopback, while the others' name service leads them to its successor.
bool a_founder_still_hears_from(const wire::Address& address, const std::vector<wire::Address>& founders,
                                const std::optional<wire::Credentials>& credentials) {
  const auto deadline = std::chrono::steady_clock::now() + kLastBootIsMissedWithin;
  for (const wire::Address& founder : founders) {
    const api::Client witness(founder, credentials);
    for (std::optional<bool> heard; (heard = hears_from(witness, address)); std::this_thread::sleep_for(kAskEvery)) {
      if (!*heard || std::chrono::steady_clock::now() > deadline) return *heard;
    }
  }
  return false;
}

}  // namespace

void check_spelling(const wire::Address& address, const std::vector<wire::Address>& founders) {
  if (std::ranges::count(founders, address) > 0) return;
  for (const wire::Address& founder : founders) {
    if (!wire::same_place(founder, address)) continue;
    throw Error(
        fmt::format("--address {} is the founder {}: spell it as --founders does. If that founder has been "
                    "removed, give three present peers as --founders",
                    address, founder));
  }
}

void check_peer_address(const wire::Address& address, const std::vector<wire::Address>& founders,
                        const std::optional<wire::Credentials>& credentials) {
  if (a_peer_answers_at(address, credentials) || a_founder_still_hears_from(address, founders, credentials)) {
    throw Error(fmt::format("a peer is already running at {}: stop it, or give this one its own --address", address));
  }
}

}  // namespace holdup::cli
