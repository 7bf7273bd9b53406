// What many readers can make a peer hold.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/socket.h>
#include <latch>

#include <list>

#include "api/fixture.hpp"
#include "base/descriptor.hpp"

namespace holdup::api {
namespace {

constexpr MemoryBudget kSmallPeer{kGiB};

std::size_t heap_bytes() {
  const auto heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// A connection that stays open after its request, and reads only the first byte of the answer.
class IdleReader {
 public:
  IdleReader(const TestPeer& peer, const std::string& path) : socket_(socket(AF_INET, SOCK_STREAM, 0)) {
    const sockaddr_in address{AF_INET, htons(peer.port()), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(socket_.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    const std::string request = fmt::format("GET {} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n", path);
    EXPECT_EQ(write(socket_.number(), request.data(), request.size()), std::ssize(request));
  }
  void await_answer() const {
    char first = 0;
    EXPECT_EQ(read(socket_.number(), &first, 1), 1);
  }

 private:
  Descriptor socket_;
};

// How far the heap has grown once `count` readers have each had the start of an answer.
std::size_t held_for(const TestPeer& peer, const std::string& path, int count) {
  const std::size_t before = heap_bytes();
  std::list<IdleReader> readers;
  for (int i = 0; i < count; ++i) readers.emplace_back(peer, path);
  for (const IdleReader& reader : readers) reader.await_answer();
  return std::max(heap_bytes(), before) - before;
}

TEST(Readers, OfAnOverdueJobKeepNoneOfItsReport) {
  constexpr WorkerId kWorkers = 4000;
  TestPeer peer(0, kSmallPeer);
  Json report = Json::parse(make_report("j", kStart, '.'));
  for (WorkerId worker = 1; worker < kWorkers; ++worker) {
    report["workers"].push_back({{"worker", worker}, {"process", fmt::format("p{}", worker)}, {"host", "h"}});
  }
  const store::Published published{"j", kStart, 0, store::Published::compress(report.dump())};
  peer.backend.reports().append({&published, 1});
  const auto await = [&](WorkerId worker) {
    peer.backend.change([&](peer::Status& status) {
      status.time = window_start(kStart + 100);
      status.jobs = {{.job = "j",
                      .generation = 1,
                      .workers = kWorkers,
                      .running = true,
                      .sealed = kStart,
                      .published = kStart,
                      .waiting_for_workers = {worker}}};
    });
    return peer.json("/api/v1/jobs")["jobs"][0]["waiting_for"];
  };
  EXPECT_EQ(await(7), "events from worker 7 (p7 on h)");
  EXPECT_EQ(await(8), "events from worker 8 (p8 on h)");
  EXPECT_LT(held_for(peer, "/api/v1/jobs", 50), kSmallPeer.readers);
}

TEST(Readers, ThatDoNotReadALongListHoldNoMoreThanTheirPart) {
  TestPeer peer(0, kSmallPeer);
  const std::string job(1000, 'j');
  std::string story;
  for (int i = 0; i < 5000; ++i) story += "1     ";
  peer.publish(job, story);
  const std::string path = job_path(job, "incidents") + "limit=10000";
  ASSERT_TRUE(eventually([&] {
    try {
      return peer.json(path)["incidents"].size() > 2000;
    } catch (const Refusal&) {
      return false;  // it is still indexing
    }
  }));
  EXPECT_LT(held_for(peer, path, 20), kSmallPeer.readers);
  EXPECT_THAT(peer.get("/metrics"), testing::HasSubstr("holdup_ready 1"));
}

TEST(Readers, FollowersLeaveRoomForListsAndPins) {
  TestPeer peer;
  peer.publish("j", "..");
  constexpr int kMostFollowers = 128;
  std::latch following(kMostFollowers);
  std::vector<std::jthread> followers;
  followers.reserve(kMostFollowers);
  for (int count = 0; count < kMostFollowers; ++count) {
    followers.emplace_back([&](const std::stop_token& stop) {
      const auto go_on = [&](std::string_view) { return !stop.stop_requested(); };
      peer.client().stream(job_path("j", "stream"), kPatience, go_on, [&](const auto&) { following.count_down(); });
    });
  }
  following.wait();
  EXPECT_THAT([&] { peer.get(job_path("j", "stream")); }, refuses(Code::too_many_requests));
  EXPECT_NO_THROW(peer.get(job_path("j", "reports")));
  for (std::jthread& follower : followers) follower.request_stop();
}

TEST(Readers, AreToldOfWindowsThatGotNoReportWhileTheJobRan) {
  TestPeer peer;
  peer.publish("j", "...   ...");
  const auto told = [&](WindowId from, WindowId to) {
    return peer.json(fmt::format("{}from={}&to={}", job_path("j", "timeline"), kStart + from, kStart + to))
        .contains("unreported");
  };
  EXPECT_TRUE(told(0, 8) && told(0, 3) && told(4, 4) && told(5, 8));
  EXPECT_FALSE(told(0, 2) || told(6, 8));
}

TEST(Readers, AreToldOfARunThatBeganBeforeItsFirstReport) {
  TestPeer peer;
  const auto first_of_run = [](int generation, WindowId window, WindowId previous, const Json& more) {
    Json fields = more;
    fields["generation"] = generation;
    const std::string report = make_judged(kStart + window, R"({"kind":"none"})", "fine", fields);
    return store::Published{"j", kStart + window, previous, store::Published::compress(report)};
  };
  const Json missed{{"missed", {0}}};
  peer.backend.reports().append(std::vector{first_of_run(1, 0, 0, missed), first_of_run(2, 10, kStart, Json::object()),
                                            first_of_run(3, 20, kStart + 10, missed)});
  const auto told = [&](WindowId from, WindowId to) {
    return peer.json(fmt::format("{}from={}&to={}", job_path("j", "timeline"), kStart + from, kStart + to))
        .contains("unreported");
  };
  EXPECT_TRUE(told(-5, 0));
  EXPECT_FALSE(told(0, 10));
  EXPECT_TRUE(told(15, 20));
}

TEST(Readers, AreToldOfATimelineThatLostItsBeginningForWantOfMemory) {
  TestPeer peer(0, {.timelines = 16 * kKiB});
  peer.publish("j", "333" + std::string(600, '.'));
  const auto told = [&](const char* route, const std::string& query) {
    return peer.json(job_path("j", route) + query).value("aged_out", "");
  };
  for (const char* route : {"timeline", "incidents"}) {
    EXPECT_THAT(told(route, ""), testing::HasSubstr("memory"));
    EXPECT_THAT(told(route, fmt::format("from={}&to={}", kStart, kStart + 9)), testing::HasSubstr("memory"));
    EXPECT_EQ(told(route, fmt::format("from={}", kStart + 590)), "");
  }
}

}  // namespace
}  // namespace holdup::api
