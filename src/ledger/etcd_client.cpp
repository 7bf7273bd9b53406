#include "ledger/etcd_client.hpp"

#include <httplib.h>
#include <openssl/evp.h>

#include <nlohmann/json.hpp>

namespace holdup::ledger {
namespace {

using Json = nlohmann::json;

constexpr char kDataPrefix = 'd';
constexpr const char* kDataEnd = "e";
constexpr const char* kRosterKey = "r";
constexpr const char* kRosterEnd = "s";
constexpr int kPageKeys = 64;

std::string encode(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

// The gateway leaves out a field that is empty or zero, and spells bytes in base64 and numbers as strings.
std::string bytes_of(const Json& object, const char* field) {
  if (!object.contains(field)) return {};
  const auto& text = object[field].get_ref<const std::string&>();
  std::string bytes(text.size() / 4 * 3, '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  if (size < 0) throw Error("etcd sent malformed base64");
  bytes.resize(size - static_cast<int>(text.ends_with("=")) - static_cast<int>(text.ends_with("==")));
  return bytes;
}

std::uint64_t number_of(const Json& object, const char* field) { return std::stoull(object.value(field, "0")); }

const Json& list_of(const Json& object, const char* field) {
  static const Json none = Json::array();
  return object.contains(field) ? object[field] : none;
}

Revision revision_of(const Json& reply) { return number_of(reply.at("header"), "revision"); }

Write write_of(const Json& pair) {
  return {bytes_of(pair, "key").substr(1), bytes_of(pair, "value"), Revision(number_of(pair, "mod_revision"))};
}

Json condition(std::string_view key, Revision revision) {
  return {{"key", encode(key)}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", std::to_string(revision)}};
}

Json operation(std::string_view key, const std::optional<std::string>& value) {
  Json result;
  result[value ? "request_put" : "request_delete_range"]["key"] = encode(key);
  if (value) result["request_put"]["value"] = encode(*value);
  return result;
}

// A reply's own revision may be ahead of its events, while the watch is catching up.
Update update_of(const Json& events) {
  Update update;
  for (const Json& event : events) {
    Write write = write_of(event.at("kv"));
    update.revision = write.revision;
    if (event.value("type", "PUT") == "DELETE") write.value.reset();
    if (bytes_of(event.at("kv"), "key").starts_with(kDataPrefix)) update.writes.push_back(std::move(write));
  }
  return update;
}

}  // namespace

// One connection. Making it costs little beside the call, and one that timed out is never used again.
struct EtcdClient::Gateway {
  httplib::Client client;

  explicit Gateway(const EtcdClient& owner) : client(owner.socket_, 80) {
    client.set_address_family(AF_UNIX);
    client.set_connection_timeout(owner.timeout_);
    client.set_read_timeout(owner.timeout_);
    client.set_write_timeout(owner.timeout_);
  }

  static httplib::Request request(const std::string& method, const Json& body) {
    httplib::Request request;
    request.method = "POST";
    request.path = "/v3/" + method;
    request.headers = {{"Host", "localhost"}, {"Content-Type", "application/json"}};
    request.body = body.dump();
    return request;
  }

  // A refusal ends with HTTP trailers, which httplib takes for a broken connection. So the body alone is judged.
  Json call(const std::string& method, const Json& body = Json::object()) {
    httplib::Request sent = request(method, body);
    std::string text;
    sent.content_receiver = [&text](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
      text.append(data, size);
      return true;
    };
    client.send(sent);
    Json reply = Json::parse(text, nullptr, false);
    if (!reply.is_object()) throw Error("etcd does not answer");
    if (reply.contains("error")) throw Error(reply.value("message", text));
    return reply;
  }

  std::optional<Revision> transact(Json conditions, Json operations) {
    Json body;
    body["compare"] = std::move(conditions);
    body["success"] = std::move(operations);
    const Json reply = call("kv/txn", body);
    if (!reply.value("succeeded", false)) return std::nullopt;
    return revision_of(reply);
  }
};

EtcdClient::Head EtcdClient::head() const {
  const Json reply = Gateway(*this).call("kv/range", {{"key", encode(kRosterKey)}});
  Head head{revision_of(reply), {number_of(reply.at("header"), "cluster_id")}};
  head.term = number_of(reply.at("header"), "raft_term");
  for (const Json& pair : list_of(reply, "kvs")) {
    const Write write = write_of(pair);
    head.roster.version = write.revision;
    head.roster.members = unpack<Roster>(*write.value).members;
  }
  return head;
}

std::optional<Revision> EtcdClient::commit(const Transaction& transaction) const {
  Json conditions = Json::array();
  Json operations = Json::array();
  for (const auto& [key, revision] : transaction.conditions) conditions += condition(kDataPrefix + key, revision);
  for (const Write& write : transaction.writes) operations += operation(kDataPrefix + write.key, write.value);
  return Gateway(*this).transact(std::move(conditions), std::move(operations));
}

void EtcdClient::write_nothing() const {
  Gateway(*this).transact(Json::array(), Json::array({operation(kRosterEnd, std::nullopt)}));
}

bool EtcdClient::write_roster(const Roster& roster) const {
  return Gateway(*this)
      .transact(Json::array({condition(kRosterKey, roster.version)}),
                Json::array({operation(kRosterKey, pack(roster))}))
      .has_value();
}

Update EtcdClient::snapshot() const {
  Update update{.snapshot = true};
  for (std::string from(1, kDataPrefix);; from = kDataPrefix + update.writes.back().key + '\0') {
    const Json reply = Gateway(*this).call("kv/range", {{"key", encode(from)},
                                                        {"range_end", encode(kDataEnd)},
                                                        {"limit", kPageKeys},
                                                        {"revision", std::to_string(update.revision)}});
    if (update.revision == 0) update.revision = revision_of(reply);
    for (const Json& pair : list_of(reply, "kvs")) update.writes.push_back(write_of(pair));
    if (!reply.value("more", false)) return update;
  }
}

void EtcdClient::watch(Revision revision, const std::function<bool(Update)>& deliver) const {
  const Json create = {{"key", encode({&kDataPrefix, 1})},
                       {"range_end", encode(kRosterEnd)},
                       {"start_revision", std::to_string(revision + 1)}};
  httplib::Request request = Gateway::request("watch", {{"create_request", create}});
  std::string line;
  bool cancelled = false;
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    std::string_view rest(data, size);
    for (std::size_t end = 0; (end = rest.find('\n')) != std::string_view::npos; rest.remove_prefix(end + 1)) {
      line += rest.substr(0, end);
      const Json reply = Json::parse(std::exchange(line, {}), nullptr, false);
      cancelled = !reply.contains("result") || reply["result"].value("canceled", false);
      if (cancelled) return false;
      if (reply["result"].contains("events") && !deliver(update_of(reply["result"]["events"]))) return false;
    }
    line += rest;
    return true;
  };
  Gateway(*this).client.send(request);
  if (cancelled) throw Error("etcd cancelled the watch");
}

std::vector<EtcdClient::Member> EtcdClient::members() const {
  const Json reply = Gateway(*this).call("cluster/member/list");
  std::vector<Member> members;
  for (const Json& member : list_of(reply, "members")) {
    members.push_back({number_of(member, "ID"), member.at("peerURLs").at(0), member.value("isLearner", false)});
  }
  return members;
}

MemberId EtcdClient::add_learner(const std::string& url) const {
  const Json reply = Gateway(*this).call("cluster/member/add", {{"peerURLs", Json::array({url})}, {"isLearner", true}});
  return number_of(reply.at("member"), "ID");
}

void EtcdClient::promote(MemberId id) const {
  Gateway(*this).call("cluster/member/promote", {{"ID", std::to_string(id)}});
}

void EtcdClient::remove(MemberId id) const {
  Gateway(*this).call("cluster/member/remove", {{"ID", std::to_string(id)}});
}

void EtcdClient::move_leader(MemberId to) const {
  Gateway(*this).call("maintenance/transfer-leadership", {{"targetID", std::to_string(to)}});
}

EtcdClient::Status EtcdClient::status() const {
  const Json reply = Gateway(*this).call("maintenance/status");
  const MemberId id = number_of(reply.at("header"), "member_id");
  return {.id = id,
          .leader = number_of(reply, "leader") == id,
          .learner = reply.value("isLearner", false),
          .alarmed = list_of(reply, "errors").dump().find("NOSPACE") != std::string::npos,
          .file_bytes = number_of(reply, "dbSize"),
          .used_bytes = number_of(reply, "dbSizeInUse")};
}

void EtcdClient::defragment() const { Gateway(*this).call("maintenance/defragment"); }

void EtcdClient::clear_alarms() const {
  const Json reply = Gateway(*this).call("maintenance/alarm", {{"action", "GET"}});
  for (Json alarm : list_of(reply, "alarms")) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.value("alarm", "") == "NOSPACE") Gateway(*this).call("maintenance/alarm", alarm);
  }
}

}  // namespace holdup::ledger
