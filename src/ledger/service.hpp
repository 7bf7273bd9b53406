#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "ledger/ledger.hpp"
#include "wire/credentials.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

struct ServiceOptions {
  wire::Address self;
  std::string bind_host;  // where to listen
  // The same on every peer, for the cluster's life. The first `founding_members` found the ledger, and any of them that
  // is still running leads to its present members.
  std::vector<wire::Address> founders;
  std::filesystem::path directory;
  std::optional<wire::Credentials> credentials;
  std::optional<std::string> search_path;  // for the etcd program; by default, PATH
  std::filesystem::path identity_file;     // see identity.hpp
  std::size_t founding_members = 3;        // or 5
};

struct ServiceStatus {
  std::vector<wire::Address> members;  // as last known
  bool is_member = false;
  bool voting = false;  // this peer's member has caught up and is running
  bool leader = false;
  std::string state;    // in words, such as "rejoining as a learner"
  std::string refusal;  // why this peer takes no part in the ledger that it has found, if it does not
  int pid = 0;          // of the member's process
  std::string warning;  // about the member's credentials, in words that follow the peer's name
};

// The real Ledger. Three or five peers each run and supervise an etcd member, which dies with them; the others go
// through those. Belongs to one Loop's thread, which must have stopped before it is destroyed.
class Service : public Ledger {
 public:
  // Throws Error if etcd is needed, and is not installed or is too old, or if the directory is another peer's.
  static std::unique_ptr<Service> start(ServiceOptions options, wire::Loop& loop, wire::Network& network,
                                        wire::Router& router);

  virtual ServiceStatus status() const = 0;
  // Names the cluster's peers. The members tell them the roster, so that one that lost its disk needs no founder.
  virtual void set_peers(std::vector<wire::Address> peers) = 0;
  // Names the peers that are short of CPU, whose members should not lead.
  virtual void set_starved(std::set<wire::Address> peers) = 0;
  // Stops this peer's member for this boot, as another process has its address and each would eject the other's.
  virtual void stand_down() = 0;
  // Throws Error, saying why, unless that peer could run a member now.
  virtual wire::Task<> check_heir(wire::Address peer) = 0;
  // Ends the memberships of `leaving`, which may be dead, and gives one to each of the running peers `joining`. That
  // must leave three or five. Returns once those vote, and throws Error if it cannot.
  virtual wire::Task<> change_members(std::vector<wire::Address> leaving, std::vector<wire::Address> joining) = 0;
  // An operator's word that a ledger with no quorum may start again without the log of `lost`, and so without any write
  // that only such logs had. Does nothing if there is a quorum. Throws Error, saying why, unless one follows.
  virtual wire::Task<> give_up_member(wire::Address lost) = 0;
};

}  // namespace holdup::ledger
