// One random job: its trace, and what is due in each window. bench/accuracy/README.md gives the rules.
#pragma once

#include "command.hpp"
#include "harm.hpp"
#include "troubles.hpp"

namespace holdup::accuracy::grammar {

enum class Period : std::uint8_t {
  healthy,   // before the fault, or after its release
  faulty,    // from the window of its onset
  draining,  // it has ended, and may still be named
};

// What `health.state` may be.
enum class Health : std::uint8_t { any, fine, slower, harmed, stopped };

struct Due {
  Period period = Period::healthy;
  double harm = 1;        // as far as the events can show it
  bool owed = false;      // a right answer
  bool twofold = false;   // and `none` would be gravely wrong
  bool troubled = false;  // even without the fault, the job does twice as badly as usual
  Health health = Health::any;
};

struct Spell {
  Nanos from, until;
};

struct Exam {
  std::uint64_t seed = 0;
  Plan plan;
  const TroubleKind* kind = nullptr;  // none in a healthy job
  Trouble trouble;
  Nanos onset = 0, until = kNever, length = 0;
  std::vector<Spell> spells;          // when a fault that flaps is there
  Trial trial;                        // only its trace and what describes that
  Record with, without;               // the fault
  std::vector<Due> due;               // by window; the job runs on a little after the last
  WindowId harmed = 0;                // the first whole window that the fault harms by a fifth
  std::optional<WindowId> recovered;  // the first whole window that it no longer harms

  std::string_view fault_name() const { return kind != nullptr ? kind->name : "healthy"; }
  bool standing() const { return kind != nullptr && onset == 0; }
  // As "family/fault" or "family/fault+element", for filters.
  std::string name() const {
    return plan.family + "/" + std::string(fault_name()) + (plan.element == Element::none ? "" : "+") +
           element_name(plan.element);
  }
};

using Wanted = std::function<bool(const std::string& name)>;

// Nothing if its name is not wanted. Unless the grammar is plain, the job has one Element. `telling` is as in Request.
std::optional<Exam> set_exam(std::uint64_t seed, Grammar grammar, const Wanted& wanted, unsigned telling = 0);

// Fills in `due`, `harmed` and `recovered` from the two records. The fault touched nothing after `felt_until`.
void work_out_dues(Exam& exam, Nanos felt_until);

// The windows that cover `steps` of the job's steps, and at least one.
WindowId windows_for(const Plan& plan, double steps);
// Whether the window lies in the job's own outage, or in the two steps after it.
bool in_outage(const Plan& plan, WindowId window);

}  // namespace holdup::accuracy::grammar
