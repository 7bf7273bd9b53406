#include <gtest/gtest.h>

#include <random>

#include "analysis/messages.hpp"

namespace holdup::analysis {
namespace {

Records<MessageId> random_messages(std::size_t count) {
  std::mt19937_64 random(count);
  Records<MessageId> messages;
  for (WorkerId from = 0; from < count; ++from) messages.push_back({from, 7, random() >> random() % 64, random() % 4});
  return messages;
}

TEST(Records, LongListsArePackedAndComeBackTheSame) {
  for (const std::size_t count : {0, 1, 256, 257, 1536, 5000}) {
    const Records<MessageId> messages = random_messages(count);
    const std::string bytes = pack(messages);
    EXPECT_TRUE(unpack<Records<MessageId>>(bytes) == messages) << count;
    EXPECT_NEAR(unpacked_bytes(bytes), count * sizeof(MessageId), 8);
    EXPECT_EQ(bytes.size() < count * sizeof(MessageId) / 2, count > 256) << count;
  }
}

TEST(Records, AListOfOtherRecordsIsRefused) {
  EXPECT_THROW(unpack<Records<Start>>(pack(random_messages(1025))), Error);
}

}  // namespace
}  // namespace holdup::analysis
