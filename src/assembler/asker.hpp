#pragma once

#include <map>
#include <set>

#include "cluster/context.hpp"

namespace holdup::assembler {

// Gets the engine's questions answered: by a slice's first holder, or by the next when that one is slow or away.
class Asker {
 public:
  explicit Asker(cluster::Context& context);

  // The answers in the order of the requests; nothing if every peer that was tried failed one of them.
  wire::Task<std::optional<std::vector<std::string>>> ask_all(std::vector<cluster::Ask> requests);

 private:
  struct Responsiveness {
    Nanos slowest_answer = 0;  // lately
    Nanos shunned_until = 0;
    std::multiset<Nanos> unanswered;  // when each question was put
  };

  wire::Task<std::optional<std::string>> ask(cluster::Ask request);
  std::vector<wire::Address> candidates(const cluster::SliceManifest& slice);
  // How long a responsive peer may take: several times what most peers need, or have taken so far.
  Nanos patience() const;

  cluster::Context& context_;
  std::map<wire::Address, Responsiveness> standings_;
};

}  // namespace holdup::assembler
