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
constexpr std::size_t kFormerMembers = 4 * kMembers;

// Sends each call to a member that is working: this peer's own if it can, and else the last that answered.
class RoutingService final : public Service {
 public:
  RoutingService(const ServiceOptions& options, wire::Loop& loop, wire::Network& network, wire::Router& router)
      : self_(options.self),
        loop_(loop),
        network_(network),
        preferred_(loop.random() % kMembers),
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

  wire::Task<> replace_member(wire::Address leaving, wire::Address joining) override {
    const Roster known = supervisor_.roster();
    if (!known.has(leaving)) throw Error(leaving + " is not a member of the ledger");
    if (known.has(joining)) throw Error(joining + " is already a member of the ledger");
    const Probe probe{known};
    co_await check_heir(joining);

    WriteRoster change{{}, known};
    std::erase(change.roster.members, leaving);
    for (const wire::Address& member : change.roster.members) {
      const Probe reply = co_await ask(network_, member, probe, kAdminTimeout);
      if (!reply.standing.in_quorum) throw Error("the two members that stay must be voting, and " + member + " is not");
    }
    const wire::Address sponsor = change.roster.members.front();
    change.roster.members.push_back(joining);
    std::ranges::sort(change.roster.members);
    std::vector<wire::Address>& former = change.roster.former;
    std::erase(former, joining);
    former.push_back(leaving);
    if (former.size() > kFormerMembers) former.erase(former.begin());
    co_await ask(network_, sponsor, change, kAdminTimeout);

    for (const Nanos deadline = loop_.now() + kReplaceTimeout; loop_.now() < deadline;) {
      co_await wire::sleep(loop_, kPause);
      const Probe reply = co_await ask(network_, joining, probe, kAdminTimeout);
      if (reply.standing.in_quorum && supervisor_.roster().has(joining)) co_return;
    }
    throw Error(fmt::format("{} is now a member in place of {}, but is not voting yet", joining, leaving));
  }

  wire::Task<> give_up_member(wire::Address lost) override {
    const std::vector<wire::Address> members = supervisor_.roster().members;
    if (!supervisor_.roster().has(lost)) co_return;
    const GiveUp request{{}, lost};
    const Nanos deadline = loop_.now() + kGiveUpTimeout;
    for (bool told = false; loop_.now() < deadline; told = true) {
      const Gossip::Sighting sighting = co_await supervisor_.gossip().probe(members);
      if (sighting.in_quorum || supervisor_.frontend().in_quorum()) co_return;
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
    std::ranges::rotate(members, members.begin() + preferred_);
    std::ranges::stable_partition(members, [this](const wire::Address& member) { return member == self_; });
    return members;
  }

  void avoid(const wire::Address& member) {
    if (supervisor_.roster().members[preferred_] == member) preferred_ = (preferred_ + 1) % kMembers;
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
  std::size_t preferred_;  // a place on the roster
  Supervisor supervisor_;
};

}  // namespace

std::unique_ptr<Service> Service::start(ServiceOptions options, wire::Loop& loop, wire::Network& network,
                                        wire::Router& router) {
  std::vector<wire::Address>& founders = options.founders;
  founders.resize(std::min(founders.size(), kMembers));
  std::ranges::sort(founders);
  if (founders.size() < kMembers || std::ranges::adjacent_find(founders) != founders.end()) {
    throw Error("the ledger needs three different founders");
  }
  for (const wire::Address& founder : founders) wire::endpoint(founder, wire::Port::ledger_peers);
  options.directory = std::filesystem::absolute(options.directory);
  return std::make_unique<RoutingService>(options, loop, network, router);
}

}  // namespace holdup::ledger
