#include "assembler/vouching.hpp"

#include <algorithm>

namespace holdup::assembler {
namespace {

bool has_lapsed(const wire::Vouch& vouch, WindowId window) {
  return vouch.is_dismissed() && vouch.until + wire::kVouchRemembered <= window_start(window);
}

}  // namespace

void learn_vouches(cluster::Vouches& known, const std::vector<wire::Vouch>& stated, const cluster::Hindsight& hindsight,
                   WindowId window) {
  std::erase_if(known, [window](const auto& entry) {
    const cluster::Vouched& each = entry.second;
    return each.written_off && (!each.vouch.is_dismissed() || has_lapsed(each.vouch, window));
  });
  for (auto& [first, each] : known) {
    if (each.orphaned_at == 0 && !each.vouch.is_dismissed()) each.orphaned_at = window_start(window);
  }
  for (const wire::Vouch& vouch : stated) {
    if (has_lapsed(vouch, window) && !known.contains(vouch.first)) continue;
    cluster::Vouched& each = known[vouch.first];
    if (each.vouch.began != vouch.began) {
      const bool stood = each.vouch.began != 0 && each.vouch.began < std::min(vouch.began, window_start(window + 1)) &&
                         !(each.vouch.is_dismissed() && each.vouch.until < window_start(window));
      const bool in_debt = each.in_debt || (stood && !each.answered && !each.written_off);
      each = {.vouch = vouch, .inherited = each.vouch.began != 0, .in_debt = in_debt};
    }
    if (vouch.is_dismissed()) each.vouch = vouch;
    each.orphaned_at = 0;
  }
  for (const wire::Vouch& vouch : hindsight.vouches) {
    cluster::Vouched& each = known.try_emplace(vouch.first, cluster::Vouched{vouch}).first->second;
    if (each.vouch.began == vouch.began && vouch.is_dismissed()) each.vouch = vouch;
  }
}

bool is_owed(const cluster::Vouched& vouched, const cluster::Hindsight& hindsight, WindowId window) {
  const auto newcomer = hindsight.newcomers.lower_bound(vouched.vouch.first);
  const bool began_later = newcomer != hindsight.newcomers.end() && vouched.covers(*newcomer);
  return !vouched.answered && !vouched.written_off && vouched.vouch.began < window_start(window + 1) && !began_later;
}

const wire::Vouch* dismissal_of(const cluster::Vouches& known, WorkerId worker) {
  const auto found = wire::find_block(known, worker);
  return found != known.end() && found->second.vouch.is_dismissed() ? &found->second.vouch : nullptr;
}

std::optional<Nanos> listed_until(const cluster::Vouched& vouched) {
  const wire::Vouch& vouch = vouched.vouch;
  if (vouch.is_dismissed()) return vouch.until + (vouch.dismissal == wire::Dismissal::lost ? kLostIsNamedFor : 0);
  return vouched.orphaned_at == 0 ? std::nullopt : std::optional(vouched.orphaned_at + wire::kVouchRemembered - 1);
}

std::optional<Nanos> listed_until(const cluster::Vouches& known, WorkerId worker) {
  const wire::Vouch* dismissed = dismissal_of(known, worker);
  return dismissed == nullptr ? std::nullopt : listed_until({*dismissed});
}

}  // namespace holdup::assembler
