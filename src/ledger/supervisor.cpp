#include "ledger/supervisor.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "ledger/identity.hpp"
#include "ledger/recovery.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kStillVoting = 2 * kSecond;
constexpr Nanos kLearnerPatience = 60 * kSecond;
// A learner that gets nothing for this long is given up. The time doubles with each that is.
constexpr Nanos kLearnerSilence = 5 * kSecond;
// etcd sends snapshots over connections that it keeps, even if a stale name has led them to another member. They are
// closed only after one or two read time-outs of 5 s, and so only while the member that they were meant for has no
// seat.
constexpr Nanos kIdleConnectionsLast = 11 * kSecond;
constexpr int kStartsBeforeDamaged = 2;
constexpr Nanos kListenBeforeFounding = kSecond;  // for a ledger that has replaced this peer

std::string wrong_directory(const wire::Address& stranger) {
  return fmt::format("its directory belongs to another cluster than that of {}", stranger);
}

// A peer that was just killed may have left a member which is still dying.
void await_runnable(const Member& member) {
  for (int tries_left = 40;; --tries_left) {
    try {
      member.check_runnable();
      return;
    } catch (const Error&) {
      if (tries_left == 0) throw;
      std::this_thread::sleep_for(std::chrono::milliseconds(25));
    }
  }
}

}  // namespace

// The right to start, stop or wipe the member. Taking it ends this peer's part in any round of recovery.
class Supervisor::Turn {
 public:
  explicit Turn(Supervisor& owner) : busy_(owner.busy_) {
    if (*busy_) throw Error("the ledger member is being started or stopped");
    *busy_ = true;
    owner.round_.reset();
  }
  Turn(const Turn&) = delete;
  ~Turn() { *busy_ = false; }

 private:
  std::shared_ptr<bool> busy_;
};

template <class Work>
auto Supervisor::on_disk(Work work) {
  return wire::offload(loop_, wire::Lane::disk, [member = member_, work] { return std::invoke(work, *member); });
}

Supervisor::Supervisor(const ServiceOptions& options, wire::Loop& loop, wire::Network& network, wire::Router& router)
    : options_(options),
      loop_(loop),
      network_(network),
      member_(std::make_shared<Member>(options)),
      etcd_(loop, member_->socket()),
      frontend_(options.self, loop, etcd_),
      office_([this] { return roster(); }, etcd_, router),
      saved_roster_(member_->saved_roster()),
      saved_home_(read_identity(options.identity_file, options.self)),
      coordinator_(options.self, loop, network, router),
      gossip_(options.self, options.founders, saved_home_ != 0 ? saved_home_ : saved_roster_.ledger, saved_roster_,
              std::bind_front(&Supervisor::standing, this), loop, network, router),
      links_(options.self, std::bind_front(&Supervisor::fellow_voters, this),
             std::bind_front(&Supervisor::able_to_vote, this), loop, network, router),
      renewal_(
          options.self, options.credentials, member_->secrets(), [this] { return roster().members; },
          [this] { return status().voting; }, loop, network, router) {
  if (roster().has(options_.self)) {
    member_->check_program();
    await_runnable(*member_);
  }
  router.on<Halt>([this](Halt request) { return serve(std::move(request)); });
  router.on<Release>([this](Release request) { return serve(request); });
  router.on<CheckRunnable>([this](CheckRunnable request) { return serve(request); });
  scope_.spawn(keep_supervising());
  scope_.spawn(keep_checking_alive());
  scope_.spawn(keep_inspecting());
  scope_.spawn(step_aside_when_unfit());
}

ServiceStatus Supervisor::status() const {
  const bool voting = frontend_.confirmed_within(kStillVoting) && frontend_.has_loaded() && !restoring_;
  return {.members = roster().members,
          .is_member = roster().has(options_.self),
          .voting = voting,
          .leader = voting && leader_,
          .state = voting || !state_.starts_with("voting") ? state_ : "waiting to hear from the others",
          .refusal = refusal_,
          .pid = process_ ? process_->pid() : 0,
          .warning = renewal_.warning()};
}

wire::Task<> Supervisor::settle(LedgerId ledger, wire::Address at) {
  if (!gossip_.elder().empty()) throw Error(refusal_);
  refusal_ = gossip_.is_foreign(ledger) ? wrong_directory(at) : "";
  if (!refusal_.empty()) throw Error(refusal_);
  gossip_.set_home(ledger);
  has_found_ledger_ = true;
  while (saving_home_) co_await wire::sleep(loop_, kMillisecond);
  if (saved_home_ == ledger) co_return;
  saving_home_ = true;
  auto save = [file = options_.identity_file, own = Identity{options_.self, ledger}] { write_identity(file, own); };
  try {
    co_await wire::offload(loop_, wire::Lane::disk, std::move(save));
  } catch (const Error&) {
    saving_home_ = false;
    throw;
  }
  saving_home_ = false;
  saved_home_ = ledger;
}

MemberStatus Supervisor::standing() const {
  return {frontend_.in_quorum(), stage_ == Stage::voter, coordinator_.obstacle()};
}

void Supervisor::report(std::string state) {
  if (!last_exit_.empty()) state += "; " + last_exit_;
  if (state != state_) spdlog::info("ledger: {}", state);
  state_ = std::move(state);
}

wire::Task<> Supervisor::keep_supervising() {
  for (;;) {
    const Nanos slept_at = loop_.now();
    co_await wire::tick(loop_, kStep);
    if (loop_.now() - slept_at > kSecond) excused_at_ = loop_.now();  // it was this process that stood still
    try {
      if (!*busy_) co_await supervise();
      if (saved_roster_ == roster() || saved_home_ == 0 || roster().ledger != saved_home_) continue;
      const Roster latest = roster();
      auto save = [latest](const Member& member) { member.save(latest); };
      co_await on_disk(std::move(save));
      saved_roster_ = latest;
    } catch (const std::exception& error) {
      report(fmt::format("retrying after: {}", error.what()));
    }
  }
}

wire::Task<> Supervisor::supervise() {
  if (process_ && process_->exit()) co_await notice_exit();
  if (frontend_.damaged()) co_await discard_damaged();
  if (!gossip_.elder().empty()) co_return co_await give_way();
  if (restoring_ && (roster().has(options_.self) ? frontend_.is_past_restore() : has_found_ledger_))
    co_await end_restore();
  if (frontend_.in_quorum() && !stood_down_) co_return co_await tend();
  if (!roster().has(options_.self) || stood_down_) {
    {
      const Turn turn(*this);
      co_await stop();
    }
    last_exit_.clear();
    report(stood_down_ ? "stopped, as another process has its address" : "not a member");
    co_return co_await recover_for_others();
  }

  Gossip::Sighting sighting = co_await gossip_.probe(roster().members);
  if (*busy_ || frontend_.in_quorum() || !roster().has(options_.self)) co_return;
  if (sighting.in_another_ledger && !sighting.in_quorum) {
    coordinator_.saw_quorum();
    co_return report("refusing the ledger: " + wrong_directory(*sighting.in_another_ledger));
  }
  if (!sighting.in_quorum) {
    excused_at_ = loop_.now();
    if (stage_ == Stage::voter) ++sighting.voters;
    const std::string reason = co_await coordinator_.saw_none(roster(), sighting);
    co_return report("no quorum: " + reason);
  }

  coordinator_.saw_quorum();
  // Rejoining cannot mend a cut link, and etcd stands still for seconds when it removes a member that it cannot reach.
  if (stage_ == Stage::voter && !sighting.absent.empty()) {
    excused_at_ = loop_.now();
    co_return report(fmt::format("cut off from {}", fmt::join(sighting.absent, " and ")));
  }
  if (stage_ == Stage::voter && sighting.voters_in_quorum < majority_of(roster().members.size())) {
    co_return report("catching up with the others, who need its vote");
  }
  const Nanos patience = stage_ == Stage::learner ? kLearnerPatience : kPatience;
  if (stage_ == Stage::stopped || loop_.now() - excused_at_ > patience) {
    if (loop_.now() >= next_start_at_) co_await rejoin(*sighting.in_quorum);
  } else if (stage_ == Stage::learner) {
    co_await seek_promotion(*sighting.in_quorum);
  } else {
    report("catching up with the others");
  }
}

wire::Task<> Supervisor::end_restore() try {
  co_await on_disk(std::mem_fn(&Member::end_restore));
  restoring_ = false;
} catch (const std::exception& error) {
  spdlog::debug("ledger: {}", error.what());
}

// The others leave recovery to the first member that answers, even if that has stood down.
wire::Task<> Supervisor::recover_for_others() {
  if (!roster().has(options_.self)) co_return;
  const Gossip::Sighting sighting = co_await gossip_.probe(roster().members);
  if (*busy_ || !roster().has(options_.self)) co_return;
  if (sighting.in_quorum || sighting.in_another_ledger) co_return coordinator_.saw_quorum();
  co_await coordinator_.saw_none(roster(), sighting);
}

wire::Task<> Supervisor::rejoin(wire::Address sponsor) {
  const Turn turn(*this);
  co_await stop();
  co_await on_disk(std::mem_fn(&Member::check_runnable));
  const ListMembers question;
  const ListMembers::Reply survey = co_await ask(network_, sponsor, question, kRequestTimeout);
  if (!survey.roster.has(options_.self)) co_return report("being replaced");
  try {
    co_await settle(survey.roster.ledger, sponsor);
    co_await check_fit_to_copy(survey);
  } catch (const Error& error) {
    next_start_at_ = loop_.now() + kTendEvery;
    co_return report(fmt::format("cannot rejoin: {}", error.what()));
  }

  const bool awaits_turn = co_await awaits_other_learner(survey);
  if (awaits_turn) {
    next_start_at_ = loop_.now() + backoff(1);
    co_return report("rejoining as a learner, after another member");
  }
  for (const ListMembers::Member& seat : survey.seats) {
    const RemoveMember remove{{}, seat.id};
    if (seat.peer == options_.self || seat.learner) co_await ask(network_, sponsor, remove, kRequestTimeout);
  }
  if (std::exchange(learner_starved_, false)) co_await wire::sleep(loop_, kIdleConnectionsLast);
  const AddLearner add{{}, options_.self};
  const AddLearner::Reply added = co_await ask(network_, sponsor, add, kRequestTimeout);
  learner_id_ = added.id;
  learner_restarted_ = false;
  learner_fed_at_ = loop_.now();
  next_start_at_ = loop_.now() + backoff(rejoins_++);
  // etcd joins only if it is told exactly who has a seat, and another member may just have given up its own.
  const ListMembers::Reply seated = co_await ask(network_, sponsor, question, kRequestTimeout);
  std::vector<wire::Address> members;
  std::ranges::transform(seated.seats, std::back_inserter(members), &ListMembers::Member::peer);
  co_await on_disk(std::mem_fn(&Member::wipe));
  co_await launch(Stage::learner, members, std::nullopt);
  report("rejoining as a learner");
}

// etcd takes one learner at a time. One whose peer is silent, or that gets nowhere, loses its seat to this member.
wire::Task<bool> Supervisor::awaits_other_learner(ListMembers::Reply survey) {
  std::vector<wire::Address> learners;
  for (const ListMembers::Member& seat : survey.seats) {
    if (seat.learner && seat.peer != options_.self) learners.push_back(seat.peer);
  }
  const Gossip::Sighting sighting = co_await gossip_.probe(learners);
  const Nanos since = std::exchange(awaiting_learner_since_, std::nullopt).value_or(loop_.now());
  if (sighting.absent.size() == learners.size() || loop_.now() - since > kLearnerPatience) co_return false;
  awaiting_learner_since_ = since;
  co_return true;
}

// Any of the others may be the one that sends its database.
wire::Task<> Supervisor::check_fit_to_copy(ListMembers::Reply survey) {
  auto check = [ledger = survey.version](const Member& member) { return member.check_program(ledger); };
  const EtcdVersion program = co_await on_disk(std::move(check));
  std::map<wire::Address, wire::Promise<wire::Outcome<Inspect::Reply>>> inspections;
  for (const ListMembers::Member& seat : survey.seats) {
    if (seat.peer != options_.self)
      inspections[seat.peer] = wire::call(network_, seat.peer, Inspect{}, kInspectTimeout);
  }
  for (const auto& [fellow, pending] : inspections) {
    const auto found = co_await pending;
    if (!found) continue;
    if (found->damaged) throw Error(fmt::format("the database of {} is damaged", fellow));
    check_fellow(program, found->program);
  }
}

// etcd answers clients only once it has applied its own announcement, and so everything committed before it started.
wire::Task<> Supervisor::seek_promotion(wire::Address sponsor) {
  const int pid = process_->pid();
  std::optional<EtcdClient::Status> status;
  try {
    status = co_await etcd_.run(kStatusTimeout, std::mem_fn(&EtcdClient::status));
  } catch (const Error&) {
    status.reset();
  }
  if (!process_ || process_->pid() != pid) co_return;
  const Turn turn(*this);
  if (!status) co_return co_await nudge_learner();
  // It takes its id from any member's list, and one that lags may still have had the last.
  if (status->id != learner_id_) co_return co_await stop();
  co_await on_disk([](const Member& member) { member.count_log(false); });
  const PromoteLearner promote{{}, learner_id_};
  if (status->learner) co_await ask(network_, sponsor, promote, kRequestTimeout);
  co_await on_disk([](const Member& member) { member.count_log(true); });
  stage_ = Stage::voter;
  excused_at_ = loop_.now();
  frontend_.attach();
}

// If its announcement comes back inside the leader's snapshot, etcd misses it and waits 6 s to repeat it. A restart is
// quicker, and safe: the disk is the one that this life of the peer has just written.
wire::Task<> Supervisor::nudge_learner() {
  if (learner_restarted_ || loop_.now() - excused_at_ < kStatusTimeout) co_return;
  learner_restarted_ = co_await on_disk(std::mem_fn(&Member::has_snapshot));
  if (!learner_restarted_) co_return co_await stop_learner_if_starved();
  co_await stop();
  co_await launch(Stage::learner, roster().members, std::nullopt);
}

wire::Task<> Supervisor::stop_learner_if_starved() {
  const auto written = co_await on_disk(std::mem_fn(&Member::last_written));
  if (std::exchange(learner_written_, written) != written) learner_fed_at_ = loop_.now();
  const Nanos patience = kLearnerSilence << std::clamp(rejoins_ - 1, 0, 4);
  if (loop_.now() - std::max(learner_fed_at_, excused_at_) < patience) co_return;
  spdlog::info("ledger: the learner gets nothing from the others, and will rejoin over new connections");
  learner_starved_ = true;
  co_await stop();
}

wire::Task<Halt::Reply> Supervisor::serve(Halt request) {
  if (gossip_.home() == 0) co_await wire::sleep(loop_, started_at_ + kListenBeforeFounding - loop_.now());
  if (!gossip_.elder().empty()) throw Error(refusal_);
  if (request.members != roster().members) {
    throw Error(fmt::format("it takes the members to be {}", fmt::join(roster().members, ", ")));
  }
  if (frontend_.in_quorum()) throw Error("its member is in a quorum");
  const Turn turn(*this);
  co_await stop();
  co_await on_disk(std::mem_fn(&Member::check_runnable));
  Halt::Reply reply{.home = gossip_.home()};
  reply.log = co_await on_disk(std::mem_fn(&Member::log_end));
  // Damage outside the log shows only when etcd refuses to start. The cause may pass, so it still gets further tries.
  if (failed_starts_ >= kStartsBeforeDamaged && ++halts_since_start_ % 2 == 1) reply.log.usable = false;
  round_ = request.round;
  co_return reply;
}

wire::Task<Done> Supervisor::serve(Release request) {
  if (round_ != request.round) throw Error("it has left this round of recovery");
  const Turn turn(*this);
  std::optional<Roster> restored;
  if (request.restore != 0) {
    restored = {.members = request.members, .former = roster().former, .restore = request.restore};
    restoring_ = true;
    co_await on_disk(std::mem_fn(&Member::mark_restored));
  }
  if (request.order == Order::stay) co_return Done{};
  std::optional<std::uint64_t> founding;
  if (request.order == Order::found) {
    co_await on_disk(std::mem_fn(&Member::wipe));
    co_await on_disk([](const Member& member) { member.count_log(true); });
    founding = request.round;
  }
  co_await launch(Stage::voter, request.members, founding, request.order == Order::go_on_alone);
  frontend_.attach(std::move(restored));
  co_return Done{};
}

wire::Task<Done> Supervisor::serve(CheckRunnable request) {
  auto check = [request](const Member& member) {
    member.check_runnable();
    member.check_program(request.version);
  };
  co_await on_disk(std::move(check));
  co_return Done{};
}

wire::Task<> Supervisor::launch(Stage stage, std::vector<wire::Address> members, std::optional<std::uint64_t> founding,
                                bool alone) {
  auto start = [members, founding, alone](const Member& member) { return member.launch(members, founding, alone); };
  renewal_.before_start();
  shutting_out_since_.reset();
  process_ = co_await on_disk(std::move(start));
  stage_ = stage;
  excused_at_ = loop_.now();
  connections_limited_ = false;
  next_tending_at_ = 0;
  halts_since_start_ = 0;
}

// A restart in place is safe, as this life of the peer has written the disk. It waits until all the others vote, unless
// one of them cannot because this member distrusts it.
wire::Task<> Supervisor::restart_for_authorities() {
  const Nanos longest_wait = longest_wait_for_a_turn(roster().members.size());
  shutting_out_since_ = renewal_.lets_one_in() ? shutting_out_since_.value_or(loop_.now()) : std::optional<Nanos>();
  if (!renewal_.others_vote() && !shutting_out_since_) co_return;
  const bool is_overdue = shutting_out_since_ && loop_.now() - *shutting_out_since_ >= longest_wait;
  if (!is_overdue && !co_await may_rest()) co_return;
  if (!renewal_.needs_restart() || (!renewal_.others_vote() && !shutting_out_since_)) {
    resting_until_ = 0;
    co_return;
  }
  const std::vector<wire::Address> fellows = fellow_voters();
  if (leader_) {
    const Gossip::Sighting sighting = co_await gossip_.probe(fellows);
    if (sighting.in_quorum) co_await hand_over(*sighting.in_quorum, kRequestTimeout);
  }
  resting_until_ = loop_.now() + kPatience;
  if (stage_ != Stage::voter || restoring_) co_return;
  const Turn turn(*this);
  spdlog::info("ledger: the authorities have changed, so this member restarts");
  co_await stop();
  co_await launch(Stage::voter, roster().members, std::nullopt);
  frontend_.attach();
}

wire::Task<> Supervisor::stop() {
  frontend_.detach();
  renewal_.note_stop();
  leader_ = false;
  stage_ = Stage::stopped;
  if (!process_) co_return;
  auto end = [process = std::move(process_)]() mutable { process.reset(); };
  co_await wire::offload(loop_, wire::Lane::disk, std::move(end));
}

wire::Task<> Supervisor::discard_damaged() {
  const Turn turn(*this);
  spdlog::error("ledger: this member's database is damaged, and counts as an empty disk");
  co_await stop();
  co_await on_disk(std::mem_fn(&Member::mark_damaged));
}

wire::Task<> Supervisor::give_way() {
  const Turn turn(*this);
  refusal_ = fmt::format("it has founded a second cluster beside that of {}, from which it was removed",
                         fmt::join(gossip_.elder(), ", "));
  co_await stop();
  report("refusing the ledger: " + refusal_);
}

wire::Task<> Supervisor::notice_exit() {
  const Turn turn(*this);
  const ChildProcess::Exit exit = *process_->exit();
  last_exit_ = fmt::format("etcd {} (see {})", exit.describe(), member_->log_path().string());
  report("stopped");
  if (exit.signal == 0) {
    ++failed_starts_;
    renewal_.note_failure();
  }
  co_await stop();
}

}  // namespace holdup::ledger
