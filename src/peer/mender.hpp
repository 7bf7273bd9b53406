#pragma once

#include "cluster/keepers.hpp"

namespace holdup::peer {

// Makes good the files of reports that are damaged or cannot be read: the fault passes, or another peer has a sound
// copy. The peer answers for no reports meanwhile. If neither happens, it goes on without that file and those before
// it, but deletes none of them, and keeps trying.
class Mender {
 public:
  Mender(cluster::Context& context, store::ReportStore& store);

 private:
  using Damage = store::ReportStore::Damage;
  enum class Outcome { mended, only_elsewhere, nobody_has_them, failed };

  wire::Task<> keep_mending();
  wire::Task<Outcome> mend(Damage damage);
  // Takes what the store lacks from a file that was set aside, if that can be read again.
  wire::Task<> salvage(std::string file);
  // All of that file's reports, or none. Nothing if the peer does not say.
  wire::Task<std::optional<std::vector<store::Published>>> fetch(wire::Address peer, Damage damage);
  // Whether each job that this peer keeps has another keeper that is ready. An unread file does not say whose it is.
  bool other_keepers_are_ready() const;

  cluster::Context& context_;
  store::ReportStore& store_;
  std::set<std::string> salvaged_;
  // The damage whose last attempt ended so, by job and first window.
  std::set<std::pair<std::string, WindowId>> only_elsewhere_;
  wire::Scope scope_;
};

}  // namespace holdup::peer
