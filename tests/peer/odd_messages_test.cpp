// Well-framed requests of every kind that a node serves, with odd text and extreme values in some of their fields.
#include "cluster/proposals.hpp"
#include "early/protocol.hpp"
#include "peer/ring_fixture.hpp"

namespace holdup::peer {
namespace {

// Replaces some of the numbers, flags and texts in a message, and keeps its shape.
class Garbler {
 public:
  explicit Garbler(std::uint64_t seed) : random(seed) {}

  wire::Frame garble(wire::Frame frame) {
    frame.head = garble(frame.head, frame.blobs.empty() ? 3 : 8);
    const bool from_a_source = frame.type == wire::Hello::kType || frame.type == wire::Put::kType;
    for (Blob& blob : frame.blobs) blob = from_a_source ? garble_stored(blob) : Blob(garble(blob.view(), 4));
    return frame;
  }

  sim::Random random;

 private:
  std::uint64_t odd_number(std::uint64_t usual) {
    const std::array<std::uint64_t, 8> near{usual,    usual, 0, kMaxWorkers, INT32_MAX, UINT32_MAX, INT64_MAX / kSecond,
                                            INT64_MAX};
    return near[random.below(near.size())] + random.below(3) - 1;
  }

  std::string_view odd_text() {
    static const std::array<std::string, 9> kTexts{"",
                                                   "j\xF0",
                                                   "\xFF\xFE",
                                                   std::string("a\0b", 3),
                                                   "../{}%s\n\"",
                                                   "1/x",
                                                   "\xF0\x9F\x90\x8C",
                                                   std::string(kMaxNameBytes, '\x01'),
                                                   std::string(kMaxNameBytes + 1, 'n')};
    return kTexts[random.below(kTexts.size())];
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  void garble(msgpack::object& value, std::uint64_t odds) {
    if (value.type == msgpack::type::ARRAY) {
      for (msgpack::object& each : std::span(value.via.array.ptr, value.via.array.size)) garble(each, odds);
    } else if (!random.one_in(odds)) {
      return;
    } else if (value.type == msgpack::type::BOOLEAN) {
      value.via.boolean = !value.via.boolean;
    } else if (value.type == msgpack::type::STR) {
      const std::string_view text = odd_text();
      value.via.str = {static_cast<std::uint32_t>(text.size()), text.data()};
    } else if (value.type == msgpack::type::POSITIVE_INTEGER) {
      const std::uint64_t number = odd_number(value.via.u64);
      value = random.one_in(2) ? msgpack::object(number) : msgpack::object(static_cast<std::int64_t>(number));
    }
  }

  std::string garble(std::string_view packed, std::uint64_t odds) {
    const msgpack::object_handle whole = msgpack::unpack(packed.data(), packed.size());
    msgpack::object value = whole.get();
    garble(value, odds);
    return pack(value);
  }

  Blob garble_stored(const Blob& blob) {
    const segment::Header header = segment::peek(blob.view());
    if (segment::is_envelope(header.key))
      return segment::enclose(window_of(header.slice), garble(segment::contents_of(blob.view()), 20));
    segment::Segment odd;
    segment::decode(blob.view(), odd);
    odd.header.key.incarnation = odd_number(header.key.incarnation);
    if (random.one_in(4)) odd.header.key.worker = odd_number(header.key.worker);
    if (random.one_in(4)) odd.names.worker = odd.names.host = odd_text();
    if (random.one_in(4)) odd.clock = {static_cast<Nanos>(odd_number(0)), static_cast<Nanos>(odd_number(0))};
    return segment::encode(odd);
  }
};

class OddMessages : public RingFixture, public testing::WithParamInterface<int> {
 protected:
  template <class Request>
  void add_sample(Request request) {
    samples.try_emplace(Request::kType, wire::to_frame(Request::kType, std::move(request)));
  }

  // Of the kinds that a healthy cluster seldom sends.
  void add_rare_samples() {
    const StreamId stream = unpack<cluster::JobRecord>(*server.contents().at(cluster::keys::job("job")).value).stream;
    const store::Published report = peers.at("a").reports.read("job", 0, 1).at(0);
    const SliceId slice = first_slice(report.window + 1);
    const cluster::Propose::Item item{"job", report.window, hash(pack(report))};
    add_sample(cluster::ListSlice{{}, stream, slice});
    add_sample(cluster::Fetch{{}, stream, slice, {{{0, 1}}}});
    add_sample(cluster::Copy{{}, stream, slice, {{{0, 1}}}});
    add_sample(cluster::Recall{.job = "job", .limit = 1});
    add_sample(cluster::ListWindows{{}, {report.window, stream}});
    add_sample(cluster::Propose{.items = {item}, .blobs = {Blob(pack(report))}});
    add_sample(cluster::Reclaim{.item = item});
    add_sample(early::Glimpse{{}, "job"});
    add_sample(early::ListHeard{{}, {1}});
  }

  std::map<int, wire::Frame> samples;  // the latest of each type, with watermarks apart
};

TEST_P(OddMessages, EndNoPeerNowOrAfterARestart) {
  fleet_above = GetParam() % 2 == 0 ? 0 : fleet_above;
  for (const char* peer : {"a", "b", "c"}) start(peer);
  world.run_for(5 * kSecond);
  bool is_odd = false;
  fabric.observer = [&](const wire::Frame& frame) {
    if (is_odd) return;
    const bool is_watermark = frame.type == wire::Put::kType && !frame.blobs.empty() &&
                              segment::is_envelope(segment::peek(frame.blobs.back().view()).key);
    samples[is_watermark ? 0 : frame.type] = frame;
  };
  start_job();
  add_rare_samples();
  Garbler garbler(GetParam());
  for (int round = 0; round < 400; ++round) {
    is_odd = true;
    for (const auto& [type, sample] : samples) {
      const wire::Frame odd = garbler.garble(sample);
      for (const char* peer : {"a", "b", "c"}) caller.network.call(peer, odd, kSecond, [](const wire::Frame&) {});
    }
    is_odd = false;
    world.run_for(30 * kMillisecond);
  }
  fabric.observer = nullptr;
  world.run_for(8 * kSecond);
  for (const char* peer : {"a", "b", "c"}) restart_with_its_disk(peer);

  client::Courier bystander{caller.loop, caller.network, {"bystander", "", 1, {"a", "b", "c"}}};
  bystander.open({0, 1}, world.now());
  const auto is_served = [](auto& peer) {
    return peer.second.node.status().ready && peer.second.reports.range("bystander");
  };
  EXPECT_TRUE(run_until([&] { return std::ranges::all_of(peers, is_served); }, 30 * kSecond));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OddMessages, testing::Range(0, 4));

}  // namespace
}  // namespace holdup::peer
