#include "analysis/window/search.hpp"

#include <gtest/gtest.h>

#include "script.hpp"

namespace holdup::analysis {
namespace {

using Fate = OpenReceive::Fate;

// Worker 1 works throughout, and worker 0 takes its message number 0 at 950 ms.
Script late_receive(bool waking) {
  Script script(2);
  script.run(1, 0, "send");
  script.run(0, 0, "take");
  if (waking) script.wait(0, ms(940));
  script.add(0, ms(950), Kind::recv, 1, 0);
  return script;
}

void lose_between(Script& script, Nanos from, Nanos to) {
  script.add(1, from, Kind::lost, 0, 5);
  script.run(1, to, "send");
}

// The surveys claim so many events that the search goes only a few slices back, as in a large job.
Fate fate_in_a_large_job(const Script& script) {
  const SealedWindow window = script.cut(1).front();
  std::map<SliceId, Slice> slices;
  std::vector<Survey> surveys;
  for (SliceId id = first_slice(kFirstWindow); const std::vector<Blob>& segments : window.slices) {
    Slice& slice = slices.try_emplace(id, id, window.spec.workers, segments).first->second;
    surveys.push_back(unpack<Survey>(slice.answer(first_question())));
    surveys.back().workers[1].events = 1'000'000;
    ++id;
  }
  Search search(window.spec, surveys);
  for (auto questions = search.questions(); !questions.empty(); questions = search.questions()) {
    std::vector<std::string> answers;
    answers.reserve(questions.size());
    for (const Question& question : questions) answers.push_back(slices.at(question.slice).answer(question.bytes));
    search.accept(answers);
  }
  return search.receives().at(0).fate;
}

TEST(Search, ASendThatMayLieInAGapIsNotTakenForAnOldOne) {
  for (const Nanos gap : {ms(910), ms(810), ms(510)}) {
    Script script = late_receive(false);
    lose_between(script, gap, gap + ms(20));
    script.add(1, gap + ms(30), Kind::send, 0, 1);
    if (gap < ms(800)) script.add(1, ms(850), Kind::send, 0, 2);
    EXPECT_EQ(fate_in_a_large_job(script), Fate::unmatched) << gap;
  }
}

TEST(Search, AHigherSeqBeforeTheGapShowsThatTheSendIsOlder) {
  Script script = late_receive(false);
  script.add(1, ms(650), Kind::send, 0, 1);
  lose_between(script, ms(810), ms(830));
  EXPECT_EQ(fate_in_a_large_job(script), Fate::older);
}

TEST(Search, AWakingReceiveIsNotChasedThroughALongGap) {
  Script script = late_receive(true);
  script.add(1, ms(50), Kind::send, 0, 0);
  EXPECT_EQ(fate_in_a_large_job(script), Fate::found);
  lose_between(script, ms(110), ms(930));
  EXPECT_EQ(fate_in_a_large_job(script), Fate::unmatched);
}

}  // namespace
}  // namespace holdup::analysis
