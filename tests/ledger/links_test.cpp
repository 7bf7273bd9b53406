#include "ledger/links.hpp"

#include <gtest/gtest.h>

#include "sim/parts/network.hpp"

namespace holdup::ledger {
namespace {

class LinksTest : public testing::Test {
 protected:
  struct Voter {
    Voter(LinksTest& test, const wire::Address& self)
        : loop(test.world),
          network(test.fabric, loop, self),
          links(
              self, [this] { return others; }, [this] { return able; }, loop, network, router) {
      std::erase(others, self);
    }
    ~Voter() { loop.stop(); }

    std::vector<wire::Address> others{"a", "b", "c"};
    bool able = true;
    sim::Loop loop;
    sim::Network network;
    wire::Router router{network};
    Links links;
  };

  LinksTest() {
    for (const char* address : {"a", "b", "c"}) voters.try_emplace(address, *this, address);
    world.run_for(kSecond);
  }

  // The voters that find themselves the worst connected at any moment of that time.
  std::string unfit_within(Nanos time) {
    std::set<char> unfit;
    for (const Nanos end = world.now() + time; world.now() < end; world.run_for(10 * kMillisecond)) {
      for (const auto& [address, voter] : voters) {
        if (voter.links.better_connected()) unfit.insert(address.front());
      }
    }
    return {unfit.begin(), unfit.end()};
  }

  sim::World world{1};
  sim::Fabric fabric{world};
  std::map<wire::Address, Voter> voters;
};

TEST_F(LinksTest, AMemberWithABadNetworkLearnsOfItUntilItMends) {
  fabric.extra_delay["a"] = 100 * kMillisecond;
  EXPECT_EQ(unfit_within(kSecond), "a");
  EXPECT_TRUE(voters.at("b").links.lags("a"));
  EXPECT_FALSE(voters.at("b").links.lags("c"));
  fabric.extra_delay.clear();
  world.run_for(2 * kSecond);
  EXPECT_EQ(unfit_within(kSecond), "");
}

TEST_F(LinksTest, NobodyIsUnfitWhenAllAreSlow) {
  fabric.extra_delay = {{"a", 100 * kMillisecond}, {"b", 100 * kMillisecond}, {"c", 100 * kMillisecond}};
  EXPECT_EQ(unfit_within(60 * kSecond), "");
}

TEST_F(LinksTest, NobodyIsUnfitForOneBadLink) {
  for (int i = 0; i < 10; ++i) {
    fabric.cut("a", "b");
    EXPECT_EQ(unfit_within(600 * kMillisecond), "");
    fabric.mend("a", "b");
    EXPECT_EQ(unfit_within(50 * kMillisecond), "");
  }
}

TEST_F(LinksTest, NobodyIsUnfitForOnePause) {
  voters.at("a").loop.pause();
  world.run_for(450 * kMillisecond);
  voters.at("a").loop.resume();
  EXPECT_EQ(unfit_within(2 * kSecond), "");
}

TEST_F(LinksTest, NobodyIsUnfitWhileTheOthersAreNoQuorum) {
  voters.at("c").others.clear();
  world.run_for(kSecond);
  fabric.extra_delay["a"] = 100 * kMillisecond;
  EXPECT_EQ(unfit_within(5 * kSecond), "");
}

TEST_F(LinksTest, AMemberIsSpareOnlyWhileTheOtherTwoCouldElect) {
  const Links& a = voters.at("a").links;
  const auto spare_after = [&](const std::function<void()>& change) {
    change();
    world.run_for(450 * kMillisecond);
    return a.spare();
  };
  const auto mend = [&](const std::function<void()>& change) {
    change();
    world.run_for(3 * kSecond);
    EXPECT_TRUE(a.spare());
  };
  EXPECT_TRUE(spare_after([&] { fabric.extra_delay["a"] = 200 * kMillisecond; })) << "its own links do not matter";
  mend([&] { fabric.extra_delay.clear(); });
  EXPECT_FALSE(spare_after([&] { voters.at("c").able = false; }));
  mend([&] { voters.at("c").able = true; });
  EXPECT_FALSE(spare_after([&] { fabric.cut("b", "c"); }));
  mend([&] { fabric.mend("b", "c"); });
  EXPECT_FALSE(spare_after([&] { voters.at("c").loop.pause(); }));
  EXPECT_TRUE(a.needed());
  voters.at("b").loop.pause();
  world.run_for(2 * kSecond);
  EXPECT_FALSE(a.spare() || a.needed());
}

}  // namespace
}  // namespace holdup::ledger
