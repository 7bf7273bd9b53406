#include "analysis/stitch.hpp"

#include <array>
#include <bitset>
#include <tuple>
#include <unordered_map>

#include "analysis/link_choice.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kOpenWakingPerBucket = 128, kOpenQueuedPerBucket = 32;
constexpr std::size_t kMaxEdges = 256;
// Edges between operators are counted from about this many receives.
constexpr std::size_t kEdgeSample = 16384;

// Keeps the arrivals whose hashes are lowest: a sample that favours no link and no order.
class Sample {
 public:
  void add(const Arrival& arrival, std::size_t size) {
    if (hash(arrival) > limit_) return;
    kept_.push_back(arrival);
    if (kept_.size() < 2 * size) return;
    trim(size);
    limit_ = hash(kept_.back());
  }
  const std::vector<Arrival>& trim(std::size_t size) {
    keep_first(kept_, size, [](const Arrival& a, const Arrival& b) { return rank(a) < rank(b); });
    return kept_;
  }

 private:
  static std::uint32_t hash(const Arrival& arrival) {
    return mix(link_hash(arrival.message.from, arrival.message.to), arrival.message.seq);
  }
  static std::tuple<std::uint32_t, MessageId, Offset, Phase, OpId> rank(const Arrival& arrival) {
    return {hash(arrival), arrival.message, arrival.offset, arrival.phase, arrival.op};
  }

  std::vector<Arrival> kept_;
  std::uint32_t limit_ = ~std::uint32_t{0};
};

std::size_t count_receives(const Traffic& traffic) {
  std::size_t count = 0;
  for (WorkerId from = 0; from < traffic.workers(); ++from) {
    for (const std::span<const Receive> piece : traffic.receives(from)) count += piece.size();
  }
  return count;
}

class Stitcher {
 public:
  Stitcher(std::span<const Timeline> lines, const OpNumbers& ops, const Traffic& traffic)
      : lines_(lines), ops_(ops), traffic_(traffic), edge_stride_(1 + count_receives(traffic) / kEdgeSample) {}

  void run(Survey& survey) {
    for (WorkerId from = 0; from < lines_.size(); ++from) match_all(from);
    links_.finish(survey);
    for (std::size_t i = 0; i < late_.size(); ++i) {
      if (late_[i].delay > 0) survey.late.push_back(late_[i]);
      const std::vector<Arrival>& open = open_[i].trim(open_size(i % 2 == 1));
      survey.open.insert(survey.open.end(), open.begin(), open.end());
    }
    for (const auto& [ops, messages] : edges_) {
      survey.edges.push_back({static_cast<OpId>(ops >> 32U), static_cast<OpId>(ops), messages});
    }
    keep_first(survey.edges, kMaxEdges, [](const OpEdge& a, const OpEdge& b) {
      return std::tie(b.messages, a.from, a.to) < std::tie(a.messages, b.from, b.to);
    });
  }

 private:
  static std::size_t open_size(bool waking) { return waking ? kOpenWakingPerBucket : kOpenQueuedPerBucket; }

  Arrival arrival(WorkerId from, const Receive& receive, Nanos delay) const {
    const Timeline& line = lines_[receive.to];
    Nanos wait = receive.wait;
    if (wait == kSliceLength) wait = line.start + receive.offset - line.idle_since(receive.phase / 2);
    return {{from, receive.to, receive.seq, receive.ch},
            delay,
            wait,
            receive.offset,
            receive.phase,
            ops_[receive.to][receive.op],
            receive.waking};
  }

  void match_all(WorkerId from) {
    sends_.open(lines_[from].sends);
    index_.fill(sends_);
    std::size_t matched = 0, until_edge = until_edge_;
    for (const std::span<const Receive> piece : traffic_.receives(from)) {
      if (matches_.size() < matched + piece.size()) matches_.resize(2 * (matched + piece.size()));
      Match* const matches = matches_.data();
      for (const Receive& receive : piece) {
        const std::size_t bucket = 2 * (receive.offset / kBucketLength) + receive.waking;
        const std::uint32_t send = index_.find(sends_, {receive.to, receive.ch, receive.seq});
        if (send == kNoSend) [[unlikely]] {
          open_[bucket].add(arrival(from, receive, 0), open_size(receive.waking));
          continue;
        }
        const Offset delay = receive.offset - std::min(receive.offset, sends_.offset(send));
        if (delay > late_[bucket].delay) [[unlikely]]
          late_[bucket] = arrival(from, receive, delay);
        matches[matched++] = {delay, receive.wait, receive.to, receive.waking};
        if (--until_edge > 0) [[likely]]
          continue;
        until_edge = edge_stride_;
        edges_[std::uint64_t{ops_[from][lines_[from].sends.op[send]]} << 32U | ops_[receive.to][receive.op]] +=
            edge_stride_;
      }
    }
    until_edge_ = until_edge;
    links_.offer(from, std::span(matches_).first(matched));
  }

  std::span<const Timeline> lines_;
  const OpNumbers& ops_;
  const Traffic& traffic_;
  std::size_t edge_stride_, until_edge_ = 1;
  OpenSends sends_;  // of one sender, as are the next two
  SendIndex index_;
  std::vector<Match> matches_;
  LinkChoice links_;
  std::unordered_map<std::uint64_t, std::int64_t> edges_;
  std::array<Arrival, 2 * kBucketsPerSlice> late_;
  std::array<Sample, 2 * kBucketsPerSlice> open_;
};

}  // namespace

void stitch(std::span<const Timeline> lines, const OpNumbers& ops, const Traffic& traffic, Survey& survey) {
  Stitcher(lines, ops, traffic).run(survey);
}

std::vector<Sighting> look_for(const Timeline& sender, std::span<const MessageId> messages) {
  using enum Sighting::Kind;
  const WorkerSummary& summary = sender.summary;
  std::vector<Sighting> sightings;
  SendFinder finder(sender.sends);
  bool any_quiet = false;
  for (const MessageId& message : messages) {
    const std::uint32_t send = finder.find(send_id(message));
    const Sighting missed{summary.opened_unborn ? never : summary.present ? quiet : absent};
    sightings.push_back(send != kNoSend ? Sighting{found, sender.sends.offset[send]} : missed);
    any_quiet |= sightings.back().kind == quiet;
  }
  if (!any_quiet) return sightings;
  std::bitset<kMaxWorkers> asked;
  for (const MessageId& message : messages) asked[message.to % kMaxWorkers] = true;
  thread_local OpenSends sends;
  sends.open(sender.sends);
  for (std::size_t i = 0; i < sends.size(); ++i) {
    const SendId send = sends.id(i);
    if (!asked[send.to]) continue;
    auto message = std::ranges::lower_bound(messages, send.to, {}, &MessageId::to);
    for (; message != messages.end() && message->to == send.to; ++message) {
      Sighting& sighting = sightings[message - messages.begin()];
      if (message->ch != send.ch || sighting.kind == found || sighting.kind == never) continue;
      sighting.kind = send.seq < message->seq ? never : higher;
    }
  }
  return sightings;
}

}  // namespace holdup::analysis
