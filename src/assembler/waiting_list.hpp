// The jobs that wait for a place.
//
// A crowd of them asks through the few peers in its address. So each job is given a turn, at which all its sources ask
// again, and the turns are as far apart as keeps the whole crowd's cost fixed. A small crowd needs none.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "cluster/admission.hpp"
#include "wire/loop.hpp"

namespace holdup::assembler {

class WaitingList {
 public:
  struct Entry {
    Nanos since = 0;
    Nanos turn = 0;  // or when it last asked, if it has none
    std::uint32_t askers = 1;
  };
  // How long ago each job first asked, and how long ago its turn was.
  using Copy = std::map<std::string, std::pair<Nanos, Nanos>>;

  explicit WaitingList(wire::Loop& loop) : loop_(loop) {}

  // Lists the job, and gives it a turn unless it awaits one. The crowd may ask `per_second` times a second. A job that
  // a full list has no room for seems to have waited for ever.
  Entry note(const cluster::Admit& request, double per_second);
  // If one source were admitted out of turn, the job's others would be missing until theirs.
  bool awaits_turn(const std::string& job) const;
  void remove(const std::string& job);
  // Removes those that have stopped asking, and those that have a place.
  void prune(const std::function<bool(const std::string&)>& is_placed);

  Copy copy() const;
  void merge(const Copy& copy);
  const std::map<std::string, Entry>& jobs() const { return jobs_; }

 private:
  Nanos draw_pause(const cluster::Admit& request, double per_second) const;
  Entry& enter(const std::string& job);

  wire::Loop& loop_;
  std::map<std::string, Entry> jobs_;
  std::size_t askers_ = 0;  // of all jobs
};

}  // namespace holdup::assembler
