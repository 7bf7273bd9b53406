// An elastic job stops, and is launched again on other machines, so that nothing proves the old processes' exits.
#include "peer/elastic_fixture.hpp"

namespace holdup::peer {
namespace {

class Relaunch : public Lives {
 protected:
  std::pair<Source*, Source*> launch_coordinated(const std::string& name) {
    ++machine;
    Source& coordinator = launch({name, 0}, {0});
    coordinator.vouch(10, 10);
    coordinator.coordinate();
    ++machine;
    return {&coordinator, &launch({name, 0}, {10})};
  }
  // They are killed at 2.4 s, unless the coordinator closes.
  void relaunch_at(double time, const std::string& first_name, const std::string& name, bool closes = false) {
    const auto [coordinator, executor] = launch_coordinated(first_name);
    at(2.4);
    closes ? coordinator->finish() : kill(*coordinator);
    kill(*executor);
    at(time);
    launch_coordinated(name);
  }
  int partial_through(int last) {
    report(last);
    return static_cast<int>(std::ranges::count_if(oracle.reports("job"), [&](const auto& entry) {
      return entry.first <= first + last && !entry.second.complete;
    }));
  }
};

TEST_F(Relaunch, ANewCoordinatorThatAdoptsNobodyBeginsItsRunAnew) {
  relaunch_at(7.4, "same", "same");
  EXPECT_EQ(partial_through(66), 61);
}

TEST_F(Relaunch, MayComeInTheWindowOfTheKill) {
  relaunch_at(2.6, "", "");
  EXPECT_EQ(partial_through(66), 61);
}

TEST_F(Relaunch, MayComeInTheWindowOfTheClose) {
  relaunch_at(2.6, "same", "same", true);
  EXPECT_TRUE(report(64).complete);
}

TEST_F(Relaunch, OfAJobThatHasClosedOwesNothingForTheLastLaunch) {
  relaunch_at(7.4, "1", "2", true);
  EXPECT_EQ(amiss_through(9), "2: 10 silent; 3-6: no report; 7: 10 expired");
}

TEST_F(Relaunch, IsUndoneIfTheOldCoordinatorWasOnlyCutOff) {
  const auto [coordinator, executor] = launch_coordinated("same");
  at(2.4);
  cut_off(*coordinator);
  cut_off(*executor);
  at(7.4);
  launch({"same", 0}, {2}).coordinate();
  at(80.4);
  EXPECT_TRUE(report(64).complete);
  reconnect(*coordinator);
  EXPECT_TRUE(report(85).lists(10));
}

}  // namespace
}  // namespace holdup::peer
