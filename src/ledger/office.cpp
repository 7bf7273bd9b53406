#include "ledger/office.hpp"

#include "ledger/member.hpp"

namespace holdup::ledger {
namespace {

constexpr Nanos kTimeout = kSecond;
constexpr Nanos kDefragmentTimeout = 30 * kSecond;

}  // namespace

Office::Office(std::function<Roster()> known, EtcdThreads& etcd, wire::Router& router)
    : known_(std::move(known)), etcd_(etcd) {
  router.on<ListMembers>([this](ListMembers) { return survey_with_version(); });
  router.on<RemoveMember>([this](RemoveMember request) { return remove(request.id); });
  router.on<AddLearner>([this](AddLearner request) { return add(std::move(request)); });
  router.on<PromoteLearner>([this](PromoteLearner request) {
    return change([request](const EtcdClient& client) { client.promote(request.id); });
  });
  router.on<WriteRoster>([this](WriteRoster request) {
    return change([request](const EtcdClient& client) {
      if (!client.write_roster(request.roster)) throw Error("the ledger's members have changed meanwhile");
    });
  });
}

// etcd lists members from its own memory, which the linearizable read before it has brought up to date.
wire::Task<ListMembers::Reply> Office::survey() {
  return etcd_.run(kTimeout, [known = known_().members](const EtcdClient& client) {
    ListMembers::Reply reply{client.head().roster};
    std::vector<wire::Address> seated;
    for (const EtcdClient::Member& member : client.members()) {
      reply.seats.push_back({member.id, seated.emplace_back(peer_at(member.url)), member.learner});
    }
    std::ranges::sort(seated);
    // Until one is replaced, the members are the founders, who all have seats unless one is rejoining.
    const bool all_seated = is_roster_size(seated.size()) && seated.size() >= known.size();
    if (reply.roster.members.empty()) reply.roster.members = all_seated ? seated : known;
    return reply;
  });
}

wire::Task<ListMembers::Reply> Office::survey_with_version() {
  ListMembers::Reply reply = co_await survey();
  reply.version = co_await etcd_.run(kTimeout, std::mem_fn(&EtcdClient::ledger_version));
  co_return reply;
}

wire::Task<Done> Office::remove(MemberId id) {
  return change([id](const EtcdClient& client) { client.remove(id); });
}

wire::Task<Done> Office::begin_restore(Roster surveyed, RestoreId restore) {
  surveyed.restore = restore;
  return change([surveyed](const EtcdClient& client) { client.write_restore(surveyed); });
}

wire::Task<AddLearner::Reply> Office::add(AddLearner request) {
  return etcd_.run(kTimeout, [url = member_url(request.peer)](const EtcdClient& client) {
    return AddLearner::Reply{client.add_learner(url)};
  });
}

wire::Task<Done> Office::change(std::function<void(const EtcdClient&)> work) {
  co_await etcd_.run(kTimeout, std::move(work));
  co_return Done{};
}

// The quota counts the file, which compaction never shrinks.
bool Office::needs_defragmenting(const EtcdClient::Status& status) {
  return status.file_bytes > kQuotaBytes / 2 && status.used_bytes < status.file_bytes / 2;
}

wire::Task<> Office::defragment() { return etcd_.run(kDefragmentTimeout, std::mem_fn(&EtcdClient::defragment)); }

wire::Task<> Office::lift_alarm(EtcdClient::Status status) {
  if (status.alarmed && status.file_bytes < kQuotaBytes / 4 * 3) {
    co_await etcd_.run(kTimeout, std::mem_fn(&EtcdClient::clear_alarms));
  }
}

}  // namespace holdup::ledger
