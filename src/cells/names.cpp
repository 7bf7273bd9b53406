#include "cells/names.hpp"

namespace holdup::cells {
namespace {

constexpr std::size_t kNamesInTransaction = 40;
constexpr int kNoteAttempts = 5;

}  // namespace

cluster::Stored<cluster::NameRecord> record_of(const cluster::LedgerState& ledger, const std::string& stem) {
  const auto found = ledger.names.find(stem);
  return found == ledger.names.end() ? cluster::Stored<cluster::NameRecord>{} : *found->second;
}

ledger::Transaction rewrite(const std::string& stem, const cluster::Stored<cluster::NameRecord>& record) {
  const std::string key = cluster::keys::name(stem);
  return {{{key, record.revision}}, {{key, pack<cluster::NameRecord>(record)}}};
}

bool owns(const cluster::LedgerState& ledger, const std::string& stem) {
  if (ledger.job(stem) != nullptr) return true;
  const auto form = ledger.jobs.lower_bound(stem + '~');
  if (form != ledger.jobs.end() && cluster::stem_of(form->first) == stem) return true;
  return ledger.cells && record_of(ledger, stem).owner == ledger.cells->own;
}

std::set<std::string> owned_names(const cluster::LedgerState& ledger, ledger::Revision after) {
  std::set<std::string> stems;
  if (after == 0) {
    for (const auto& [name, job] : ledger.jobs) stems.insert(cluster::stem_of(name));
  }
  if (!ledger.cells || ledger.names_revision <= after) return stems;
  for (const auto& [stem, record] : ledger.names) {
    if (record->owner == ledger.cells->own && record->revision > after) stems.insert(stem);
  }
  return stems;
}

bool has_joined(const cluster::LedgerState& ledger) {
  return ledger.cells && ledger.restored_revision == 0 && ledger.cells->joined_after == ledger.restored_through;
}

wire::Task<bool> note_owner(cluster::Mirror& mirror, CellNumber owner, std::vector<std::string> stems) {
  for (int failures = 0; !stems.empty();) {
    const cluster::LedgerState& ledger = mirror.state();
    if (failures == kNoteAttempts || !ledger.cells) co_return false;
    const bool is_own = owner == ledger.cells->own;
    ledger::Transaction batch;
    std::size_t left = stems.size();
    while (left > 0 && batch.writes.size() < kNamesInTransaction) {
      const std::string& stem = stems[--left];
      cluster::Stored<cluster::NameRecord> record = record_of(ledger, stem);
      if (record.owner == owner || (!is_own && owns(ledger, stem))) continue;
      record.owner = owner;
      if (!is_own) record.wanted_by.insert(owner);
      const ledger::Transaction one = rewrite(stem, record);
      batch.conditions.push_back(one.conditions.front());
      batch.writes.push_back(one.writes.front());
    }
    bool is_noted = batch.writes.empty();
    if (!is_noted) is_noted = co_await mirror.commit(std::move(batch));
    failures = is_noted ? 0 : failures + 1;
    if (is_noted) stems.resize(left);
  }
  co_return true;
}

}  // namespace holdup::cells
