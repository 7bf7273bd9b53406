// The grammar of jobs. Every seed draws a new structure, placement and instrumentation, and new ways of being untidy.
#pragma once

#include "../shapes.hpp"

namespace holdup::accuracy::grammar {

// An operator and its instances: a place for faults.
struct Role {
  Op op = Op::work;
  WorkerId first = 0, width = 1;
  bool keyed = false;         // one instance can be given more than its share
  bool source = false;        // it reads input that comes at a pace of its own
  std::vector<Op> feeds;      // the busier of the operators whose work grows with what it emits
  std::vector<Role> in_line;  // those whose nth instance gets all that its nth emits

  bool calls = false;   // an outside system, after each run
  bool scales = false;  // its work goes to the instances that are there

  WorkerSet workers() const { return ~(~WorkerSet() << width) << first; }
};

// What a job of another grammar than the plain one has that no other has.
enum class Element : std::uint8_t {
  none,
  pipeline,
  stealing,
  feedback,
  hedging,
  warm_up,
  ramp,
  creeping,
  flapping,
  two_faults,
  phases,  // from here on, they are of the everyday grammar
  long_start,
  cold_worker,
  idle_stage,
  rare_outputs,
  recycled,
  timers,
  lost_telemetry,
  many_operators,
  far_halves,
  ten_minutes,
  one_message,
  past_outage,
  thin_partition,
  crowd,  // from here on, each is a grammar of its own
  tasks,
  rescale,
  lasting,
  lookalike,
  large_crowd,
  long_checkpoints,  // from here on, they are of the grammar of interludes
  batches,
  blind_spell,
  two_chores,  // from here on, they are of the grammar of changes
  larger_batches,
  queries,
  shed_spell
};
inline constexpr std::array<std::string_view, 37> kElementNames = {"",
                                                                   "pipeline",
                                                                   "stealing",
                                                                   "feedback",
                                                                   "hedging",
                                                                   "warm-up",
                                                                   "ramp",
                                                                   "creeping",
                                                                   "flapping",
                                                                   "two-faults",
                                                                   "phases",
                                                                   "long-start",
                                                                   "cold-worker",
                                                                   "idle-stage",
                                                                   "rare-outputs",
                                                                   "recycled",
                                                                   "timers",
                                                                   "lost-telemetry",
                                                                   "many-operators",
                                                                   "far-halves",
                                                                   "ten-minutes",
                                                                   "one-message",
                                                                   "past-outage",
                                                                   "thin-partition",
                                                                   "crowd",
                                                                   "tasks",
                                                                   "rescale",
                                                                   "lasting",
                                                                   "lookalike",
                                                                   "large-crowd",
                                                                   "long-checkpoints",
                                                                   "batches",
                                                                   "blind-spell",
                                                                   "two-chores",
                                                                   "larger-batches",
                                                                   "queries",
                                                                   "shed-spell"};
constexpr bool is_fault(Element element) { return element >= Element::creeping && element <= Element::two_faults; }
inline std::string element_name(Element element) {
  return std::string(kElementNames[static_cast<std::size_t>(element)]);
}

struct Plan {
  Job job;  // its quirks are what makes it untidy
  std::vector<Role> roles;
  bool paced = false;  // input or a timer sets its pace, so it has a latency
  bool collectives = false, watermarks = false;
  bool vitals = false;                                // its trace holds vital signs, outside waits and backlogs
  bool spins = false;                                 // its threads burn a core while they wait
  bool managed = false;                               // its runtime has a collector
  bool outputs = true, records = true, named = true;  // what its trace holds
  Element element = Element::none;
  WorkerSet singled_out;  // by its element
  Nanos outage_from = 0, outage_until = 0;
  Nanos shrinks_at = kNever;                   // when some healthy workers are scaled away
  std::optional<std::uint32_t> hot_partition;  // in a job of tasks, the one that a fault would fall on
  std::string family;
  std::vector<std::string> words;  // a description, in phrases

  WorkerSet sources() const;
};

// How often an event of each plan may be recorded, roughly. It keeps a job's trace short.
inline constexpr double kEventsPerSecond = 4000;

// Each fills in the programs, the step, the roles and the words.
void draw_rounds(Plan& plan, Random& random);
void draw_flow(Plan& plan, Random& random);
void draw_requests(Plan& plan, Random& random);
void draw_pipeline(Plan& plan, Random& random);
void draw_stealing(Plan& plan, Random& random);
void draw_feedback(Plan& plan, Random& random);
void draw_tasks(Plan& plan, Random& random);
void draw_grid(Plan& plan, Random& random);

// A job without its quirks.
Plan draw_plan(Random& random, Element element = Element::none);
// Adds what a healthy job puts up with during `length`.
void make_untidy(Plan& plan, Nanos length, Random& random);

inline Nanos milliseconds(double count) { return static_cast<Nanos>(count * kMillisecond); }

}  // namespace holdup::accuracy::grammar
