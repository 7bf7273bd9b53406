#include "cli/peer_address.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "wire/address.hpp"
#include "wire/issuer.hpp"
#include "wire/rpc.hpp"
#include "wire/runtime.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::cli {
namespace {

constexpr Nanos kNamesakeAnswersWithin = 500 * kMillisecond;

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

void check_peer_address(const wire::Address& address, const std::optional<wire::Credentials>& credentials) {
  const std::string host = wire::endpoint(address).host;
  if (credentials && !credentials->certificate.empty() && !wire::certificate_names(credentials->certificate, host)) {
    throw Error(fmt::format("{} does not name the host {}: use a name that was given to `holdup credentials`",
                            credentials->certificate.string(), host));
  }
  if (a_peer_answers_at(address, credentials)) {
    throw Error(fmt::format("a peer is already running at {}: stop it, or give this one its own --address", address));
  }
}

}  // namespace holdup::cli
