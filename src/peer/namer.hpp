// Gives each launch whose name is only a default a form of that name that no other running launch has. One record in
// the ledger decides for all the launch's processes (cluster/name_claims.hpp).
#pragma once

#include <set>

#include "cells/routing.hpp"
#include "cluster/context.hpp"
#include "wire/source_protocol.hpp"

namespace holdup::peer {

class Namer {
 public:
  Namer(cluster::Context& context, cells::Routing& routing);

 private:
  wire::Task<wire::ClaimName::Reply> claim(wire::ClaimName request);
  // The number of the form that a new launch should take, or 0 while it is in doubt whether another still runs.
  wire::Task<std::uint32_t> choose(const wire::ClaimName& request, const cluster::NameClaims& claims);
  // Without the claims whose jobs the ledger has forgotten, or that never became jobs.
  cluster::Stored<cluster::NameClaims> claims_to(const std::string& name) const;
  Nanos present() const;  // cluster time, or 0
  wire::Task<> sweep();

  cluster::Context& context_;
  cells::Routing& routing_;
  std::set<std::string> deciding_;
  wire::Scope scope_;
};

}  // namespace holdup::peer
