#include "analysis/slice/stitch.hpp"

#include <array>
#include <bitset>
#include <tuple>
#include <unordered_map>

#include "analysis/slice/link_choice.hpp"
#include "base/limits.hpp"
#include "segment/vectors.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kOpenWakingPerBucket = 128, kOpenQueuedPerBucket = 32;
constexpr std::size_t kMaxEdges = 256;
// Edges between operators are counted from at most this many receives.
constexpr std::size_t kEdgeSample = 16384;
// With fewer, most of the time goes to wrong guesses at where a chain ends.
constexpr std::size_t kChainsPerSend = 8;

// Keeps the arrivals whose hashes are lowest: a sample that favours no link and no order.
class Sample {
 public:
  bool wants(const MessageId& message) const { return hash(message) <= limit_; }
  // One that it wants.
  void add(const Arrival& arrival, std::size_t size) {
    kept_.push_back(arrival);
    if (kept_.size() < 2 * size) return;
    trim(size);
    limit_ = hash(kept_.back().message);
  }
  const std::vector<Arrival>& trim(std::size_t size) {
    keep_first(kept_, size, [](const Arrival& a, const Arrival& b) { return rank(a) < rank(b); });
    return kept_;
  }

 private:
  static std::uint32_t hash(const MessageId& message) { return mix(link_hash(message.from, message.to), message.seq); }
  static std::tuple<std::uint32_t, MessageId, Offset, Phase, OpId> rank(const Arrival& arrival) {
    return {hash(arrival.message), arrival.message, arrival.offset, arrival.phase, arrival.op};
  }

  std::vector<Arrival> kept_;
  std::uint32_t limit_ = ~std::uint32_t{0};
};

std::size_t total_size(std::span<const std::span<const Receive>> pieces) {
  std::size_t count = 0;
  for (const std::span<const Receive> piece : pieces) count += piece.size();
  return count;
}

std::size_t count_receives(const Traffic& traffic) {
  std::size_t count = 0;
  for (WorkerId from = 0; from < traffic.workers(); ++from) count += total_size(traffic.receives(from));
  return count;
}

// Waking receives and the others have buckets of their own.
std::size_t bucket_of(const Receive& receive) { return 2 * (receive.offset / kBucketLength) + receive.note.waking(); }

// A sampled message. Its two ends are at first a send's number and a stretch's, and at last operators.
struct Edge {
  WorkerId from = 0, to = 0;
  std::uint32_t sent = 0, received = 0;
};

// A thread's memory. All but the edges' is for one sender at a time.
struct Rooms {
  OpenSends::Rooms sends;
  Room<> index, guesses;
  Room<Match> matches;
  Room<Edge> edges;
};

class Stitcher {
 public:
  Stitcher(std::span<const Timeline> lines, const OpNumbers& ops, const Traffic& traffic, Rooms& rooms)
      : lines_(lines),
        ops_(ops),
        traffic_(traffic),
        edge_stride_(1 + count_receives(traffic) / kEdgeSample),
        rooms_(rooms),
        edges_(rooms.edges.take(kEdgeSample)) {}

  void run(Survey& survey) {
    for (WorkerId from = 0; from < lines_.size(); ++from) match_all(from);
    links_.finish(survey);
    for (std::size_t i = 0; i < late_.size(); ++i) {
      if (late_delays_[i] > 0) survey.late.push_back(arrival(late_[i].first, *late_[i].second, late_delays_[i]));
      const std::vector<Arrival>& open = open_[i].trim(open_size(i % 2 == 1));
      survey.open.insert(survey.open.end(), open.begin(), open.end());
    }
    survey.edges = count_edges();
  }

 private:
  static std::size_t open_size(bool waking) { return waking ? kOpenWakingPerBucket : kOpenQueuedPerBucket; }

  Arrival arrival(WorkerId from, const Receive& receive, Nanos delay) const {
    const Timeline& line = lines_[receive.to];
    const Phase phase = line.phase_of(receive.stretch);
    Nanos wait = receive.note.wait();
    if (wait == kSliceLength) wait = line.start + receive.offset - line.idle_since(phase / 2);
    return {receive.message(from), delay, wait, receive.offset, phase, op_that_takes(receive.to, receive.stretch),
            receive.note.waking()};
  }

  OpId op_that_takes(WorkerId to, std::size_t stretch) const { return ops_[to][lines_[to].op_that_takes(stretch)]; }

  // Both ends have left the cache, so they are fetched in loops that can wait for many at once.
  Records<OpEdge> count_edges() {
    edges_ = edges_.first(edge_count_);
    segment::with_best_instructions([&] {
      for (auto edge = edges_.begin(); edge != edges_.end();) {
        const WorkerId from = edge->from;
        const Rising sent_in = lines_[from].sends.stretch;
        const Stretches stretches = lines_[from].stretches;
        const OpId* const ops = ops_[from].data();
        const auto first = edge;
        for (; edge != edges_.end() && edge->from == from; ++edge) edge->sent = sent_in[edge->sent];
        for (Edge& own : std::span(first, edge)) own.sent = ops[stretches.op(own.sent)];
      }
      for (Edge& edge : edges_) edge.received = op_that_takes(edge.to, edge.received);
    });
    using Counts = std::unordered_map<std::uint64_t, std::int64_t>;
    Counts counts;
    std::array<Counts::value_type*, 256> recent{};  // saves the map's division
    for (const Edge& edge : edges_) {
      const std::uint64_t ops = from_halves(edge.received, edge.sent);
      Counts::value_type*& count = recent[(edge.sent * 17 + edge.received) % recent.size()];
      if (count == nullptr || count->first != ops) count = &*counts.try_emplace(ops).first;
      count->second += edge_stride_;
    }
    Records<OpEdge> edges;
    for (const auto& [ops, messages] : counts) edges.push_back({high_half(ops), low_half(ops), messages});
    keep_first(edges, kMaxEdges, [](const OpEdge& a, const OpEdge& b) {
      return std::tie(b.messages, a.from, a.to) < std::tie(a.messages, b.from, b.to);
    });
    return edges;
  }

  void match_all(WorkerId from) {
    const OpenSends sends(lines_[from].sends, rooms_.sends);
    const SendIndex index(sends, kChainsPerSend, rooms_.index);
    const std::vector<std::span<const Receive>> pieces = traffic_.receives(from);
    const std::span<Match> matches = rooms_.matches.take(total_size(pieces));
    Match* end = matches.data();
    for (std::size_t i = 0; i < pieces.size(); ++i) {
      const Receive* const following = pieces[std::min(i + 1, pieces.size() - 1)].data();
      end = match(from, sends, index, pieces[i], guess_sends(index, pieces[i], following), end);
    }
    links_.offer(from, {matches.data(), end});
  }

  // Meanwhile it brings as many of the `following` into the cache.
  [[gnu::noinline]] std::uint32_t* guess_sends(const SendIndex index, std::span<const Receive> receives,
                                               const Receive* following) {
    std::uint32_t* const guesses = rooms_.guesses.take(receives.size()).data();
    segment::with_best_instructions([=] {
#pragma GCC unroll 4
      for (std::size_t i = 0; i < receives.size(); ++i) {
        __builtin_prefetch(following + i);
        guesses[i] = index.first_like(receives[i].id());
      }
    });
    return guesses;
  }

  // Appends to the matches that have this `end`, and returns their new end.
  [[gnu::noinline]] Match* match(WorkerId from, const OpenSends sends, const SendIndex& index,
                                 std::span<const Receive> receives, const std::uint32_t* guesses, Match* end) {
    std::size_t until_edge = until_edge_;
    for (const Receive& receive : receives) {
      const std::uint32_t send = index.find_from(*guesses++, sends, receive.id());
      if (send == kNoSend) [[unlikely]] {
        leave_open(from, receive);
        continue;
      }
      const Offset delay = receive.offset - std::min(Offset{receive.offset}, sends.offset(send));
      if (delay > late_delays_[bucket_of(receive)]) [[unlikely]]
        note_late(from, receive, delay);
      *end++ = {delay, receive.note.wait(), receive.to, receive.note.waking()};
      if (--until_edge > 0) [[likely]]
        continue;
      until_edge = edge_stride_;
      edges_[edge_count_++] = {from, receive.to, send, receive.stretch};
    }
    until_edge_ = until_edge;
    return end;
  }

  [[gnu::noinline]] void leave_open(WorkerId from, const Receive& receive) {
    Sample& sample = open_[bucket_of(receive)];
    if (sample.wants(receive.message(from)))
      sample.add(arrival(from, receive, 0), open_size(receive.note.waking() != 0));
  }

  void note_late(WorkerId from, const Receive& receive, Offset delay) {
    late_delays_[bucket_of(receive)] = delay;
    late_[bucket_of(receive)] = {from, &receive};
  }

  std::span<const Timeline> lines_;
  const OpNumbers& ops_;
  const Traffic& traffic_;
  std::size_t edge_stride_, until_edge_ = 1;
  Rooms& rooms_;
  std::span<Edge> edges_;
  std::size_t edge_count_ = 0;
  LinkChoice links_;
  std::array<Offset, 2 * kBucketsPerSlice> late_delays_{};
  std::array<std::pair<WorkerId, const Receive*>, 2 * kBucketsPerSlice> late_;
  std::array<Sample, 2 * kBucketsPerSlice> open_;
};

}  // namespace

void stitch(std::span<const Timeline> lines, const OpNumbers& ops, const Traffic& traffic, Survey& survey) {
  thread_local Rooms rooms;
  Stitcher(lines, ops, traffic, rooms).run(survey);
}

std::vector<Sighting> look_for(const Timeline& sender, std::span<const MessageId> messages) {
  using enum Sighting::Kind;
  const WorkerSummary& summary = sender.summary;
  std::vector<Sighting> sightings;
  SendFinder finder(sender.sends);
  for (const MessageId& message : messages) {
    const std::uint32_t send = finder.find(send_id(message));
    const Sighting missed{summary.opened_unborn ? never : summary.is_whole() ? quiet : gap};
    sightings.push_back(send != kNoSend ? Sighting{found, sender.sends.offset[send]} : missed);
  }
  const auto settled = [](const Sighting& sighting) { return sighting.kind == found || sighting.kind == never; };
  if (std::ranges::all_of(sightings, settled)) return sightings;
  std::bitset<kMaxWorkers> asked;
  for (const MessageId& message : messages) asked[message.to % kMaxWorkers] = true;
  thread_local OpenSends::Rooms rooms;
  const OpenSends sends(sender.sends, rooms);
  for (std::size_t i = 0; i < sends.size(); ++i) {
    const SendId send = sends.id(i);
    if (!asked[send.to]) continue;
    auto message = std::ranges::lower_bound(messages, send.to, {}, &MessageId::to);
    for (; message != messages.end() && message->to == send.to; ++message) {
      Sighting& sighting = sightings[message - messages.begin()];
      if (message->ch != send.ch || settled(sighting)) continue;
      sighting.kind = send.seq < message->seq ? never : summary.is_whole() ? higher : gap;
    }
  }
  return sightings;
}

}  // namespace holdup::analysis
