#pragma once

#include <functional>
#include <map>

#include "cluster/context.hpp"

namespace holdup::assembler {

// Gets one window's questions answered, each slice's by one holder. Another would have to decode the slice again, so
// it is asked only when the roll finds the first slow or away, and never because an answer is merely long in coming.
class Asker {
 public:
  using GiveUp = std::function<bool()>;

  Asker(cluster::Context& context, cluster::Ref<cluster::Manifest> manifest);

  // The answers in the order of the requests; nothing if every peer that was tried failed one of them, or once
  // `give_up`, which is called a few times a second, returns true.
  wire::Task<std::optional<std::vector<std::string>>> ask_all(std::vector<cluster::Ask> requests, GiveUp give_up);
  const wire::Address& last_to_answer() const { return last_to_answer_; }

 private:
  wire::Task<std::optional<std::string>> ask(cluster::Ask request, const GiveUp& give_up);
  std::vector<wire::Address> candidates(const cluster::SliceManifest& slice) const;
  bool has_answered(const wire::Address& peer, SliceId slice) const;
  bool published() const;

  cluster::Context& context_;
  cluster::Ref<cluster::Manifest> manifest_;
  std::map<SliceId, wire::Address> answered_by_;
  wire::Address last_to_answer_;
  bool has_failed_ = false;  // to get an answer. Another peer may do better, so this one claims the window no more
};

}  // namespace holdup::assembler
