#include "ledger/etcd_client.hpp"

#include <fmt/format.h>
#include <httplib.h>
#include <simdjson.h>
#include <spdlog/spdlog.h>

#include "base/hash.hpp"
#include "ledger/change_log.hpp"
#include "ledger/etcd_fields.hpp"
#include "ledger/protobuf.hpp"

namespace holdup::ledger {
namespace {

constexpr char kDataPrefix = 'd';
constexpr const char* kDataEnd = "e";
constexpr char kWitnessPrefix = 'p';
constexpr char kListPrefix = 'q';  // of the last transactions' keys, one list for each place in a group
constexpr const char* kRosterKey = "r";
constexpr const char* kRosterEnd = "s";
constexpr int kPageKeys = 64, kPageKeysWithoutValues = 4096;
constexpr std::string_view kChecksumMark = "\xC1xxh3-64";  // its first byte begins no MessagePack value

class Skipped : public Error {
 public:
  using Error::Error;
};

using KeyList = std::vector<std::pair<std::uint64_t, bool>>;  // each one's hash, and whether it was put or deleted

Revision revision_of(ProtoReader reply) {
  const auto revision = static_cast<Revision>(reply[kHeader].number(HeaderField::revision));
  if (revision == 0) throw Error("etcd's reply has no revision");
  return revision;
}

// etcd checks its log, but not its database. So each value ends with a checksum, which older releases pass over.
std::string trailer(std::string_view key, std::string_view value) {
  return fmt::format("{}{:016x}", kChecksumMark, hash(value, hash(key)));
}

Write write_of(ProtoReader pair) {
  std::string key(pair[PairField::key].view());
  std::string value(pair[PairField::value].view());
  static const std::size_t kTrailerBytes = trailer("", "").size();
  const std::string_view whole = value;
  const std::size_t size = whole.size() - kTrailerBytes;
  if (whole.size() >= kTrailerBytes && whole.substr(size).starts_with(kChecksumMark)) {
    if (whole.substr(size) != trailer(key, whole.substr(0, size)))
      throw Damaged("a value in etcd's database does not match its checksum");
    value.resize(size);
  }
  return Write{std::move(key), std::move(value), static_cast<Revision>(pair.number(PairField::revision))};
}

Write without_prefix(Write write) {
  write.key.erase(0, 1);
  return write;
}

bool is_data(const Write& write) { return write.key.starts_with(kDataPrefix); }

KeyList keys_of(const std::vector<Write>& writes) {
  KeyList list;
  for (const Write& write : writes) list.emplace_back(hash(write.key), write.value.has_value());
  return list;
}

ProtoWriter condition(std::string_view key, Revision revision) {
  return ProtoWriter()
      .number(CompareField::target, kCompareModRevision)
      .bytes(CompareField::key, key)
      .number(CompareField::revision, revision);
}

ProtoWriter operation(std::string_view key, const std::optional<std::string>& value) {
  ProtoWriter request;
  request.bytes(PutField::key, key);
  if (value) request.bytes(PutField::value, *value + trailer(key, *value));
  return std::move(ProtoWriter().bytes(value ? OperationField::put : OperationField::erase, request));
}

ProtoWriter lone_write(std::string_view key, const std::optional<std::string>& value) {
  return ProtoWriter().bytes(TransactionField::on_success, operation(key, value));
}

// It also writes the list of its keys, if it is given a place for that.
ProtoWriter encode(const Transaction& transaction, std::optional<std::size_t> place) {
  ProtoWriter request;
  for (const auto& [key, revision] : transaction.conditions)
    request.bytes(TransactionField::conditions, condition(kDataPrefix + key, revision));
  for (const Write& write : transaction.writes)
    request.bytes(TransactionField::on_success, operation(kDataPrefix + write.key, write.value));
  if (place && !transaction.writes.empty()) {
    const std::string key = kListPrefix + (*place == 0 ? "" : std::to_string(*place));
    request.bytes(TransactionField::on_success, operation(key, pack(keys_of(transaction.writes))));
  }
  return request;
}

ProtoWriter naming(MemberId id) { return ProtoWriter().number(MemberField::id, id); }

// Of the events after `seen`. A reply's own revision may be ahead of its events, while the watch is catching up.
// Every revision changes a key that is watched, so none may be absent. Before 3.4.31 and 3.5.13, a watch that is
// compacted while its queue is full jumps to the present and says nothing. Before 3.4.25 and 3.5.8, it can repeat
// itself.
Update update_of(ProtoReader reply, Revision seen) {
  Update update;
  for (const ProtoReader event : reply.list(WatchReplyField::events)) {
    Write write = write_of(event[EventField::pair]);
    if (write.revision <= seen) continue;
    if (write.revision != update.revision && write.revision != std::max(seen, update.revision) + 1)
      throw Skipped(fmt::format("etcd's watch has skipped to revision {}", write.revision));
    update.revision = write.revision;
    if (event.number(EventField::is_deletion) != 0) write.value.reset();
    update.writes.push_back(std::move(write));
  }
  return update;
}

}  // namespace

std::string EtcdClient::call(const char* method, std::string_view request) const try {
  std::optional<std::string> reply;
  const auto keep = [&reply](std::string_view message) {
    reply = message;
    return true;
  };
  if (!channel_.call(std::string("/etcdserverpb.") + method, request, timeout_, keep) || !reply) {
    throw Error("etcd does not answer");
  }
  return std::move(*reply);
} catch (const Error& error) {
  if (std::string_view(error.what()).ends_with("has been compacted")) throw Compacted(error.what());
  throw;
}

EtcdClient::Head EtcdClient::head() const {
  const std::string bytes = call("KV/Range", ProtoWriter().bytes(RangeField::key, kRosterKey));
  const ProtoReader reply(bytes), header = reply[kHeader];
  Head head{revision_of(reply), {header.number(HeaderField::cluster)}, header.number(HeaderField::term)};
  for (const ProtoReader pair : reply.list(RangeReplyField::pairs)) {
    const Write write = write_of(pair);
    auto written = unpack<Roster>(*write.value);
    head.roster = {head.roster.ledger, write.revision, std::move(written.members), std::move(written.former),
                   written.restore};
  }
  return head;
}

std::optional<Revision> EtcdClient::transact(std::string_view request) const {
  const std::string bytes = call("KV/Txn", request);
  const ProtoReader reply(bytes);
  if (reply.number(TransactionReplyField::succeeded) == 0) return std::nullopt;
  return revision_of(reply);
}

std::optional<Revision> EtcdClient::commit(const Transaction& transaction) const {
  // A full ledger refuses any put, and only deletions can make room.
  const bool puts = std::ranges::any_of(transaction.writes, [](const Write& write) { return write.value.has_value(); });
  if (!puts && !transaction.writes.empty() && status().alarmed) return transact(encode(transaction, std::nullopt));
  return transact(encode(transaction, 0));
}

std::vector<std::optional<Revision>> EtcdClient::commit_together(std::span<const Transaction> transactions) const {
  if (transactions.size() == 1) return {commit(transactions.front())};
  ProtoWriter request;
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    request.bytes(TransactionField::on_success,
                  ProtoWriter().bytes(OperationField::transaction, encode(transactions[i], i)));
  }
  // This is never carried out. etcd's quota does not look inside nested transactions, and would let them pass.
  request.bytes(TransactionField::on_failure, operation(kRosterEnd, ""));
  const std::string bytes = call("KV/Txn", request);
  const ProtoReader reply(bytes);
  std::vector<std::optional<Revision>> revisions;
  for (const ProtoReader each : reply.list(TransactionReplyField::replies)) {
    const bool applied = each[OperationField::transaction].number(TransactionReplyField::succeeded) != 0;
    revisions.push_back(applied ? std::optional(revision_of(reply)) : std::nullopt);
  }
  if (revisions.size() != transactions.size()) throw Error("etcd did not answer for every transaction");
  return revisions;
}

void EtcdClient::write_nothing() const { transact(lone_write(kRosterEnd, std::nullopt)); }

bool EtcdClient::write_roster(const Roster& roster) const {
  const ProtoWriter unchanged = condition(kRosterKey, roster.version);
  return transact(lone_write(kRosterKey, pack(roster)).bytes(TransactionField::conditions, unchanged)).has_value();
}

bool EtcdClient::write_restore(const Roster& roster) const {
  return transact(encode({{}, {{kRestoredKey, pack(roster.restore)}}}, 0)
                      .bytes(TransactionField::conditions, condition(kRosterKey, roster.version))
                      .bytes(TransactionField::on_success, operation(kRosterKey, pack(roster))))
      .has_value();
}

void EtcdClient::write_witness(const wire::Address& member, const Witness& witness) const {
  transact(lone_write(kWitnessPrefix + member, pack(witness)));
}

std::optional<Witness> EtcdClient::read_witness(const wire::Address& member) const {
  const std::string reply = call("KV/Range", ProtoWriter().bytes(RangeField::key, kWitnessPrefix + member));
  const std::vector<ProtoReader> found = ProtoReader(reply).list(RangeReplyField::pairs);
  if (found.empty()) return std::nullopt;
  return unpack<Witness>(write_of(found.front()).value.value_or(""));
}

EtcdClient::Outline EtcdClient::outline(Revision revision) const {
  Outline outline;
  const auto note = [&outline](const Write& write) { outline.keys[hash(write.key.substr(1))] = write.revision; };
  outline.revision = scan(revision, true, note);
  return outline;
}

// A transaction of an earlier release has no list, and is taken as it is stored.
void EtcdClient::retrace(Outline& outline, Revision to) const {
  const auto follow = [&](Update update) {
    std::map<Revision, KeyList> stored, listed;
    for (const Write& write : update.writes) {
      KeyList& keys = stored[write.revision];
      if (is_data(write)) keys.emplace_back(hash(write.key.substr(1)), write.value.has_value());
      if (!write.key.starts_with(kListPrefix)) continue;
      std::ranges::copy(unpack<KeyList>(write.value.value_or("")), std::back_inserter(listed[write.revision]));
    }
    listed.merge(stored);
    for (const auto& [revision, keys] : listed) {
      if (outline.revision == to) break;
      outline.revision = revision;
      for (const auto& [key_hash, put] : keys) {
        outline.keys[key_hash] = revision;
        if (!put) outline.keys.erase(key_hash);
      }
    }
    return outline.revision < to;
  };
  try {
    if (outline.revision < to) watch_all(outline.revision, follow);
  } catch (const Skipped&) {
    // This throws Compacted if a compaction explains the gap.
    call("KV/Range", ProtoWriter().bytes(RangeField::key, kRosterKey).number(RangeField::revision, outline.revision));
    throw Damaged("a transaction is missing from etcd's database");
  }
  if (outline.revision < to) throw Error("etcd does not answer");
}

// etcd keeps only seconds of history, which a scan of a large ledger can outlast. So what was read is not read again.
Revision EtcdClient::scan(const std::function<void(Write)>& take) const {
  std::map<std::string, Revision> taken;
  const auto pass_on = [&](Write write) {
    taken[write.key] = write.revision;
    if (!write.value) taken.erase(write.key);
    take(without_prefix(std::move(write)));
  };
  for (;;) {
    try {
      return taken.empty() ? scan(0, false, pass_on) : scan_changes(taken, pass_on);
    } catch (const Compacted&) {
      spdlog::debug("ledger: a compaction overtook a scan after {} keys", taken.size());
    }
  }
}

Revision EtcdClient::scan_changes(std::map<std::string, Revision> known, const std::function<void(Write)>& take) const {
  std::vector<std::string> changed;
  const Revision revision = scan(0, true, [&](Write write) {
    const auto before = known.extract(write.key);
    if (!before || before.mapped() != write.revision) changed.push_back(std::move(write.key));
  });
  for (const auto& [deleted, written_at] : known) take({deleted, std::nullopt, revision});
  for (const std::string& key : changed) {
    const std::string reply =
        call("KV/Range", ProtoWriter().bytes(RangeField::key, key).number(RangeField::revision, revision));
    const std::vector<ProtoReader> found = ProtoReader(reply).list(RangeReplyField::pairs);
    if (found.empty()) throw Error("etcd did not send a key that it had listed");
    take(write_of(found.front()));
  }
  return revision;
}

// etcd visits every key of a range to count them, whatever the limit. So the small pages of a large ledger are read in
// sections, each of which ends where one large page of bare keys does.
Revision EtcdClient::scan(Revision revision, bool keys_only, const std::function<void(Write)>& take) const {
  std::string from(1, kDataPrefix), end = kDataEnd;
  const auto read_page = [&](bool without_values) {
    return call("KV/Range", ProtoWriter()
                                .bytes(RangeField::key, from)
                                .bytes(RangeField::end, end)
                                .number(RangeField::limit, without_values ? kPageKeysWithoutValues : kPageKeys)
                                .number(RangeField::revision, revision)
                                .number(RangeField::keys_only, without_values ? 1 : 0));
  };
  const auto key_after = [](ProtoReader pair) { return std::string(pair[PairField::key].view()) + '\0'; };
  std::optional<std::uint64_t> keys;  // the first page counts them all
  std::uint64_t taken = 0;
  for (;;) {
    const std::string bytes = read_page(keys_only);
    const ProtoReader reply(bytes);
    if (revision == 0) revision = revision_of(reply);
    if (!keys) keys = reply.number(RangeReplyField::count);
    const std::vector<ProtoReader> page = reply.list(RangeReplyField::pairs);
    for (const ProtoReader pair : page) take(write_of(pair));
    taken += page.size();
    const bool ends_range = reply.number(RangeReplyField::more) == 0;
    if (page.empty() || (ends_range && end == kDataEnd)) break;
    from = key_after(page.back());
    if (ends_range) end = kDataEnd;
    if (keys_only || end != kDataEnd || taken + kPageKeysWithoutValues >= *keys) continue;
    const std::string section = read_page(true);
    if (const auto listed = ProtoReader(section).list(RangeReplyField::pairs); !listed.empty())
      end = key_after(listed.back());
  }
  if (taken != *keys) throw Error(fmt::format("etcd sent {} of its {} keys", taken, *keys));
  return revision;
}

Update EtcdClient::snapshot() const {
  Contents contents;
  Update update{.snapshot = true};
  update.revision = scan([&contents](Write write) { overlay(contents, {std::move(write)}); });
  for (auto& [key, write] : contents) update.writes.push_back(std::move(write));
  return update;
}

void EtcdClient::watch(Revision revision, const std::function<bool(Update)>& deliver) const {
  watch_all(revision, [&deliver](Update update) {
    std::erase_if(update.writes, std::not_fn(is_data));
    for (Write& write : update.writes) write = without_prefix(std::move(write));
    return deliver(std::move(update));
  });
}

// Before 3.4.34 and 3.5.16, a watch that starts at the compacted revision leaves out its deletions, and says nothing.
// So this one starts at a revision that is not needed.
void EtcdClient::watch_all(Revision revision, const std::function<bool(Update)>& deliver) const {
  const ProtoWriter request = ProtoWriter().bytes(WatchField::create, ProtoWriter()
                                                                          .bytes(WatchField::key, {&kDataPrefix, 1})
                                                                          .bytes(WatchField::end, kRosterEnd)
                                                                          .number(WatchField::revision, revision));
  channel_.call("/etcdserverpb.Watch/Watch", request, timeout_, [&](std::string_view bytes) {
    const ProtoReader reply(bytes);
    if (reply.number(WatchReplyField::cancelled) != 0) throw Compacted("etcd cancelled the watch");
    Update update = update_of(reply, revision);
    revision = std::max(revision, update.revision);
    return update.revision == 0 || deliver(std::move(update));
  });
}

std::vector<EtcdClient::Member> EtcdClient::members() const {
  const std::string reply = call("Cluster/MemberList");
  std::vector<Member> members;
  for (const ProtoReader member : ProtoReader(reply).list(kMembersOfReply)) {
    members.push_back({member.number(MemberField::id), std::string(member[MemberField::urls].view()),
                       member.number(MemberField::is_learner) != 0});
  }
  return members;
}

MemberId EtcdClient::add_learner(const std::string& url) const {
  const std::string reply =
      call("Cluster/MemberAdd", ProtoWriter().bytes(AddMemberField::urls, url).number(AddMemberField::is_learner, 1));
  return ProtoReader(reply)[kMembersOfReply].number(MemberField::id);
}

void EtcdClient::promote(MemberId id) const { call("Cluster/MemberPromote", naming(id)); }

void EtcdClient::remove(MemberId id) const { call("Cluster/MemberRemove", naming(id)); }

void EtcdClient::move_leader(const std::string& to_url) const {
  const std::vector<Member> all = members();
  const auto heir = std::ranges::find(all, to_url, &Member::url);
  if (heir == all.end()) throw Error("etcd has no member at " + to_url);
  call("Maintenance/MoveLeader", naming(heir->id));
}

EtcdClient::Status EtcdClient::status() const {
  const std::string bytes = call("Maintenance/Status");
  const ProtoReader reply(bytes);
  const MemberId id = reply[kHeader].number(HeaderField::member);
  const auto is_full = [](ProtoReader error) { return error.view().find("NOSPACE") != std::string_view::npos; };
  return {.id = id,
          .leader = reply.number(StatusField::leader) == id,
          .learner = reply.number(StatusField::is_learner) != 0,
          .alarmed = std::ranges::any_of(reply.list(StatusField::errors), is_full),
          .file_bytes = reply.number(StatusField::file_bytes),
          .used_bytes = reply.number(StatusField::used_bytes),
          .program = EtcdVersion::parse(reply[StatusField::version].view())};
}

// No gRPC call tells this.
EtcdVersion EtcdClient::ledger_version() const {
  httplib::Client client(channel_.socket(), 80);
  client.set_address_family(AF_UNIX);
  client.set_connection_timeout(timeout_);
  client.set_read_timeout(timeout_);
  const httplib::Result reply = client.Get("/version", {{"Host", "localhost"}});
  simdjson::dom::parser parser;
  std::string_view version;
  if (!reply || parser.parse(reply->body)["etcdcluster"].get(version) != simdjson::SUCCESS) {
    throw Error("etcd does not give its version");
  }
  return EtcdVersion::parse(version);
}

void EtcdClient::defragment() const { call("Maintenance/Defragment"); }

void EtcdClient::clear_alarms() const {
  const std::string reply = call("Maintenance/Alarm");
  for (const ProtoReader alarm : ProtoReader(reply).list(AlarmReplyField::alarms)) {
    call("Maintenance/Alarm", ProtoWriter()
                                  .number(AlarmField::action, kDeactivateAlarm)
                                  .number(AlarmField::member, alarm.number(AlarmReplyField::member))
                                  .number(AlarmField::alarm, kNoSpaceAlarm));
  }
}

}  // namespace holdup::ledger
