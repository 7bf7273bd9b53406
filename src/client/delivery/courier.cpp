#include "client/delivery/courier.hpp"

#include "segment/envelope.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kStalledAfter = 2 * kSecond;
constexpr Nanos kStuckAfter = 3 * kSecond;  // longer than a cluster takes to start

}  // namespace

Courier::Courier(wire::Loop& loop, wire::Network& network, Options options)
    : loop_(loop),
      options_(std::move(options)),
      sources_({options_.run, options_.workers}, options_.version, options_.settings, options_.whereabouts,
               [&loop] { return loop.random(); }),
      backlog_([this](const segment::Header& header, Fate fate) { on_settled(header, fate); },
               [this](const segment::Header& header) {
                 if (options_.on_settled) options_.on_settled(header, Fate::dropped);
               }),
      caller_(loop, network, options_.seeds,
              {[this](const std::string& failure) {
                 if (!turned_away_ && (!idle() || caller_.directory().all_down())) problem_ = failure;
               },
               [this] { pump(); }}),
      naming_(caller_, {options_.job, options_.program, options_.run},
              [this](const wire::ClaimName::Reply& reply) { on_name(reply); }),
      locator_(caller_, backlog_, naming_.job(), options_.whereabouts, locator_hooks()),
      dispatcher_(caller_, backlog_, options_.workers, dispatcher_hooks()),
      registrar_(caller_, locator_, sources_, naming_.job(),
                 [this](const wire::Hello::Reply& reply, WindowId stated) { on_hello(reply, stated); }),
      first_tick_(loop, [this] {
        locator_.begin();
        tick();
      }) {
  first_tick_.ring_within(0);
}

Locator::Hooks Courier::locator_hooks() {
  const auto on_hole = [this](WindowId first, WindowId end) {
    if (backlog_.refuse(first_slice(first), first_slice(end)))
      problem_ = "the cluster was not running when the events happened";
  };
  const auto on_sealed = [this](StreamId stream, SliceId open_from) {
    if (stream == dispatcher_.stream()) dispatcher_.hear_open_from(open_from);
  };
  const auto on_suspects = [this](const std::map<wire::SourceId, std::int32_t>& pids) {
    // A statement has room for few deaths, so each process of the machine begins at another place.
    const auto middle = pids.lower_bound(sources_.newest());
    const auto look_for = [this](const auto& suspect) {
      if (options_.has_exited(suspect.second)) sources_.note_death(suspect.first, locator_.present());
    };
    std::for_each(middle, pids.end(), look_for);
    std::for_each(pids.begin(), middle, look_for);
  };
  // A restore may have cost its cell the job. With no spans it has no holder to hear that from.
  const auto on_homeless = [this] {
    if (stream() != 0) std::ranges::for_each(sources_.all(), &Source::greet_again);
  };
  return {options_.own_clock ? options_.own_clock : [this] { return loop_.wall(); },
          options_.on_clock_jump,
          on_hole,
          on_sealed,
          [this] { return sources_.ids(); },
          on_suspects,
          on_homeless,
          [this] { registrar_.stop_waiting(); }};
}

Dispatcher::Hooks Courier::dispatcher_hooks() {
  return {.on_problem = [this](const std::string& problem) { problem_ = problem; },
          .on_invalid = [this](const std::string& reason) { note_refusal(reason); },
          .on_notice =
              [this](const std::string& notice) {
                const bool is_new = std::exchange(notice_, notice) != notice && !notice.empty();
                if (is_new && options_.on_refusal) options_.on_refusal(notice);
              },
          .on_closed = [this] { std::ranges::for_each(sources_.all(), &Source::greet_again); }};
}

void Courier::open(segment::Key key, Nanos began) {
  begin_work();
  sources_.open(key, began);
  // The sooner the cluster hears of a source, the better. But its hello should name all that are opened together.
  if (!registrar_.idle(dispatcher_.open_from())) next_tick_.ring_within(0);
}

void Courier::submit(std::vector<Blob> segments) {
  take(std::move(segments));
  pump();
}

void Courier::take(std::vector<Blob> segments) {
  begin_work();
  const Nanos now = locator_.present();
  for (Blob& segment : segments) {
    sources_.add(segment);
    backlog_.add(std::move(segment), now);
  }
  backlog_.trim(options_.budget_bytes);
}

void Courier::fail(segment::Key key, Nanos at) {
  begin_work();
  sources_.fail(key, at);
}

void Courier::fail(const wire::Life& ended, Nanos at) {
  begin_work();
  sources_.take_back(ended, at);
}

void Courier::cut_through(SliceId before) {
  begin_work();
  sources_.cut_through(before);
  const auto is_over = [](const Source& source) { return source.may_close_window(); };
  if (std::ranges::any_of(sources_.all(), is_over)) pump();
}

void Courier::close(Nanos at) {
  if (std::ranges::all_of(sources_.all(), &Source::closed)) return;
  begin_work();
  sources_.close(at);
  pump();
}

bool Courier::restamp(SliceId slices, std::vector<Blob> more) {
  take(std::move(more));
  const bool unsent = stream() == 0;
  unsent ? backlog_.move_by(slices, read_clock().uncertainty + kSliceLength) : backlog_.clear(Fate::dropped);
  for (Source& source : sources_.all()) {
    source.move_by(slices, unsent ? 0 : caller_.directory().last_window() + 1);
    for (const auto& [id, lot] : backlog_.lots()) {
      for (const Parcel& parcel : lot.parcels) source.recount(parcel.header);
    }
  }
  vouches().move_by(slices * kSliceLength, locator_.present());
  registrar_.disregard_replies();
  return unsent;
}

bool Courier::idle() const { return backlog_.empty() && (turned_away_ || registrar_.idle(dispatcher_.open_from())); }

bool Courier::stuck() const { return loop_.now() - progress_at_ >= kStuckAfter && !dispatcher_.any_in_flight(); }

// A wait is counted from when there is something to wait for.
void Courier::begin_work() {
  if (idle()) progress_at_ = loop_.now();
}

void Courier::tick() {
  if (turned_away_) return;
  locator_.tick();
  if (!idle() && problem_.empty() && loop_.now() - progress_at_ >= kStalledAfter) {
    const std::optional<WindowId> oldest = backlog_.oldest_window();
    problem_ = oldest && caller_.directory().span_of(*oldest) == nullptr
                   ? "the cluster has not said which peers take the events: its ledger may be stalled"
                   : "the cluster has been slow to take the events";
  }
  pump();
}

void Courier::pump() {
  if (turned_away_) backlog_.clear(Fate::refused);
  const int shed = insists_ && !any_refused_ ? 0 : caller_.directory().shed_of(stream()).slices;
  backlog_.shed(shed, [this](const auto& header) { sources_.shed(header); });
  const bool any_full =
      std::ranges::any_of(caller_.directory().peers(), [](const auto& peer) { return peer.second.wants_offer(); });
  while (std::optional<Blob> watermark = sources_.next_watermark(dispatcher_.open_from(), any_full)) {
    backlog_.add(std::move(*watermark));
    backlog_.trim(options_.budget_bytes);
  }
  if (turned_away_) return backlog_.clear(Fate::refused);
  if (const std::optional<WindowId> present = dispatcher_.follow_present(window_at(locator_.present()))) {
    for (Source& source : sources_.all()) {
      while (std::optional<Blob> watermark = source.preview_present(*present)) backlog_.add(std::move(*watermark));
    }
    backlog_.trim(options_.budget_bytes);
  }
  dispatcher_.gather(std::ranges::all_of(sources_.all(), &Source::closed) ? 0 : options_.budget_bytes / 8);
  dispatcher_.dispatch_all(sources_.held_from());
  naming_.pump(sources_.newest());
  registrar_.pump(dispatcher_.open_from());
  const bool calm = knows_clock() && dispatcher_.calm() && registrar_.idle(dispatcher_.open_from());
  Nanos rest = calm ? std::min({until_cut(locator_.present()), locator_.until_due(), dispatcher_.until_due()}) : 0;
  if (locator_.is_refused()) rest = until_cut(locator_.present());
  next_tick_.ring_within(until_beat(loop_, rest));
}

void Courier::on_settled(const segment::Header& header, Fate fate) {
  sources_.settle(header, fate == Fate::acknowledged);
  any_refused_ |= fate == Fate::refused && header.events > 0;
  if (fate == Fate::acknowledged) problem_.clear();
  if (fate != Fate::dropped) progress_at_ = loop_.now();
  if (options_.on_settled && !segment::is_envelope(header.key)) options_.on_settled(header, fate);
}

void Courier::on_name(const wire::ClaimName::Reply& reply) {
  problem_ = reply.reason;
  if (reply.is_first && reply.job != options_.job && options_.on_renamed) options_.on_renamed(reply.job);
}

void Courier::on_hello(const wire::Hello::Reply& reply, WindowId stated) {
  const bool has_no_room = reply.unadmitted && reply.over_limit;
  locator_.note_hello(reply);
  // A job that is only in line may yet deliver all that it has.
  if (reply.unadmitted && !reply.over_limit) progress_at_ = loop_.now() + reply.turn_in;
  // The cluster will never take a backlog of such a job.
  if (has_no_room) backlog_.refuse(0, first_slice(window_at(locator_.present())));
  if (reply.status == wire::HelloStatus::refused) {
    turned_away_ = true;
    return note_refusal(reply.reason);
  }
  if (reply.status != wire::HelloStatus::filed) {
    if (turned_away_ || idle()) return;
    if (reply.over_limit) return note_refusal(reply.reason);
    problem_ = reply.reason;
    return;
  }
  if (stream() == 0) progress_at_ = loop_.now();
  dispatcher_.address(reply.stream, source_id());
  if (reply.window > stated) dispatcher_.hear_open_from(first_slice(reply.window));
}

void Courier::note_refusal(const std::string& reason) {
  problem_ = reason;
  if (options_.on_refusal) options_.on_refusal(reason);
}

}  // namespace holdup::client
