#pragma once

#include "client/delivery/caller.hpp"

namespace holdup::client {

// Knows the job's name. If that is only a default, it asks the cluster which form of the name is this launch's.
class Naming {
 public:
  using OnReply = std::function<void(const wire::ClaimName::Reply&)>;

  // The name stands as it is if the claim has no program.
  Naming(Caller& caller, wire::ClaimName claim, OnReply on_reply);

  // Empty until it is settled.
  const std::string& job() const { return job_; }
  // Makes a request if one is due. `source` is 0 while the handle has none.
  void pump(wire::SourceId source);

 private:
  Caller& caller_;
  wire::ClaimName claim_;
  OnReply on_reply_;
  std::string job_;
  std::optional<Nanos> first_answered_at_;
  Nanos next_try_ = 0;
  std::uint64_t turn_ = 0;
};

}  // namespace holdup::client
