#pragma once

#include "ledger/ledger.hpp"
#include "sim/parts/network.hpp"

namespace holdup::sim {

// The ledger's contents, and its faults. It is linearizable and loses nothing; all else that the interface allows, it
// does.
class LedgerServer {
 public:
  // Its name in the Fabric, for cuts and delays.
  static inline const wire::Address kAddress = "ledger";

  ledger::Revision revision() const { return std::ssize(history_); }
  const std::map<std::string, ledger::Write>& contents() const { return contents_; }
  // Followers that are behind now will get a snapshot.
  void compact() { compacted_ = revision(); }
  // With none of its followers or faults.
  LedgerServer copy() const {
    LedgerServer copied;
    std::tie(copied.number, copied.contents_, copied.history_) = std::tie(number, contents_, history_);
    return copied;
  }
  // As its members do that find their files to be copies.
  void mark_restored() { apply({{}, {{ledger::kRestoredKey, ""}}}); }

  std::uint64_t number = 1;
  int outages = 0;               // it answers only while this is 0
  std::uint64_t doubt_odds = 0;  // one commit in so many has an unknown outcome, and may be applied seconds later
  std::uint64_t gap_odds = 0;    // one update in so many finds that its watch has skipped revisions
  Nanos commit_time = 0;         // beyond the usual
  std::multiset<wire::Address> lagging;                             // followers that hear that there is no news
  std::function<Nanos(const ledger::Transaction&)> holds_up;        // for so long, if at all, and leaves it in doubt
  std::function<void(const std::vector<ledger::Write>&)> observer;  // sees each change

 private:
  friend class Ledger;
  std::optional<ledger::Revision> apply(const ledger::Transaction& transaction);

  std::map<std::string, ledger::Write> contents_;
  std::vector<std::vector<ledger::Write>> history_{1};  // revision 1 is the empty ledger
  ledger::Revision compacted_ = 1;
  std::vector<World::Callback> watchers_;
};

// One process's way to the ledger.
class Ledger final : public ledger::Ledger {
 public:
  Ledger(World& world, LedgerServer& server, Fabric& fabric, Loop& loop, wire::Address address);

  wire::Task<std::optional<ledger::Revision>> commit(ledger::Transaction transaction) override;
  wire::Task<std::optional<ledger::Update>> follow(ledger::Revision revision) override;
  std::uint64_t home() const override { return server_.number; }

 private:
  bool reachable() const;
  Nanos draw_delay();
  ledger::Update news_after(ledger::Revision revision);

  World& world_;
  LedgerServer& server_;
  Fabric& fabric_;
  Loop& loop_;
  wire::Address address_;
  std::shared_ptr<Loop*> alive_;
};

}  // namespace holdup::sim
