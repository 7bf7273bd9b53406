// A cluster of several cells: where jobs go, and what a cell's loss, addition and restore do to them.
#include "sim/cells.hpp"

#include <gmock/gmock.h>

#include "segment/envelope.hpp"
#include "wire/rpc.hpp"

namespace holdup::peer {
namespace {

using testing::Contains;
using testing::HasSubstr;

class SeveralCells : public testing::Test {
 protected:
  void add_cells(std::size_t count) {
    while (cells.count() < count) cells.add_cell();
    ASSERT_TRUE(cells.within(10, [&] { return cells.have_joined(); }));
  }
  // Through the peers of that cell alone.
  std::vector<std::string> start(const std::string& prefix, int count, std::size_t through) {
    std::vector<std::string> jobs;
    for (int i = 0; i < count; ++i)
      cells.start(jobs.emplace_back(fmt::format("{}{}", prefix, i)), cells.peers_of(through));
    return jobs;
  }
  bool are_watched(const std::vector<std::string>& jobs, int seconds = 12) {
    return cells.within(seconds, [&] {
      return std::ranges::all_of(jobs, [&](const std::string& job) { return cells.is_watched(job); });
    });
  }
  std::vector<std::string> those_in(std::size_t cell, std::vector<std::string> jobs) {
    std::erase_if(jobs, [&](const std::string& job) { return cells.cell_of(job) != cell; });
    return jobs;
  }
  void run(int seconds) {
    cells.within(seconds, [] { return false; });
  }
  cluster::CellsView view_at(std::size_t cell) { return cells.cell(cell).machines.front().status()->cells; }

  sim::Stage stage{1, std::getenv("HOLDUP_NARRATE") != nullptr};
  sim::Cells cells{stage};
};

TEST_F(SeveralCells, TakeJobsThroughAnyPeerAndGiveRacingProcessesOneCell) {
  add_cells(3);
  std::vector<std::string> jobs = start("job", 9, 2);
  for (WorkerId worker = 0; worker < 3; ++worker) cells.start("raced", cells.peers_of(worker + 1), worker, 3);
  jobs.emplace_back("raced");
  cells.start(jobs.emplace_back("raced~2"), cells.peers_of(3));
  EXPECT_TRUE(are_watched(jobs));
  for (const std::size_t cell : {1, 2, 3}) EXPECT_FALSE(those_in(cell, jobs).empty());
  EXPECT_EQ(cells.cell_of("raced~2"), cells.cell_of("raced"));
  for (const auto& [window, report] : cells.cell(cells.cell_of("raced")).oracle->reports("raced"))
    EXPECT_TRUE(report.complete);
  cells.check_reports();
}

TEST_F(SeveralCells, ALostCellKeepsItsNamesAndDelaysNoOtherJob) {
  add_cells(3);
  const std::vector<std::string> jobs = start("job", 9, 1);
  ASSERT_TRUE(are_watched(jobs));
  const std::string restarted = those_in(1, jobs).at(0);
  cells.end(restarted);
  cells.kill(1);
  const WindowId lost = window_at(stage.world.now());
  EXPECT_TRUE(are_watched(start("new", 6, 3), 16));
  cells.start(restarted, cells.peers_of(2), 0, 1, "2");
  run(3);
  EXPECT_THAT(cells.processes.at(restarted).front().problem(), HasSubstr("cell 1 has the job"));
  EXPECT_TRUE(view_at(2).other(1)->is_lost());
  for (const std::string& job : those_in(2, jobs)) {
    for (const auto& [window, report] : cells.cell(2).oracle->reports(job))
      EXPECT_TRUE(window < lost || (report.complete && report.published_at < window_start(window + 2)));
  }
  cells.revive(1);
  EXPECT_TRUE(are_watched(jobs, 20));
  EXPECT_EQ(cells.cell_of(restarted), 1);
  cells.check_reports();
}

TEST_F(SeveralCells, OneThatIsCutOffServesItsJobsAndTakesNoNewOnes) {
  add_cells(3);
  const std::vector<std::string> jobs = start("job", 6, 3);
  ASSERT_TRUE(are_watched(jobs));
  cells.cut_off(3);
  run(6);
  cells.start("both", cells.peers_of(3), 0, 2);
  cells.start("both", cells.peers_of(2), 1, 2);
  run(10);
  EXPECT_TRUE(are_watched(jobs, 0));
  EXPECT_THAT(cells.cell_of("both"), testing::AnyOf(1, 2));
  cells.cut_off(3, false);
  run(10);
  EXPECT_TRUE(cells.cell(cells.cell_of("both")).oracle->reports("both").rbegin()->second.complete);
  cells.check_reports();
}

TEST_F(SeveralCells, OneThatIsCutOffDoesNotTakeALaunchersWordForAnothersJob) {
  add_cells(3);
  cells.cut_off(3);
  run(6);
  ASSERT_TRUE(are_watched(start("job", 1, 1)));
  const WindowId now = window_at(stage.world.now());
  const wire::Statement stop{.kind = wire::Statement::Kind::stop, .source = 1, .window = now, .deadline = now + 30};
  const wire::Hello hello{"job0", {segment::enclose(now, pack(stop))}};
  sim::Loop loop(stage.world);
  sim::Network network(stage.fabric, loop, "launcher");
  std::optional<wire::Hello::Reply> reply;
  network.call(cells.peers_of(3).front(), wire::to_frame(wire::Hello::kType, hello), kSecond,
               [&](wire::Frame frame) { reply = wire::outcome_of<wire::Hello::Reply>(std::move(frame)); });
  run(2);
  EXPECT_EQ(reply.value().status, wire::HelloStatus::retry);
}

// The claim is over before the others have copied its outcome.
TEST_F(SeveralCells, ANameTakenJustBeforeItsCellIsCutOffIsTakenByNoOther) {
  add_cells(3);
  cells.start("job", cells.peers_of(1), 0, 2);
  while (cells.cell_of("job") == 0) stage.world.run_for(kMillisecond);
  const std::size_t home = cells.cell_of("job");
  cells.cut_off(home);
  cells.start("job", cells.peers_of(home % 3 + 1), 1, 2);
  run(15);
  EXPECT_THAT(cells.processes.at("job").back().problem(), HasSubstr("or may have"));
}

TEST_F(SeveralCells, CanBeAddedToAClusterOfOneAndGrowWhileItsJobsRun) {
  add_cells(1);
  const std::vector<std::string> old = start("old", 3, 1);
  ASSERT_TRUE(are_watched(old));
  add_cells(3);
  cells.add_machine(2);
  const std::vector<std::string> added = start("new", 9, 1);
  EXPECT_TRUE(are_watched(added));
  EXPECT_FALSE(those_in(2, added).empty());
  EXPECT_THAT(view_at(3).other(2)->peers, Contains("cell2-3"));
  for (const auto& [window, report] : cells.cell(1).oracle->reports(old[0])) EXPECT_TRUE(report.complete);

  cells.end(old[0]);
  cells.cut_off(1);
  cells.start(old[0], cells.peers_of(2), 0, 1, "2");
  run(10);
  cells.cut_off(1, false);
  EXPECT_TRUE(are_watched(old, 15));
  EXPECT_EQ(those_in(1, old), old);
  cells.check_reports();
}

TEST_F(SeveralCells, ARestoredOneTakesNoNameUntilItHasHeardFromAll) {
  add_cells(3);
  cells.back_up(1);
  const std::vector<std::string> jobs = start("job", 6, 2);
  ASSERT_TRUE(are_watched(jobs));
  const std::string name = those_in(3, jobs).at(0);
  cells.end(name);
  cells.cut_off(3);
  cells.restore(1);
  cells.start(name, cells.peers_of(1), 0, 1, "2");
  run(12);
  EXPECT_THAT(view_at(1).problems, Contains(HasSubstr("cell 3 does not answer")));
  cells.cut_off(3, false);
  EXPECT_TRUE(are_watched(jobs, 25));
  EXPECT_EQ(cells.cell_of(name), 3);
}

TEST_F(SeveralCells, ARunningJobThatItsCellHasLostIsPlacedAgain) {
  add_cells(3);
  const std::vector<std::string> jobs = start("job", 6, 1);
  ASSERT_TRUE(are_watched(jobs));
  ASSERT_FALSE(those_in(2, jobs).empty());
  cells.kill(2);
  run(5);
  cells.restore(2);
  EXPECT_TRUE(are_watched(jobs, 20));
}

TEST_F(SeveralCells, OneThatCanTakeNoEventsTakesNoJobs) {
  add_cells(3);
  for (sim::Machine& machine : cells.cell(3).machines) machine.disk.capacity_bytes = 0;
  run(15);
  EXPECT_TRUE(are_watched(start("job", 12, 1)));
  EXPECT_FALSE(view_at(1).other(3)->is_lost());
  EXPECT_FALSE(view_at(1).other(3)->serves);
}

TEST_F(SeveralCells, OneThatFailsToJoinDoesNotStopTheFirst) {
  add_cells(1);
  cells.add_cell();
  for (const wire::Address& from : cells.peers_of(1)) {
    for (const wire::Address& to : cells.peers_of(2)) stage.fabric.bar_calls(from, to);
  }
  ASSERT_TRUE(cells.within(10, [&] { return view_at(1).own != 0; }));
  cells.kill(2);
  EXPECT_TRUE(are_watched(start("job", 3, 1)));
}

TEST_F(SeveralCells, OneSlowPeerStopsNoOtherCellsNewJobs) {
  add_cells(2);
  // Every peer of the second cell turns to the same contact.
  for (const int other : {1, 2}) {
    for (const wire::Address& from : cells.peers_of(2)) stage.fabric.bar_calls(from, cells.peers_of(1)[other]);
  }
  run(4);
  for (const int other : {1, 2}) {
    for (const wire::Address& from : cells.peers_of(2)) stage.fabric.allow_calls(from, cells.peers_of(1)[other]);
  }
  stage.fabric.extra_delay[cells.peers_of(1)[0]] = 300 * kMillisecond;
  const std::vector<std::string> jobs = start("job", 12, 2);
  EXPECT_TRUE(are_watched(jobs, 20));
  EXPECT_FALSE(those_in(2, jobs).empty());
}

TEST_F(SeveralCells, OneWithAnothersNumberIsKeptOut) {
  add_cells(2);
  cells.add_cell(2);
  cells.start("job", cells.peers_of(3));
  run(8);
  EXPECT_THAT(view_at(3).problems, Contains(HasSubstr("has a cell 2 already")));
  EXPECT_EQ(view_at(1).other(2)->peers, cells.peers_of(2));
  EXPECT_EQ(cells.cell_of("job"), 0);
}

TEST(FullCells, LeaveRefusedJobsToACellThatIsAdded) {
  sim::Stage stage{1, std::getenv("HOLDUP_NARRATE") != nullptr};
  sim::Cells cells{stage, {.fleet_above = 1, .assured_jobs = 2, .cores = 0.014, .analysis_time = 120 * kMillisecond}};
  const auto placed = [&] {
    return std::ranges::count_if(cells.processes, [&](const auto& job) { return cells.is_watched(job.first); });
  };
  cells.add_cell();
  cells.add_cell();
  ASSERT_TRUE(cells.within(10, [&] { return cells.have_joined(); }));
  for (int i = 0; i < 24; ++i) cells.start(fmt::format("job{}", i), cells.peers_of(1));
  EXPECT_FALSE(cells.within(25, [&] { return placed() > 16; }));
  const auto before = placed();
  EXPECT_GE(before, 8);
  const WindowId added = window_at(stage.world.now());
  cells.add_cell();
  EXPECT_TRUE(cells.within(20, [&] { return placed() >= before + 4; }));
  EXPECT_GE(cells.cell(3).machines.front().status()->jobs.size(), 4);
  for (const auto& [job, its] : cells.processes) {
    const sim::Reports& reports = cells.cell(3).oracle->reports(job);
    EXPECT_TRUE(reports.empty() || reports.begin()->first >= added) << job << " brought its backlog";
  }
}

}  // namespace
}  // namespace holdup::peer
