// The faults of random jobs, and what may be said of each.
#pragma once

#include "../faults.hpp"
#include "plan.hpp"

namespace holdup::accuracy::grammar {

// Where a fault is to go.
struct Target {
  const Plan& plan;
  const History& healthy;
  const Role& role;
  WorkerId victim;  // one of the role's
  Random& random;
};

struct Trouble {
  std::vector<Fault> faults;      // without their times; those without a size get the one that is drawn
  double least = 0, most = 0;     // the range of that size
  WorkerSet culprits;             // to name any of their machines is not to name the wrong one
  std::vector<Answer> right;      // each explains the events equally well
  std::vector<Answer> tolerated;  // not right, but no mistake while no answer is owed
};

// What a right verdict should say of the cause.
struct Diagnosis {
  std::vector<std::string> causes;    // any will do; none if it is not graded
  std::optional<bool> restart_helps;  // nothing if either will do
};
Diagnosis diagnose(const Plan& plan, const Trouble& trouble);

// When a fault can be there.
enum class Course : std::uint8_t {
  any,       // also from the start, since the culprit has its like to be compared with
  begins,    // only the job's past shows it
  stops,     // it begins, and work stops instead of slowing
  for_good,  // the same, and it never ends
};

struct TroubleKind {
  std::string_view name;
  std::optional<Trouble> (*make)(const Target&);  // nothing if it has no place there
  Course course = Course::any;
  unsigned weight = 2;
};

std::span<const TroubleKind> trouble_kinds(Element element);
// More, for the jobs of Element::tasks and Element::rescale.
std::span<const TroubleKind> trouble_kinds_of_pools();

// The workers that a verdict points at: one, a process's or a host's, a cycle's, or those at the ends of a link.
WorkerSet named_by(const Answer& answer, const Layout& layout);

}  // namespace holdup::accuracy::grammar
