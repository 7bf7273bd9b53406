#include "wire/runtime.hpp"

#include "base/error.hpp"
#include "wire/dialer.hpp"
#include "wire/frame.hpp"
#include "wire/listener.hpp"

namespace holdup::wire {

struct Runtime::Impl final : Network {
  Impl(std::optional<Credentials> given, Role role) : credentials(std::move(given)), dialer(loop, credentials, role) {}

  void call(const Address& to, Frame request, Nanos timeout, Respond respond) override {
    if (std::string why = oversize(request); !why.empty()) {
      return loop.post([respond = std::move(respond), frame = failure(std::move(why))] { respond(frame); });
    }
    if (listener && to == self) return call_self(std::move(request), timeout, std::move(respond));
    dialer.call(to, std::move(request), timeout, std::move(respond));
  }

  // With the same limits as a call to another peer, so that no answer depends on who was asked.
  void call_self(Frame request, Nanos timeout, Respond respond) {
    const auto once = [waiting = std::make_shared<Respond>(std::move(respond))](Frame reply) {
      if (std::string why = oversize(reply); !why.empty()) reply = failure(std::move(why));
      if (*waiting) std::exchange(*waiting, nullptr)(std::move(reply));
    };
    loop.after(timeout, [this, once] { once(failure(self + ": no answer in time")); });
    loop.post([this, once, request = std::move(request)]() mutable {
      handler(Role::peer, std::move(request), [this, once](Frame reply) {
        loop.post([once, reply = std::move(reply)]() mutable { once(std::move(reply)); });
      });
    });
  }

  void hang_up(const Address& to) override { dialer.hang_up(to); }
  void serve(Handler given) override { handler = std::move(given); }

  EventLoop loop;
  std::optional<Credentials> credentials;
  Handler handler = [](Role, const Frame&, const Respond& respond) { respond(failure("the peer is starting")); };
  Dialer dialer;
  std::optional<Listener> listener;
  Address self;
};

Runtime::Runtime(std::optional<Credentials> credentials, Role role)
    : impl_(std::make_unique<Impl>(std::move(credentials), role)) {}
Runtime::~Runtime() = default;

Loop& Runtime::loop() { return impl_->loop; }
Network& Runtime::network() { return *impl_; }

void Runtime::listen(const Address& address, const std::string& bind_host, const MemoryBudget& memory,
                     Nanos revoke_after) {
  Endpoint local = endpoint(address);
  if (!bind_host.empty()) local.host = bind_host;
  try {
    impl_->listener.emplace(impl_->loop, address, local, impl_->credentials, impl_->handler, memory, revoke_after);
  } catch (const std::runtime_error& error) {
    throw Error("cannot listen on " + local.host + ":" + std::to_string(local.port) + ": " + error.what());
  }
  impl_->self = address;
  impl_->dialer.on_reached = std::bind_front(&Listener::note_peer_host, &*impl_->listener);
  impl_->loop.gather_timers();
}

Runtime::Refusals Runtime::refusals() const { return impl_->listener ? impl_->listener->refusals() : Refusals{}; }

void Runtime::on_distrust(std::function<void(const std::string&)> tell) { impl_->dialer.on_distrust = std::move(tell); }

void Runtime::introduce(std::string introduction) { impl_->dialer.introduction = std::move(introduction); }

void Runtime::run(const std::function<void()>& after_stepping_aside) { impl_->loop.run(after_stepping_aside); }
void Runtime::stop() { impl_->loop.stop(); }
void Runtime::step_aside() { impl_->loop.step_aside(); }

}  // namespace holdup::wire
