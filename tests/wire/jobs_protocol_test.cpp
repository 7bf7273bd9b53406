// What libraries that are already running send and expect. Add to these cases, but never change one.
#include <gmock/gmock.h>

#include "wire/frame.hpp"
#include "wire/harness.hpp"
#include "wire/rpc.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::wire::test {
namespace {

using std::tuple;

// An array may have gained elements at its end.
bool extends(const msgpack::object& now, const msgpack::object& then) {
  if (now.type != msgpack::type::ARRAY || then.type != msgpack::type::ARRAY) return pack(now) == pack(then);
  const std::span fields(now.via.array.ptr, now.via.array.size), old(then.via.array.ptr, then.via.array.size);
  return fields.size() >= old.size() && std::ranges::equal(fields.first(old.size()), old, extends);
}

template <class Message, class Fields>
void expect_fields(const Message& message, const Fields& fields) {
  const std::string now = pack(message), then = pack(fields);
  const auto sent = msgpack::unpack(now.data(), now.size()), known = msgpack::unpack(then.data(), then.size());
  EXPECT_TRUE(extends(*sent, *known)) << *sent << " does not extend " << *known;
  EXPECT_EQ(pack(unpack<Message>(then)), now);
}

TEST(JobsProtocol, RequestsKeepTheirTypesAndFields) {
  EXPECT_EQ(tuple(Hello::kType, Locate::kType, Put::kType), tuple(1, 2, 3));
  expect_fields(Hello{.job = "j"}, tuple("j"));
  expect_fields(Hello::Reply{HelloStatus::refused, 3, 4, "r", true}, tuple(2, 3, 4, "r", true));
  expect_fields(Locate{.from = 1, .job = "j", .sources{2}, .whereabouts{.machine = 3, .pid = 4, .born = 5, .image = 6}},
                tuple(1, "j", tuple(2), tuple(3, 4, 5, 6)));
  expect_fields(Locate::Reply{.time = 1, .uncertainty = 2, .stream = 3, .open_from = 4, .suspects{{5, 6}}},
                tuple(1, 2, tuple(), 3, 4, std::map<int, int>{{5, 6}}));
  const Put::Offer offer{.slice = 4, .bytes = 5, .segments = 6, .worker = 7};
  expect_fields(Put{.stream = 1, .workers = 2, .source = 3, .offer = offer, .ready_at = 8},
                tuple(1, 2, 3, tuple(4, 5, 6, 7), 8));
  using enum PutStatus;
  expect_fields(Put::Reply{.statuses{stored, retry, absent, sealed, closed, invalid},
                           .open_from = 6,
                           .reason = "r",
                           .no_room = true,
                           .notice = "n"},
                tuple(tuple(0, 1, 2, 3, 4, 5), 6, "r", true, "n"));
}

TEST(JobsProtocol, AClaimToANameKeepsItsTypeAndFields) {
  EXPECT_EQ(ClaimName::kType, 4);
  expect_fields(ClaimName{"j", "p", "r", 1, 2}, tuple("j", "p", "r", 1, 2));
  expect_fields(ClaimName::Reply{"j", "r", true}, tuple("j", "r", true));
}

TEST(JobsProtocol, WaitsAndRedirectionsKeepTheirFields) {
  expect_fields(Hello{.job = "j", .was_refused = true}, tuple("j", true));
  expect_fields(Hello::Reply{.unadmitted = true, .cell{"a"}}, tuple(1, 0, 0, "", false, true, tuple<const char*>("a")));
  expect_fields(Locate::Reply{.cell{"a"}}, tuple(0, 0, tuple(), 0, 0, std::map<int, int>{}, tuple<const char*>("a")));
  expect_fields(ClaimName::Reply{.cell{"a"}}, tuple("", "", false, tuple<const char*>("a")));
}

TEST(JobsProtocol, StatementsKeepTheirFields) {
  const Life life{.worker = 1, .state = LifeState::terminated, .began = 2, .until = 3, .earlier_windows = 5};
  const Recorded recorded{.worker = 1, .incarnation = 2, .slices = 3, .shed = 4, .shed_events = 5};
  expect_fields(Statement{.kind = Statement::Kind::goodbye,
                          .source = 3,
                          .launch{.run = "r", .workers = 4},
                          .began = 5,
                          .process = 6,
                          .window = 7,
                          .unacknowledged_from = 8,
                          .deadline = 9,
                          .lives{life},
                          .segments{recorded},
                          .provisional = true,
                          .first_window = 10,
                          .version = "v",
                          .resumes_with = 11},
                tuple(2, 3, tuple("r", 4), 5, 6, 7, 8, 9, tuple<tuple<int, int, int, int, int>>({1, 4, 2, 3, 5}),
                      tuple<tuple<int, int, int, int, int>>({1, 2, 3, 4, 5}), true, 10, false, tuple(), "v", 11));
}

TEST(JobsProtocol, AStatementsSettingsKeepTheirPlaceAndNames) {
  const std::string packed = pack(Statement{.settings{{kObjectivesSetting, "o"}, {kLabelsSetting, "l"}}});
  const auto fields = msgpack::unpack(packed.data(), packed.size());
  EXPECT_EQ(fields->via.array.ptr[22].as<Settings>(), Settings({{"objectives", "o"}, {"labels", "l"}}));
}

TEST(JobsProtocol, AGreetingsIntroductionKeepsItsFields) { expect_fields(Introduction{{}, "j", 2}, tuple("j", 2)); }

TEST(JobsProtocol, SpansKeepTheirFieldsAndPlaceJobsAsBefore) {
  using Sets = std::vector<HolderSet>;
  const Sets rotation{{0, 1, 2}, {1, 2, 3}}, groups{{2, 3, 0}, {3, 0, 1}}, shards{{3, 2, 1}, {2, 1, 0}};
  const Span span{.first = 1,
                  .last = 2,
                  .seats{{"a", 1}, {"b", 2}, {"c", 3}, {"d", 4}},
                  .rotation = rotation,
                  .groups = groups,
                  .grouped = true,
                  .rotating{7},
                  .splits{{8, Split{.range_workers = 10, .shards = shards}}}};
  expect_fields(span, tuple(1, 2, tuple(tuple("a", 1), tuple("b", 2), tuple("c", 3), tuple("d", 4)), 1, false, rotation,
                            groups, true, tuple(7), std::map<int, tuple<int, Sets>>{{8, {10, shards}}}));
  expect_fields(Shed{.slices = 3}, tuple(3));

  const auto holders = [&](StreamId stream, SliceId slice, WorkerId worker) {
    std::string names;
    for (const Seat& seat : span.holders(stream, slice, span.shard_of(stream, worker))) names += seat.peer;
    return names;
  };
  EXPECT_EQ(holders(7, 10, 0) + " " + holders(7, 11, 0), "bcd abc");
  EXPECT_EQ(holders(4, 10, 0) + " " + holders(4, 11, 0) + " " + holders(5, 10, 0), "cda cda dab");
  EXPECT_EQ(holders(8, 10, 9) + " " + holders(8, 10, 10) + " " + holders(8, 10, 20), "dcb cba dcb");
  EXPECT_EQ(holders(8, 10, kWorkerNumbers + 10), "dcb");
}

TEST(JobsProtocol, FieldsOfALaterPeerArePassedOver) {
  std::string later = pack(Hello::Reply{HelloStatus::filed, 3, 4}) + pack("new") + pack(tuple(1, 2));
  later[0] += 2;  // a short array's length is in its first byte
  const auto reply = unpack<Hello::Reply>(later);
  EXPECT_EQ(tuple(reply.status, reply.stream, reply.window), tuple(HelloStatus::filed, 3, 4));
}

TEST(JobsProtocol, WhoeverGreetsInItIsASource) {
  const Process server([](Role caller, const Frame& request, const Network::Respond& respond) {
    respond({request.type, caller == Role::peer ? "a peer" : "a source", {}});
  });
  Process job(nullptr, std::nullopt, free_address(), {}, Role::source), peer;
  EXPECT_EQ(job.call(server.address, {Locate::kType, "", {}}).head, "a source");
  EXPECT_EQ(peer.call(server.address, {Locate::kType, "", {}}).head, "a peer");
  EXPECT_EQ(kJobsProtocol, "jobs-1");

  const std::string old = "4";
  const std::string greeting = encode_prefix(kGreetingId, {kGreetingType, "", {Blob(server.address), Blob(old)}});
  EXPECT_THAT(RawSocket().exchange(server.address, greeting + server.address + old),
              testing::HasSubstr("another release"));
}

}  // namespace
}  // namespace holdup::wire::test
