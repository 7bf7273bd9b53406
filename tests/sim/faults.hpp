#pragma once

#include "sim/cluster.hpp"

namespace holdup::sim {

// Starts faults at random, and ends each a while later. A run draws a few kinds and has only those, which reaches
// deeper than a little of everything.
//
// Anything may overlap, with the one bound that the promises have: while a disk that was lost, rolled back or corrupted
// has not been made good, no other is. Only `lose_two_for_good` goes past it, and the operator then gives those up.
class Faults {
 public:
  // With `singly`, there is one fault at a time, of one peer, and the next waits until every peer is ready. `pace`
  // stretches the faults and the gaps between them.
  Faults(Cluster& cluster, bool singly, int pace);

  // From now on only the jobs' launches misbehave, and often.
  void keep_to_launches();
  // Likewise, but they may also be late.
  void keep_to_sources();
  // From now on workers end and return, sources are late within the grace, and the whole cluster is away at times.
  void keep_to_lives();
  // From now on workers only end and return, in processes that are on time.
  void keep_to_rests();
  // From now on lives come and go often, beside one kind of trouble that takes news of them away.
  void keep_to_lost_news();
  // From now on processes are cut off for minutes: successors of those that had lost events, launches that overlap
  // others, and members of a launch that goes on and is then launched again.
  void keep_to_successors();
  // Whatever the kinds, they come several times a second.
  void crowd();
  // Beside the other kinds, processes join and leave the elastic jobs.
  void autoscale();
  // Beside the other kinds, a zone or two peers fail at once, whenever all peers say that the cluster would survive it.
  void fail_together();
  // Call every tick, until the faults are to end.
  void inject();
  // Ends every fault, and does what the manual tells an operator to do afterwards.
  void heal();
  // Call every tick. False until all of an operator's procedures are over.
  bool operate();
  bool only_draining() const { return leaving_ != nullptr && !leaving_->retired && to_give_up_.empty(); }
  bool lost_a_peer() const { return lost_a_peer_; }  // for good
  bool may_be_corrupt(const Machine& machine) const { return beyond_repair_ && &machine == harmed_; }

 private:
  using Undo = World::Callback;
  using Fault = Undo (Faults::*)();

  Machine& any_machine();
  Machine* expendable_machine();
  Undo restart(Machine& machine);
  Undo pause(Machine& machine);
  void give_up_lost_peers();
  // Keeps a fault up for a while, or until all are healed.
  void sustain(Undo undo);
  void end(std::uint64_t id);
  void fail_over_from(Job& job, const std::weak_ptr<Source>& owner, WorkerId worker, int times);
  Undo replace_process(Job& job, std::size_t process);
  Undo isolate(const std::vector<Machine*>& machines);
  Undo cut_off(const wire::Address& source);
  std::shared_ptr<Source> add_unheard_spare(Job& job, WorkerId worker);
  void keep_to_some_of(const std::vector<Fault>& kinds);

  Undo kill();
  Undo cut_power();
  Undo crash_in_disk_call();
  Undo cut_all_power();
  Undo pause_one();
  Undo pause_all();
  Undo starve();
  Undo lose_disk();
  Undo roll_back_disk();
  Undo corrupt_file();
  Undo slow_disk();
  Undo fail_sync();
  Undo fail_reads();
  Undo fill_disk();
  Undo set_clock_wrong();

  Undo isolate_one();
  Undo cut_links();
  Undo cut_source();
  Undo slow_network();
  Undo drop_frames();
  Undo move_addresses();
  Undo stop_ledger();
  Undo doubt_commits();
  Undo lag_ledger();
  Undo skip_revisions();

  Undo kill_source();
  Undo pause_source();
  Undo delay_source();
  Undo duplicate_source();
  Undo restart_job();
  Undo add_stray();
  Undo end_source();
  Undo end_worker();
  Undo rest_job();
  Undo finish_worker();
  Undo keep_late();
  Undo exit_in_outage();
  Undo overlap_runs();
  Undo take_end_back();
  Undo fail_over();
  Undo outlive_successors();
  Undo add_process();

  Undo restart_unheard();
  Undo overlap_unheard();
  Undo relaunch_without();
  Undo join_while_cut_off();
  // Takes the step after so long, unless the faults have ended.
  void later(Nanos time, Undo step);
  void cut_off_for_good(const Source& source);

  Undo strike_together();
  std::vector<Machine*> survivable_victims();

  Undo join();
  Undo drain();
  Undo replace();
  Undo lose_two_for_good();

  Cluster& cluster_;
  Stage& stage_;
  Random& random_;
  bool singly_;
  std::vector<Fault> kinds_;
  std::uint64_t odds_;
  Nanos longest_;
  int pace_;
  bool punctual_ = false;  // no stray is late
  bool gentle_ = false;    // no worker is abandoned, and none is later than the grace
  std::map<std::uint64_t, Undo> active_;
  std::uint64_t started_ = 0;
  std::set<const Job*> troubled_;  // by a fault that each has only once

  std::map<wire::Address, Disk::Image> backups_;
  Machine* harmed_ = nullptr;   // whose disk is the one failure
  bool beyond_repair_ = false;  // no signal tells when that is made good, so it lasts for the run
  bool replaced_ = false;       // unless it is this: a dead peer, which is made good once `status` is healthy
  std::vector<Machine*> harmed_together_;  // that one among them, if several disks were lost as one failure
  Machine* wrong_clock_;
  Machine* leaving_ = nullptr;
  std::vector<Machine*> to_give_up_;
  bool lost_a_peer_ = false, healed_ = false;
};

}  // namespace holdup::sim
