#include "sim/parts/network.hpp"

#include "wire/frame.hpp"

namespace holdup::sim {

struct Fabric::Call {
  wire::Address from, to;
  std::weak_ptr<Loop*> caller;
  wire::Frame request;
  wire::Network::Respond respond;
  bool misdirected = false;  // the caller named another machine

  void finish(wire::Frame reply) {
    if (respond) std::exchange(respond, nullptr)(std::move(reply));
  }
};

void Fabric::mend(const wire::Address& from, const wire::Address& to) {
  cuts_.erase(cuts_.find({from, to}));
  if (!reaches(from, to)) return;
  constexpr Nanos kDroppedAfter = 2 * kSecond;
  while (auto held = held_.extract({from, to})) {
    auto& [since, arrive] = held.mapped();
    if (world_.now() - since < kDroppedAfter || world_.random.one_in(2)) carry(from, to, std::move(arrive));
  }
}

void Fabric::set_dark(const wire::Address& machine, bool dark) {
  if (dark) {
    dark_.insert(machine);
  } else {
    dark_.erase(machine);
  }
}

Nanos Fabric::draw_delay(const wire::Address& from, const wire::Address& to) {
  Nanos total = world_.random.delay(delay);
  for (const auto& [machine, extra] : extra_delay) {
    if (machine == from || machine == to) total += world_.random.between(extra / 2, extra);
  }
  return total;
}

void Fabric::carry(const wire::Address& from, const wire::Address& to, World::Callback arrive) {
  if (from == to) return world_.after(0, std::move(arrive));
  if (dark_.contains(from) || dark_.contains(to) || world_.random.one_in(loss_odds)) return;
  if (reaches(from, to)) return world_.after(draw_delay(from, to), std::move(arrive));
  held_.emplace(Link{from, to}, std::pair(world_.now(), std::move(arrive)));
}

void Fabric::deliver(const std::shared_ptr<Call>& call) {
  const auto found = listeners_.find(call->to);
  if (found == listeners_.end()) return answer(call, wire::failure("connection refused"));
  if (call->misdirected && !wire::is_for_any_peer(call->request.type))
    return answer(call, wire::failure("that leads to another peer"));
  if (call->from != call->to && world_.random.one_in(break_odds)) {
    answer(call, wire::failure("connection reset"));
    if (world_.random.one_in(2)) return;
  }
  Network& server = *found->second;
  const std::uint64_t id = server.served_++;
  server.serving_[id] = call;
  server.loop_.post([this, &server, id] {
    server.handler_(
        wire::Role::peer, std::move(server.serving_.at(id)->request),
        [this, &server, id](wire::Frame reply) { answer(server.serving_.extract(id).mapped(), std::move(reply)); });
  });
}

void Fabric::answer(const std::shared_ptr<Call>& call, wire::Frame reply) {
  carry(call->to, call->from, [call, reply = std::move(reply)]() mutable {
    if (const auto caller = call->caller.lock()) {
      (*caller)->post([call, reply = std::move(reply)]() mutable { call->finish(std::move(reply)); });
    }
  });
}

Network::Network(Fabric& fabric, Loop& loop, wire::Address address)
    : fabric_(fabric), loop_(loop), address_(std::move(address)), alive_(std::make_shared<Loop*>(&loop)) {}

Network::~Network() {
  loop_.stop();
  if (handler_) fabric_.listeners_.erase(address_);
  for (const auto& [id, call] : serving_) fabric_.answer(call, wire::failure("connection reset"));
}

void Network::call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) {
  if (fabric_.observer) fabric_.observer(request);
  const auto call = std::make_shared<Fabric::Call>(address_, to, alive_, std::move(request), std::move(respond));
  if (const auto stale = fabric_.stale_names.find({address_, to}); stale != fabric_.stale_names.end()) {
    call->to = stale->second;
    call->misdirected = true;
  }
  loop_.after(timeout, [call] {
    if (call->respond) call->finish(wire::failure("no answer in time"));
  });
  if (!fabric_.bars_.empty() && fabric_.bars_.contains({address_, call->to})) {
    if (fabric_.bars_reject) loop_.after(fabric_.delay, [call] { call->finish(wire::failure("connection refused")); });
    return;
  }
  const auto send = [&fabric = fabric_, call] {
    fabric.carry(call->from, call->to, [&fabric, call] { fabric.deliver(call); });
  };
  if (!fabric_.blob_time.contains(address_) || call->request.blobs.empty()) return send();
  Nanos& free_at = fabric_.free_at_[{address_, call->to}];
  const Nanos now = fabric_.world_.now(), wait = std::max<Nanos>(free_at - now, 0);
  if (wait >= timeout) return;  // its connection would have been dropped
  // So is one that has been silent for this long as a call times out, and the rest of the request goes with it.
  constexpr Nanos kMostSilence = 2 * kSecond;
  const Nanos sent_after = wait + fabric_.blob_time.at(address_) * std::ssize(call->request.blobs);
  const Nanos dropped_after = std::max(timeout, wait + kMostSilence);
  free_at = now + std::min(sent_after, dropped_after);
  if (sent_after <= dropped_after) loop_.after(sent_after, send);
}

void Network::serve(Handler handler) {
  handler_ = std::move(handler);
  fabric_.listeners_[address_] = this;
}

}  // namespace holdup::sim
