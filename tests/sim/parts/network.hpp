#pragma once

#include <map>
#include <set>

#include "sim/parts/world.hpp"
#include "wire/network.hpp"

namespace holdup::sim {

class Network;

// The wires between machines, which are named by their addresses. Frames overtake each other freely.
class Fabric {
 public:
  explicit Fabric(World& world) : world_(world) {}

  // One way. Each cut needs a mend of its own. A frame that meets a cut comes late, once it is mended; or, if it has
  // waited for long enough that its connection would have been dropped, perhaps never.
  void cut(const wire::Address& from, const wire::Address& to) { cuts_.emplace(from, to); }
  void mend(const wire::Address& from, const wire::Address& to);
  bool reaches(const wire::Address& from, const wire::Address& to) const {
    return cuts_.empty() || !cuts_.contains({from, to});
  }
  // As a rule against outgoing connections: calls from the one to the other fail, and the other's are answered.
  // Each bar is lifted on its own.
  void bar_calls(const wire::Address& from, const wire::Address& to) { bars_.emplace(from, to); }
  void allow_calls(const wire::Address& from, const wire::Address& to) { bars_.erase(bars_.find({from, to})); }
  // A machine without power refuses nothing: calls to it time out.
  void set_dark(const wire::Address& machine, bool dark);
  Nanos draw_delay(const wire::Address& from, const wire::Address& to);

  Nanos delay = 200 * kMicrosecond;
  std::map<wire::Address, Nanos> extra_delay;  // to and from a machine
  std::map<wire::Address, Nanos> blob_time;    // by caller: each blob of a request takes so long on its link, in turn
  bool bars_reject = true;                     // or else a barred call times out
  std::uint64_t loss_odds = 0;                 // one frame in so many vanishes
  std::uint64_t break_odds = 0;                // one frame in so many fails its call, whether or not it arrives
  // By caller and name: the machine that has the address which the caller's name service still gives for that name.
  std::map<std::pair<wire::Address, wire::Address>, wire::Address> stale_names;
  std::function<void(const wire::Frame&)> observer;  // sees each request

 private:
  friend class Network;
  struct Call;
  using Link = std::pair<wire::Address, wire::Address>;

  void carry(const wire::Address& from, const wire::Address& to, World::Callback arrive);
  void deliver(const std::shared_ptr<Call>& call);
  void answer(const std::shared_ptr<Call>& call, wire::Frame reply);

  World& world_;
  std::map<wire::Address, Network*> listeners_;
  std::multiset<Link> cuts_, bars_;
  std::multimap<Link, std::pair<Nanos, World::Callback>> held_;  // since when
  std::map<Link, Nanos> free_at_;
  std::set<wire::Address> dark_;
};

// One process's connections, which break when it is destroyed. Destroy it before its loop.
class Network final : public wire::Network {
 public:
  Network(Fabric& fabric, Loop& loop, wire::Address address);
  ~Network() override;

  void call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) override;
  void serve(Handler handler) override;

 private:
  friend class Fabric;

  Fabric& fabric_;
  Loop& loop_;
  wire::Address address_;
  Handler handler_;
  std::shared_ptr<Loop*> alive_;
  std::map<std::uint64_t, std::shared_ptr<Fabric::Call>> serving_;
  std::uint64_t served_ = 0;
};

}  // namespace holdup::sim
