// Ledger services with real sockets and real etcd processes, each on a thread of its own, driven by blocking calls.
#pragma once

#include <filesystem>
#include <map>
#include <thread>

#include "ledger/service.hpp"
#include "wire/blocking.hpp"
#include "wire/runtime.hpp"

namespace holdup::ledger::test {

// Whether `condition` comes to hold within a time that a loaded machine does not exceed.
bool eventually(const std::function<bool()>& condition);

// Returns once every thread of that child has stopped, which on busy cores can be long after the signal.
void freeze(int pid);

// One life of one peer. Destroying it kills its member without warning.
class Peer {
 public:
  explicit Peer(const ServiceOptions& options);
  ~Peer();

  // Returns or throws what the task that `begin(service)` makes does.
  template <class Begin>
  auto run(Begin begin) {
    return wire::run_blocking(runtime_.loop(), scope_, [&] { return begin(*service_); });
  }

  ServiceStatus status();
  std::optional<Revision> commit(const Transaction& transaction);
  std::optional<Update> follow(Revision revision);
  void replace_member(const wire::Address& leaving, const wire::Address& joining);
  void change_members(const std::vector<wire::Address>& leaving, const std::vector<wire::Address>& joining);
  void set_peers(std::vector<wire::Address> peers);
  void set_starved(std::set<wire::Address> peers);
  void stand_down();
  void give_up_member(const wire::Address& lost);
  // It fails every request to promote a learner from now on.
  void refuse_promotions();
  // These retry until they succeed.
  Revision put(const std::string& key, const std::string& value);
  Update read(Revision revision);
  std::map<std::string, std::string> contents();

 private:
  wire::Runtime runtime_;
  wire::Router router_;
  std::unique_ptr<Service> service_;
  wire::Scope scope_;
  std::jthread thread_;
};

class Cluster {
 public:
  // By default on a loopback address of its own, where no other program's connection takes a stopped peer's port.
  explicit Cluster(std::string host = "");
  ~Cluster();

  Peer& operator[](int peer) { return *peers_.at(peer); }
  wire::Address address(int peer) const;
  std::filesystem::path directory(int peer) const;
  ServiceOptions options(int peer) const;

  void start(std::initializer_list<int> peers);
  void start(int peer, const ServiceOptions& options) { peers_[peer] = std::make_unique<Peer>(options); }
  void kill(std::initializer_list<int> peers);
  // Throws Error unless they all come to vote.
  void await_voting(std::initializer_list<int> peers);
  void start_voting(std::initializer_list<int> peers);
  bool comes_to_say(int peer, const std::string& words);
  int leader();

  // Of a peer whose member is not running, or is paused.
  void erase_disk(int peer) const;
  void keep_disk(int peer) const;
  void restore_disk(int peer) const;

  const std::filesystem::path root;
  int founders = 3;  // the first peers are

 private:
  std::string host_;
  int first_port_ = 0;
  std::map<int, std::unique_ptr<Peer>> peers_;
};

}  // namespace holdup::ledger::test
