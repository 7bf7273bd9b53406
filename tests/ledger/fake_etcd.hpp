#pragma once

#include <algorithm>

#include "ledger/etcd_fields.hpp"
#include "ledger/grpc_channel.hpp"
#include "ledger/protobuf.hpp"

namespace holdup::ledger::test {

// Stands in for etcd. `answer` gives the messages of a reply, or none for silence. It is called on several threads.
class FakeEtcd : public GrpcChannel {
 public:
  using Messages = std::vector<std::string>;
  using Answer = std::function<Messages(const std::string& method, ProtoReader request)>;

  explicit FakeEtcd(Answer answer) : GrpcChannel(""), answer_(std::move(answer)) {}

  static ProtoWriter header() { return ProtoWriter().bytes(kHeader, ProtoWriter().number(HeaderField::revision, 9)); }
  // One key, of `count` from it on.
  static std::string page(const std::string& key, int count, const std::string& value = "") {
    return std::string(
        header()
            .bytes(RangeReplyField::pairs, ProtoWriter().bytes(PairField::key, key).bytes(PairField::value, value))
            .number(RangeReplyField::more, count > 1 ? 1 : 0)
            .number(RangeReplyField::count, count));
  }

  bool call(const std::string& method, std::string_view request, std::chrono::nanoseconds /*silence*/,
            const Receive& receive) override {
    const Messages messages = answer_(method, ProtoReader(request));
    return !messages.empty() && std::ranges::all_of(messages, receive);
  }

 private:
  Answer answer_;
};

}  // namespace holdup::ledger::test
