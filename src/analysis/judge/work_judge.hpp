// Sets each instance of a stage beside its like, and sums each worker's excess over its stages (excess.hpp).
//
//   excess_in_work      goes through the stages, and turns a contrast into a part of the job's time
//   dearer_work         the same work takes longer
//   more_work           an instance has more to do
//   excess_in_machines  vital signs show what a worker's machine took from it
#pragma once

#include "analysis/judge/back_pressure.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/machines.hpp"
#include "analysis/judge/visits.hpp"

namespace holdup::analysis {

class WorkJudge {
 public:
  WorkJudge(const Case& now, const Symptom& symptom);
  Ratio add_instances(const std::string& op, Stage& stage, const Like& like, Ratio shared_slowness,
                      const OfTheWork& work);
  void add_turns(const Visits& visits);
  bool has_hot_receiver() const;
  void finish(WorkExcess& excess);

 private:
  // One instance against its like, in its cost or in its load.
  struct Contrast {
    Ratio factor = kOne;
    Ratio other = kOne;  // its factor in the other of the two
    Bias bias;
    Ratio part = kOne;     // of its time, that this concerns
    Ratio hidden = 0;      // the part of its busy time that counts if the walk has missed it
    bool is_role = false;  // so only a change counts
    Ratio earlier = 0;     // its factor in the job's earlier work, if that is known
    Ratio displaced = 0;   // its part of the stage's path, if it has left its tasks to its like
  };

  // Of one worker, over its operators.
  struct Sum {
    Finding finding;
    Ratio largest = 0, recent_slowness = 0;
    Nanos spent = 0, expected = 0, usual = 0, pause = 0;
  };

  static Evidence against(const Norm& norm, const char* measure, std::int64_t value, std::int64_t unit = 1);
  static void describe_load(const std::string& op, const Stage& stage, const Norm& norm, std::int64_t load,
                            Finding& finding);
  static Ratio beside_own_past(Ratio factor, std::int64_t value, const Norm& norm, std::int64_t usual,
                               const Bias& bias);
  static bool is_no_busier(const Instance& instance, const Like& like);
  static bool attracts_records(const Case& now, const Stage& stage, const Like& like, const Instance& instance);
  Ratio share_of(WorkerId id, Nanos on_path, Nanos busy) const;
  Ratio share_of(WorkerId id, const Instance& instance) const;
  bool was_always_last(WorkerId id, const Instance& instance) const;
  bool add(WorkerId id, const Instance& instance, const Contrast& contrast, Sum& sum) const;

  Ratio displaced_share(WorkerId id, const Stage& stage, const Like& like) const;
  std::int64_t most_cost(WorkerId id, const Instance& instance, std::int64_t typical) const;
  bool is_lesser(const Like& like, WorkerId id) const;
  bool has_another_role(const std::string& op, const Stage& stage, WorkerId id);
  void add_dearer(const std::string& op, const Stage& stage, const Like& like, WorkerId id, bool undecided);
  void add_by_means(const std::string& op, const Stage& stage, const Means& means, WorkerId id);

  void follow_shares(const std::string& op, Stage& stage, const Like& like) const;
  bool is_away(const std::string& op, const Like& like, WorkerId id) const;
  Ratio part_arriving(WorkerId id) const;
  void infer_debt(const Stage& stage, const Like& like, WorkerId id, Instance& instance) const;
  std::int64_t settle_debt(const Stage& stage, const Like& like, WorkerId id, Instance& instance) const;
  Ratio looping(const std::string& op, WorkerId id) const;
  void add_more(const std::string& op, Stage& stage, const Like& like, WorkerId id);

  void add_stops(std::vector<Witness>& workers) const;
  void add_machine_losses(WorkExcess& excess) const;

  const Case& now_;
  const Symptom& symptom_;
  std::vector<Sum> dearer_{now_.members.size()}, more_{now_.members.size()};
  const bool all_whole_ = std::ranges::all_of(now_.members, &Member::is_whole);
  const bool shows_loads_ = now_.shows_loads();
  const std::vector<Ratio> shared_waits_ = find_shared_waits(now_);
  std::int64_t live_ = 0;
  Ratio typical_busy_ = 0;
  Ratio shared_slowness_ = 0, typical_looping_ = 0;  // of the stage in hand
  Ratio stage_busy_ = 0;                             // likewise: its typical worker in this window
  Nanos stage_on_path_ = 0;                          // likewise
  std::int64_t net_cost_ = 0;                        // likewise: a typical one, without the wait for a core
  bool like_have_time_ = false;                      // likewise
  std::optional<HotReceiver> hot_;                   // likewise
  std::map<OpId, std::size_t> roles_;                // its instances by their main operator, once that is needed
};

}  // namespace holdup::analysis
