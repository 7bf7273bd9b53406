#include "cluster/inability.hpp"
#include "cluster/protocol.hpp"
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

}  // namespace
}  // namespace holdup::peer
