#include "peer/node.hpp"

#include <deque>

#include "assembler/assembler.hpp"
#include "assembler/janitor.hpp"
#include "assembler/log_padder.hpp"
#include "assembler/planner.hpp"
#include "assembler/registrar.hpp"
#include "assembler/second_launches.hpp"
#include "cluster/acceptance.hpp"
#include "cluster/dismissal.hpp"
#include "cluster/objectives.hpp"
#include "early/keeper.hpp"
#include "holder/intake.hpp"
#include "holder/scout.hpp"
#include "peer/archive.hpp"
#include "peer/backfill.hpp"
#include "peer/last_reports.hpp"
#include "peer/membership.hpp"
#include "peer/mender.hpp"
#include "peer/namer.hpp"
#include "peer/restoration.hpp"
#include "peer/retrieval.hpp"
#include "peer/steward.hpp"
#include "replication/repair.hpp"
#include "replication/replicate.hpp"
#include "replication/retire.hpp"
#include "replication/retirer.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kReviewEvery = 250 * kMillisecond;
constexpr Nanos kNamesakeGoneAfter = 10 * kSecond;
constexpr WindowId kStuckAfterWindows = 10;  // past the grace
constexpr std::size_t kPaceSamples = 60 * kSecond / kReviewEvery;

std::vector<Counter> name_counters(const cluster::Counters& counters, const store::SegmentStore::Usage& store) {
  return {
      {"segments_stored", "Segments synced for a source.", counters.segments_stored},
      {"events_stored", "Events in those segments.", counters.events_stored},
      {"bytes_stored", "Bytes in those segments.", counters.bytes_stored},
      {"segments_late", "Segments refused because their slice was sealed.", counters.segments_late},
      {"segments_invalid", "Segments refused as corrupt or oversized.", counters.segments_invalid},
      {"segments_deferred", "Segments that a source was told to send elsewhere or later.", counters.segments_deferred},
      {"segments_damaged", "Segments found corrupt on this disk.", store.damaged},
      {"bytes_moved", "Bytes written again, to spare them as the events around them were retired.", store.moved_bytes},
      {"segments_copied", "Segments synced to restore a second copy.", counters.segments_copied},
      {"segments_fetched", "Segments read from other peers.", counters.segments_fetched},
      {"pulls", "Rounds in which a walk of a split job fetched segments.", counters.pulls},
      {"windows_sealed", "Manifests that this peer committed.", counters.windows_sealed},
      {"reports_published", "Reports that this peer committed.", counters.reports_published},
      {"windows_unanalysed", "Those of them whose events it could only count.", counters.windows_unanalysed},
      {"slices_shed", "Slices that its reports went without, under overload.", counters.slices_shed},
      {"deletions_failed", "Deletions of old records that the ledger did not confirm.", counters.deletions_failed},
      {"questions_hedged", "Questions put to a second holder as the first was slow.", counters.questions_hedged},
      {"slices_loaded", "Slices read for analysis. All peers together need ten a window.", counters.slices_loaded},
      {"windows_analysed", "Windows whose analysis this peer began.", counters.windows_analysed},
      {"windows_analysed_early", "The same, for early answers.", counters.windows_analysed_early},
  };
}

}  // namespace

struct Node::Impl {
  Impl(const Options& options, wire::Loop& loop, wire::Network& network, wire::Router& router, ledger::Ledger& ledger,
       store::SegmentStore& segments, store::ReportStore& reports)
      : segments(segments),
        reports(reports),
        member_trouble(options.member_trouble),
        ledger_refusal(options.ledger_refusal),
        warning(options.warning),
        member_votes(options.member_votes),
        disk_passes_probe(options.disk_passes_probe),
        context(options.address, loop, network, router, ledger, options.memory, options.crash_file),
        admission(context, {options.measure_cpu, options.assured_jobs}),
        cells(context, {options.cell, options.cell_seeds, [this] { return admission.room(); }}),
        planner(context, routing, options.split),
        padder(context, ledger),
        keeper(context, assembler.gate(), bodies, options.early_answers, options.on_present),
        steward(context, options.fleet_above),
        membership(context, options.zone, options.tolerate) {
    if (options.least_shed_weight) context.least_shed_weight = *options.least_shed_weight;
    if (options.loop_time) context.roll.time_work_by(options.loop_time);
    context.mirror.on_change([this] { was_enrolled |= enrolled(); });
    replication::serve_windows(context, segments);
    scope.spawn(review());
    scope.spawn(keep_last_reports_whole(context, bodies.own()));
    scope.spawn(await_vacancy(options.start_again));
  }

  bool enrolled() const {
    const auto own = context.ledger().peers.find(context.self.peer);
    return own != context.ledger().peers.end() && own->second->boot == context.self.boot;
  }

  bool displaced() const { return was_enrolled && context.mirror.loaded() && !enrolled(); }

  wire::Task<> await_vacancy(std::function<void()> start_again) {
    while (!displaced()) co_await wire::sleep(context.loop, kSecond);
    co_await wire::sleep(context.loop, kNamesakeGoneAfter);
    while (!displaced() || !context.roll.sole_at_address(kNamesakeGoneAfter))
      co_await wire::sleep(context.loop, kSecond);
    start_again();
  }

  std::string why_not_ready() {
    if (!context.mirror.refusal().empty()) return context.mirror.refusal();
    if (const std::string reason = ledger_refusal(); !reason.empty()) return "refusing the ledger: " + reason;
    if (!context.mirror.fresh()) return "it cannot reach the ledger";
    if (!enrolled()) {
      return was_enrolled ? "another process has started with its address: stop one of the two"
                          : "it is joining the cluster";
    }
    if (const std::string state = member_trouble(); !state.empty()) return "its ledger member does not vote: " + state;
    if (context.open_window() == 0) return "it cannot reach enough peers to know the time";
    if (!context.roll.own_health().accepting || context.roll.own_health().cannot_mend) return "its disk has failed";
    if (archive.stuck_on_disk() || committer.is_hung()) return "its disk does not answer";
    if (context.roll.own_health().fails_probe) return "a test write to its disk fails, or does not end";
    if (!context.roll.own_health().current || reports.mending()) return "it is catching up on reports";
    if (context.ledger().spans_end() < context.open_window()) return "too few peers can take segments";
    return repair.recovering();
  }

  wire::Task<> review() {
    for (;;) {
      written_bytes.push_back(segments.usage().written_bytes);
      if (written_bytes.size() > kPaceSamples) written_bytes.pop_front();
      co_await wire::sleep(context.loop, kReviewEvery);
      cluster::Health& health = context.roll.own_health();
      health.warning = warning();
      health.fails_probe = !disk_passes_probe();
      health.unread_logs = segments.has_unread_logs();
      health.why_not_ready = why_not_ready();
      health.votes = member_votes();
      health.reconciled =
          archive.disputes().is_reconciled() && !restoration.doubts_ledger() ? context.ledger().restore : 0;
      health.forked = archive.disputes().has_forked();
      health.ready = health.why_not_ready.empty();
    }
  }

  PeerState describe(const wire::Address& peer, const cluster::PeerRecord& record) const {
    const auto reported = context.roll.health(peer);
    const cluster::Health health = reported.value_or(cluster::Health{});
    return {
        .address = peer,
        .live = reported.has_value(),
        .ready = health.ready,
        .accepting = health.accepting,
        .disk_full = health.disk_full,
        .draining = record.duty == cluster::Duty::draining,
        .drained = replication::is_drained(context, peer),
        .clock_offset = context.roll.clock_offset(peer),
        .why_not_ready = context.roll.foreign(peer) ? "its directory belongs to another cluster" : health.why_not_ready,
        .drain_awaits = replication::drain_awaits(context, peer),
        .pin_trouble = health.pin_trouble,
        .silent_for = context.roll.silent_for(peer),
        .zone = record.zone,
        .votes = health.votes,
        .disk_failed = reported && !health.disk_works(),
        .awaits_pins = health.awaits_pins,
        .warning = health.warning};
  }

  // Only the peer whose turn it is knows whom a seal waits for. But all can tell this, and no list of peers shows it.
  std::set<wire::Address> removed_holders_of_stuck_window(const cluster::Job& job) const {
    const cluster::LedgerState& ledger = context.ledger();
    const cluster::JobRecord& record = *job.record;
    if (record.is_closed() || record.sealed > job.head || context.open_window() <= record.next + kStuckAfterWindows)
      return {};
    const auto span = ledger.span_of(record.next);
    std::set<wire::Address> holders = span ? span->peers_of(record.stream, record.next) : std::set<wire::Address>();
    std::erase_if(holders, [&](const wire::Address& peer) {
      const auto known = ledger.peers.find(peer);
      return known == ledger.peers.end() || known->second->duty != cluster::Duty::removed ||
             ledger.gave_up(peer, record.next);
    });
    return holders;
  }

  JobState describe(const std::string& name, const cluster::Job& job) const {
    const cluster::JobRecord& record = *job.record;
    assembler::Awaited awaited = assembler.awaited(name);
    if (awaited.empty()) awaited.peers = removed_holders_of_stuck_window(job);
    std::vector<std::string> no_room_on;
    for (const auto& [peer, duty] : context.ledger().peers) {
      const auto& health = context.roll.health(peer);
      if (health && std::ranges::binary_search(health->no_room_for, record.stream)) no_room_on.push_back(peer);
    }
    // A peer whose turn it is not has no poll to go by.
    const bool awaits_returns = awaited.returns || (awaited.empty() && !record.is_closed() &&
                                                    record.sealed == job.head && job.table->awaits_only_workers());
    const auto span = context.ledger().span_of(context.ledger().spans_end());
    return {.job = name,
            .generation = job.table->generation + (job.table->reopened ? 1 : 0),
            .workers = job.table->current().workers(),
            .running = job.needed_from().has_value(),
            .sealed = record.sealed,
            .published = job.head,
            .waiting_for_workers = std::move(awaited.workers),
            .waiting_for_peers = {awaited.peers.begin(), awaited.peers.end()},
            .next = job.needed_from().value_or(0) + analysis::kHorizonWindows,
            .no_room_on = std::move(no_room_on),
            .waiting_for_returns = awaits_returns,
            .departed = awaited.finished ||
                        (record.last != cluster::JobRecord::kOpen && !job.table->current().has_lost_lives()),
            .floor = context.ledger().retention->floor_of(record.stream),
            .shards = span ? span->shards(record.stream) : 1,
            .shed = cluster::shed_of(context.ledger(), record.stream).slices * kSliceLength};
  }

  store::SegmentStore& segments;
  store::ReportStore& reports;
  std::function<std::string()> member_trouble, ledger_refusal, warning;
  std::function<bool()> member_votes, disk_passes_probe;
  bool was_enrolled = false;
  cluster::Context context;

  holder::Committer committer{context, segments};
  holder::Exchange exchange{context, segments, committer};
  holder::Answerer answerer{context, exchange};
  holder::Scout scout{context, exchange, answerer};
  holder::Intake intake{context, segments, committer, std::bind_front(&holder::Scout::note_whole, &scout),
                        [this] { return archive.disputes().carries_ledger() || restoration.doubts_ledger(); }};

  cluster::Bodies bodies{context, reports};
  assembler::AdmissionControl admission;
  cells::Membership cells;
  cells::Routing routing{context, cells, std::bind_front(&assembler::AdmissionControl::admit, &admission)};
  assembler::Planner planner;
  assembler::Registrar registrar{context, admission, routing};
  assembler::Assembler assembler{
      context, {bodies, segments, [this](cluster::SliceManifest slice) { return exchange.load(std::move(slice)); }}};
  assembler::Janitor janitor{context};
  assembler::LogPadder padder;
  early::Keeper keeper;
  Namer namer{context, routing};

  Steward steward;
  Archive archive{context, reports, bodies};
  Restoration restoration{context, reports.disk()};
  Backfill backfill{context, reports, archive};
  Mender mender{context, reports};
  replication::Retirer retirer{context, segments};
  replication::Repair repair{context, reports};
  Membership membership;
  Retrieval retrieval{context, segments, exchange};

  std::deque<std::uint64_t> written_bytes;  // as of each review in the last minute
  wire::Scope scope;
};

Node::Node(Options options, wire::Loop& loop, wire::Network& network, wire::Router& router, ledger::Ledger& ledger,
           store::SegmentStore& segments, store::ReportStore& reports)
    : impl_(std::make_unique<Impl>(options, loop, network, router, ledger, segments, reports)) {}

Node::~Node() = default;

Status Node::status(bool with_jobs) {
  cluster::Context& context = impl_->context;
  const auto time = context.roll.time();
  Status status{.self = context.self.peer,
                .time = time ? time->now : context.loop.wall(),
                .planned = context.ledger().spans_end(),
                .current = context.roll.own_health().current && context.mirror.loaded(),
                .why_not_ready = impl_->why_not_ready()};
  status.repairing = impl_->repair.under_way();
  status.restoring = context.ledger().restored_revision != 0 || impl_->restoration.doubts_ledger();
  status.awaited_backups = awaited_backups(context);
  status.redundancy = cluster::Redundancy(context.ledger());
  status.lineup = impl_->repair.lineup();
  status.ready = status.why_not_ready.empty();
  for (const auto& [peer, record] : context.ledger().peers) {
    if (record->duty != cluster::Duty::removed) status.peers.push_back(impl_->describe(peer, *record));
  }
  status.cells = impl_->cells.view();
  status.keeping = context.ledger().keeping;
  if (with_jobs) {
    status.jobs.reserve(context.ledger().jobs.size());
    for (const auto& [name, job] : context.ledger().jobs) status.jobs.push_back(impl_->describe(name, job));
    status.refusals = assembler::describe_second_launches(context.ledger());
    status.admission = std::make_shared<cluster::Admission>(impl_->admission.status());
  }

  const store::SegmentStore::Usage segments = impl_->segments.usage();
  const store::ReportStore::Usage reports = impl_->reports.usage();
  status.segment_bytes = segments.bytes;
  status.segment_budget_bytes = segments.budget_bytes;
  status.report_bytes = reports.bytes;
  status.report_budget_bytes = reports.budget_bytes;
  constexpr std::uint64_t kReviewsPerDay = 24 * 60 * 60 * kSecond / kReviewEvery;
  const auto& written = impl_->written_bytes;
  status.written_bytes_per_day = (segments.written_bytes - written.front()) * kReviewsPerDay / written.size();
  if (const SliceId oldest = impl_->segments.oldest(); oldest != 0) status.retained = status.time - slice_start(oldest);
  status.counters = name_counters(context.counters, segments);
  return status;
}

wire::Task<> Node::wait_for_ledger(Nanos timeout) {
  cluster::Context& context = impl_->context;
  const Nanos deadline = context.loop.now() + timeout;
  while (!context.mirror.fresh() && context.loop.now() < deadline) co_await context.mirror.changed(kReviewEvery);
}

std::set<wire::Address> Node::starved_peers() const { return impl_->context.roll.starved_peers(); }

bool Node::is_displaced() const { return impl_->context.mirror.fresh() && impl_->displaced(); }

wire::Task<std::string> Node::early_answer(std::string job, WindowId after) {
  return impl_->keeper.answer(std::move(job), after);
}

cluster::CellNumber Node::cell_of(const std::string& job) const { return impl_->routing.cell_of(job); }

std::vector<std::string> Node::names_in(cluster::CellNumber cell) const {
  constexpr std::size_t kMostListed = 16'384;
  std::multimap<ledger::Revision, const std::string*, std::greater<>> newest;
  for (const auto& [stem, record] : impl_->context.ledger().names) {
    if (record->owner == cell) newest.emplace(record->revision, &stem);
  }
  std::vector<std::string> names;
  for (const auto& [revision, stem] : newest | std::views::take(kMostListed)) names.push_back(*stem);
  return names;
}

Retrieval& Node::retrieval() { return impl_->retrieval; }

void Node::note_pins(PinState pins) {
  impl_->repair.note_pins_doubled(pins.doubled);
  cluster::Health& health = impl_->context.roll.own_health();
  health.pin_trouble = std::move(pins.trouble);
  health.awaits_pins = pins.awaits;
}

wire::Task<bool> Node::retire_pins(std::vector<std::string> names) {
  return replication::retire_own(impl_->context, cluster::keys::retired_pins(impl_->context.self.peer), pack(names));
}

void Node::check(Order order, const wire::Address& peer) const { impl_->membership.check(order, peer); }

wire::Task<std::string> Node::administer(Order order, wire::Address peer) {
  return impl_->membership.administer(order, std::move(peer));
}

wire::Task<std::string> Node::dismiss_workers(std::string job, std::set<WorkerId> workers) {
  return cluster::dismiss_workers(impl_->context, std::move(job), std::move(workers));
}

wire::Task<ObjectiveTexts> Node::update_objectives(std::string job, std::optional<std::string> ordered) {
  return cluster::update_objectives(impl_->context, std::move(job), std::move(ordered));
}

wire::Task<std::string> Node::accept_pace(std::string job) {
  return cluster::accept_pace(impl_->context, std::move(job));
}

}  // namespace holdup::peer
