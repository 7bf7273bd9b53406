// Names that the library would never send.
#include <gmock/gmock.h>

#include "assembler/opening.hpp"
#include "peer/node_fixture.hpp"
#include "segment/envelope.hpp"

namespace holdup::peer {
namespace {

class OddText : public NodeFixture {
 protected:
  static constexpr const char* kHalfACharacter = "job\xF0";

  wire::Statement statement(const std::string& run, wire::Statement::Kind kind = wire::Statement::Kind::hello) const {
    const WindowId now = window_at(world.now());
    return {.kind = kind,
            .source = 1,
            .launch = {run, 1},
            .window = now,
            .deadline = now + wire::kHelloWindows,
            .lives = {{.began = world.now(), .until = world.now()}}};
  }
  static Blob enclosed(const wire::Statement& statement) { return segment::enclose(statement.window, pack(statement)); }
  wire::Hello::Reply hello(const std::string& job, const std::string& run) {
    return ask("a", wire::Hello{job, {enclosed(statement(run))}}, kSliceLength).value();
  }
};

TEST_F(OddText, IsRefusedInAHello) {
  for (const wire::Hello::Reply& reply : {hello(kHalfACharacter, "1"), hello("job", kHalfACharacter)}) {
    EXPECT_EQ(reply.status, wire::HelloStatus::refused);
    EXPECT_THAT(reply.reason, testing::HasSubstr("UTF-8"));
  }
  EXPECT_EQ(hello(std::string("j\0b", 3), "1").status, wire::HelloStatus::refused);
  EXPECT_TRUE(peers.at("a").node.status().jobs.empty());
}

TEST_F(OddText, IsRefusedInAWatermark) {
  const StreamId stream = hello("job", "1").stream;
  const wire::Put put{stream, {enclosed(statement(kHalfACharacter, wire::Statement::Kind::watermark))}, 1};
  EXPECT_THAT(ask("a", put, kSliceLength).value().statuses, testing::ElementsAre(wire::PutStatus::invalid));
}

TEST_F(OddText, ThatAnEarlierReleaseLetIntoTheLedgerEndsNoPeer) {
  const wire::Statement first = statement("1");
  const StreamId stream = cluster::make_stream(first.window, 1);
  const auto creation = assembler::create_job({}, kHalfACharacter, stream, first, first.window, std::nullopt);
  const auto open = [&]() -> wire::Task<> { co_await caller.ledger.commit(creation); };
  wire::Scope scope;
  scope.spawn(open());
  world.run_for(kSliceLength);
  for (const char* peer : {"a", "b", "c"}) ask(peer, wire::Put{stream, {enclosed(first)}, 1}, kSliceLength);
  for (const char* peer : {"a", "b", "c"}) restart_with_its_disk(peer);
  world.run_for(20 * kSecond);  // its windows wait out their grace, which is logged
  EXPECT_TRUE(peers.at("a").reports.range(kHalfACharacter));
}

}  // namespace
}  // namespace holdup::peer
