#include "worker.hpp"

namespace holdup::noisy {
namespace {

using segment::Kind;
using synth::Op;

constexpr double kSourceShare = 0.04, kEnrichShare = 0.8, kJoinShare = 0.06, kScoreShare = 0.1;
constexpr Nanos kOldestInput = kSecond;
// CPU time that was measured beside the set work.
constexpr double kPerRecord = 130, kPerSend = 50 * kMicrosecond, kPerTake = 20 * kMicrosecond;
constexpr double kPerWakeUp = 30 * kMicrosecond;
constexpr double kRecordsInARun = 400;
constexpr std::array kCredited = {Exchange::by_card, Exchange::by_merchant};

std::uint32_t label_of(Op op) { return static_cast<std::uint32_t>(op) + 1; }
std::uint32_t channel_of(Exchange exchange) { return static_cast<std::uint32_t>(exchange); }
bool is_credited(Exchange exchange) { return channel_of(exchange) < kCredited.size(); }

Records take_some(Records& from, double most) {
  const double part = from.all > most ? most / from.all : 1;
  const Records taken{from.all * part, from.hot * part};
  from = {from.all - taken.all, from.hot - taken.hot};
  return taken;
}

}  // namespace

Worker::Worker(const Plan& plan, WorkerId id, Machine& machine, Network& network)
    : plan_(plan),
      pace_(plan.settings),
      id_(id),
      machine_(machine),
      network_(network),
      random_(synth::mix(synth::mix(plan.seed, 3), id)) {
  const synth::Grid grid{plan.settings.workers};
  for (const Exchange exchange : {Exchange::by_card, Exchange::by_merchant, Exchange::by_column, Exchange::credit}) {
    const std::vector<WorkerId> peers = exchange == Exchange::by_column ? grid.column(id) : grid.row(id);
    for (const WorkerId peer : peers) {
      const double luck = synth::between(synth::mix(synth::mix(plan.seed, 4), peer), 0.965, 1.035);
      ends(exchange).links.push_back({.peer = peer,
                                      .share = luck / static_cast<double>(peers.size()),
                                      .credits = pace_.credits,
                                      .heard = carries(exchange, peer, id) ? 0 : UINT32_MAX});
    }
  }
}

void Worker::run_until(Nanos time) {
  while (now_ < time) {
    if (waits_until_) {
      const Nanos woken = std::min(*waits_until_, network_.next_arrival(id_));
      if (woken >= time) return;
      waits_until_.reset();
      now_ = machine_.compute(std::max(now_, woken), kPerWakeUp);
      continue;
    }
    while (network_.next_arrival(id_) <= now_) deliver(network_.take(id_));
    if (!step()) record_wait();
  }
}

bool Worker::step() {
  const auto has_message = [&](Exchange exchange) { return !ends(exchange).inbox.empty(); };
  if (has_message(Exchange::credit)) {
    take(Exchange::credit);
    return true;
  }
  for (const Exchange exchange : {Exchange::credit, Exchange::by_column, Exchange::by_merchant, Exchange::by_card}) {
    if (flush(exchange)) return true;
  }
  const bool may_enrich = !is_blocked(Exchange::by_merchant);
  if (has_message(Exchange::by_column)) {
    sink();
  } else if (has_message(Exchange::by_merchant)) {
    join();
  } else if (may_enrich && enriched() > ends(Exchange::by_merchant).sending) {
    close(Exchange::by_merchant, enriched());
  } else if (may_enrich && enriched() < ends(Exchange::by_card).closed) {
    enrich();
  } else if (may_enrich && has_message(Exchange::by_card)) {
    hold();
  } else if (source_due() <= now_) {
    read_input();
  } else {
    return false;
  }
  return true;
}

void Worker::record_wait() {
  waits_until_ = source_due();
  for (const auto& [exchange, op] : {std::pair(Exchange::by_merchant, Op::enrich), {Exchange::by_card, Op::source}}) {
    if (is_blocked(exchange)) return machine_.record(now_, Kind::wait_on, label_of(op), ends(exchange).outbox[0].to);
  }
  const std::uint32_t scored = ends(Exchange::by_column).sending;
  const Exchange input = put_out_ < scored                              ? Exchange::by_column
                         : scored < ends(Exchange::by_merchant).sending ? Exchange::by_merchant
                                                                        : Exchange::by_card;
  machine_.record(now_, Kind::wait, label_of(std::array{Op::enrich, Op::join, Op::sink}.at(channel_of(input))));
  const Ends& from = ends(input);
  if (std::ranges::count(from.links, from.closed, &Link::heard) != 1) return;
  const WorkerId last = std::ranges::find(from.links, from.closed, &Link::heard)->peer;
  machine_.record(now_, Kind::awaits, channel_of(input), last, segment::kNextSeq);
}

Nanos Worker::source_due() const {
  if (is_blocked(Exchange::by_card)) return synth::kForever;
  return std::min((next_input_ / pace_.fetch_gap + 1) * pace_.fetch_gap,
                  (ends(Exchange::by_card).sending + 1) * pace_.epoch);
}

void Worker::read_input() {
  next_input_ = std::max(next_input_, now_ - kOldestInput);
  const auto records_in = [&](Nanos time) { return static_cast<double>(time) * pace_.records_per_second / kSecond; };
  if (const auto ended = static_cast<std::uint32_t>(next_input_ / pace_.epoch);
      ended > ends(Exchange::by_card).sending) {
    run(Op::exchange, kPerTake);
    machine_.tell_backlog(now_, records_in(now_ - next_input_));
    return close(Exchange::by_card, ended);
  }
  const Nanos from = std::exchange(next_input_, source_due());
  const double records = records_in(next_input_ - from) * synth::between(random_(), 0.92, 1.08);
  double flood = 0;
  for (const synth::Fault& fault : plan_.settings.faults.all) {
    if (fault.kind != synth::Fault::Kind::skew || !fault.active(from) || !synth::in_one_row(id_, fault.worker))
      continue;
    Link& hot = link(Exchange::by_card, fault.worker);
    const double more = (fault.factor - 1) * records * hot.share;
    hot.unsent = {hot.unsent.all + more, hot.unsent.hot + more};
    flood += more;
  }
  work(Op::source, records + flood, kSourceShare);
  spread(Exchange::by_card, records);
}

void Worker::hold() {
  const Frame frame = take(Exchange::by_card);
  run(Op::exchange, kPerTake);
  if (frame.records.all == 0) return;
  Records& held = held_[frame.epoch];
  held = {held.all + frame.records.all, held.hot + frame.records.hot};
}

std::uint32_t Worker::enriched() const {
  const std::uint32_t closed = ends(Exchange::by_card).closed;
  return held_.empty() ? closed : std::min(closed, held_.begin()->first);
}

void Worker::enrich() {
  Records& held = held_.begin()->second;
  const double runs = std::ceil(held.all / kRecordsInARun);
  const Records records = take_some(held, held.all / runs);
  const Nanos begin = now_;
  work(Op::enrich, records.all, kEnrichShare);
  now_ = std::max(now_, begin + plan_.settings.faults.pauses(id_, std::exchange(pauses_served_, begin), begin));
  machine_.count_keys(now_, records.all, records.hot);
  spread(Exchange::by_merchant, records.all);
  if (runs <= 1) held_.erase(held_.begin());
}

void Worker::join() {
  const Frame frame = take(Exchange::by_merchant);
  if (frame.records.all > 0) {
    work(Op::join, frame.records.all, kJoinShare);
    work(Op::score, frame.records.all, kScoreShare);
    scored_[frame.epoch] += frame.records.all;
  }
  run(Op::exchange, kPerTake);
  const std::uint32_t scored = ends(Exchange::by_merchant).closed;
  if (scored > ends(Exchange::by_column).sending) close(Exchange::by_column, scored);
}

void Worker::sink() {
  take(Exchange::by_column);
  run(Op::sink, 3 * kMicrosecond);
  const std::uint32_t closed = ends(Exchange::by_column).closed;
  if (closed <= put_out_) return;
  const Nanos due = (std::exchange(put_out_, closed) + 1) * pace_.epoch;
  outputs_.push_back({due, now_ - due});
  double records = 0;
  while (!scored_.empty() && scored_.begin()->first < closed) records += scored_.extract(scored_.begin()).mapped();
  machine_.record(now_, Kind::output, std::lround(records), 0, 1 + now_ - due);
}

void Worker::run(Op op, double cpu, double records) {
  machine_.record(now_, Kind::run, label_of(op), 0, std::llround(records));
  now_ = machine_.compute(now_, cpu);
}

void Worker::work(Op op, double records, double share) {
  const double set =
      plan_.load * kSecond / pace_.records_per_second * share * plan_.settings.faults.slowdown(id_, now_);
  run(op, records * (set + kPerRecord), records);
}

bool Worker::carries(Exchange exchange, WorkerId from, WorkerId to) const {
  return exchange == Exchange::by_column ? synth::Grid{plan_.settings.workers}.sends_results(from, to)
                                         : synth::in_one_row(from, to);
}

Worker::Link& Worker::link(Exchange exchange, WorkerId peer) {
  return *std::ranges::lower_bound(ends(exchange).links, peer, {}, &Link::peer);
}

void Worker::deliver(const Frame& frame) {
  for (const Exchange exchange : kCredited) {
    if (const std::uint32_t more = frame.credits.at(channel_of(exchange))) link(exchange, frame.from).credits += more;
  }
  ends(frame.exchange).inbox.push_back(frame);
}

Frame Worker::take(Exchange exchange) {
  Ends& from = ends(exchange);
  const Frame frame = from.inbox.front();
  from.inbox.pop_front();
  machine_.record(now_, Kind::recv, channel_of(exchange), frame.from, frame.seq);
  Link& sender = link(exchange, frame.from);
  sender.heard = std::max(sender.heard, frame.watermark);
  from.closed = std::ranges::min_element(from.links, {}, &Link::heard)->heard;
  if (is_credited(exchange) && ++sender.owed >= pace_.credits * 3 / 4)
    ends(Exchange::credit).outbox.push_back({.from = id_, .to = frame.from});
  return frame;
}

void Worker::spread(Exchange exchange, double records) {
  for (Link& receiver : ends(exchange).links) {
    receiver.unsent.all += records * receiver.share;
    while (receiver.unsent.all >= synth::kFrameRecords) enqueue(exchange, receiver, 0);
  }
}

void Worker::enqueue(Exchange exchange, Link& link, std::uint32_t watermark) {
  ends(exchange).outbox.push_back({.from = id_,
                                   .to = link.peer,
                                   .exchange = exchange,
                                   .epoch = ends(exchange).sending,
                                   .watermark = watermark,
                                   .records = take_some(link.unsent, synth::kFrameRecords)});
}

void Worker::close(Exchange exchange, std::uint32_t watermark) {
  std::vector<Link>& receivers = ends(exchange).links;
  const std::size_t own = &link(exchange, id_) - receivers.data();
  for (std::size_t step = 1; step <= receivers.size(); ++step) {
    Link& receiver = receivers[(own + step) % receivers.size()];
    if (carries(exchange, id_, receiver.peer)) enqueue(exchange, receiver, watermark);
  }
  ends(exchange).sending = watermark;
}

bool Worker::flush(Exchange exchange) {
  bool has_sent = false;
  for (std::deque<Frame>& outbox = ends(exchange).outbox; !outbox.empty(); outbox.pop_front()) {
    Frame& frame = outbox.front();
    Link& receiver = link(exchange, frame.to);
    if (is_credited(exchange)) {
      if (receiver.credits == 0) break;
      --receiver.credits;
    }
    if (!std::exchange(has_sent, true)) run(Op::exchange, 0);
    for (const Exchange credited : kCredited) {
      if (synth::in_one_row(id_, frame.to))
        frame.credits.at(channel_of(credited)) = std::exchange(link(credited, frame.to).owed, 0);
    }
    frame.seq = ++receiver.seq;
    machine_.record(now_, Kind::send, channel_of(exchange), frame.to, frame.seq);
    now_ = machine_.compute(now_, kPerSend);
    frame.to == id_ ? deliver(frame) : network_.send(now_, frame);
  }
  return has_sent;
}

}  // namespace holdup::noisy
