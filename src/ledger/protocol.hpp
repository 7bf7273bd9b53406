// What peers say to each other about the ledger.
#pragma once

#include "ledger/change_log.hpp"
#include "ledger/etcd_version.hpp"
#include "ledger/wal.hpp"
#include "wire/network.hpp"

namespace holdup::ledger {

using wire::PeerRequest;

struct Done {
  MSGPACK_DEFINE()
};

// Using the ledger through a member peer.

struct Commit : PeerRequest<32> {
  Transaction transaction;
  bool insist = false;  // try even if the member has not heard from a quorum just now
  LedgerId ledger = 0;  // no other may take it
  MSGPACK_DEFINE(transaction, insist, ledger)

  struct Reply {
    bool tried = false;  // if not, another member may be asked
    std::optional<Revision> revision;
    MSGPACK_DEFINE(tried, revision)
  };
};

// Waits briefly for what follows `after`. Fails if there is nothing and the member may be cut off.
struct ReadChanges : PeerRequest<33> {
  Revision after = 0;
  MSGPACK_DEFINE(after)

  struct Reply {
    LedgerId ledger = 0;
    std::optional<Update> update;  // nothing if `after` is forgotten, or is truly ahead of the ledger
    MSGPACK_DEFINE(ledger, update)
  };
};

// The first page, whose key is empty, is linearizable.
struct ReadPage : PeerRequest<34> {
  std::string first_key;
  MSGPACK_DEFINE(first_key)

  struct Reply {
    LedgerId ledger = 0;
    Page page;
    MSGPACK_DEFINE(ledger, page)
  };
};

// Keeping the members.

struct MemberStatus {
  bool in_quorum = false;
  bool may_vote = false;  // the peer's member runs, and is not a learner
  std::string obstacle;   // why its last round of recovery failed
  MSGPACK_DEFINE(in_quorum, may_vote, obstacle)
};

// Each side tells the other what it knows.
struct Probe {
  static constexpr std::uint8_t kType = 40;
  static constexpr wire::Role kRole = wire::Role::peer;
  Roster roster;
  MemberStatus standing;
  MSGPACK_DEFINE(roster, standing)
  using Reply = Probe;
};

// Linearizable: who is meant to be a member, and who is.
struct ListMembers : PeerRequest<41> {
  MSGPACK_DEFINE()

  struct Member {
    MemberId id = 0;
    wire::Address peer;
    bool learner = false;
    MSGPACK_DEFINE(id, peer, learner)
  };
  struct Reply {
    Roster roster;
    std::vector<Member> seats;
    EtcdVersion version;  // the ledger's
    MSGPACK_DEFINE(roster, seats, version)
  };
};

// These three name one life of a member, or fail if the peer has one, so a late or repeated request does no harm.
struct RemoveMember : PeerRequest<42> {
  MemberId id = 0;
  MSGPACK_DEFINE(id)
  using Reply = Done;
};

struct AddLearner : PeerRequest<43> {
  wire::Address peer;
  MSGPACK_DEFINE(peer)

  struct Reply {
    MemberId id = 0;
    MSGPACK_DEFINE(id)
  };
};

struct PromoteLearner : PeerRequest<44> {
  MemberId id = 0;
  MSGPACK_DEFINE(id)
  using Reply = Done;
};

// Fails unless the roster is still at the version that `roster` states.
struct WriteRoster : PeerRequest<45> {
  Roster roster;
  MSGPACK_DEFINE(roster)
  using Reply = Done;
};

// Stops the member for one round of recovery. Fails if it is in a quorum, or if the peer has another roster.
struct Halt : PeerRequest<46> {
  std::uint64_t round = 0;
  std::vector<wire::Address> members;
  MSGPACK_DEFINE(round, members)

  struct Reply {
    LogEnd log;
    LedgerId home = 0;  // the ledger that the peer's directory belongs to, if any does yet
    MSGPACK_DEFINE(log, home)
  };
};

enum class Order : std::uint8_t {
  stay,
  resume,  // on the log that it has
  found,
  go_on_alone,  // on its log, as the only member, so that the others can rejoin: only on an operator's word
};

// Fails unless this life of the peer has done nothing with its member since the round halted it.
struct Release : PeerRequest<47> {
  std::uint64_t round = 0;
  Order order = Order::stay;
  std::vector<wire::Address> members;
  RestoreId restore = 0;  // unless it is 0, the logs that start may lack committed writes
  MSGPACK_DEFINE(round, order, members, restore)
  using Reply = Done;
};

// An operator's word that the present outage may end without this member's log.
struct GiveUp : PeerRequest<48> {
  wire::Address member;
  MSGPACK_DEFINE(member)
  using Reply = Done;
};

// Times the link between two voters. Fails if the peer's member may not vote.
struct Pulse : PeerRequest<49> {
  wire::Address from;
  wire::Address laggard;   // a member whose answers to `from` lag far behind another's, if there is one
  bool able = false;       // the etcd of `from` answers, and so could vote
  bool can_spare = false;  // so do enough others', over good links, for a quorum without the receiver
  MSGPACK_DEFINE(from, laggard, able, can_spare)
  using Reply = Pulse;
};

// Fails unless the peer could run a member of a ledger at that version.
struct CheckRunnable : PeerRequest<50> {
  EtcdVersion version;
  MSGPACK_DEFINE(version)
  using Reply = Done;
};

// Has a voter read all that its member holds, before a learner copies that.
struct Inspect : PeerRequest<51> {
  MSGPACK_DEFINE()

  struct Reply {
    bool damaged = false;
    EtcdVersion program;
    MSGPACK_DEFINE(damaged, program)
  };
};

// What a member's etcd runs with, or would start with, as PEM.
struct Trust {
  std::string authorities, certificate;
  bool votes = false;
  MSGPACK_DEFINE(authorities, certificate, votes)
};

struct AskTrust : PeerRequest<52> {
  MSGPACK_DEFINE()
  using Reply = Trust;
};

}  // namespace holdup::ledger

MSGPACK_ADD_ENUM(holdup::ledger::Order)
