#include <gmock/gmock.h>
#include <poll.h>

#include <atomic>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "wire/forwarder.hpp"
#include "wire/frame.hpp"
#include "wire/harness.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::wire::test {
namespace {

using testing::HasSubstr;

const Frame kPing{kPeerRequest, "ping", {}};

Frame bulk(std::uint8_t type, const Blob& blob) { return {type, "", {blob}}; }

// Holds requests with blobs unanswered, and echoes the rest.
struct Hoarder {
  std::vector<Network::Respond> held;
  void operator()(Role caller, Frame request, Network::Respond respond) {
    if (request.blobs.empty() || request.type == kPeerRequest) return echo(caller, std::move(request), respond);
    held.push_back(std::move(respond));
  }
};

TEST(Network, CarriesHeadsAndBlobsOfAllSizesSideBySide) {
  Process server(echo);
  Process client;
  std::vector<std::pair<Frame, std::future<Frame>>> calls;
  for (std::size_t i = 0; i < 150; ++i) {
    Frame request{kPeerRequest, std::string(i * i, 'h'), {}};
    for (std::size_t b = 0; b < i; ++b) request.blobs.emplace_back(std::string(b % 7 * i * 5, static_cast<char>(b)));
    calls.emplace_back(request, client.start(server.address, request));
  }
  for (auto& [request, future] : calls) {
    const Frame reply = future.get();
    ASSERT_EQ(reply.head, request.head);
    ASSERT_TRUE(std::ranges::equal(reply.blobs, request.blobs, {}, &Blob::view, &Blob::view));
  }
}

TEST(Network, ReachesAHostByName) {
  Process server(echo, std::nullopt, "localhost:" + std::to_string(endpoint(free_address()).port));
  EXPECT_EQ(Process().call(server.address, kPing).head, "ping");
}

TEST(Network, UnderAnotherNameAPeerOnlyLeadsASourceToTheCluster) {
  Process server(echo);
  Process client;
  const Address alias = "localhost:" + std::to_string(endpoint(server.address).port);
  for (const std::uint8_t type : {Hello::kType, Locate::kType, ClaimName::kType})
    EXPECT_EQ(client.call(alias, {type, "where", {}}).head, "where");
  for (const std::uint8_t type : {kSourceRequest, kPeerRequest}) {
    EXPECT_THAT(client.call(alias, {type, "", {}}).head, HasSubstr("the address of this peer is " + server.address));
  }
}

TEST(Network, DialsAgainAfterReachingAnotherPeer) {
  const Address wanted = free_address();
  const Process other(echo, std::nullopt, "localhost:" + std::to_string(endpoint(free_address()).port));
  Process client;
  Forwarder name(wanted, other.address);
  EXPECT_THAT(client.call(wanted, kPing).head, HasSubstr("leads to another peer"));
  name.stop_listening();  // its connections last
  const Process right(echo, std::nullopt, wanted);
  EXPECT_EQ(client.call(wanted, kPing).head, "ping");
}

TEST(Network, RefusesAnotherReleaseAndSaysWhatToDo) {
  std::atomic<int> handled = 0;
  const Process server([&](Role, const Frame&, const Network::Respond&) { ++handled; });
  const std::string greeting = encode_prefix(kGreetingId, {kGreetingType, "", {Blob(server.address)}}) + server.address;
  EXPECT_THAT(RawSocket().exchange(server.address, greeting + encode_prefix(1, kPing)), HasSubstr("library or jar"));
  EXPECT_EQ(handled, 0);

  const RawSocket earlier;
  Process client;
  auto reply = client.start(earlier.listen(), kPing);
  const Descriptor connection = earlier.accept();
  const std::string answer = encode_prefix(kGreetingId, {kGreetingType, "", {}});
  ASSERT_EQ(send(connection.number(), answer.data(), answer.size(), MSG_NOSIGNAL), answer.size());
  EXPECT_THAT(reply.get().head, HasSubstr("upgrade all peers together"));
}

TEST(Network, CallsItselfWithoutCopying) {
  Process self(echo);
  const Blob blob(std::string(100, 'x'));
  EXPECT_EQ(self.call(self.address, bulk(kPeerRequest, blob)).blobs.at(0).view().data(), blob.view().data());
}

TEST(Network, FailsWhileAPeerIsDownAndReconnectsAfter) {
  const Address address = free_address();
  Process client;
  for (int life = 0; life < 2; ++life) {
    EXPECT_EQ(client.call(address, kPing).type, kFailureType);
    const Process server(echo, std::nullopt, address);
    EXPECT_EQ(client.call(address, kPing).head, "ping");
  }
  EXPECT_THAT(client.call("nonsense", kPing).head, HasSubstr("HOST:PORT"));
}

TEST(Network, OneTimeOutLeavesOtherCallsAlone) {
  Hoarder hoarder;
  Process server(std::ref(hoarder));
  Process client;
  auto patient = client.start(server.address, bulk(kSourceRequest, Blob("a")));
  ASSERT_EQ(client.call(server.address, kPing).head, "ping");
  EXPECT_THAT(client.call(server.address, bulk(kSourceRequest, Blob("b")), kMillisecond).head, HasSubstr("in time"));
  while (server.on_loop([&](Runtime&) { return hoarder.held.empty(); })) std::this_thread::yield();
  server.on_loop([&](Runtime&) {
    hoarder.held.at(0)(kPing);
    hoarder.held.clear();
  });
  EXPECT_EQ(patient.get().head, "ping");
}

TEST(Network, APausedPeerHoldsNoMemoryAndIsDropped) {
  const RawSocket paused;
  const Address address = paused.listen();
  Process client;
  auto patient = client.start(address, kPing);
  const auto bytes = std::make_shared<std::string>(kMaxFrameBytes / 2, 'x');
  std::vector<std::future<Frame>> calls(10);
  for (auto& call : calls) call = client.start(address, bulk(kPeerRequest, Blob(bytes, *bytes)), kSecond);
  EXPECT_THAT(calls.back().get().head, HasSubstr("too many requests"));
  EXPECT_THAT(client.call(address, kPing, 1500 * kMillisecond).head, HasSubstr("in time"));
  EXPECT_EQ(bytes.use_count(), 1);
  client.call(address, kPing, kSecond);
  EXPECT_THAT(patient.get().head, HasSubstr("stopped answering"));
}

// As when thousands start at once. If each gave up and queued again, the peer would never finish a handshake.
TEST(Network, ACallerOutwaitsAPeersQueueOfHandshakes) {
  const RawSocket busy;
  const Address address = busy.listen();
  Process source;
  const std::jthread calling([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) source.call(address, {kSourceRequest}, 50 * kMillisecond);
  });
  const auto is_still_there_in_its_turn = [&] {
    const Descriptor caller = busy.accept();
    pollfd hang_up{caller.number(), POLLRDHUP};
    return poll(&hang_up, 1, 2500) == 0;
  };
  EXPECT_TRUE(is_still_there_in_its_turn() || is_still_there_in_its_turn() || is_still_there_in_its_turn());
}

TEST(Network, TheLedgerDoesNotQueueBehindBulkData) {
  const RawSocket paused;
  const Address address = paused.listen();
  Process client;
  const Blob blob(std::string(kMaxFrameBytes / 2, 'x'));
  std::vector<std::future<Frame>> calls(10);
  for (auto& call : calls) call = client.start(address, bulk(kPeerRequest, blob));
  EXPECT_THAT(calls.back().get().head, HasSubstr("too many requests"));
  const Frame commit{kLastLedgerType, std::string(kMiB, 'r'), {}};
  EXPECT_THAT(client.call(address, commit, 100 * kMillisecond).head, HasSubstr("in time"));
}

TEST(Network, AFloodOfSegmentsIsRefusedAndStarvesNobody) {
  Hoarder hoarder;
  Process server(std::ref(hoarder));
  const Blob blob(std::string(8 * kMiB, 'x'));
  std::array<Process, 4> sources;
  for (Process& source : sources) {
    // A refusal overtakes the echo of a bulky frame sent after it.
    std::future<Frame> put;
    do {
      put = source.start(server.address, bulk(kSourceRequest, blob));
      source.call(server.address, bulk(kPeerRequest, Blob("marker")));
    } while (put.wait_for(std::chrono::seconds(0)) != std::future_status::ready);
    EXPECT_THAT(put.get().head, HasSubstr("busy"));
    EXPECT_EQ(source.call(server.address, {kSourceRequest, "small", {}}).head, "small");
  }
  EXPECT_EQ(Process().call(server.address, bulk(kPeerRequest, blob)).blobs.size(), 1);
  server.on_loop([&](Runtime& runtime) {
    EXPECT_LE(hoarder.held.size() * blob.size(), 256 * kMiB);
    EXPECT_GE(runtime.refusals().requests, sources.size());
    hoarder.held.clear();
  });
}

TEST(Network, RefusesOversizedRequestsAndReplies) {
  const Frame huge = bulk(kPeerRequest, Blob(std::string(kMaxFrameBytes, 'x')));
  Process server([&](Role, const Frame&, const Network::Respond& respond) { respond(huge); });
  Process client;
  EXPECT_THAT(client.call(server.address, huge).head, HasSubstr("past the limit"));
  EXPECT_THAT(client.call(server.address, kPing).head, HasSubstr("past the limit"));
  EXPECT_THAT(server.call(server.address, kPing).head, HasSubstr("past the limit"));
}

TEST(Network, HandlesNothingFromOtherProtocols) {
  std::atomic<int> handled = 0;
  const Process server([&](Role, const Frame&, const Network::Respond&) { ++handled; });
  const std::string greeting =
      encode_prefix(kGreetingId, {kGreetingType, "", {Blob(server.address), Blob(std::string(kProtocol))}}) +
      server.address + std::string(kProtocol);
  const std::string request = encode_prefix(1, kPing);
  std::string newer = greeting;
  newer[offsetof(FrameHeader, version)] = 2;
  const auto answer = [&](const std::string& bytes) { return RawSocket().exchange(server.address, bytes); };

  EXPECT_THAT(answer("POST / HTTP/1.1\r\nHost: localhost\r\n\r\n" + greeting + request), HasSubstr("does not speak"));
  EXPECT_THAT(answer(request), HasSubstr("greeting must come first"));
  EXPECT_THAT(answer(newer), HasSubstr("wire version 2"));
  answer(greeting + request.substr(0, request.size() - 1) + "?");
  EXPECT_EQ(handled, 0);
}

TEST(Network, ListensBeyondLoopbackOnlyWithCredentials) {
  const RawSocket taken;
  EXPECT_THAT([] { Runtime(std::nullopt).listen(free_address(), "0.0.0.0"); },
              testing::ThrowsMessage<Error>(HasSubstr("needs credentials")));
  EXPECT_THAT([&] { Runtime(std::nullopt).listen(taken.listen()); },
              testing::ThrowsMessage<Error>(HasSubstr("in use")));
}

}  // namespace
}  // namespace holdup::wire::test
