// Second copies of one published or sealed window.
#pragma once

#include "cluster/keepers.hpp"

namespace holdup::peer {

enum class Doubling { doubled, aged_out, failed };

struct DoublingTerms {
  bool needed = false;         // by a report to come, so every segment must be found, and every peer must take it
  bool staying_only = false;   // a draining peer's copy does not count
  wire::Address handing_over;  // nor does this peer's
  bool rescue = false;         // one copy is enough, and no peer or disk that is slow is waited for
};

std::set<wire::Address> peers_to_ask(const cluster::Context& context, const DoublingTerms& terms);

// Sees that each of its segments that any live peer has is on two, of those that would keep it.
wire::Task<Doubling> double_window(cluster::Context& context, cluster::Manifest manifest, DoublingTerms terms);

// The job's first report at or after that window, alone; or none, if it has aged out. Nothing if a peer that may have
// it does not say.
wire::Task<std::optional<std::vector<store::Published>>> find_report(cluster::Context& context, std::string job,
                                                                     WindowId window,
                                                                     std::set<cluster::Holding> holdings);

}  // namespace holdup::peer
