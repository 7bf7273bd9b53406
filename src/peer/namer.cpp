#include "peer/namer.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "base/limits.hpp"
#include "early/heard.hpp"
#include "segment/names.hpp"

namespace holdup::peer {
namespace {

constexpr std::uint32_t kMostForms = 4096;
constexpr std::size_t kLongestSuffix = 5, kSourcesAskedOfAForm = 4;
// A launch that is heard after this long has outlived the start of the new one, and so is not its predecessor.
constexpr Nanos kOverlapShownAfter = cluster::Hearing::kQuietAfter + 500 * kMillisecond;
constexpr Nanos kDeafPeersExcusedAfter = 5 * kSecond;
constexpr Nanos kClaimsStandFor = 3600 * kSecond;  // without a job
constexpr Nanos kSweepClaimsEvery = 600 * kSecond;

std::vector<wire::SourceId> sources_of(const cluster::Job* job, const cluster::NameClaim* claim) {
  std::vector<wire::SourceId> sources;
  if (job != nullptr) {
    const auto is_active = [](const auto& entry) { return entry.second.heard_until == 0; };
    auto active = job->table->current().sources | std::views::filter(is_active) | std::views::keys;
    std::ranges::copy(active | std::views::take(kSourcesAskedOfAForm), std::back_inserter(sources));
  }
  if (claim != nullptr) sources.push_back(claim->source);
  return sources;
}

ledger::Transaction storing(const std::string& name, const cluster::Stored<cluster::NameClaims>& claims) {
  const std::string key = cluster::keys::name_claims(name);
  const auto value = claims.forms.empty() ? std::nullopt : std::optional(pack<cluster::NameClaims>(claims));
  return {{{key, claims.revision}}, {{key, value}}};
}

}  // namespace

Namer::Namer(cluster::Context& context, cells::Routing& routing) : context_(context), routing_(routing) {
  context.router.on<wire::ClaimName>([this](wire::ClaimName request) { return claim(std::move(request)); });
  scope_.spawn(sweep());
}

Nanos Namer::present() const {
  const auto time = context_.roll.time();
  return time ? time->now : 0;
}

cluster::Stored<cluster::NameClaims> Namer::claims_to(const std::string& name) const {
  const auto found = context_.ledger().name_claims.find(name);
  if (found == context_.ledger().name_claims.end()) return {};
  cluster::Stored<cluster::NameClaims> claims = *found->second;
  std::erase_if(claims.forms, [&](const auto& form) {
    return form.second.asked_at + kClaimsStandFor < present() &&
           context_.ledger().job(cluster::form_of(name, form.first)) == nullptr;
  });
  return claims;
}

wire::Task<wire::ClaimName::Reply> Namer::claim(wire::ClaimName request) {
  segment::check_given_name(request.job, "the job's name");
  if (request.job.size() + kLongestSuffix > kMaxNameBytes) co_return wire::ClaimName::Reply{request.job};
  if (!context_.mirror.fresh() || context_.open_window() == 0) co_return {.reason = "the cluster is not ready"};
  if (!routing_.is_home(request.job)) {
    const cells::PlaceJob placing{.job{.job = request.job}, .admits = false};
    const cells::Routing::Route route = co_await routing_.place(placing);
    if (route.refusal) co_return {.reason = route.refusal->reason};
    if (!route.cell.empty()) co_return {.reason = "the job is in another cell", .cell = route.cell};
  }

  cluster::Stored<cluster::NameClaims> claims = claims_to(request.job);
  const std::uint64_t program = hash(request.program), launch = request.run.empty() ? program : hash(request.run);
  for (const auto& [number, held] : claims.forms) {
    if (held.launch == launch) co_return wire::ClaimName::Reply{cluster::form_of(request.job, number)};
  }
  wire::ClaimName::Reply reply{.reason = "another launch may be running under the job's name"};
  if (!deciding_.insert(request.job).second) co_return reply;
  const std::uint32_t number = co_await choose(request, claims);
  if (number > kMostForms) {
    reply.reason = fmt::format("{} jobs have this default name; give the job a name of its own", kMostForms);
  } else if (number != 0) {
    claims.forms[number] = {program, launch, request.source, present()};
    if (co_await context_.mirror.commit(storing(request.job, claims)))
      reply = {.job = cluster::form_of(request.job, number), .is_first = true};
  }
  deciding_.erase(request.job);
  co_return reply;
}

wire::Task<std::uint32_t> Namer::choose(const wire::ClaimName& request, const cluster::NameClaims& claims) {
  const auto job_of = [&](std::uint32_t number) {
    return context_.ledger().job(cluster::form_of(request.job, number));
  };
  const bool is_shared = !claims.forms.empty() && claims.forms.rbegin()->first > 1;
  std::map<std::uint32_t, std::vector<wire::SourceId>> candidates;
  if (!is_shared) candidates[1] = sources_of(job_of(1), nullptr);
  std::vector<wire::SourceId> asked = is_shared ? std::vector<wire::SourceId>() : candidates[1];
  for (const auto& [number, held] : claims.forms) {
    if (is_shared && held.program != hash(request.program)) continue;
    std::ranges::copy(candidates[number] = sources_of(job_of(number), &held), std::back_inserter(asked));
  }
  const early::Heard heard = co_await early::ask_who_is_heard(context_, std::move(asked));
  if (!heard.is_sure && request.waited < kDeafPeersExcusedAfter) co_return 0;
  for (const auto& [number, sources] : candidates) {
    const auto held = claims.forms.find(number);
    if (held != claims.forms.end() && std::abs(present() - held->second.asked_at) < cluster::Hearing::kQuietAfter)
      continue;  // it may not have been heard yet
    if (std::ranges::none_of(sources, [&](wire::SourceId id) { return heard.sources.contains(id); })) co_return number;
  }
  if (!candidates.empty() && request.waited < kOverlapShownAfter) co_return 0;
  std::uint32_t unused = 1;
  while (claims.forms.contains(unused) || job_of(unused) != nullptr) ++unused;
  co_return unused;
}

wire::Task<> Namer::sweep() {
  for (;;) {
    co_await wire::sleep(context_.loop, kSweepClaimsEvery);
    if (!context_.mirror.fresh() || context_.roll.rank(0) != 0) continue;
    std::vector<ledger::Transaction> removals;
    for (const auto& [name, stored] : context_.ledger().name_claims) {
      if (const auto claims = claims_to(name); claims.forms.empty()) removals.push_back(storing(name, claims));
    }
    for (ledger::Transaction& removal : removals) co_await context_.mirror.commit(std::move(removal));
  }
}

}  // namespace holdup::peer
