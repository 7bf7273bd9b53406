#include <gtest/gtest.h>

#include <list>

#include "wire/harness.hpp"
#include "wire/rpc.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::wire::test {
namespace {

// A peer with room for twenty connections, of which jobs can claim eighteen. It holds hellos up if it is told to.
struct CrowdedPeer : testing::Test {
  Process& new_job() { return jobs.emplace_back(nullptr, std::nullopt, free_address(), MemoryBudget{}, Role::source); }
  bool is_answered(Process& caller, std::uint8_t type) const { return caller.call(peer.address, {type}).type == type; }
  bool locates(Process& job, const std::string& name) const {
    return job.call(peer.address, to_frame(Locate::kType, Locate{.job = name})).type == Locate::kType;
  }
  void handle(Role /*caller*/, Frame request, const Network::Respond& respond) {
    if (request.type == Hello::kType) return held.push_back(respond);
    if (request.type != Locate::kType) return respond(std::move(request));
    respond(to_frame(Locate::kType, Locate::Reply{.has_place = from_frame<Locate>(request).job == "admitted"}));
  }

  Process peer{std::bind_front(&CrowdedPeer::handle, this),
               std::nullopt,
               free_address(),
               {.source_requests = kMiB, .connections = 20 * 24 * kKiB}};
  std::vector<Network::Respond> held;  // on the peer's loop
  std::list<Process> jobs;

  ~CrowdedPeer() override {
    peer.on_loop([this](Runtime& /*runtime*/) { held.clear(); });
  }
};

TEST_F(CrowdedPeer, AnswersEveryGuestAndStillHasRoomForAdmittedJobsAndPeers) {
  while (jobs.size() < 40) ASSERT_TRUE(locates(new_job(), "refused"));
  for (int i = 0; i < 9; ++i) {
    EXPECT_TRUE(locates(new_job(), "admitted"));
    EXPECT_TRUE(is_answered(new_job(), Put::kType));
  }
  Process first, second;
  EXPECT_TRUE(is_answered(first, kPeerRequest));
  EXPECT_TRUE(is_answered(second, kPeerRequest));
}

TEST_F(CrowdedPeer, NeverClosesAnAdmittedJobsConnectionForGuests) {
  Process& admitted = new_job();
  ASSERT_TRUE(locates(admitted, "admitted"));
  std::future<Frame> reply = admitted.start(peer.address, {Hello::kType}, 10 * kPatient);
  while (jobs.size() < 40) {
    ASSERT_TRUE(locates(new_job(), "refused"));
    ASSERT_TRUE(jobs.size() % 25 != 0 || locates(admitted, "admitted"));
  }
  peer.on_loop([this](Runtime& /*runtime*/) { held.at(0)({Hello::kType}); });
  EXPECT_EQ(reply.get().type, Hello::kType);
}

TEST_F(CrowdedPeer, GuestsRequestsLeaveMemoryForAdmittedJobs) {
  Process& guest = new_job();
  const Frame hello{Hello::kType, "", {Blob(std::string(8 * kKiB, 'x'))}};
  for (int i = 0; i < 200; ++i) guest.start(peer.address, hello);
  EXPECT_EQ(guest.call(peer.address, hello).type, kFailureType);
  const Frame put{Put::kType, "", {Blob(std::string(512 * kKiB, 'x'))}};
  EXPECT_EQ(new_job().call(peer.address, put).type, Put::kType);
}

TEST_F(CrowdedPeer, OtherHostsCannotTakeThePlacesOfPeersHosts) {
  Process known;
  ASSERT_TRUE(is_answered(known, kPeerRequest));
  std::list<RawSocket> silent(30);
  for (const RawSocket& socket : silent) {
    const sockaddr_in elsewhere{AF_INET, 0, {htonl(INADDR_LOOPBACK + 1)}};
    ASSERT_EQ(bind(socket.number(), reinterpret_cast<const sockaddr*>(&elsewhere), sizeof elsewhere), 0);
    socket.connect_to(peer.address);
  }
  Process restarted;
  EXPECT_TRUE(is_answered(restarted, kPeerRequest));
}

TEST(Crowd, AJobHangsUpOnceItsCallsHaveEnded) {
  const RawSocket listening;
  const Address address = listening.listen();
  Process job(nullptr, std::nullopt, free_address(), {}, Role::source);
  auto reply = job.on_loop([&](Runtime& runtime) {
    const auto promised = std::make_shared<std::promise<Frame>>();
    runtime.network().call(address, {kSourceRequest}, 500 * kMillisecond,
                           [promised](Frame frame) { promised->set_value(std::move(frame)); });
    runtime.network().hang_up(address);
    return promised->get_future();
  });
  const Descriptor accepted = listening.accept();
  EXPECT_TRUE(reply.get().head.ends_with("no answer in time"));
  const timeval patience{kPatient / kSecond, 0};
  setsockopt(accepted.number(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  std::array<char, kKiB> greeting{};
  ssize_t got = 1;
  while (got > 0) got = recv(accepted.number(), greeting.data(), greeting.size(), 0);
  EXPECT_EQ(got, 0);
}

}  // namespace
}  // namespace holdup::wire::test
