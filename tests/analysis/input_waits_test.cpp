// A consumer that tells its own backlog waits for its input in one place, and for a database in another.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "analysis/objective_course.hpp"
#include "analysis/open_bugs.hpp"

namespace holdup::analysis {
namespace {

constexpr int kConsumerWindows = 50;
constexpr Nanos kRecordGap = ms(20), kConsumerFaultAt = 20 * kSecond + ms(400);

// Each worker reads a record every 20 ms, and puts it out. At kConsumerFaultAt the first hangs, or the input of all
// pauses.
struct Consumers {
  enum class Fault { hang, pause };

  WorkerId count = 1;
  std::string broker;              // that it waits for, if its waits for input are not plain
  std::string calls_in = "store";  // the operator that calls the database
  Nanos call = ms(2);              // or 0, if the call that hangs is its first
  bool polls = false;              // in a pause it waits for `kafka` and sleeps, in turn
  bool tells_times = false;        // of its input, itself
  bool is_watched = false;         // by an engine, which has told that there was input, and then that there is none

  std::vector<Json> after(Fault fault, const std::string& objectives) const {
    Script script(count);
    for (WorkerId id = 0; id < count; ++id) add(id, fault, script);
    const std::vector<Json> all = reports(held_to(objectives, script, kConsumerWindows));
    return {all.begin() + (fault == Fault::hang ? 26 : 35), all.end()};
  }

  void add(WorkerId id, Fault fault, Script& script) const {
    const auto wait_for = [&](Nanos time, const std::string& op, const std::string& system) {
      script[id].lines.push_back({time, Kind::wait, script.op(op), script.op(system)});
    };
    const Nanos end = fault == Fault::pause || id == 0 ? kConsumerFaultAt : kConsumerWindows * kSecond;
    script[id].vitals[ms(1)] = {.backlog = 0};
    for (Nanos now = ms(1); now < end; now += kRecordGap) {
      script.run(id, now, "read", 1);
      if (tells_times) script[id].vitals[now].input_ms = (window_start(kFirstWindow) + now) / kMillisecond;
      script.run(id, now + ms(1), calls_in, calls_in == "read" ? 0 : 1);
      const bool hangs = fault == Fault::hang && id == 0 && now + kRecordGap >= end;
      if (call > 0 || hangs) wait_for(now + ms(2), calls_in, "postgres");
      if (hangs) return;
      script.run(id, now + ms(2) + call, calls_in);
      script.output(id, now + ms(3) + call, 1, ms(3) + call);
      wait_for(now + ms(3) + call, "read", is_watched && now + kRecordGap >= end ? "kafka" : broker);
    }
    for (Nanos now = end + kRecordGap; polls && now < kConsumerWindows * kSecond; now += ms(1100)) {
      wait_for(now, "read", "kafka");
      script.run(id, now + ms(1000), "read");
      script.wait(id, now + ms(1001), "read");
      script.run(id, now + ms(1099), "read");
    }
    for (Nanos now = ms(99); is_watched && now < kConsumerWindows * kSecond; now += ms(100))
      script[id].vitals[now] = {.backlog = now < end ? 1 : 0, .held_ns = 0};
  }
};

std::vector<Consumers> all_consumers() {
  std::vector<Consumers> forms;
  for (const WorkerId count : {1, 4}) {
    for (const char* broker : {"", "kafka"}) {
      for (const char* op : {"store", "read"}) {
        for (const Nanos call : {ms(0), ms(2)}) forms.push_back({count, broker, op, call});
      }
    }
    forms.push_back({.count = count, .call = ms(14)});
    forms.push_back({.count = count, .tells_times = true});
  }
  return forms;
}

std::string form_of(const Consumers& job) {
  return fmt::format("{} of '{}', {} ns in {}", job.count, job.broker, job.call, job.calls_in);
}

TEST(InputWaits, AConsumerThatHangsOnItsDatabaseDoesNotKeepUp) {
  for (const Consumers& job : all_consumers()) {
    SCOPED_TRACE(form_of(job));
    const std::vector<Json> all = job.after(Consumers::Fault::hang, "latency=2s,backlog=100");
    for (const Json& report : all) {
      for (const char* excuse : {"keeps_up", "may_be_routine"})
        ASSERT_FALSE(report["health"].contains(excuse)) << report["health"];
      ASSERT_EQ(report["verdict"].value("dependency", ""), "postgres") << report["verdict"];
      ASSERT_EQ(report["verdict"]["confirmed"], true) << report["verdict"];
    }
    EXPECT_THAT(course(all, 0), testing::Each('x'));
    EXPECT_THAT(course(all, 1), testing::Each('?'));
  }
}

TEST(InputWaits, AConsumerThatOnlyLacksInputKeepsUp) {
  std::vector<Consumers> forms = all_consumers();
  forms.push_back({.polls = true});
  forms.push_back({.is_watched = true});
  for (const Consumers& job : forms) {
    SCOPED_TRACE(form_of(job) + (job.polls ? ", polling" : job.is_watched ? ", watched" : ""));
    const std::vector<Json> all = job.after(Consumers::Fault::pause, "latency=2s,backlog=100");
    for (const Json& report : all) {
      ASSERT_TRUE(report["health"]["state"] == "fine" || report["health"].contains("keeps_up"))
          << report["health"] << report["verdict"];
    }
    EXPECT_THAT(course(all, 0), testing::Each('.'));
    EXPECT_THAT(course(all, 1), testing::Each('.'));
  }
}

TEST(InputWaits, ADatabaseThatTakesLongerThanTheBrokerIsNotTakenForIt) {
  const Consumers job{.broker = "kafka", .call = ms(14)};
  EXPECT_OPEN_BUG(2200, course(job.after(Consumers::Fault::hang, "latency=2s")), testing::Each('x'));
}

}  // namespace
}  // namespace holdup::analysis
