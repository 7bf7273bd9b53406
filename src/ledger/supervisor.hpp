// Decides when this peer's etcd member runs. Raft trusts a member's disk, and a peer cannot know that its own is not
// old or empty, so it never simply restarts its member. There are two ways to start one:
//
// - The others have a quorum. They remove the member, and add it again as a learner with a new id and an empty
//   directory; once it has caught up they promote it. A crash at any step leads back to the first.
// - They have none. The first peer on the roster runs a round of recovery (recovery.hpp) when all members answer.
//
// It pauses, deposes, defragments or stops a voter only on the word of the others that they are a quorum without it.
// The exceptions are a member whose database is damaged, and one of a ledger that should never have been founded,
// and one that shuts another out until it is restarted for a new authority.
#pragma once

#include "ledger/coordinator.hpp"
#include "ledger/frontend.hpp"
#include "ledger/links.hpp"
#include "ledger/member.hpp"
#include "ledger/office.hpp"
#include "ledger/renewal.hpp"

namespace holdup::ledger {

// Belongs to the loop's thread.
class Supervisor {
 public:
  // `options.founders` are exactly three or five, and sorted. Throws Error if this peer is on the roster and cannot run
  // etcd.
  Supervisor(const ServiceOptions& options, wire::Loop& loop, wire::Network& network, wire::Router& router);

  ServiceStatus status() const;
  void stand_down() { stood_down_ = true; }
  void set_starved(std::set<wire::Address> peers) { starved_ = std::move(peers); }
  const Roster& roster() const { return gossip_.roster(); }
  LedgerId home() const { return gossip_.home(); }
  Gossip& gossip() { return gossip_; }
  Frontend& frontend() { return frontend_; }
  // Makes this peer's directory belong to the ledger that it has found `at` a member. Throws Error if it belongs to
  // another. Nothing may be taken from a ledger, or erased for it, before this has returned.
  wire::Task<> settle(LedgerId ledger, wire::Address at);

 private:
  static constexpr Nanos kStep = 50 * kMillisecond;
  static constexpr Nanos kStatusTimeout = kSecond;
  static constexpr Nanos kRequestTimeout = 1500 * kMillisecond;
  static constexpr Nanos kTendEvery = kSecond;

  enum class Stage { stopped, learner, voter };
  class Turn;

  wire::Task<> keep_supervising();
  wire::Task<> supervise();
  wire::Task<> end_restore();
  wire::Task<> recover_for_others();
  wire::Task<> nudge_learner();
  wire::Task<> stop_learner_if_starved();
  wire::Task<> rejoin(wire::Address sponsor);
  wire::Task<bool> awaits_other_learner(ListMembers::Reply survey);
  wire::Task<> check_fit_to_copy(ListMembers::Reply survey);
  wire::Task<> seek_promotion(wire::Address sponsor);
  MemberStatus standing() const;
  void report(std::string state);

  // In supervisor_tending.cpp.
  wire::Task<> tend();
  void limit_dead_connections();
  wire::Task<bool> may_rest();
  wire::Task<> defragment(bool urgent);
  wire::Task<> restart_for_authorities();
  wire::Task<> keep_checking_alive();
  wire::Task<> keep_inspecting();
  wire::Task<> hand_over_if_sluggish();
  wire::Task<> step_aside_when_unfit();
  wire::Task<> pause_for_election();
  // Clears `leader_` if it succeeds in time.
  wire::Task<> hand_over(wire::Address heir, Nanos timeout);
  std::vector<wire::Address> fellow_voters() const;
  bool able_to_vote() const;

  wire::Task<Halt::Reply> serve(Halt request);
  wire::Task<Done> serve(Release request);
  wire::Task<Done> serve(CheckRunnable request);

  wire::Task<> launch(Stage stage, std::vector<wire::Address> members, std::optional<std::uint64_t> founding,
                      bool alone = false);
  wire::Task<> stop();
  wire::Task<> discard_damaged();
  wire::Task<> give_way();
  wire::Task<> notice_exit();
  template <class Work>
  auto on_disk(Work work);

  const ServiceOptions options_;
  wire::Loop& loop_;
  wire::Network& network_;
  const std::shared_ptr<const Member> member_;
  EtcdThreads etcd_;
  std::shared_ptr<ChildProcess> process_;  // after `etcd_`, so that its death ends the calls which that waits for
  Frontend frontend_;
  Office office_;
  Roster saved_roster_;
  LedgerId saved_home_;
  bool saving_home_ = false;
  Coordinator coordinator_;
  Gossip gossip_;
  Links links_;
  Renewal renewal_;

  Stage stage_ = Stage::stopped;
  MemberId learner_id_ = 0;
  bool learner_restarted_ = false;
  std::filesystem::file_time_type learner_written_;  // as last seen
  Nanos learner_fed_at_ = 0;                         // when that last changed
  bool learner_starved_ = false;                     // it was stopped for that reason
  std::optional<Nanos> awaiting_learner_since_;
  std::optional<Nanos> shutting_out_since_;
  bool leader_ = false;
  std::set<wire::Address> starved_;
  bool connections_limited_ = false;  // of `process_`
  bool restoring_ = member_->is_marked_restored();
  bool has_found_ledger_ = false;
  // A Turn is being taken. Shared, because a request's handler may be cancelled after this object has gone.
  const std::shared_ptr<bool> busy_ = std::make_shared<bool>(false);
  std::optional<std::uint64_t> round_;  // that has halted the member
  int failed_starts_ = 0;               // since the member was last in a quorum
  int rejoins_ = 0;                     // likewise
  int halts_since_start_ = 0;
  const Nanos started_at_ = loop_.now();
  Nanos excused_at_ = 0;     // when the member last started, was in a quorum, or had none to be in
  Nanos answered_at_ = 0;    // when etcd last gave its status, which needs no quorum
  Nanos resting_until_ = 0;  // the others must not count on this member before
  Nanos next_start_at_ = 0, next_tending_at_ = 0, next_handover_at_ = 0;
  std::string state_ = "starting", last_exit_, refusal_;
  bool stood_down_ = false;
  wire::Scope scope_;
};

}  // namespace holdup::ledger
