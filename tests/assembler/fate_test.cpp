// Whether a job that falls silent has vanished, or has failed.
#include "assembler/attendance_fixture.hpp"

namespace holdup::assembler {
namespace {

struct Vanishing : Attend {
  // In the windows from `first` to `last`, the source says that it should be running.
  void promise(wire::SourceId id, int first, int last) {
    for (int window = first; window <= last; ++window) {
      tampers[window] = [id](FencedWindow& fenced) {
        for (wire::Statement& each : fenced.statements) each.should_run = each.source == id;
      };
    }
  }
  bool has_vanished(int window) { return at(window).spec.vanished; }
};

TEST_F(Vanishing, NeedsTheWholeJobAndLastsUntilItsLastReport) {
  add(kPair, {{0}}, kForEver, 25);
  add(kPair, {{1}}, kForEver, 55);
  EXPECT_FALSE(has_vanished(4));
  for (int window = 6; at(window).reported && window < 200; ++window) EXPECT_TRUE(has_vanished(window)) << window;
}

TEST_F(Vanishing, IsAFailureIfAnyProcessShouldBeRunning) {
  promise(add(kPair, {{0}}, kForEver, 25), 0, 2);
  add(kPair, {{1}}, kForEver, 55);
  for (int window = 0; at(window).reported && window < 200; ++window) EXPECT_FALSE(has_vanished(window)) << window;
}

TEST_F(Vanishing, IsNoFailureOnceThePromiseIsWithdrawn) {
  promise(add(kPair, {{0}, {1}}, kForEver, 55), 0, 2);
  EXPECT_TRUE(has_vanished(7));
}

TEST_F(Vanishing, IsAFailureIfAProcessHasJustFailed) {
  add(kPair, {{0, 0, 25, wire::LifeState::failed}}, 25);
  add(kPair, {{1}}, kForEver, 35);
  EXPECT_FALSE(has_vanished(7));
}

TEST_F(Vanishing, IsNoFailureLongAfterOne) {
  add(kPair, {{0, 0, 25, wire::LifeState::failed}}, 25);
  add(kPair, {{1}}, kForEver, 705);
  EXPECT_TRUE(has_vanished(72));
}

TEST_F(Vanishing, IsNoFailureIfTheClusterWasAway) {
  promise(add(kPair, {{0}, {1}}, kForEver, 25), 0, 2);
  tampers[4] = [](FencedWindow& fenced) { fenced.belated = true; };
  EXPECT_FALSE(has_vanished(3));
  EXPECT_TRUE(has_vanished(9));
}

TEST_F(Vanishing, StaysAFailureThroughALaterOutage) {
  promise(add(kPair, {{0}, {1}}, kForEver, 25), 0, 2);
  tampers[20] = [](FencedWindow& fenced) { fenced.belated = true; };
  EXPECT_FALSE(has_vanished(25));
}

TEST_F(Vanishing, IsNoFailureIfTheClusterRefusesTheProcess) {
  promise(add(kPair, {{0}, {1}}, kForEver, 25), 0, 2);
  file(5, {.kind = wire::Statement::Kind::refusal, .source = 99, .launch = kPair});
  file(7, {.kind = wire::Statement::Kind::refusal, .source = 1, .launch = kPair});
  EXPECT_FALSE(has_vanished(6));
  EXPECT_TRUE(has_vanished(7));
  EXPECT_THAT(at(9).spec.silent, testing::ElementsAre(0, 1));
  EXPECT_THAT(at(9).spec.terminated, testing::IsEmpty());
}

}  // namespace
}  // namespace holdup::assembler
