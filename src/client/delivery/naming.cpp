#include "client/delivery/naming.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kClaimTimeout = 2 * kSecond, kClaimAgainAfter = 100 * kMillisecond;
constexpr Nanos kClaimElsewhereAfter = 300 * kMillisecond;

}  // namespace

Naming::Naming(Caller& caller, wire::ClaimName claim, OnReply on_reply)
    : caller_(caller),
      claim_(std::move(claim)),
      on_reply_(std::move(on_reply)),
      job_(claim_.program.empty() ? claim_.job : "") {}

void Naming::pump(wire::SourceId source) {
  const Nanos now = caller_.loop().now();
  if (!job_.empty() || source == 0 || now < next_try_) return;
  const std::optional<wire::Address> peer = caller_.adviser(turn_++);
  if (!peer) return;
  claim_.source = source;
  claim_.waited = now - first_answered_at_.value_or(now);
  caller_.knock();
  next_try_ = now + caller_.pause(kClaimElsewhereAfter);
  caller_.ask(*peer, claim_, kClaimTimeout, [this](const std::optional<wire::ClaimName::Reply>& reply) {
    if (!reply || !job_.empty()) return;
    if (!first_answered_at_) first_answered_at_ = caller_.loop().now();
    next_try_ = caller_.loop().now() + caller_.pause(kClaimAgainAfter);
    job_ = reply->job;
    job_.empty() ? caller_.stop_waiting() : caller_.note_headway();
    on_reply_(*reply);
  });
}

}  // namespace holdup::client
