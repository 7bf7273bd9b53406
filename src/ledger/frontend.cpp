#include "ledger/frontend.hpp"

#include <spdlog/spdlog.h>

#include <atomic>

#include "ledger/audit.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kConfirmEvery = 200 * kMillisecond;
constexpr Nanos kRetryAfter = wire::kTickLength;
constexpr Nanos kConfirmTimeout = 2 * kSecond;
constexpr Nanos kFresh = 600 * kMillisecond;
constexpr Nanos kWorthTrying = 3 * kSecond;
constexpr Nanos kCallTimeout = 800 * kMillisecond;
constexpr Nanos kReaderWait = 250 * kMillisecond;
constexpr Nanos kWatchSilence = 1500 * kMillisecond;
// Reading a whole member has no other limit. One that was given up would go on, and slow the next.
constexpr Nanos kScanSilence = 30 * kSecond;
constexpr int kMaxUndeliveredUpdates = 256;

// A full ledger takes only deletions, and must be served to get any.
bool write_restore_once(const EtcdClient& client, Roster roster) {
  const Roster written = client.head().roster;
  roster.version = written.version;
  return written.restore == roster.restore || (!client.status().alarmed && client.write_restore(roster));
}

}  // namespace

// What the watching thread shares with the loop, for one run of the member.
struct Frontend::Attachment {
  std::atomic<bool> ended = false;
  std::atomic<int> undelivered = 0;
};

Frontend::Frontend(wire::Address self, wire::Loop& loop, EtcdThreads& etcd)
    : self_(std::move(self)), loop_(loop), etcd_(etcd) {}

Frontend::~Frontend() { detach(); }

void Frontend::attach(std::optional<Roster> restored) {
  unwritten_restore_ = std::move(restored);
  attachment_ = std::make_shared<Attachment>();
  scope_.emplace();
  scope_->spawn(keep_confirming());
  scope_->spawn(keep_watching());
  scope_->spawn(keep_witnessing());
}

void Frontend::detach() {
  if (attachment_) attachment_->ended = true;
  scope_.reset();
  confirmed_at_.reset();
  current_at_.reset();
  history_ = ChangeLog({});
  damaged_ = has_voters_ = false;
}

bool Frontend::confirmed_within(Nanos time) const { return confirmed_at_ && loop_.now() - *confirmed_at_ < time; }

bool Frontend::in_quorum() const { return confirmed_within(kFresh); }

void Frontend::require_current() const {
  if (!current_at_ || loop_.now() - *current_at_ >= kFresh) throw Error("this peer's ledger member is not current");
}

wire::Task<> Frontend::keep_confirming() {
  for (;;) {
    Nanos pause = kConfirmEvery;
    try {
      // etcd syncs how far its log is committed only along with a later entry. Without one, a power cut would make
      // every member forget this one's promotion.
      if (!confirmed_at_) co_await etcd_.run(kFresh, std::mem_fn(&EtcdClient::write_nothing));
      if (unwritten_restore_) {
        auto write = [roster = *unwritten_restore_](const EtcdClient& client) {
          return write_restore_once(client, roster);
        };
        const bool written = co_await etcd_.run(kCallTimeout, std::move(write));
        if (written) unwritten_restore_.reset();
      }
      const std::uint64_t term = head_.term;
      const Nanos began = loop_.now();
      head_ = co_await etcd_.run(kConfirmTimeout, std::mem_fn(&EtcdClient::head));
      confirmed_at_ = loop_.now();
      if (loop_.now() - began < kFresh / 2) promptly_confirmed_at_ = loop_.now();
      pace_.add(loop_.now() - began);
      if (head_.term != term) {
        pace_.new_term();
        abandon_commits();
      }
      if (!has_voters_) has_voters_ = co_await count_voters();
      const bool current = co_await reach(has_voters_ ? head_.revision : 0);
      if (current && has_voters_) current_at_ = confirmed_at_;
    } catch (const Damaged&) {
      damaged_ = true;
    } catch (const std::exception& error) {
      spdlog::debug("ledger: the member is not in a quorum: {}", error.what());
      pause = kRetryAfter;
    }
    wake_readers();
    co_await wire::tick(loop_, pause);
  }
}

// A restored log may go on alone. It is then a quorum, for the others to rejoin, but keeps no write safe.
wire::Task<bool> Frontend::count_voters() {
  const Roster roster = unwritten_restore_.value_or(head_.roster);
  if (roster.restore == 0) co_return true;
  const std::vector<EtcdClient::Member> seats = co_await etcd_.run(kFresh, std::mem_fn(&EtcdClient::members));
  co_return std::cmp_greater_equal(std::ranges::count(seats, false, &EtcdClient::Member::learner),
                                   majority_of(roster.members.size()));
}

wire::Task<> Frontend::keep_watching() {
  for (bool loaded = false;; co_await wire::sleep(loop_, kRetryAfter)) {
    if (!in_quorum() || !has_voters_) continue;
    try {
      if (!loaded) {
        auto check = [self = self_](const EtcdClient& client) { audit(client, self); };
        co_await etcd_.stream(kScanSilence, std::move(check));
        Update snapshot = co_await etcd_.stream(kScanSilence, std::mem_fn(&EtcdClient::snapshot));
        history_.apply(std::move(snapshot));
        wake_readers();
        loaded = true;
      }
      co_await watch();
    } catch (const Damaged&) {
      damaged_ = true;
    } catch (const std::exception& error) {
      spdlog::debug("ledger: reading the member afresh: {}", error.what());
      loaded = false;
    }
  }
}

wire::Task<> Frontend::keep_witnessing() {
  for (;;) {
    co_await wire::sleep(loop_, kRetryAfter);
    if (!has_loaded() || !in_quorum() || damaged_) continue;
    auto write = [self = self_, witness = witness_of(history_)](const EtcdClient& client) {
      client.write_witness(self, witness);
    };
    try {
      co_await etcd_.run(kCallTimeout, std::move(write));
    } catch (const Error& error) {
      spdlog::debug("ledger: cannot write this member's witness: {}", error.what());
    }
    co_await wire::sleep(loop_, kWitnessEvery);
  }
}

// Ends after a silence, so a stalled watch is replaced by and by. Readers have turned to another member before that.
wire::Task<> Frontend::watch() {
  const auto deliver = [this, &loop = loop_, attachment = attachment_](Update update) {
    ++attachment->undelivered;
    loop.post([this, attachment, update = std::move(update)]() mutable {
      --attachment->undelivered;
      if (attachment->ended) return;
      history_.apply(std::move(update));
      wake_readers();
    });
    return !attachment->ended && attachment->undelivered < kMaxUndeliveredUpdates;
  };
  auto work = [deliver, revision = history_.revision()](const EtcdClient& client) { client.watch(revision, deliver); };
  return etcd_.stream(kWatchSilence, std::move(work));
}

// etcd drops what it had forwarded to a leader that is gone, and says nothing until its own time-out of 6 s.
void Frontend::abandon_commits() {
  for (const auto& [id, done] : std::exchange(commits_, {})) done.set(false);
}

void Frontend::wake_readers() {
  for (const wire::Promise<bool>& reader : std::exchange(readers_, {})) reader.set(true);
}

wire::Task<bool> Frontend::reach(Revision revision) {
  const Nanos deadline = loop_.now() + kReaderWait;
  while (history_.revision() < revision && loop_.now() < deadline) {
    const wire::Promise<bool> woken;
    readers_.push_back(woken);
    loop_.after(deadline - loop_.now(), [woken] { woken.set(false); });
    co_await woken;
  }
  co_return history_.revision() >= revision;
}

wire::Task<Revision> Frontend::read_revision() {
  const EtcdClient::Head head = co_await etcd_.run(kFresh, std::mem_fn(&EtcdClient::head));
  co_return head.revision;
}

wire::Task<Commit::Reply> Frontend::serve(Commit request) {
  const bool meant = request.ledger == 0 || request.ledger == head_.roster.ledger;
  Commit::Reply reply{.tried = meant && has_voters_ && confirmed_within(request.insist ? kWorthTrying : kFresh)};
  if (reply.tried) reply.revision = co_await queue_.commit(std::move(request.transaction));
  co_return reply;
}

wire::Task<CommitQueue::Outcomes> Frontend::commit(std::vector<Transaction> transactions) {
  CommitQueue::Outcomes outcomes(transactions.size());
  auto commit = [all = std::move(transactions)](const EtcdClient& client) { return client.commit_together(all); };
  const std::uint64_t id = next_commit_++;
  try {
    outcomes = co_await etcd_.run(kCallTimeout, std::move(commit), commits_[id]);
  } catch (const std::exception& error) {
    if (std::exchange(last_refusal_, error.what()) != error.what())
      spdlog::warn("ledger: a commit failed: {}", error.what());
  }
  commits_.erase(id);
  co_return outcomes;
}

wire::Task<ReadChanges::Reply> Frontend::serve(ReadChanges request) {
  if (history_.revision() <= request.after || !confirmed_at_) require_current();
  const bool has_news = co_await reach(request.after + 1);
  if (!has_news) require_current();
  ReadChanges::Reply reply{head_.roster.ledger};
  if (history_.revision() >= request.after) {
    reply.update = history_.changes(request.after);
    co_return reply;
  }
  const Revision revision = co_await read_revision();
  if (revision >= request.after) throw Error("this peer's ledger member is lagging");
  co_return reply;
}

wire::Task<ReadPage::Reply> Frontend::serve(ReadPage request) {
  require_current();
  if (request.first_key.empty()) {
    const Revision revision = co_await read_revision();
    const bool reached = co_await reach(revision);
    if (!reached) throw Error("this peer's ledger member is lagging");
  }
  co_return ReadPage::Reply{head_.roster.ledger, history_.page(request.first_key)};
}

wire::Task<Inspect::Reply> Frontend::serve(Inspect /*request*/) {
  for (const Nanos deadline = loop_.now() + kInspectTimeout; !inspection_.expired();) {
    if (loop_.now() >= deadline) throw Error("this peer's ledger member is still being inspected");
    co_await wire::sleep(loop_, kRetryAfter);
  }
  const auto under_way = std::make_shared<bool>();
  inspection_ = under_way;
  const std::shared_ptr<Attachment> attachment = attachment_;
  Inspect::Reply reply;
  auto inspect = [self = self_](const EtcdClient& client) {
    audit(client, self);
    client.scan([](const Write& /*sound*/) {});
    return client.status().program;
  };
  try {
    reply.program = co_await etcd_.stream(kScanSilence, std::move(inspect));
  } catch (const Damaged&) {
    reply.damaged = true;
    damaged_ |= attachment && !attachment->ended;
  }
  co_return reply;
}

}  // namespace holdup::ledger
