#include "assembler/publisher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "analysis/cost.hpp"
#include "analysis/records.hpp"
#include "assembler/backlog.hpp"
#include "assembler/fence.hpp"
#include "assembler/grouping.hpp"
#include "assembler/local_slices.hpp"
#include "assembler/shed_window.hpp"
#include "assembler/stock.hpp"
#include "assembler/turns.hpp"
#include "base/hash.hpp"
#include "cluster/inability.hpp"

namespace holdup::assembler {
namespace {

using analysis::Unanalysed;

constexpr Nanos kRetryPause = 100 * kMillisecond;
constexpr Nanos kLongestIdleLease = kSecond;
constexpr Nanos kShedAgainAfter = kSecond;  // its holders could not list all that it was to count
// Time for the next two in line to step in.
constexpr Nanos kLeaveToLargerPeer = 3 * kSecond;
// The members of earlier releases take 1.5 MiB in a request, with its keys. Only a manifest can need more.
constexpr std::size_t kMaxRecordBytes = 1500 * kKiB;

}  // namespace

Publisher::Publisher(cluster::Context& context, const Means& means, Asker& asker, std::string job,
                     cluster::Ref<cluster::Manifest> manifest)
    : context_(context),
      means_(means),
      asker_(asker),
      name_(std::move(job)),
      manifest_(std::move(manifest)),
      window_(manifest_->spec.window),
      begun_at_(context.ledger().revision),
      spec_(manifest_->spec) {}

const cluster::Job* Publisher::pending() const {
  const cluster::Job* job = context_.ledger().job(name_);
  if (!job || job->head >= window_ || !job->manifests.contains(window_)) return nullptr;
  // Its look-ups go to the earlier manifests, so it starts again if any of those has been salvaged.
  const bool replaced = std::any_of(job->manifests.begin(), job->manifests.upper_bound(window_),
                                    [&](const auto& entry) { return entry.second->revision > begun_at_; });
  return replaced ? nullptr : job;
}

bool Publisher::is_next() const { return pending()->head == manifest_->previous; }

std::size_t Publisher::needed_bytes() const { return analysis::window_peak_bytes(workers_, answer_bytes_); }

wire::Task<> Publisher::await_change() {
  const auto concerned = [&mirror = context_.mirror, name = name_] { return mirror.last_change().concerns(name); };
  co_await context_.mirror.changed(kSecond, concerned);
}

// Only a job's next window queues for memory. Later ones use what is spare, as they must hold it until their turn.
wire::Task<> Publisher::run(Gate& gate) {
  wire::MemoryPool& memory = gate.memory();
  if (analysis::least_window_bytes(workers_) > memory.largest()) {
    co_await wire::sleep(context_.loop, kLeaveToLargerPeer);
  }
  answer_bytes_ = gate.expected_answer_bytes(*manifest_);
  while (pending()) {
    steps_.begin("queueing");
    if (should_shed()) {
      co_await shed();
      continue;
    }
    if (!is_next() && !memory.has_room_for(2 * needed_bytes())) {
      co_await await_change();
      continue;
    }
    std::shared_ptr<void> claim = context_.roll.claim({manifest_->stream, window_});
    const wire::MemoryPool::Lease lease = co_await memory.take(needed_bytes());
    claim.reset();
    inquiry_ = std::make_shared<analysis::Inquiry>(spec_);
    allowance_ = std::make_shared<analysis::Allowance>(lease.bytes());
    reach_ = first_slice(window_);
    try {
      co_await work(gate, lease);
    } catch (const cluster::Unable& unable) {
      only_count(unable.why);
    } catch (const analysis::Outgrown&) {
      spdlog::info("window {} of job {:?} needs over the {} MiB that it was given", window_, name_,
                   lease.bytes() / kMiB);
      answer_bytes_ = std::max(2 * answer_bytes_, lease.bytes());
      if (lease.bytes() >= memory.largest()) only_count(Unanalysed::too_large);
    }
    inquiry_.reset();
  }
  const cluster::Job* job = context_.ledger().job(name_);
  steps_.end(job != nullptr && job->head >= window_ ? "published" : "put aside");
}

bool Publisher::should_shed() const {
  return pending() && context_.loop.now() >= may_shed_at_ &&
         slices_to_shed(context_, *pending(), *manifest_) > spec_.shed;
}

wire::Task<> Publisher::shed() {
  steps_.begin("counting what is shed");
  auto counted = co_await shed_sealed(context_, manifest_, slices_to_shed(context_, *pending(), *manifest_));
  if (counted) {
    spec_.shed = counted->shed;
    spec_.shed_workers = std::move(counted->shed_workers);
  } else {
    may_shed_at_ = context_.loop.now() + kShedAgainAfter;
  }
}

void Publisher::only_count(Unanalysed why) {
  if (starts_afresh_) throw Error("even its events cannot be counted");
  starts_afresh_ = spec_.unanalysed == Unanalysed::undecodable;
  spec_.unanalysed = spec_.unanalysed == Unanalysed::no ? why : Unanalysed::undecodable;
  spec_.earliest = window_;
  answer_bytes_ = analysis::usual_answer_bytes(workers_);
}

wire::Task<> Publisher::work(Gate& gate, const wire::MemoryPool::Lease& lease) {
  Gate::Pass pass = co_await gate.enter(work_of(context_, pending()));
  Outcome outcome = co_await analyse(gate, lease.bytes());
  while (outcome == Outcome::unanswered && pending() && !should_shed()) {
    co_await salvage();
    pass.set(true);
    co_await wire::sleep(context_.loop, kRetryPause);
    if (gate.memory().has_waiters()) break;
    pass = co_await gate.enter(work_of(context_, pending()));
    outcome = co_await analyse(gate, lease.bytes());
  }
  pass.set(true);
  // The window before this one may be among those that wait for this memory, here or by way of another peer.
  for (const Nanos since = context_.loop.now(); outcome == Outcome::analysed && pending();) {
    if (is_next() && context_.mirror.takes_reports()) {
      co_await publish();
    } else if (context_.loop.now() - since >= kLongestIdleLease && gate.memory().has_waiters()) {
      break;
    } else {
      steps_.begin("awaiting its turn");
      steps_.waited_for(is_next() ? "the ledger" : "the report before");
      co_await await_change();
    }
  }
}

StreamId Publisher::recorded_as() const {
  const StreamId stream = manifest_->stream;
  if (spec_.unanalysed == Unanalysed::no) return stream;
  if (spec_.unanalysed != Unanalysed::undecodable) return cluster::census_of(stream);
  return cluster::chore_of(stream, starts_afresh_ ? cluster::Chore::fresh_start : cluster::Chore::head_count);
}

template <class Step>
auto Publisher::compute(Step step) {
  auto guarded = [&crashes = context_.crashes, work = recorded_as(), window = window_, step = std::move(step)] {
    return cluster::attempt(crashes, work, window, step);
  };
  return wire::offload(context_.loop, wire::Lane::analysis, std::move(guarded), manifest_->stream);
}

// Its own steps are long enough to pass for a stall.
std::shared_ptr<void> Publisher::claim_if_large() const {
  return workers_ < kLargeJobWorkers ? nullptr : context_.roll.claim({manifest_->stream, window_});
}

bool Publisher::is_at_home() const {
  const cluster::Ref<wire::Span> span = context_.ledger().span_of(window_);
  // The jobs that made the cluster a fleet began before it was one, and may be thousands.
  const bool is_of_fleet =
      span && (span->grouped ? span->group_of(manifest_->stream).has_value() : context_.ledger().keeping->is_fleet());
  // Beside an overload every call is slow, and a dozen rounds of questions would take seconds.
  const bool crowded = !context_.overloading.empty() && !context_.overloading.contains(manifest_->stream);
  return (is_of_fleet || (span && crowded)) && is_small(*manifest_) && spec_.unanalysed == Unanalysed::no &&
         !context_.crashes.bars(manifest_->stream, window_ - 1);
}

// An analysis that fails here is left to the holders, who can tell which slice is at fault. A slice that cannot be
// fetched is not: peers too busy for one fetch would be asked a hundred questions.
wire::Task<Publisher::Outcome> Publisher::analyse_at_home(Gate& gate) try {
  const auto slices = std::make_shared<LocalSlices>(means_.segments, pending()->manifests, spec_.workers);
  const auto answer = [slices, inquiry = inquiry_, allowance = allowance_] {
    return slices->answer(*inquiry, *allowance);
  };
  const auto load = [this](cluster::SliceManifest slice) -> wire::Task<std::optional<std::vector<Blob>>> {
    try {
      co_return co_await means_.load(std::move(slice));
    } catch (const Error&) {
      co_return std::nullopt;
    }
  };
  for (;;) {
    const std::vector<cluster::SliceManifest> lacking = co_await compute(answer);
    reach_ = slices->reach(reach_);
    if (lacking.empty()) break;
    std::vector<wire::Task<std::optional<std::vector<Blob>>>> loads;
    loads.reserve(lacking.size());
    for (const cluster::SliceManifest& slice : lacking) loads.push_back(load(slice));
    auto loaded = co_await wire::gather(context_.loop, std::move(loads));
    for (std::size_t i = 0; i < lacking.size(); ++i) {
      if (!loaded[i]) co_return Outcome::unanswered;
      slices->add(lacking[i].slice, std::move(*loaded[i]));
    }
  }
  gate.note_answers(*manifest_, 0);
  co_return Outcome::analysed;
} catch (const cluster::Unable&) {
  co_return Outcome::start_again;
} catch (const analysis::Outgrown&) {
  co_return Outcome::start_again;
}

wire::Task<Publisher::Outcome> Publisher::analyse(Gate& gate, std::size_t leased_bytes) {
  if (pending() && !failed_at_home_ && is_at_home()) {
    steps_.begin("analysing");
    const Outcome outcome = co_await analyse_at_home(gate);
    failed_at_home_ = outcome == Outcome::start_again;
    co_return outcome;
  }
  while (!inquiry_->questions().empty()) {
    const cluster::Job* job = pending();
    if (!job) co_return Outcome::unanswered;
    std::vector<cluster::Ask> requests;
    for (const analysis::Question& question : inquiry_->questions()) {
      reach_ = std::min(reach_, question.slice);
      const cluster::Manifest& manifest = *job->manifests.at(window_of(question.slice));
      requests.push_back({{}, manifest.slice(question.slice), spec_.workers, question.bytes});
    }
    // Holders may keep a later window's questions waiting until a report that needs this memory has been published.
    const Asker::GiveUp in_the_way = [this, &gate, since = context_.loop.now()] {
      return should_shed() || (context_.loop.now() - since >= kLongestIdleLease && gate.memory().has_waiters() &&
                               pending() && !is_next());
    };
    steps_.begin("asking");
    auto answers = co_await asker_.ask_all(std::move(requests), in_the_way);
    steps_.waited_for(answers ? "peer " + asker_.last_to_answer() : "holders that gave no answer");
    if (!answers) co_return Outcome::unanswered;

    std::size_t bytes = 0;
    for (std::size_t i = 0; i < answers->size(); ++i) {
      bytes += analysis::unpacked_bytes((*answers)[i]);
      const std::optional<cluster::Unable> unable = cluster::unable_in((*answers)[i]);
      if (!unable) continue;
      const WindowId asked = window_of(inquiry_->questions()[i].slice);
      if (asked == window_) throw cluster::Unable{*unable};
      spec_.earliest = asked + 1;  // this window does without that one
      co_return Outcome::start_again;
    }
    if (spec_.unanalysed == Unanalysed::no) {
      if (spec_.shed == 0 && inquiry_->questions().front().bytes == analysis::first_question())
        gate.note_answers(*manifest_, bytes);
      const std::size_t needed = analysis::window_peak_bytes(workers_, bytes);
      if (needed > gate.memory().largest()) throw cluster::Unable{Unanalysed::too_large};
      if (needed > leased_bytes) {
        answer_bytes_ = bytes;
        co_return Outcome::start_again;
      }
    }
    auto accept = [inquiry = inquiry_, allowance = allowance_, counting = spec_.unanalysed != Unanalysed::no,
                   answers = std::move(*answers)] {
      const auto step = [&] { inquiry->accept(answers); };
      counting ? step() : allowance->spend(step);
    };
    steps_.begin("adding up");
    const std::shared_ptr<void> claim = claim_if_large();
    co_await compute(std::move(accept));
  }
  co_return Outcome::analysed;
}

wire::Task<> Publisher::publish() {
  steps_.begin("judging");
  const cluster::Job& job = *pending();
  const cluster::Ref<cluster::Receipt> head = job.head == 0 || starts_afresh_ ? nullptr : job.reports.at(job.head);
  // A job's last report stays whole in the ledger, for a later run to go on from when the keepers have let it go.
  const bool may_be_last = job.record->sealed == window_ && !job.table->has_sources();
  const bool lodges = context_.ledger().keeping->is_fleet() && !may_be_last;
  ledger::Transaction transaction{
      {{cluster::keys::head(name_), job.head_revision}, {cluster::keys::manifest(name_, window_), manifest_->revision}},
      {{cluster::keys::head(name_), pack(window_)}}};
  cluster::Bodies::Found previous;
  if (head) previous = co_await means_.bodies.find(head);
  // What the job had learnt, such as its usual pace, is in every report.
  if (previous.lost) previous = co_await means_.bodies.find_last_before(head);
  if (head && !previous.report && !previous.lost) co_return co_await wire::sleep(context_.loop, kRetryPause);

  cluster::Manifest manifest = *manifest_;
  manifest.spec = spec_;
  if (head && (previous.lost || previous.report->window != head->window)) {
    spdlog::warn("no peer has the report before window {} of job {:?}", window_, name_);
    manifest.lost_previous = head->digest;
    manifest.surviving_previous = previous.lost ? 0 : previous.report->window;
  }
  auto write = [inquiry = inquiry_, manifest = std::move(manifest), previous = previous.report, reach = reach_] {
    const std::string report = inquiry->report(previous ? previous->report() : "");
    return pack(store::Published{manifest.spec.job, manifest.spec.window, manifest.previous,
                                 store::Published::compress(report), pack(manifest), reach});
  };
  std::shared_ptr<void> claim = claim_if_large();
  std::string record = co_await compute(std::move(write));
  claim.reset();
  if (record.size() > kMaxRecordBytes && spec_.unanalysed == Unanalysed::no)
    throw cluster::Unable{Unanalysed::too_large};
  if (lodges && pending()) {
    steps_.begin("lodging");
    const store::Proposal proposal{name_, window_, hash(record), Blob(record)};
    const bool lodged = co_await means_.bodies.lodge(proposal);
    if (lodged) record = pack(cluster::Receipt{{name_, window_, manifest_->previous}, proposal.digest});
  }
  transaction.writes.push_back({cluster::keys::report(name_, window_), std::move(record)});
  steps_.begin("committing");
  if (!pending() || !co_await context_.mirror.commit(std::move(transaction))) co_return;
  ++context_.counters.reports_published;
  context_.counters.slices_shed += spec_.shed;
  if (spec_.unanalysed == Unanalysed::no) co_return;
  ++context_.counters.windows_unanalysed;
  spdlog::warn("window {} of job {:?} was not analysed: {}", window_, name_,
               spec_.unanalysed == Unanalysed::too_large ? "it is too large" : "its analysis fails");
}

wire::Task<> Publisher::salvage() {
  const cluster::Job* job = pending();
  const WindowId oldest = std::max(manifest_->spec.earliest, window_ - analysis::kHorizonWindows);
  const auto given_up = [&](const auto& peer) { return peer.second->given_up_through >= oldest; };
  const auto heard_or_given_up = [&](const auto& peer) {
    // One that has not read the ledger yet may have a report of this window, from before a restore.
    return given_up(peer) || peer.second->duty == cluster::Duty::removed ||
           (context_.roll.responsive(peer.first) && context_.roll.health(peer.first)->following);
  };
  const auto& peers = context_.ledger().peers;
  // Backups from different times lack the events between them, which the latest ledger may have sealed.
  const bool is_loss_accepted = context_.ledger().restored_through >= oldest || std::ranges::any_of(peers, given_up);
  if (!job || job->head != manifest_->previous || !is_loss_accepted || !std::ranges::all_of(peers, heard_or_given_up) ||
      !context_.mirror.takes_reports()) {
    co_return;
  }
  const std::vector<wire::Address> responsive = context_.roll.responsive_peers();
  const std::set<wire::Address> asked(responsive.begin(), responsive.end());
  const auto listings = co_await take_stock(context_, asked, manifest_->stream, window_);
  job = pending();
  if (!listings || !job) co_return;

  cluster::Manifest salvaged = *manifest_;
  salvaged.spec.earliest = window_;
  salvaged.spec.given_up = true;
  std::set<WorkerId> silent(salvaged.spec.silent.begin(), salvaged.spec.silent.end());
  std::array<cluster::Checksums, kSlicesPerWindow> checksums;
  std::vector<Stock> stocks;
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    Stock& stock = stocks.emplace_back(first_slice(window_) + i, *listings);
    const std::vector<cluster::SegmentKey> sealed = manifest_->slice(first_slice(window_) + i).keys;
    stock.keep_only(sealed);
    checksums[i] = stock.checksums();
    const auto may_have_more = [&](const auto& listing) {
      return listing.second.blind[i] && !context_.ledger().gave_up(listing.first, window_) &&
             context_.open_window() <= window_ + kBlindPatienceWindows;
    };
    if (checksums[i].size() < sealed.size() && std::ranges::any_of(*listings, may_have_more)) co_return;
    for (const segment::Key& key : sealed) {
      if (!checksums[i].contains(key)) silent.insert(key.worker);
    }
  }
  salvaged.spec.silent.assign(silent.begin(), silent.end());
  salvaged.set_segments(checksums);
  salvaged.spec = with_slices_shed(salvaged, 0, stocks);
  spdlog::warn("window {} goes on without events that were given up, or that no backup has", window_);
  ledger::Transaction transaction{{{cluster::keys::head(name_), job->head_revision},
                                   {cluster::keys::manifest(name_, window_), manifest_->revision}},
                                  {{cluster::keys::manifest(name_, window_), pack(salvaged)}}};
  co_await context_.mirror.commit(std::move(transaction));
}

}  // namespace holdup::assembler
