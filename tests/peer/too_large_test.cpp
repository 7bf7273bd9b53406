#include "cluster/inability.hpp"
#include "cluster/protocol.hpp"
#include "peer/lives_fixture.hpp"
#include "peer/node_fixture.hpp"

namespace holdup::peer {
namespace {

using TooLarge = NodeFixture;

// Each is answered without waiting for anything, in the middle of the round that started it.
TEST_F(TooLarge, QuestionsThatHaveQueuedForSuchASliceAreAllAnswered) {
  constexpr int kQuestions = 50;
  memory.slices = 8 * kMiB;
  start("a");
  world.run_for(3 * kSecond);
  int refused = 0;
  const auto put = [&](SliceId slice, std::uint32_t workers, std::string question) {
    cluster::Ask request{
        {}, {.stream = 1, .slice = slice, .digest = cluster::digest_of({})}, workers, std::move(question)};
    caller.network.call("a", wire::to_frame(cluster::Ask::kType, std::move(request)), 20 * kSecond,
                        [&](wire::Frame frame) {
                          const auto reply = wire::outcome_of<cluster::Ask::Reply>(std::move(frame));
                          refused += reply && reply->answer == cluster::to_answer({analysis::Unanalysed::too_large});
                        });
  };
  for (int i = 0; i < kQuestions; ++i) {
    put(0, kMaxWorkers, analysis::first_question());
  }
  world.run_for(20 * kSecond);
  EXPECT_EQ(refused, kQuestions);
}

using OneSliceAtATime = Lives;

// They queue behind the first. Their segments are still in memory, so each is loaded without waiting for anything.
TEST_F(OneSliceAtATime, QuestionsDoNotPushEachOthersSlicesOutForEver) {
  kill_peers();
  peers.at("a").settings.memory.slices = 8 * kMiB;
  start_peers();
  at(5);
  launch({"1", 2}, {0});
  at(8);
  const StreamId stream = record().stream;
  const auto listing = ask("a", cluster::ListSegments{{}, stream, first + 6});
  sim::Loop loop(world);
  sim::Network network(stage.fabric, loop, "asker");
  int asked = 0, answered = 0;
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    for (const cluster::ListedSegment& only : listing.slices[i]) {
      cluster::Checksums checksums;
      checksums[only.key] = only.checksum;
      cluster::Ask request{{}, {stream, first_slice(first + 6) + i}, kMaxWorkers, analysis::census_question()};
      request.slice.keys.push_back(only.key);
      request.slice.digest = cluster::digest_of(checksums);
      ++asked;
      network.call("a", wire::to_frame(cluster::Ask::kType, std::move(request)), kSecond, [&](wire::Frame frame) {
        answered += wire::outcome_of<cluster::Ask::Reply>(std::move(frame)).has_value();
      });
    }
  }
  at(10);
  EXPECT_GT(asked, 2);
  EXPECT_EQ(answered, asked);
}

}  // namespace
}  // namespace holdup::peer
