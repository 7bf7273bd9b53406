#include <fmt/format.h>

#include "api/bundles.hpp"
#include "api/fixture.hpp"
#include "store/samples.hpp"
#include "traces/bundle.hpp"

namespace holdup::api {
namespace {

class Export : public testing::Test {
 protected:
  Export() {
    peer.backend.segments_of = [](SliceId slice) {
      return std::vector{store::test::item(slice, 0).bytes, store::test::item(slice, 1).bytes};
    };
    peer.publish("j", std::string(20, '.') + "33333 " + std::string(14, '.'));
  }

  std::string get(WindowId from, WindowId to, const std::string& more = "") const {
    return peer.get(fmt::format("{}from={}&to={}{}", job_path("j", "bundle"), kStart + from, kStart + to, more));
  }

  // Cuts the bundle short at many places, and asks for the rest.
  void expect_it_can_be_continued(const std::string& whole, WindowId from, WindowId to) const {
    for (std::size_t cut = whole.size() / 50; cut < whole.size(); cut += whole.size() / 50) {
      traces::BundleScanner scanner;
      ASSERT_TRUE(scanner.scan(std::string_view(whole).substr(0, cut)));
      const auto [offset, slice, checksum] = scanner.mark();
      EXPECT_LT(cut - offset, whole.size() / 50);
      EXPECT_TRUE(get(from, to, fmt::format("&resume={}-{}-{}", offset, slice, checksum)) == whole.substr(offset))
          << cut;
    }
  }

  TestPeer peer{kGiB};
};

TEST_F(Export, GoesOnFromAnySlice) { expect_it_can_be_continued(get(22, 30), 22, 30); }

TEST_F(Export, ForShowHasOnlyThoseWorkersAndNoHorizon) {
  const auto has = [](const std::string& bundle, WindowId window, WorkerId worker) {
    return bundle.find(store::test::item(first_slice(kStart + window), worker).bytes.view()) != std::string::npos;
  };
  const std::string one = get(22, 30, "&show=1,7-9"), all = get(22, 30, "&show=all");
  EXPECT_TRUE(has(one, 22, 1) && has(one, 30, 1) && has(all, 22, 0));
  EXPECT_FALSE(has(one, 22, 0) || has(one, 21, 1) || has(all, 21, 0));

  traces::BundleScanner scanner;
  ASSERT_TRUE(scanner.scan(std::string_view(one).substr(0, one.size() / 2)));
  const auto [offset, slice, checksum] = scanner.mark();
  EXPECT_TRUE(get(22, 30, fmt::format("&show=1&resume={}-{}-{}", offset, slice, checksum)) == one.substr(offset));
  EXPECT_THAT([&] { get(22, 30, "&show=0-1000000"); }, refuses(Code::bad_request, "more than 16384"));
}

TEST_F(Export, GoesOnFromAPinOnceItsEventsHaveAgedOut) {
  const std::string whole = get(15, 22);
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  peer.backend.oldest_events = kStart + 30;
  expect_it_can_be_continued(whole, 15, 22);
}

TEST_F(Export, FromAWindowThatWasGivenUpHasWhatLaterOnesLookBackAt) {
  peer.backend.given_up = kStart + 30;
  const Blob earlier = store::test::item(first_slice(kStart + 21), 0).bytes;
  EXPECT_EQ(get(30, 30).find(earlier.view()), std::string::npos);
  const std::string whole = get(30, 39);
  EXPECT_NE(whole.find(earlier.view()), std::string::npos);
  expect_it_can_be_continued(whole, 30, 39);
}

TEST_F(Export, FromAnUnanalysedWindowHasWhatLaterOnesLookBackAt) {
  peer.backend.unanalysed = kStart + 30;
  EXPECT_NE(get(30, 39).find(store::test::item(first_slice(kStart + 21), 0).bytes.view()), std::string::npos);
}

TEST_F(Export, SaysWhyItCannotGoOn) {
  const auto resume = [](WindowId window) { return fmt::format("&resume=100-{}-7", first_slice(kStart + window)); };
  peer.backend.oldest_events = kStart + 30;
  EXPECT_THAT([&] { get(28, 35, resume(29)); }, refuses(Code::gone, "aged out"));
  EXPECT_THAT([&] { get(35, 45, resume(36)); }, refuses(Code::unavailable));
  EXPECT_THAT([&] { get(35, 36, resume(38)); }, refuses(Code::bad_request));
  for (const char* mark : {"", "1", "0-1-2", "1-2-3-4", "1-x-2"}) {
    EXPECT_THAT([&] { get(35, 36, fmt::format("&resume={}", mark)); }, refuses(Code::bad_request)) << mark;
  }
}

TEST_F(Export, DoesNotBeginBeforeEventsThatWereRetiredOutOfTurn) {
  peer.backend.retired = kStart + 14;
  const auto ignore = [](std::string_view) { return true; };
  const std::string served = peer.client().stream(job_path("j", "bundle"), kPatience, ignore).at("holdup-windows");
  EXPECT_GT(std::stoll(served), kStart + 14 + analysis::kHorizonWindows);
}

TEST_F(Export, DoesNotTakeAnEmptyBeginningForAWholeRange) {
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  peer.backend.empty_before = kStart + 17;
  peer.backend.oldest_events = kStart + 35;
  EXPECT_TRUE(get(16, 22) == get(20, 22));  // the pin
}

TEST_F(Export, OfACrashedJobIsItsPinOnceOnlyItsSilenceIsLeft) {
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  const Json silent{{"events", 0}, {"complete", false}, {"missing", {{{"worker", 0}, {"reason", "silent"}}}}};
  std::vector<store::Published> silence;
  for (WindowId window = kStart + 40; window < kStart + 70; ++window) {
    const std::string report = make_judged(window, R"({"kind":"unknown"})", "unknown", silent);
    silence.push_back({"j", window, window - 1, store::Published::compress(report)});
  }
  peer.backend.reports().append(silence);
  peer.backend.oldest_events = kStart + 40;
  EXPECT_TRUE(peer.get(job_path("j", "bundle")) == get(20, 22));
  EXPECT_TRUE(get(-100, 69) == get(20, 22));
  EXPECT_FALSE(get(60, 69) == get(20, 22));

  // Those that it is cut off from may have another.
  const std::vector<peer::PeerState> cut_off{{"127.0.0.1:2"}, {"127.0.0.1:4"}, {peer.backend.status().self, true}};
  std::vector<peer::PeerState> before;
  peer.backend.change([&](peer::Status& status) { before = std::exchange(status.peers, cut_off); });
  EXPECT_THAT([&] { get(30, 69); }, refuses(Code::unavailable));
  peer.backend.change([&](peer::Status& status) { status.peers = before; });

  peer.publish("j", "....");  // it is started again
  EXPECT_FALSE(get(-100, 73) == get(20, 22));
  EXPECT_TRUE(get(-100, 69) == get(20, 22));
}

TEST_F(Export, BeginsAfterAHoleOnceItHasRunIntoIt) {
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  peer.backend.is_lost = [](WindowId window) { return window == kStart + 5 || window == kStart + 6; };
  const auto ignore = [](std::string_view) { return true; };
  const auto served = [&] { return peer.client().stream(job_path("j", "bundle"), kPatience, ignore); };
  EXPECT_THROW(served(), Unreachable);
  EXPECT_GT(std::stoll(served().at("holdup-windows")), kStart + 6 + analysis::kHorizonWindows);
}

TEST_F(Export, NeedsToRunIntoOnlyOnePartOfAPatchyHole) {
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  peer.backend.is_lost = [](WindowId window) { return window == kStart + 3 || window == kStart + 24; };
  const auto ignore = [](std::string_view) { return true; };
  const auto served = [&] { return peer.client().stream(job_path("j", "bundle"), kPatience, ignore); };
  EXPECT_THROW(served(), Unreachable);
  EXPECT_GT(std::stoll(served().at("holdup-windows")), kStart + 24 + analysis::kHorizonWindows);
}

TEST_F(Export, BeginsAfterAHoleThatAnotherPeerHasRunInto) {
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  peer.backend.is_lost = [](WindowId window) { return window == kStart + 5; };
  EXPECT_THAT([&] { get(0, 39, fmt::format("&resume=100-{}-7", first_slice(kStart + 5))); }, refuses(Code::gone));
  const auto ignore = [](std::string_view) { return true; };
  const std::string served = peer.client().stream(job_path("j", "bundle"), kPatience, ignore).at("holdup-windows");
  EXPECT_GT(std::stoll(served), kStart + 5 + analysis::kHorizonWindows);
}

TEST_F(Export, OfARangeThatEndsInAHoleHasWhatIsBeforeIt) {
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  peer.backend.is_lost = [](WindowId window) { return window >= kStart + 8 && window <= kStart + 10; };
  EXPECT_TRUE(get(0, 10) == get(0, 7));
}

TEST_F(Export, ThroughANewPeerHasAllThatTheClusterHas) {
  peer.backend.oldest_events = kStart + 4;
  peer.backend.change([](peer::Status& status) { status.retained = kSecond; });
  const auto ignore = [](std::string_view) { return true; };
  const std::string served = peer.client().stream(job_path("j", "bundle"), kPatience, ignore).at("holdup-windows");
  EXPECT_LE(std::stoll(served), kStart + 4 + analysis::kHorizonWindows + 2);
}

TEST_F(Export, LeasesItsEventsUntilItIsDone) {
  get(30, 32);
  std::vector<peer::Lease> leases = peer.backend.leases();
  std::erase_if(leases, [](const peer::Lease& lease) { return lease.last != kStart + 32; });
  EXPECT_TRUE(leases.at(0).first == kStart + 20 && leases.at(0).time > kResumeWithin);
  EXPECT_TRUE(leases.back().id == leases.at(0).id && leases.back().time == 0);
}

TEST_F(Export, LetsGoOfItsEventsWhenItIsCancelled) {
  peer.publish("quiet", std::string(15, '.'));
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  const auto cancel_once_leased = [&](std::string_view) {
    if (peer.backend.leases().back().job == "quiet") throw Error("the client has gone");
  };
  EXPECT_THROW(export_bundle(peer.backend, "quiet", {kStart + 10, kStart + 12}, {}, cancel_once_leased), Error);
  EXPECT_EQ(peer.backend.leases().back().job, "quiet");
  EXPECT_LE(peer.backend.leases().back().time, 2 * kSecond);
}

TEST_F(Export, OfAPinNeedsNoOtherPeerAndNoReports) {
  const std::string whole = get(15, 22);
  ASSERT_TRUE(eventually([&] { return !peer.json(job_path("j", "pins"))["pins"].empty(); }));
  peer.backend.alone = true;
  peer.backend.oldest_events = kStart + 30;
  for (const bool current : {true, false}) {
    peer.backend.change([&](peer::Status& status) { status.current = current; });
    EXPECT_TRUE(get(15, 22) == whole && get(20, 20) == whole);
    EXPECT_THAT([&] { get(20, 28); }, refuses(Code::unavailable)) << "another peer may have all of it";
    EXPECT_TRUE(get(20, 28, "&partial=1") == whole);
    expect_it_can_be_continued(whole, 15, 22);
  }
}

TEST_F(Export, ThroughAPeerThatIsCutOffIsLeftToAnother) {
  peer.backend.alone = true;
  peer.backend.oldest_events = kStart + 30;
  EXPECT_THAT([&] { get(26, 28); }, refuses(Code::unavailable));
  EXPECT_THAT([&] { get(26, 39); }, refuses(Code::unavailable));
  const std::string resume = fmt::format("&resume=100-{}-7", first_slice(kStart + 29));
  EXPECT_THAT([&] { get(28, 35, resume); }, refuses(Code::unavailable));
}

TEST_F(Export, APeerThatIsCutOffDoesNotSayThatAJobHasNoPins) {
  peer.publish("calm", "....");
  EXPECT_TRUE(peer.json(job_path("calm", "pins"))["pins"].empty());
  const std::vector<peer::PeerState> cut_off{{"127.0.0.1:2"}, {"127.0.0.1:4"}, {peer.backend.status().self, true}};
  peer.backend.change([&](peer::Status& status) { status.peers = cut_off; });
  EXPECT_THAT([&] { peer.get(job_path("calm", "pins")); }, refuses(Code::unavailable));
}

TEST_F(Export, OfASecondLaunchSkipsWhatHasAgedOutButNotWhatIsOutOfReach) {
  const auto get_refused = [&] { return peer.get(job_path("j", "refused")); };
  peer.backend.second_launch_from = kStart + 30;
  const std::size_t whole = get_refused().size();
  peer.backend.retired = kStart + 32;
  EXPECT_LT(get_refused().size(), whole);
  peer.backend.alone = true;
  EXPECT_THROW(get_refused(), Unreachable);  // it breaks off

  peer.backend.oldest_events = kStart + 100;
  EXPECT_THAT(get_refused, refuses(Code::unavailable));
  peer.backend.alone = false;
  EXPECT_THAT(get_refused, refuses(Code::not_found, "aged out"));
}

TEST_F(Export, OfWhatOnlyAPinMayHaveIsLeftToAnotherByAPeerThatIsCutOff) {
  TestPeer other;
  peer.backend.oldest_events = kStart + 100;
  const auto beside = [&](const std::vector<peer::PeerState>& others) {
    peer.backend.change([&](peer::Status& status) {
      status.peers = others;
      status.peers.push_back({status.self, true});
    });
  };
  const auto expect_refusals = [&](Code known, Code unknown) {
    EXPECT_THAT([&] { get(2, 4); }, refuses(known));
    EXPECT_THAT([&] { get(-9, -5); }, refuses(known));
    EXPECT_THAT([&] { get(2, 4, fmt::format("&resume=100-{}-7", first_slice(kStart + 3))); }, refuses(known));
    EXPECT_THAT([&] { peer.get(job_path("forgotten", "bundle")); }, refuses(unknown));
  };
  beside({{"127.0.0.1:2"}, {"127.0.0.1:4"}});
  expect_refusals(Code::unavailable, Code::unavailable);
  beside({{"127.0.0.1:2", true}, {"127.0.0.1:4", true}});  // the cut is too new to be known
  expect_refusals(Code::unavailable, Code::unavailable);
  beside({{"127.0.0.1:2"}, {other.address(), true}});
  expect_refusals(Code::gone, Code::not_found);
  TestPeer third;
  beside({{"127.0.0.1:2"}, {"127.0.0.1:4"}, {other.address(), true}, {third.address(), true}});
  expect_refusals(Code::gone, Code::not_found);
}

TEST(BundleScanner, NoticesBytesThatDoNotFollow) {
  std::string bytes;
  traces::BundleWriter([&](std::string_view part) { bytes += part; }, traces::BundleMark{100, 1, 7}, {}).finish();
  EXPECT_TRUE(traces::BundleScanner({100, 1, 7}).scan(bytes));
  EXPECT_FALSE(traces::BundleScanner({100, 1, 8}).scan(bytes));
}

}  // namespace
}  // namespace holdup::api
