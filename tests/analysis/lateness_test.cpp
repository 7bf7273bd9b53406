// A worker that has stopped is told from one that has only lost the cluster, in a job that takes a while to run down.
#include "analysis/early_answers.hpp"
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace lateness {

using testing::Each;

constexpr int kWindows = 17, kOnsetWindow = 12;
constexpr Nanos kOnset = kOnsetWindow * kSecond;

// Three stages of three workers. In each epoch a worker takes a message from all of the stage before, and sends one to
// all of the next, unless a buffer is full. The last stage marks outputs.
struct Pipeline {
  static constexpr WorkerId kWidth = 3, kWorkers = 3 * kWidth, kSource = 0, kMiddle = kWidth, kSink = 2 * kWidth;
  static constexpr Nanos kEpoch = ms(50), kWork = ms(5);

  std::map<WorkerId, Nanos> stops;  // in a run that never returns
  Nanos input_until = kForGood;
  int buffer = 22;  // messages
  std::function<Nanos(WorkerId from, WorkerId to)> flight = [](WorkerId, WorkerId) { return ms(300); };

  Script write() const {
    Script script(kWorkers);
    early::name_hosts(script);
    std::array<Nanos, kWorkers> free{};
    std::array<std::vector<Nanos>, kWorkers> began, sent;
    for (int epoch = 0; epoch * kEpoch < kWindows * kSecond; ++epoch) {
      for (WorkerId id = 0; id < kWorkers; ++id) {
        const WorkerId stage = id / kWidth * kWidth, senders = stage > kSource ? kWidth : 0;
        const WorkerId receivers = stage < kSink ? kWidth : 0;
        Nanos time = free[id];
        const auto until = [&](Nanos end, auto record) {
          if (end > time && time < kForGood) record();
          time = std::max(time, end);
        };
        if (stage == kSource)
          until(epoch * kEpoch < input_until ? epoch * kEpoch : kForGood, [&] { script.wait(id, time); });
        for (WorkerId from = stage - senders; from < stage; ++from) {
          until(sent[from].back() + flight(from, id), [&] {
            script.wait(id, time);
            script.awaits(id, time, from, epoch);
          });
          if (time < kForGood) script.add(id, time, Kind::recv, from, epoch);
        }
        began[id].push_back(time);
        if (time < kForGood) script.run(id, time, std::array{"read", "score", "store"}[id / kWidth], 100);
        time = stops.contains(id) && time + kWork >= stops.at(id) ? kForGood : time + kWork;
        for (WorkerId to = stage + kWidth; to < stage + kWidth + receivers && epoch >= buffer; ++to)
          until(began[to][epoch - buffer], [&] { script.add(id, time, Kind::wait_on, to); });
        for (WorkerId to = stage + kWidth; to < stage + kWidth + receivers && time < kForGood; ++to)
          script.add(id, time, Kind::send, to, epoch);
        if (stage == kSink && time < kForGood) script.add(id, time, Kind::output);
        sent[id].push_back(free[id] = time);
      }
    }
    return script;
  }

  // From the window `first` on, if the worker's events cease then.
  std::set<std::string> said(WorkerId quiet, Nanos silent_from, int first = kOnsetWindow) const {
    Script script = write();
    script[quiet].silent_from = silent_from;
    std::map<int, std::string> shown;
    for (const Json& answer : early::early_answers(script, kOnsetWindow, kWindows, quiet)) {
      const Json& verdict = answer["verdict"];
      shown[answer["window"].get<int>() - kFirstWindow] =
          verdict.value("kind", "") + (verdict.contains("worker") ? " " + verdict["worker"].dump() : "");
    }
    std::set<std::string> all;
    for (int window = first; window < kWindows; ++window) all.insert(shown[window]);
    return all;
  }
};

// The first window that ends no earlier.
int window_by(Nanos time) { return static_cast<int>((time - 1) / kSecond); }
std::string named(WorkerId id) { return "silent_worker " + std::to_string(id); }

TEST(Lateness, AFrozenWorkerIsNamedThoughTheJobGoesOnForAWhile) {
  for (const WorkerId id : {Pipeline::kSource, Pipeline::kMiddle, Pipeline::kSink}) {
    for (Nanos onset = kOnset + ms(30); onset < kOnset + kSecond; onset += ms(200)) {
      const Pipeline job{.stops = {{id, onset}}, .flight = [](WorkerId, WorkerId) { return ms(500); }};
      // What was on its way takes half a second. A sink's senders have as long until their buffers are full.
      EXPECT_THAT(job.said(id, onset, window_by(onset + ms(1500))), ElementsAre(named(id))) << onset;
      EXPECT_THAT(job.said(id, onset), Each(testing::AnyOf("", "unknown", named(id)))) << onset;
    }
  }
}

TEST(Lateness, AFrozenWorkerIsNamedWhileAReceiverStillDrainsItsMessages) {
  const auto flight = [](WorkerId from, WorkerId to) {
    return from == Pipeline::kMiddle && to == Pipeline::kSink ? ms(4000) : ms(500);
  };
  for (Nanos onset = kOnset + ms(30); onset < kOnset + kSecond; onset += ms(200)) {
    const Pipeline job{.stops = {{Pipeline::kMiddle, onset}}, .buffer = 200, .flight = flight};
    EXPECT_THAT(job.said(Pipeline::kMiddle, onset, window_by(onset + ms(1500))), ElementsAre(named(Pipeline::kMiddle)))
        << onset;
  }
}

TEST(Lateness, AFrozenWorkerStaysNamedWhenAnotherHangsLater) {
  const Pipeline job{.stops = {{Pipeline::kMiddle, kOnset}, {Pipeline::kSource, kOnset + ms(3000)}}, .buffer = 200};
  EXPECT_THAT(job.said(Pipeline::kMiddle, kOnset, kOnsetWindow + 1), ElementsAre(named(Pipeline::kMiddle)));
}

TEST(Lateness, AWorkerThatHasOnlyLostTheClusterIsNotNamedHoweverLateItsMessagesAre) {
  for (const WorkerId id : {Pipeline::kSource, Pipeline::kMiddle, Pipeline::kSink}) {
    for (const Nanos flight : {ms(1), ms(500), ms(3000)}) {
      const Pipeline job{.buffer = 200, .flight = [=](WorkerId, WorkerId) { return flight; }};
      EXPECT_THAT(job.said(id, kOnset + ms(400)), Not(Contains(named(id)))) << flight;
    }
  }
}

TEST(Lateness, NorIfTheInputStopsOrAnotherWorkerHangsSoonAfter) {
  for (const WorkerId id : {Pipeline::kSource, Pipeline::kMiddle, Pipeline::kSink}) {
    for (Nanos later = kOnset + ms(900); later < kOnset + ms(2500); later += ms(300)) {
      EXPECT_THAT(Pipeline{.input_until = later}.said(id, kOnset + ms(400)), Not(Contains(named(id)))) << later;
      for (const WorkerId other : {1, 4, 7}) {
        const Pipeline job{.stops = {{other, later}}};
        EXPECT_THAT(job.said(id, kOnset + ms(400)), Not(Contains(named(id)))) << other << " at " << later;
      }
    }
  }
}

TEST(Lateness, NorIfTheInputStopsAtThatVeryMoment) {
  const Pipeline job{.input_until = kOnset + ms(400), .flight = [](WorkerId, WorkerId) { return ms(1); }};
  for (const WorkerId id : {Pipeline::kSource, Pipeline::kMiddle, Pipeline::kSink})
    EXPECT_THAT(job.said(id, job.input_until), Not(Contains(named(id))));
}

TEST(Lateness, NorIfTheOutputsStopJustThenWhileItGoesOnSending) {
  Script script = Pipeline().write();
  for (WorkerId id = Pipeline::kSink; id < Pipeline::kWorkers; ++id)
    std::erase_if(script[id].lines, [](const Line& line) { return line.kind == Kind::output && line.time >= kOnset; });
  script[Pipeline::kMiddle].silent_from = kOnset;
  for (const Json& answer : early::early_answers(script, kOnsetWindow, kWindows, Pipeline::kMiddle))
    EXPECT_NE(answer["verdict"]["kind"], "silent_worker");
}

}  // namespace lateness
}  // namespace holdup::analysis
