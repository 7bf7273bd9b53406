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
  enum class Outcome { mended, only_elsewhere, aged_out, nobody_has_them, failed };
  struct Fetched {
    std::vector<store::Published> reports;  // all of that file's, or none
    bool aged_out = false;                  // the peer lacks some, and would not keep those
  };

  wire::Task<> keep_mending();
  wire::Task<Outcome> mend(Damage damage);
  // Takes what the store lacks from a file that was set aside, if that can be read again.
  wire::Task<> salvage(std::string file);
  // Nothing if the peer does not say.
  wire::Task<std::optional<Fetched>> fetch(wire::Address peer, Damage damage);
  // Whether each job that this peer keeps has another keeper that is ready. An unread file does not say whose it is.
  bool other_keepers_are_ready() const;

  cluster::Context& context_;
  store::ReportStore& store_;
  std::set<std::string> salvaged_;
  // Of the last attempt at each damage that is left, by job and first window.
  std::map<std::pair<std::string, WindowId>, Outcome> outcomes_;
  wire::Scope scope_;
};

}  // namespace holdup::peer
