// Load shedding: decides what each job does without, so that the present is still reported in time.
//
// A job sheds the first slices of each window. The decision is part of each span, and the latest span's holds for
// everything that is not yet done: sources drop what they have not sent of those slices, and what was sent is only
// counted (shed_window.hpp). Every peer watches every large job (pace.hpp), and the one that plans a span goes on from
// the span before. Nothing here bears on whether a report is true, as each report's spec says what it went without.
//
// A job's weight is the events of a whole window, and some more for each worker.
// Of the jobs that are behind, only the heaviest pay. A lighter one loses nothing until those have no more to give,
// or its own window is overdue.
#pragma once

#include <unordered_set>

#include "assembler/pace.hpp"
#include "cluster/context.hpp"

namespace holdup::assembler {

std::uint64_t weight_of(const cluster::Manifest& manifest);

class Shedder {
 public:
  explicit Shedder(cluster::Context& context);

  // For the span that ends with that window.
  std::map<StreamId, wire::Shed> plan(WindowId window) const;

 private:
  struct Watch {
    std::string job;
    std::uint64_t weight = 0;  // the most lately
    WindowId sealed = 0;
    std::map<WindowId, Nanos> sealed_at;  // of the windows with no report yet
    int logged = 0;
    Pace pace;
  };

  wire::Task<> keep_watching();
  void weigh_jobs();
  void measure_strain(StreamId stream, Nanos elapsed, bool with_deliveries);
  void note_upsets(Nanos elapsed);
  void read_pace(const cluster::Job& job, Watch& watch, Nanos cluster_time);
  // A job may shed more only if it weighs this much.
  std::uint64_t least_paying_weight() const;

  cluster::Context& context_;
  std::map<StreamId, Watch> watches_;
  std::unordered_set<StreamId> light_;  // too light to watch, when they were last weighed
  std::set<std::uint64_t> live_boots_;
  std::optional<Nanos> upset_at_, relieved_at_, peers_changed_at_;
  WindowId last_raised_ = 0;  // for any job
  wire::Scope scope_;
};

}  // namespace holdup::assembler
