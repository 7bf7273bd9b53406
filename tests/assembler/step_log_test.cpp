#include "assembler/step_log.hpp"

#include <gmock/gmock.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "holder/context_fixture.hpp"

namespace holdup::assembler {
namespace {

class StepLogTest : public holder::ContextFixture {
 protected:
  StepLogTest() {
    sink_->set_formatter(std::make_unique<spdlog::pattern_formatter>("%v", spdlog::pattern_time_type::utc, ""));
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("steps", sink_));
    window = window_at(loop.wall());
    world.run_for(window_start(window + 1) - loop.wall());
  }
  ~StepLogTest() override { spdlog::set_default_logger(usual_logger_); }

  std::vector<std::string> lines() { return sink_->last_formatted(); }

  WindowId window = 0;  // has just closed

 private:
  std::shared_ptr<spdlog::logger> usual_logger_ = spdlog::default_logger();
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_st> sink_ = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
};

TEST_F(StepLogTest, SaysNothingOfAPromptWindow) {
  StepLog steps(context, "job", window);
  steps.begin("polling");
  world.run_for(StepLog::kLateAfter / 2);
  steps.end("sealed");
  EXPECT_THAT(lines(), testing::IsEmpty());
}

TEST_F(StepLogTest, ExplainsALateWindow) {
  world.run_for(100 * kMillisecond);
  StepLog steps(context, "job", window);
  for (const char* who : {"peer b", "worker 3", "worker 3"}) {
    steps.begin("polling");
    world.run_for(500 * kMillisecond);
    steps.waited_for(who);
  }
  steps.begin("fencing");
  world.run_for(20 * kMillisecond);
  steps.end("sealed");
  EXPECT_THAT(lines(), testing::ElementsAre("window " + std::to_string(window) +
                                            " of job \"job\" was sealed 1.62 s after its close; "
                                            "polling from 0.10 s for 1.50 s in 3 rounds; "
                                            "fencing from 1.60 s for 0.02 s; "
                                            "waited 1.00 s for worker 3; waited 0.50 s for peer b"));
}

TEST_F(StepLogTest, TellsOfWorkThatNeverEnds) {
  StepLog steps(context, "job", window);
  for (int second = 0; second < 25; ++second) {
    steps.begin("asking");
    world.run_for(kSecond);
  }
  EXPECT_THAT(lines(), testing::ElementsAre(testing::HasSubstr("is unfinished 10.00 s after"),
                                            testing::HasSubstr("is unfinished 20.00 s after")));
}

TEST_F(StepLogTest, NeitherOneLateJobNorManyFloodTheLog) {
  for (int i = 0; i < 500; ++i) StepLog(context, "always late", window - 5).end("sealed");
  EXPECT_EQ(lines().size(), 60);
  for (int i = 0; i < 500; ++i) StepLog(context, std::to_string(i), window - 5).end("sealed");
  EXPECT_EQ(lines().size(), 200);
  world.run_for(6 * kSecond);
  for (int i = 0; i < 500; ++i) StepLog(context, "always late", window).end("sealed");
  EXPECT_EQ(lines().size(), 201);
}

}  // namespace
}  // namespace holdup::assembler
