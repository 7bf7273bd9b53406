// The part of the virtual job that every generating thread works out for all workers.
//
// The job goes in epochs of about 50 ms of input. In each, a worker streams data to all others, agrees with them
// that the epoch is closed, runs `enrich` on what it held for the watermark, agrees that all have done so, and
// outputs. The timetable says when each worker reaches each of these points, which takes about 4 * sqrt(workers)
// steps a worker; a slow worker or link therefore delays whoever depends on it. Input gathers meanwhile, so a
// late epoch makes the next one larger: faults raise latency first, and cut throughput only at the largest epoch.
//
// Data messages, the bulk of the events, are not in the timetable. An epoch's stream is cut into slots, and in
// lane l of slot s worker w may send to worker w + shift(s, l). Whether and when it does is a hash of (w, s), so a
// receiver finds its own messages, with their exact send times, without simulating a sender.
//
// The other shapes change the stream, and keep the rest of the epoch.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "synth/job.hpp"
#include "synth/random.hpp"

namespace holdup::synth {

enum class Shape : std::uint8_t {
  stream,    // paced by its input, with workers that mostly wait
  busy,      // no worker waits as it streams, and each outputs at the end of that, so paths are long and apart
  shuffle,   // rounds in lock step, each of one send and one receive, so paths hop at every round
  sparse,    // as in Flink, a worker has one operator, and later stages have few events
  training,  // steps of collectives, which training.hpp plays without a timetable
  sharded,   // the same, but all ranks meet in every collective
};
constexpr bool is_training(Shape shape) { return shape == Shape::training || shape == Shape::sharded; }
inline const std::map<std::string, Shape> kShapes = {{"stream", Shape::stream},     {"busy", Shape::busy},
                                                     {"shuffle", Shape::shuffle},   {"sparse", Shape::sparse},
                                                     {"training", Shape::training}, {"sharded", Shape::sharded}};

// With the Settings, these decide every event, so all parts of a job must be given the same.
struct Scenario {
  Nanos start = 0;  // Unix time
  std::uint64_t seed = 0;
  std::uint32_t island_size = 0;  // the job is separate pipelines of this many workers; 0 means one of all
  Nanos backlog = 0;              // every data message spends about this long on its link
  Nanos between_halves = 0;       // the delay from each half of the workers to the other
  Shape shape = Shape::stream;
  Nanos age = kUsualAge;  // seqs start where this much running would have left them
};

inline constexpr std::uint32_t kLanes = 4;
inline constexpr double kLaneStep = 0.02;          // the part of a slot that one send takes
inline constexpr std::uint32_t kDataChannels = 4;  // channel c leads from operator c to operator c + 1
inline constexpr std::uint32_t kStages = kDataChannels + 1;
inline constexpr double kRecordsPerMessage = 64;
inline constexpr std::array<double, 7> kOperatorCost = {0.55, 1.6, 0.9, 1.0,
                                                        0.45, 0,   0.45};  // by Op; about 1 on average
inline constexpr Nanos kControlGap = 300;  // to send or take one message of an agreement
inline constexpr Nanos kRoundGap = 100;    // and of a shuffle

// Who sends data to whom in one epoch.
struct Traffic {
  std::uint64_t key = 0;
  std::uint32_t slots = 0;
  std::vector<std::array<std::uint32_t, kLanes>> shifts;  // by slot
};

// One worker's epoch.
struct Schedule {
  Nanos stream_begin = 0, stream_end = 0;
  Nanos enrich_begin = 0, enrich_end = 0;
  Nanos output = 0;
  double batch = 0;      // the records in its average message
  double record_ns = 0;  // for a record, in an operator of cost 1
  double held_records = 0;
};

// A worker's run that ends by sending on some lanes.
struct Flush {
  std::uint64_t bits = 0;

  std::uint32_t channel() const { return bits >> 62U; }
};

// The timetable of one island, whose members are numbered from 0. It is a pure function of the constructor's
// arguments, which must outlive it. Not thread-safe.
class Timetable {
 public:
  // In an agreement each member hears, through a few levels, from all. At a level it sends to the members
  // 1, 2, ... `messages` strides above it, and moves on once it has heard from as many below.
  struct Level {
    std::uint32_t stride, messages;

    // To send them all, and again to move on after the last has come.
    Nanos handling() const { return (messages + 1) * kControlGap; }
  };
  enum Agreement { closed, enriched };
  static constexpr std::array kOperators = kOpNames;

  Timetable(const Settings& settings, const Scenario& scenario, WorkerId first, std::uint32_t size);

  // Works out the next epoch, which the other calls then describe.
  void advance();

  WorkerId first() const { return first_; }
  std::uint32_t size() const { return size_; }
  std::uint64_t epoch() const { return epoch_; }
  Nanos input_end() const { return input_end_; }
  // Every event before this time belongs to an epoch that has been worked out.
  Nanos known_until() const;
  Nanos last_output() const;
  Shape shape() const { return scenario_.shape; }
  bool is_paced() const { return shape() == Shape::stream || shape() == Shape::sparse; }
  // The one operator of a member of a sparse job.
  static Op stage(std::uint32_t member) { return Op(member % kStages); }
  // The last seq before the start, on a channel for data.
  std::uint64_t earlier_messages(std::uint32_t from, std::uint32_t to, std::uint32_t channel) const {
    const double luck = between(mix(link_key_, std::uint64_t{from} << 32U | to << 8U | channel), 0.98, 1.02);
    return std::int64_t(earlier_messages_ * eagerness_[from] * key_share_[to] * luck);
  }
  // Of this epoch's messages in an agreement.
  std::uint64_t control_seq() const { return scenario_.age / usual_input_ + epoch_; }
  const Schedule& schedule(std::uint32_t member) const { return schedules_[member]; }
  std::uint32_t above(std::uint32_t member, std::uint32_t shift) const { return wrap(member + shift); }
  std::uint32_t beneath(std::uint32_t member, std::uint32_t shift) const { return wrap(member + size_ - shift); }

  const std::vector<Level>& levels() const { return levels_; }
  // When the member starts on a level; one past the last is when it leaves the agreement.
  Nanos entry(Agreement agreement, std::size_t level, std::uint32_t member) const {
    return entries_[agreement][level * size_ + member];
  }
  // Of the `nth` message, counting from 1, that the member sends at a level.
  Nanos control_arrival(Agreement agreement, std::size_t level, std::uint32_t from, std::uint32_t nth) const;

  // These two are the same, except behind a backlog.
  const Traffic& leaving() const { return traffic_.back(); }
  const Traffic& arriving() const { return traffic_.front(); }

  Flush flush(const Traffic& traffic, std::uint32_t slot, std::uint32_t from) const {
    return {mix(traffic.key, std::uint64_t{slot} << 16U | from) & flush_mask_};
  }
  // Whether the flush happens. A member is quiet or eager for stretches of slots, which makes bursts.
  bool happens(const Traffic& traffic, std::uint32_t slot, std::uint32_t from, Flush flush) const {
    const std::uint64_t mood = mix(~traffic.key, std::uint64_t{(slot + from) / kBurstSlots} << 16U | from);
    return (flush.bits >> 32U & 0xffU) < flush_chance_[from][mood & 1U];
  }
  bool uses_lane(Flush flush, std::uint32_t lane, std::uint32_t from, std::uint32_t to) const {
    const bool linked = shape() != Shape::sparse || to % kStages == from % kStages + 1;
    return linked && (flush.bits >> (8 * lane) & 0xffU) < lane_chance_[to];
  }
  Nanos send_time(const Traffic& traffic, std::uint32_t slot, std::uint32_t from, Flush flush,
                  std::uint32_t lane) const;
  Nanos data_arrival(std::uint32_t slot, std::uint32_t from, Flush flush, std::uint32_t lane, std::uint32_t to) const;

  // In each round of a shuffle every member sends once, to the one `round_shift` above it, and takes one message.
  std::uint32_t rounds() const { return round_shifts_.size(); }
  std::uint32_t round_shift(std::uint32_t round) const { return round_shifts_[round]; }
  Nanos round_send(std::uint32_t round, std::uint32_t from) const { return round_sends_[round * size_ + from]; }
  Nanos round_arrival(std::uint32_t round, std::uint32_t from) const;

 private:
  static constexpr std::uint32_t kBurstSlots = 24;

  std::uint32_t wrap(std::uint32_t member) const { return member >= size_ ? member - size_ : member; }
  Nanos flight(std::uint32_t from, std::uint32_t to, std::uint64_t bits) const;
  Nanos added_delay(std::uint32_t from, std::uint32_t to) const;
  // How many times longer than usual its work takes.
  double burden(std::uint32_t member) const;
  void cover_named_links();
  void draw_weights();
  void choose_pace();
  Nanos take_input();
  void draw_traffic(Nanos input);
  void plan_work(Nanos input, double stretch);
  void plan_streams(Nanos input);
  void plan_busy_streams(Nanos input);
  void plan_shuffle(Nanos input);
  void agree(Agreement agreement, Nanos Schedule::*entered);
  void plan_enrich();

  const Settings& settings_;
  const Scenario& scenario_;
  const WorkerId first_;
  const std::uint32_t size_;
  const std::uint64_t flush_mask_;  // a sparse job has one channel for data
  Random random_;
  const std::uint64_t link_key_;
  std::vector<Level> levels_;
  std::vector<double> key_share_, eagerness_;  // by member, 1 on average
  std::vector<std::uint8_t> lane_chance_;      // in 256ths
  std::vector<std::array<std::uint8_t, 2>> flush_chance_;
  Nanos usual_input_ = 0;  // an epoch's, when the job keeps up
  double messages_per_ns_ = 0;
  double round_ns_ = 0;          // of a healthy shuffle
  double earlier_messages_ = 0;  // on the average link and channel

  std::uint64_t epoch_ = 0;
  Nanos input_end_;
  Nanos fault_time_ = 0;  // the epoch's start, counted from the job's
  bool has_delays_ = false;
  std::deque<Traffic> traffic_;  // from the epoch that arrives to the one that leaves
  std::vector<Schedule> schedules_;
  std::array<std::vector<Nanos>, 2> entries_;
  std::vector<std::uint32_t> round_shifts_;
  std::vector<Nanos> round_sends_;  // by round and member
};

}  // namespace holdup::synth
