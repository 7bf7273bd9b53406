// Plays hundreds of virtual jobs from one thread. run_fleet.py gives it a plan, as JSON on its standard input:
//
//   {"cluster": "HOST:PORT,...", "credentials": "DIR",
//    "shapes": [{"workers", "rate", "seed", "start", "end", "faults": ["SPEC"], "jobs": ["NAME"]}]}
//
// Each job has the client library's own courier, and connections of its own, so to the peers it is like any other. What
// makes the load cheap is that the jobs of one shape have the same events, which are made and encoded once. As each job
// ends, it prints a line of JSON with how many events of each window it recorded, how many were acknowledged,
// and whether it was told that the cluster had no room for it.
#include <fmt/format.h>
#include <sys/resource.h>

#include <iostream>
#include <list>
#include <nlohmann/json.hpp>

#include "client/delivery/courier.hpp"
#include "segment/cutter.hpp"
#include "segment/details.hpp"
#include "segment/incarnation.hpp"
#include "synth/event_generator.hpp"
#include "wire/address.hpp"
#include "wire/dialer.hpp"

namespace holdup {
namespace {

using Json = nlohmann::json;

constexpr Nanos kGrain = 64;
constexpr Nanos kFlushFor = 20 * kSecond;
constexpr Incarnation kLife = segment::kLivesInAProcess;
constexpr std::uint32_t kWorkersPerProcess = 4, kWorkersPerHost = 8;
constexpr std::array kOps{"", "source", "enrich", "join", "score", "sink", "exchange", "audit"};
constexpr std::array kKinds{segment::Kind::run,  segment::Kind::wait,   segment::Kind::send,
                            segment::Kind::recv, segment::Kind::output, segment::Kind::awaits};

struct Stage {
  wire::EventLoop loop;
  std::vector<wire::Address> cluster;
  std::optional<wire::Credentials> credentials;
};

// Makes one shape's segments, a slice at a time.
class Recorder {
 public:
  explicit Recorder(const Json& shape)
      : settings_(settings_of(shape)),
        scenario_{.start = window_start(shape.at("start")), .seed = shape.at("seed")},
        end_(window_start(shape.at("end"))),
        timetable_(settings_, scenario_, 0, settings_.workers) {
    const auto keep = [this](Blob bytes) { cut_[segment::peek(bytes.view()).slice].push_back(std::move(bytes)); };
    const auto name_op = [](segment::OpId op) { return kOps.at(op); };
    for (WorkerId worker = 0; worker < settings_.workers; ++worker) {
      const segment::Names names{"", fmt::format("tm-{}", worker / kWorkersPerProcess),
                                 fmt::format("host-{}", worker / kWorkersPerHost)};
      workers_.emplace_back(synth::EventGenerator(timetable_, worker),
                            segment::Cutter({worker, kLife}, names, slice_at(scenario_.start), name_op, keep));
    }
  }

  bool has_ended() const { return workers_.empty() && cut_.empty(); }

  std::vector<Blob> take(SliceId slice) {
    while (!workers_.empty() && cut_[slice].size() < workers_.size()) play_epoch();
    std::vector<Blob> segments = std::move(cut_[slice]);
    cut_.erase(slice);
    return segments;
  }

 private:
  static synth::Settings settings_of(const Json& shape) {
    synth::Settings settings{.workers = shape.at("workers"), .rate = shape.at("rate")};
    for (const Json& fault : shape.at("faults"))
      settings.faults.all.push_back(synth::parse_fault(fault.get<std::string>(), settings.workers));
    return settings;
  }

  void play_epoch() {
    timetable_.advance();
    const bool is_last = timetable_.input_end() >= end_;
    for (auto& [timeline, cutter] : workers_) {
      timeline.play_epoch(events_);
      for (const synth::Event& event : events_) {
        const segment::Kind kind = kKinds.at(static_cast<std::size_t>(event.kind));
        const auto [label, peer, value] =
            kind == segment::Kind::output
                ? segment::output_fields({event.peer, segment::age_of(static_cast<Nanos>(event.value), event.time)})
                : segment::Detail{event.label + (segment::names_op(kind) ? 1U : 0U), event.peer, event.value};
        cutter.add(event.time & -kGrain, kind, label, peer, value);
      }
      cutter.advance(timeline.now() & -kGrain);
      if (is_last) cutter.add(timeline.now() & -kGrain, segment::Kind::end, 0, 0, 0);
    }
    if (is_last) workers_.clear();
  }

  const synth::Settings settings_;
  const synth::Scenario scenario_;
  const Nanos end_;
  synth::Timetable timetable_;
  std::list<std::pair<synth::EventGenerator, segment::Cutter>> workers_;
  std::vector<synth::Event> events_;
  std::map<SliceId, std::vector<Blob>> cut_;
};

// One job's process.
struct Source final : wire::Network {
  Source(Stage& stage, const std::string& job, const Json& shape)
      : name(job),
        dialer(stage.loop, stage.credentials, wire::Role::source),
        courier(std::in_place, stage.loop, *this, options(stage, shape)) {
    for (WorkerId worker = 0; worker < shape.at("workers").get<WorkerId>(); ++worker)
      courier->open({worker, kLife}, window_start(shape.at("start")));
  }

  client::Courier::Options options(const Stage& stage, const Json& shape) {
    return {.job = name,
            .run = shape.at("start").dump(),
            .workers = shape.at("workers"),
            .seeds = stage.cluster,
            .on_settled =
                [this](const segment::Header& header, client::Fate fate) {
                  if (fate == client::Fate::acknowledged) acknowledged[window_of(header.slice)] += header.events;
                },
            .on_refusal = [this](const std::string& /*reason*/) { was_refused = true; }};
  }
  void call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) override {
    dialer.call(to, std::move(request), timeout, std::move(respond));
  }
  void serve(Handler /*handler*/) override {}

  const std::string name;
  std::map<WindowId, std::uint64_t> acknowledged;
  bool was_refused = false;
  wire::Dialer dialer;  // its connections refer to it, so it stays until the loop has stopped
  std::optional<client::Courier> courier;
};

// The jobs of one shape, from their start until they have delivered all.
class Troop {
 public:
  Troop(Stage& stage, const Json& shape)
      : stage_(stage), shape_(shape), recorder_(shape), next_(first_slice(shape.at("start"))) {}

  // Returns whether there is more to do.
  bool play(Nanos now) {
    if (done_ || now < slice_start(next_)) return !done_;
    if (sources_.empty()) {
      for (const Json& job : shape_.at("jobs")) sources_.emplace_back(stage_, job, shape_);
    }
    for (; !recorder_.has_ended() && slice_start(next_ + 1) <= now; ++next_) send(now);
    const auto is_idle = [](const Source& source) {
      return source.courier->idle() || (source.was_refused && source.courier->stream() == 0);
    };
    done_ = recorder_.has_ended() && (std::ranges::all_of(sources_, is_idle) || now > slice_start(next_) + kFlushFor);
    if (done_) finish();
    return !done_;
  }

 private:
  void send(Nanos now) {
    const std::vector<Blob> segments = recorder_.take(next_);
    worst_lag_ = std::max(worst_lag_, stage_.loop.wall() - slice_start(next_ + 1));
    for (const Blob& bytes : segments) recorded_[window_of(next_)] += segment::peek(bytes.view()).events;
    for (Source& source : sources_) {
      source.courier->submit(segments);
      recorder_.has_ended() ? source.courier->close(now) : source.courier->cut_through(next_ + 1);
    }
  }

  void finish() {
    for (Source& source : sources_) {
      std::cout << Json{{"job", source.name},
                        {"recorded", recorded_},
                        {"acknowledged", source.acknowledged},
                        {"refused", source.was_refused},
                        {"worst_lag_ms", worst_lag_ / kMillisecond},
                        {"problem", source.courier->problem()}}
                << '\n';
      source.courier.reset();
    }
  }

  Stage& stage_;
  const Json& shape_;
  Recorder recorder_;
  SliceId next_;
  std::list<Source> sources_;
  std::map<WindowId, std::uint64_t> recorded_;
  Nanos worst_lag_ = 0;
  bool done_ = false;
};

wire::Task<> play_all(wire::EventLoop& loop, std::list<Troop>& troops) {
  for (bool more = true; more;) {
    co_await wire::sleep(loop, client::until_cut(loop.wall()));
    more = false;
    for (Troop& troop : troops) more |= troop.play(loop.wall());
  }
  loop.stop();
}

void play(const Json& plan) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  Stage stage{.cluster = wire::cluster_addresses(plan.at("cluster").get<std::string>()),
              .credentials = wire::Credentials::load(plan.at("credentials").get<std::string>())};
  std::list<Troop> troops;
  for (const Json& shape : plan.at("shapes")) troops.emplace_back(stage, shape);
  wire::Scope scope;
  scope.spawn(play_all(stage.loop, troops));
  stage.loop.run();
}

}  // namespace
}  // namespace holdup

int main() try { holdup::play(nlohmann::json::parse(std::cin)); } catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
