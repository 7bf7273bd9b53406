#include "ledger/service.hpp"

#include <fmt/format.h>

#include "ledger/recovery.hpp"
#include "ledger/supervisor.hpp"
#include "wire/address.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kCommitTimeout = kSecond;
constexpr Nanos kReadTimeout = 600 * kMillisecond;
constexpr Nanos kPageTimeout = 2 * kSecond;
constexpr Nanos kAdminTimeout = 2 * kSecond;
constexpr Nanos kReplaceTimeout = 20 * kSecond;
constexpr Nanos kGiveUpTimeout = 4 * kSecond;
constexpr Nanos kPause = 50 * kMillisecond;
constexpr std::size_t kFormerMembers = 12;

// It keeps the version that it is a change of.
Roster changed(Roster roster, const std::vector<wire::Address>& leaving, const std::vector<wire::Address>& joining) {
  for (const wire::Address& peer : leaving) {
    if (!roster.has(peer)) throw Error(peer + " is not a member of the ledger");
  }
  for (const wire::Address& peer : joining) {
    if (roster.has(peer)) throw Error(peer + " is already a member of the ledger");
    roster.members.push_back(peer);
    std::erase(roster.former, peer);
  }
  for (const wire::Address& peer : leaving) {
    std::erase(roster.members, peer);
    roster.former.push_back(peer);
    if (roster.former.size() > kFormerMembers) roster.former.erase(roster.former.begin());
  }
  if (!is_roster_size(roster.members.size())) throw Error("the ledger must have three members or five");
  std::ranges::sort(roster.members);
  return roster;
}

// Sends each call to a member that is working: this peer's own if it can, and else the last that answered.
class RoutingService final : public Service {
 public:
  RoutingService(const ServiceOptions& options, wire::Loop& loop, wire::Network& network, wire::Router& router)
      : self_(options.self),
        loop_(loop),
        network_(network),
        preferred_(loop.random() % (kLeastMembers * kMostMembers)),
        supervisor_(options, loop, network, router) {
    route<Commit>(router);
    route<ReadChanges>(router);
    route<ReadPage>(router);
    route<Inspect>(router);
  }

  ServiceStatus status() const override { return supervisor_.status(); }
  LedgerId home() const override { return supervisor_.home(); }

  // A transaction that may have reached etcd is never sent again.
  wire::Task<std::optional<Revision>> commit(Transaction transaction) override {
    // The other members of a second cluster may not have heard of the first yet.
    if (!supervisor_.gossip().elder().empty()) {
      co_await wire::sleep(loop_, kPause);
      co_return std::nullopt;
    }
    Commit request{.transaction = std::move(transaction), .ledger = home()};
    const Nanos deadline = loop_.now() + kCommitTimeout;
    for (const bool insist : {false, true}) {
      request.insist = insist;
      for (const wire::Address& member : candidates()) {
        if (loop_.now() >= deadline) co_return std::nullopt;
        try {
          const Commit::Reply reply = co_await send(member, request, kCommitTimeout);
          if (reply.tried) co_return reply.revision;
        } catch (const Error&) {
          avoid(member);
          co_return std::nullopt;
        }
      }
    }
    co_await wire::sleep(loop_, kPause);
    co_return std::nullopt;
  }

  wire::Task<std::optional<Update>> follow(Revision revision) override {
    const Nanos last_start = loop_.now() + kReadTimeout + kPause;
    for (const wire::Address& member : candidates()) {
      if (loop_.now() > last_start) break;
      try {
        co_return co_await follow_at(member, revision);
      } catch (const std::exception&) {
        avoid(member);
      }
    }
    co_await wire::sleep(loop_, kPause);
    co_return std::nullopt;
  }

  void set_peers(std::vector<wire::Address> peers) override { supervisor_.gossip().set_peers(std::move(peers)); }
  void set_starved(std::set<wire::Address> peers) override { supervisor_.set_starved(std::move(peers)); }
  void stand_down() override { supervisor_.stand_down(); }

  wire::Task<> check_heir(wire::Address peer) override {
    const std::vector<wire::Address> members = supervisor_.roster().members;
    const Gossip::Sighting sighting = co_await supervisor_.gossip().probe(members);
    const ListMembers question;
    const wire::Address sponsor = sighting.in_quorum.value_or(self_);
    const ListMembers::Reply listed = co_await ask(network_, sponsor, question, kAdminTimeout);
    const CheckRunnable check{{}, listed.version};
    co_await ask(network_, peer, check, kAdminTimeout);
  }

  wire::Task<> change_members(std::vector<wire::Address> leaving, std::vector<wire::Address> joining) override {
    const Roster known = supervisor_.roster();
    const WriteRoster change{{}, changed(known, leaving, joining)};
    for (const wire::Address& peer : joining) co_await check_heir(peer);

    const Probe probe{known};
    std::vector<wire::Address> voting, idle;
    for (const wire::Address& member : known.members) {
      if (!change.roster.has(member)) continue;
      const auto pending = wire::call(network_, member, probe, kAdminTimeout);
      const auto reply = co_await pending;
      (reply && reply->standing.in_quorum ? voting : idle).push_back(member);
    }
    const std::size_t needed = majority_of(std::max(known.members.size(), change.roster.members.size()));
    if (voting.size() < needed) {
      throw Error(fmt::format("{} members that stay must be voting, and {} {} not", needed == 2 ? "the two" : "three",
                              fmt::join(idle, " and "), idle.size() == 1 ? "is" : "are"));
    }
    co_await ask(network_, voting.front(), change, kAdminTimeout);

    for (const Nanos deadline = loop_.now() + kReplaceTimeout; loop_.now() < deadline;) {
      co_await wire::sleep(loop_, kPause);
      if (joining.empty() && supervisor_.roster().rank() > known.rank()) co_return;
      if (joining.empty()) continue;
      const Probe news{supervisor_.roster()};
      const Probe reply = co_await ask(network_, joining.back(), news, kAdminTimeout);
      if (reply.standing.in_quorum) joining.pop_back();
    }
    throw Error(fmt::format("the ledger's members are now {}, but not all of them are voting yet",
                            fmt::join(change.roster.members, ", ")));
  }

  wire::Task<> give_up_member(wire::Address lost) override {
    const std::vector<wire::Address> members = supervisor_.roster().members;
    if (!supervisor_.roster().has(lost)) co_return;
    const GiveUp request{{}, lost};
    const Nanos deadline = loop_.now() + kGiveUpTimeout;
    for (bool told = false; loop_.now() < deadline; told = true) {
      const Gossip::Sighting sighting = co_await supervisor_.gossip().probe(members);
      // A member that goes on alone serves nobody until enough others have rejoined.
      const std::size_t voting = sighting.voters_in_quorum + (supervisor_.frontend().in_quorum() ? 1 : 0);
      if (voting >= (told ? majority_of(members.size()) : 1)) co_return;
      if (!told) {
        for (const wire::Address& member : members) wire::call(network_, member, request, kAdminTimeout);
      }
      co_await wire::sleep(loop_, kPause);
    }
    throw Error(fmt::format(
        "the ledger may now do without {}, but is not back yet (this peer says \"{}\"). Repeat this command once it is",
        lost, status().state));
  }

 private:
  template <class Request>
  void route(wire::Router& router) {
    router.on<Request>([this](Request request) { return supervisor_.frontend().serve(std::move(request)); });
  }

  template <class Request>
  wire::Task<typename Request::Reply> send(const wire::Address& member, Request request, Nanos timeout) {
    if (member == self_) return supervisor_.frontend().serve(std::move(request));
    return ask(network_, member, std::move(request), timeout);
  }

  std::vector<wire::Address> candidates() const {
    std::vector<wire::Address> members = supervisor_.roster().members;
    std::ranges::rotate(members, members.begin() + static_cast<std::ptrdiff_t>(preferred_ % members.size()));
    std::ranges::stable_partition(members, [this](const wire::Address& member) { return member == self_; });
    return members;
  }

  void avoid(const wire::Address& member) {
    const std::vector<wire::Address>& members = supervisor_.roster().members;
    if (members[preferred_ % members.size()] == member) ++preferred_;
  }

  wire::Task<Update> follow_at(wire::Address member, Revision revision) {
    if (revision != 0) {
      const ReadChanges request{{}, revision};
      ReadChanges::Reply reply = co_await send(member, request, kReadTimeout);
      co_await supervisor_.settle(reply.ledger, member);
      if (reply.update) co_return std::move(*reply.update);
    }
    co_return co_await snapshot_at(member);
  }

  // Pages come from different revisions, so the member need keep nothing for a reader. Applying every change since the
  // first page, at least up to the last, makes them one.
  wire::Task<Update> snapshot_at(wire::Address member) {
    Update snapshot{.snapshot = true};
    Contents contents;
    ReadPage::Reply last;
    for (ReadPage request; snapshot.revision == 0 || last.page.more;) {
      last = co_await send(member, request, snapshot.revision == 0 ? kCommitTimeout : kPageTimeout);
      co_await supervisor_.settle(last.ledger, member);
      if (snapshot.revision == 0) snapshot.revision = last.page.revision;
      if (last.page.more) request.first_key = last.page.writes.back().key + '\0';
      overlay(contents, std::move(last.page.writes));
    }
    while (snapshot.revision < last.page.revision) {
      const ReadChanges request{{}, snapshot.revision};
      ReadChanges::Reply reply = co_await send(member, request, kPageTimeout);
      if (!reply.update) throw Error("the ledger changed faster than it could be read");
      snapshot.revision = reply.update->revision;
      overlay(contents, std::move(reply.update->writes));
    }
    for (auto& [key, write] : contents) snapshot.writes.push_back(std::move(write));
    co_return snapshot;
  }

  wire::Address self_;
  wire::Loop& loop_;
  wire::Network& network_;
  std::size_t preferred_;  // a place on the roster, counted round and round
  Supervisor supervisor_;
};

}  // namespace

std::unique_ptr<Service> Service::start(ServiceOptions options, wire::Loop& loop, wire::Network& network,
                                        wire::Router& router) {
  std::vector<wire::Address>& founders = options.founders;
  founders.resize(std::min(founders.size(), options.founding_members));
  std::ranges::sort(founders);
  if (!is_roster_size(founders.size()) || std::ranges::adjacent_find(founders) != founders.end()) {
    throw Error(fmt::format("the ledger needs {} different founders",
                            options.founding_members == kLeastMembers ? "three" : "five"));
  }
  for (const wire::Address& founder : founders) wire::endpoint(founder, wire::Port::ledger_peers);
  options.directory = std::filesystem::absolute(options.directory);
  return std::make_unique<RoutingService>(options, loop, network, router);
}

}  // namespace holdup::ledger
