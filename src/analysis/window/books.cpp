#include "analysis/window/books.hpp"

#include <unordered_map>

#include "analysis/slice/incarnations.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMaxBalances = 16384, kMaxOpenBalances = 2 * kMaxBalances;
constexpr std::size_t kMaxTurns = 32768, kMaxTurnsEach = 512;

// The balances of the links to a few receivers.
class Books {
 public:
  Books(std::span<const WorkerId> receivers, std::size_t workers) : places_(workers, kNoPeer) {
    if (receivers.size() > kMaxAudited) throw Error("an audit names too many workers");
    for (std::uint32_t place = 0; place < receivers.size(); ++place) {
      if (receivers[place] >= workers) throw Error("an audit names a worker outside the job");
      places_[receivers[place]] = place;
    }
    links_.resize(receivers.size());
  }

  bool covers(WorkerId to) const { return to < places_.size() && places_[to] != kNoPeer; }
  void add_receive(const Passage& receive) {
    Balance& balance = of(receive.from, receive.to, receive.ch);
    balance.received = true;
    balance.received_offset = receive.offset;
    balance.last_received = std::max(balance.last_received, receive.seq);
  }
  // After all receives.
  void add_send(const Passage& send) {
    if (!covers(send.to)) return;
    Balance& balance = of(send.from, send.to, send.ch);
    if (balance.received && send.seq <= balance.last_received) {
      balance.answered_offset = send.offset;
      return;
    }
    balance.last_open = {send.seq, send.offset};
    if (!std::exchange(balance.open, 1)) balance.first_open = balance.last_open;
  }
  // Adds as many receivers' balances as fit, in the order in which they were named. The rest are unsure.
  void close(Balances& answer) const {
    answer.unsure.insert(answer.unsure.end(), given_up_.begin(), given_up_.end());
    for (const auto& inbox : links_) {
      if (answer.balances.size() + inbox.size() > kMaxBalances) {
        answer.unsure.push_back(inbox.begin()->second.to);
        continue;
      }
      for (const auto& [key, balance] : inbox) answer.balances.push_back(balance);
      std::ranges::sort(answer.balances.end() - std::ssize(inbox), answer.balances.end(), {},
                        [](const Balance& balance) { return std::pair(balance.from, balance.ch); });
    }
  }

 private:
  using Channels = std::unordered_map<std::uint64_t, Balance>;

  Balance& of(WorkerId from, WorkerId to, std::uint32_t ch) {
    if (open_ == kMaxOpenBalances) give_up_largest();
    if (!covers(to)) return unkept_ = {};
    const auto [entry, is_new] =
        links_[places_[to]].try_emplace(std::uint64_t{from} << 32U | ch, Balance{from, to, ch});
    open_ += is_new ? 1 : 0;
    return entry->second;
  }

  // Every message may have a channel of its own.
  void give_up_largest() {
    Channels& largest = *std::ranges::max_element(links_, {}, [](const Channels& inbox) { return inbox.size(); });
    places_[given_up_.emplace_back(largest.begin()->second.to)] = kNoPeer;
    open_ -= largest.size();
    largest = Channels();
  }

  std::vector<std::uint32_t> places_;  // of the receivers, by worker
  std::vector<Channels> links_;
  std::size_t open_ = 0;
  std::vector<WorkerId> given_up_;
  Balance unkept_;
};

// Of one of so many receivers. Its receives go to `take`.
Passages::Receiver read_receiver(Timelines& lines, WorkerId to, std::size_t receivers, auto take) {
  segment::Segment segment;
  WorkerSummary summary;
  join_lives(lines.segments(to), segment, summary);
  Passages::Receiver read{!summary.is_whole() || lines.at(to).summary.dropped, Turns{to}};
  PeerIndex* const peers = lines.peers();
  for (segment::Event event : segment.events) {
    if (peers != nullptr && names_worker(event.kind)) peers->translate({&event.peer, 1});
    read.turns.add(event);
    if (event.kind == segment::Kind::recv && event.peer < lines.size())
      take(Passage{event.peer, to, event.label, event.offset_ns, event.value});
  }
  read.turns.keep_last(std::min(kMaxTurnsEach, kMaxTurns / std::max<std::size_t>(receivers, 1)));
  read.turns.turns.shrink_to_fit();
  return read;
}

// In order of sender.
void read_sends(Timelines& lines, const Books& books, auto take) {
  const auto is_covered = [&](WorkerId to) { return books.covers(to); };
  for (WorkerId from = 0; from < lines.size(); ++from) {
    if (!lines.may_send_to(from, is_covered)) continue;
    lines.borrow(from, [&](const Timeline& line) {
      line.for_each_to(segment::Kind::send, is_covered, [&](const Ends& send, Offset offset) {
        take(Passage{from, send.peer, send.label, offset, send.seq});
      });
    });
    Events::forget_groups();
  }
}

void add_receiver(WorkerId to, Passages::Receiver receiver, AuditAnswer& answer) {
  if (receiver.unsure) answer.unsure.push_back(to);
  if (!receiver.turns.turns.empty()) answer.turns.push_back(std::move(receiver.turns));
}

}  // namespace

AuditAnswer audit(const Audit& question, Timelines& lines) {
  AuditAnswer answer;
  Books books(question.receivers, lines.size());
  const auto add_receive = [&](const Passage& receive) { books.add_receive(receive); };
  for (const WorkerId to : question.receivers)
    add_receiver(to, read_receiver(lines, to, question.receivers.size(), add_receive), answer);
  read_sends(lines, books, [&](const Passage& send) { books.add_send(send); });
  books.close(answer);
  return answer;
}

Passages list_passages(const PassageOrder& order, Timelines& lines) {
  Passages listed;
  std::size_t count = 0;
  const auto taker = [&](Records<Passage>& list) {
    return [&](const Passage& passage) {
      if (++count <= order.most) list.push_back(passage);
    };
  };
  for (const WorkerId to : order.own) {
    Records<Passage> receives;
    listed.receivers[to] = read_receiver(lines, to, order.audit.receivers.size(), taker(receives));
    listed.receivers[to].receives = std::move(receives);
  }
  read_sends(lines, Books(order.audit.receivers, lines.size()), taker(listed.sends));
  listed.too_many = count > order.most;
  return listed;
}

AuditAnswer audit(const Audit& question, std::size_t workers, std::vector<Passages> parts) {
  Passages all;
  for (Passages& part : parts) {
    all.receivers.merge(part.receivers);
    std::ranges::copy(std::exchange(part.sends, {}), std::back_inserter(all.sends));
  }
  AuditAnswer answer;
  Books books(question.receivers, workers);
  for (const WorkerId to : question.receivers) {
    for (const Passage& receive : all.receivers.at(to).receives) books.add_receive(receive);
    add_receiver(to, all.receivers.at(to), answer);
  }
  std::ranges::stable_sort(all.sends, {}, &Passage::from);
  for (const Passage& send : all.sends) books.add_send(send);
  books.close(answer);
  return answer;
}

}  // namespace holdup::analysis
