// Five holders, zones and ranges, in stories that random runs seldom reach.
#include "cluster/protocol.hpp"
#include "peer/lives_fixture.hpp"
#include "peer/margin.hpp"
#include "peer/retrieval.hpp"

namespace holdup::peer {
namespace {

class Placed : public Lives {
 protected:
  // Starts a peer for each letter, which is its zone unless it is a dash, and restarts those that run.
  void lay_out(std::string_view zones, int tolerate, const assembler::SplitRule& split = {}) {
    kill_peers();
    for (std::size_t i = 0; i < zones.size(); ++i) {
      const wire::Address address(1, static_cast<char>('a' + i));
      sim::Machine& peer = peers.try_emplace(address, stage, address, sim::Machine::Settings{}).first->second;
      peer.place = {zones[i] == '-' ? "" : std::string(1, zones[i]), tolerate, split};
    }
    start_peers();
    at(4);
  }

  wire::Span span_of(int window) const {
    return unpack<wire::Span>(*stage.ledger.contents().at(cluster::keys::span(first + window)).value);
  }

  // Each letter is a peer.
  void bar_calls(std::string_view from, std::string_view to) {
    for (const char caller : from) {
      for (const char called : to) stage.fabric.bar_calls({caller}, {called});
    }
  }
  void expect_prompt_reports(int from, int to, double within) {
    for (int window = from; window <= to; ++window) {
      ASSERT_TRUE(report(window).complete) << window;
      ASSERT_LT(published_after(window), within) << window;
    }
  }
  // Bars those calls from window 10 of a running job on.
  void expect_reports_to_recover(std::string_view callers, std::string_view called, int last_window) {
    launch({"run", 1}, {0});
    at(10);
    bar_calls(callers, called);
    expect_prompt_reports(10, 15, 4);
    expect_prompt_reports(16, last_window, 0.5);
  }
};

TEST_F(Placed, TwoVotesOfFiveSealNothing) {
  lay_out("-----", 2);
  const Source& source = launch({"run", 1}, {0});
  at(5.5);
  for (const char* peer : {"d", "e"}) stage.fabric.cut(source.address(), peer);
  at(7.9);
  for (const char* peer : {"a", "b", "c"}) loop_of(peer).pause();
  for (const char* peer : {"d", "e"}) ask(peer, cluster::ListSegments{{}, record().stream, first + 7, true});
  at(11);
  EXPECT_EQ(record().next, first + 7);
  for (const char* peer : {"a", "b", "c"}) loop_of(peer).resume();
  EXPECT_FALSE(report(7).counted.empty());
}

// Whatever a source believes of the spans, no two sets of holders can acknowledge one segment.
TEST_F(Placed, OnEitherSideOfAMoveOnlyASegmentsOwnHoldersWouldTakeIt) {
  lay_out("------", 1, {0, 0, 2});
  launch({"run", 6}, {0, 1, 2, 3});
  at(7.5);
  // The hello races with the planning of window 5.
  const int last_whole = span_of(5).shards(record().stream) == 1 ? 5 : 4;
  ASSERT_EQ(span_of(last_whole).shards(record().stream), 1);
  ASSERT_EQ(span_of(7).shards(record().stream), 3);
  for (const int window : {last_whole, 7}) {
    const wire::Span span = span_of(window);
    const SliceId slice = first_slice(first + window);
    const auto& [id, recorded] = *oracle.history("job").segments.lower_bound({slice, {2, 0}});
    const wire::Holders holders = span.holders(record().stream, slice, window == 7 ? 1 : 0);
    for (const auto& [address, peer] : peers) {
      const bool holds = std::ranges::count(holders, address, &wire::Seat::peer) > 0;
      EXPECT_EQ(ask(address, wire::Put{record().stream, {recorded.sent}, 6}).statuses.at(0),
                holds ? wire::PutStatus::stored : wire::PutStatus::absent);
    }
  }
}

TEST_F(Placed, AZoneThatWasGivenUpWhileItWasOnlyAwayCountsAgain) {
  lay_out("xxyz", 1);
  loop_of("d").pause();
  peers.at("a").order(Order::give_up, "d");
  at(5);
  loop_of("d").resume();
  EXPECT_FALSE(margin_of(*peers.at("a").status()).zone);
  at(14);
  EXPECT_TRUE(margin_of(*peers.at("a").status()).zone);
}

TEST_F(Placed, AZoneThatIsCutOffDoesNotTakeTheOthersEventsForGone) {
  lay_out("xxyyzz", 1);
  launch({"run", 1}, {0});
  const cluster::Manifest manifest = report(6).manifest;
  for (const char* inside : {"a", "b"}) {
    for (const char* outside : {"c", "d", "e", "f"}) stage.fabric.cut(inside, outside);
  }
  Coverage coverage{.whole = true};
  const auto look = [&]() -> wire::Task<> {
    coverage = co_await peers.at("a").boot()->node.retrieval().coverage(manifest, 0);
  };
  wire::Scope scope;
  scope.spawn(look());
  stage.world.run_for(3 * kSecond);
  EXPECT_TRUE(!coverage.whole && coverage.out_of_reach);
}

TEST_F(Placed, AZoneThatCannotCallOutLosesItsTurns) {
  lay_out("xxxyyyzzz", 1);
  expect_reports_to_recover("def", "abcghi", 35);
}

TEST_F(Placed, TwoPeersOfFiveThatCannotCallOutLoseTheirTurns) {
  lay_out("-----", 2);
  expect_reports_to_recover("cd", "abe", 30);
}

TEST_F(Placed, TheOthersKeepTheirTurnsBesideAZoneThatCannotBeCalled) {
  lay_out("xxxyyyzzz", 1);
  stage.fabric.bars_reject = false;
  expect_reports_to_recover("abcghi", "def", 30);
}

TEST_F(Placed, SourcesFindTheSpansThoughAZoneThatTheyReachIsCutOff) {
  lay_out("xxxyyyzzz", 1);
  for (WorkerId worker = 0; worker < 30; ++worker) launch({"run", 30}, {worker});
  at(12);
  bar_calls("abc", "defghi");
  bar_calls("defghi", "abc");
  for (const char* peer : {"a", "b", "c"}) stage.fabric.cut(peer, sim::LedgerServer::kAddress);
  at(17);
  launch({"run", 1}, {0}, 0, "given only that zone");
  expect_prompt_reports(12, 22, 4);
  at(27);
  EXPECT_FALSE(oracle.reports("given only that zone").empty());
}

TEST_F(Placed, ALateJobDoesNotBeginInWindowsWhoseHoldersHaveSinceDied) {
  lay_out("-----", 1);
  const Source& source = launch({"run", 1}, {0});
  cut_off(source);
  at(8);
  peers.at("d").kill();
  at(16);
  peers.at("e").cut_power();
  at(16.6);
  reconnect(source);
  at(40);
  ASSERT_FALSE(oracle.reports("job").empty());
  EXPECT_EQ(oracle.reports("job").begin()->second.missed.size(), 1);
  expect_prompt_reports(30, 38, 1);
}

}  // namespace
}  // namespace holdup::peer
