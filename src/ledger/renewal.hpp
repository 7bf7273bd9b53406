// Brings a member's etcd to the peer's credentials, in steps that keep it in touch with the others. etcd reads its
// authorities only as it starts, and files reach the peers in any order, so the members ask each other how far they
// are:
//
// - A member shows its new certificate once every member that takes its earlier one would take that too.
// - It trusts its earlier authorities too, while a member shows a certificate that needs them.
// - If its etcd fails with new authorities, it goes back to those with which it last voted.
#pragma once

#include "ledger/member_secrets.hpp"
#include "ledger/protocol.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

struct RenewalStep {
  bool shows_new = false;    // the peer's certificate, and not the member's earlier one
  std::string authorities;   // to start with
  bool lets_one_in = false;  // another member's certificate needs those
};

// For a member that has `own`, and whose peer has `given`, which are `rewritten`.
RenewalStep next_step(const wire::Secrets& given, const Trust& own, const std::vector<Trust>& others);

// How long a member that shuts another out waits for a turn to restart, in a ledger of so many. Where two cannot be
// spared at once, no turn will come.
Nanos longest_wait_for_a_turn(std::size_t members);

// Belongs to the loop's thread. It does nothing without credentials.
class Renewal {
 public:
  // `members` may include `self`.
  Renewal(wire::Address self, std::optional<wire::Credentials> credentials, std::shared_ptr<MemberSecrets> files,
          std::function<std::vector<wire::Address>()> members, std::function<bool()> votes, wire::Loop& loop,
          wire::Network& network, wire::Router& router);

  // Each as that happens to etcd. The first throws Error.
  void before_start();
  void note_voting() { proven_ = trusted_; }
  void note_failure();
  void note_stop() { runs_ = false; }

  bool needs_restart() const { return runs_ && trusted_ != wanted_; }
  // These two are known while it does.
  bool others_vote() const { return others_vote_; }
  bool lets_one_in() const { return lets_one_in_; }
  // What an operator should know, in words that follow the peer's name; or nothing.
  std::string warning() const;

 private:
  wire::Task<> keep_following();
  wire::Task<> follow();
  wire::Task<Trust> serve();
  void show_given();

  const wire::Address self_;
  const std::optional<wire::Credentials> credentials_;
  const std::shared_ptr<MemberSecrets> files_;
  std::function<std::vector<wire::Address>()> members_;
  std::function<bool()> votes_;
  wire::Loop& loop_;
  wire::Network& network_;
  std::shared_ptr<const wire::Secrets> reading_;
  wire::Secrets given_;                    // that reading, rewritten
  std::string shown_;                      // the certificate
  std::string trusted_, wanted_, proven_;  // the authorities of the last start, of the next, and of the last vote
  bool runs_ = false, others_vote_ = false, lets_one_in_ = false;
  Nanos falls_back_until_ = 0, heard_all_at_ = 0, settled_at_ = loop_.now();
  wire::Scope scope_;
};

}  // namespace holdup::ledger
