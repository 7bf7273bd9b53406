#include "assembler/stock.hpp"

#include <gtest/gtest.h>

#include <random>

namespace holdup::assembler {
namespace {

TEST(Stock, IsTheUnionOfTheListsWhateverTheirRuns) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 40; ++trial) {
    cluster::Replies<cluster::ListSegments> replies;
    std::map<WorkerId, int> copies;  // of the segments that are not disputed
    unsigned peers = 0;
    for (WorkerId worker = 0; worker < 60; ++worker) {
      if (random() % 4 == 0) peers = random() % 16;
      const bool disputed = std::popcount(peers) > 1 && random() % 8 == 0;
      for (unsigned peer = 0; peer < 4; ++peer) {
        if ((peers >> peer & 1U) == 0) continue;
        replies[std::to_string(peer)].slices[3].push_back(
            {{{worker, 7}}, disputed ? peer : worker, worker == 5, worker});
        if (!disputed) ++copies[worker];
      }
    }
    for (auto& [peer, reply] : replies) reply = unpack<cluster::ListSegments::Reply>(pack(reply));

    Stock stock(13, replies);
    const auto lacking = stock.take_those_under(2, {}, [](WorkerId worker) { return worker / 4 % 3; });
    for (const auto& [key, entry] : stock.entries()) ASSERT_GE(copies.at(key.worker), 2);
    for (const auto& [shard, part] : lacking) {
      for (const auto& [key, entry] : part.entries())
        ASSERT_TRUE(copies.at(key.worker) == 1 && key.worker / 4 % 3 == shard);
      stock.put_back(part);
    }
    for (const int least : {1, 2, 3}) {
      stock.drop_those_under(least);
      std::erase_if(copies, [least](const auto& each) { return each.second < least; });
      ASSERT_EQ(stock.entries().size(), copies.size());
      for (const auto& [worker, count] : copies) {
        const Stock::Entry& entry = stock.entries().at({worker, 7});
        ASSERT_TRUE(entry.checksum == worker && entry.events == worker && entry.final == (worker == 5));
      }
    }
  }
}

TEST(Stock, AListThatIsCutShortOrOutOfOrderIsRefused) {
  cluster::ListedSegments listed;
  listed.push_back({{{2, 0}}});
  const std::string bytes = listed.encode();
  EXPECT_THROW(listed.decode(bytes.substr(1)), Error);
  EXPECT_THROW(listed.decode(bytes + bytes), Error);
}

}  // namespace
}  // namespace holdup::assembler
