// Bundles of a job's published windows, made from the raw events that the cluster still holds.
#pragma once

#include <optional>

#include "api/backend.hpp"
#include "api/windows.hpp"
#include "traces/bundle.hpp"

namespace holdup::api {

enum class Keep {
  whole_horizon,
  asked_slices,  // only as far back as the reports' own analysis reached
  no_horizon,
};

// For a bundle that is only to be looked at: the workers that it has, or none for all. It has no horizon.
using Shown = std::optional<std::set<WorkerId>>;
// From a request's `show`. Throws Refusal.
struct Request;
Shown shown_by(const Request& request);

// The lease of a bundle that broke off lasts this much longer. A client that wants the rest asks for it at once.
inline constexpr Nanos kResumeWithin = 2 * kSecond;

// These hold a slice at a time, and lease the rest until it has been written. They throw Error if there
// is no report in `range`, or something that they depend on has aged out. The first is for a pin.
void write_bundle(Backend& backend, const std::string& job, Windows range, Keep keep, traces::ByteSink sink);
void export_bundle(Backend& backend, const std::string& job, Windows range, traces::BundleMark from,
                   traces::ByteSink sink, const Shown& shown = {});

// As Backend::coverage, but it throws Refusal if what is lacking may only be out of this peer's reach.
peer::Coverage known_coverage(Backend& backend, const store::Published& report, SliceId from);
// Whether the cluster has the raw events of a bundle of that range, with its whole horizon or from `slice` on.
// Throws Refusal if this peer cannot tell.
bool can_export(Backend& backend, const std::string& job, Windows range, SliceId slice = 0);
// The latest stretch of `range` that can be exported. It ends early if a hole in the events is at the range's end.
std::optional<Windows> latest_replayable(Backend& backend, const std::string& job, Windows range);

// Keeps the events that a bundle of the range needs from being retired, while the result lives and for so long at most.
std::shared_ptr<void> lease_for_bundle(Backend& backend, const std::string& job, Windows range, Nanos time);

}  // namespace holdup::api
