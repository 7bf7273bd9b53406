#include "analysis/stitch.hpp"

#include <array>
#include <numeric>
#include <tuple>
#include <unordered_map>

namespace holdup::analysis {
namespace {

constexpr std::size_t kOpenWakingPerBucket = 128, kOpenQueuedPerBucket = 32;
constexpr std::size_t kSampledLinks = 2048, kSlowestLinks = 256;
constexpr std::size_t kMaxEdges = 256;
// Edges between operators are counted from about this many receives.
constexpr std::size_t kEdgeSample = 16384;

struct Wanted {
  Transfer receive;  // with the receiver as its peer
  Nanos wait = 0;
};

// The receives in order of sender, so that each sender's sends are probed while they are in the cache.
struct BySender {
  std::vector<Wanted> wanted;
  std::vector<std::size_t> ends;

  explicit BySender(std::span<const Timeline> lines) : ends(lines.size()) {
    for (const Timeline& line : lines) {
      for (const Transfer& receive : line.receives) ++ends[receive.peer];
    }
    wanted.resize(std::reduce(ends.begin(), ends.end()));
    std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), std::size_t{0});
    for (WorkerId to = 0; to < lines.size(); ++to) {
      const Timeline& line = lines[to];
      for (const Transfer& receive : line.receives) {
        Wanted& slot = wanted[ends[receive.peer]++];
        slot.receive = receive;
        slot.receive.peer = to;
        if (receive.waking) slot.wait = line.start + receive.offset - line.idle_since(receive.phase / 2);
      }
    }
  }

  // In order of receiver, and then of time.
  std::span<const Wanted> of(WorkerId sender) const {
    const std::size_t begin = sender == 0 ? 0 : ends[sender - 1];
    return std::span(wanted).subspan(begin, ends[sender] - begin);
  }
};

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

void choose_links(std::vector<LinkDelays> links, Survey& survey) {
  survey.link_limit = ~std::uint32_t{0};
  if (links.size() > kSampledLinks) survey.link_limit = scale(survey.link_limit, kSampledLinks, std::ssize(links));
  std::erase_if(links, [&](const LinkDelays& link) {
    if (link_hash(link.from, link.to) > survey.link_limit) return false;
    survey.links.push_back(link);
    return true;
  });
  for (const auto measure : {&LinkDelays::waited_sum, &LinkDelays::least}) {
    const auto slowest = links.begin() + std::min(kSlowestLinks, links.size());
    std::partial_sort(links.begin(), slowest, links.end(), [&](const LinkDelays& a, const LinkDelays& b) {
      return std::tie(b.*measure, a.from, a.to) < std::tie(a.*measure, b.from, b.to);
    });
    survey.links.insert(survey.links.end(), links.begin(), slowest);
    links.erase(links.begin(), slowest);
  }
}

class Stitcher {
 public:
  Stitcher(std::span<const Timeline> lines, const OpNumbers& ops)
      : lines_(lines), ops_(ops), receives_(lines), edge_stride_(1 + receives_.wanted.size() / kEdgeSample) {}

  void run(Survey& survey) {
    for (WorkerId from = 0; from < lines_.size(); ++from) {
      for (const Wanted& wanted : receives_.of(from)) match(from, wanted);
    }
    choose_links(std::move(links_), survey);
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

  Arrival arrival(WorkerId from, const Wanted& wanted, Nanos delay) const {
    const Transfer& receive = wanted.receive;
    return {{from, receive.peer, receive.seq, receive.ch},
            delay,
            wanted.wait,
            receive.offset,
            receive.phase,
            ops_[receive.peer][receive.op],
            receive.waking};
  }

  void match(WorkerId from, const Wanted& wanted) {
    const Transfer& receive = wanted.receive;
    const std::size_t bucket = 2 * (receive.offset / kBucketLength) + (receive.waking ? 1 : 0);
    const Transfer* send = lines_[from].sends.find(receive.peer, receive.ch, receive.seq);
    if (send == nullptr) return open_[bucket].add(arrival(from, wanted, 0), open_size(receive.waking));

    const Nanos delay = std::max<Nanos>(0, Nanos{receive.offset} - send->offset);
    if (delay > late_[bucket].delay) late_[bucket] = arrival(from, wanted, delay);
    if (links_.empty() || links_.back().from != from || links_.back().to != receive.peer) {
      links_.push_back({from, receive.peer});
    }
    links_.back().add(delay, receive.waking, wanted.wait);
    if (--until_edge_ > 0) return;
    until_edge_ = edge_stride_;
    edges_[std::uint64_t{ops_[from][send->op]} << 32U | ops_[receive.peer][receive.op]] += edge_stride_;
  }

  std::span<const Timeline> lines_;
  const OpNumbers& ops_;
  BySender receives_;
  std::size_t edge_stride_, until_edge_ = 1;
  std::vector<LinkDelays> links_;
  std::unordered_map<std::uint64_t, std::int64_t> edges_;
  std::array<Arrival, 2 * kBucketsPerSlice> late_;
  std::array<Sample, 2 * kBucketsPerSlice> open_;
};

}  // namespace

void stitch(std::span<const Timeline> lines, const OpNumbers& ops, Survey& survey) { Stitcher(lines, ops).run(survey); }

std::vector<Sighting> look_for(const Timeline& sender, std::span<const MessageId> messages) {
  using enum Sighting::Kind;
  const WorkerSummary& summary = sender.summary;
  std::vector<Sighting> sightings;
  bool any_quiet = false;
  for (const MessageId& message : messages) {
    const Transfer* send = sender.sends.find(message.to, message.ch, message.seq);
    const Sighting missed{summary.opened_unborn ? never : summary.present ? quiet : absent};
    sightings.push_back(send != nullptr ? Sighting{found, send->offset} : missed);
    any_quiet |= sightings.back().kind == quiet;
  }
  if (!any_quiet) return sightings;
  for (const Transfer& send : sender.sends.all()) {
    auto message = std::ranges::lower_bound(messages, send.peer, {}, &MessageId::to);
    for (; message != messages.end() && message->to == send.peer; ++message) {
      Sighting& sighting = sightings[message - messages.begin()];
      if (message->ch != send.ch || sighting.kind == found || sighting.kind == never) continue;
      sighting.kind = send.seq < message->seq ? never : higher;
    }
  }
  return sightings;
}

}  // namespace holdup::analysis
