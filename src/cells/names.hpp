// Which names a cell's ledger says that it owns, and the copying of another cell's.
#pragma once

#include "cells/protocol.hpp"
#include "cluster/mirror.hpp"

namespace holdup::cells {

// With revision 0 if there is none.
cluster::Stored<cluster::NameRecord> record_of(const cluster::LedgerState& ledger, const std::string& stem);
// Sets the record, unless it has been written since it was read.
ledger::Transaction rewrite(const std::string& stem, const cluster::Stored<cluster::NameRecord>& record);

// A job that began before there were cells has no record at first.
bool owns(const cluster::LedgerState& ledger, const std::string& stem);
// Those that it has taken since that revision, or all for 0.
std::set<std::string> owned_names(const cluster::LedgerState& ledger, ledger::Revision after);
// Whether the cell may claim names, and answer the claims of others.
bool has_joined(const cluster::LedgerState& ledger);

// Returns whether the ledger now says that those names are that cell's. It leaves any that this cell owns too.
wire::Task<bool> note_owner(cluster::Mirror& mirror, CellNumber owner, std::vector<std::string> stems);

}  // namespace holdup::cells
