#include "cluster/crash_record.hpp"

#include <gtest/gtest.h>

#include "base/scratch_directory.hpp"

namespace holdup::cluster {
namespace {

class CrashRecords : public testing::Test {
 protected:
  static constexpr StreamId kStream = 7;

  // One boot, which leaves the file as it was in the midst of the window.
  void die_in(WindowId window, StreamId stream = kStream) {
    Blob at_death;
    {
      CrashRecord record(file);
      const CrashRecord::Attempt attempt(record, stream, window);
      at_death = file->read(0, file->size());
    }
    file->write(0, std::array{at_death.view()});
  }
  bool bars(WindowId window, StreamId stream = kStream) { return CrashRecord(file).bars(stream, window); }

  test::ScratchDirectory directory;
  std::unique_ptr<store::Disk> disk = store::open_disk(directory.path());
  std::shared_ptr<store::File> file = disk->open("crashes");
};

TEST_F(CrashRecords, BarAWindowAtItsSecondDeathAndMoreAfterThat) {
  die_in(100);
  EXPECT_FALSE(bars(100));
  die_in(100);
  EXPECT_TRUE(bars(100));
  EXPECT_FALSE(bars(101));
  EXPECT_FALSE(bars(100, kStream + 1));
  die_in(101);
  EXPECT_TRUE(bars(100) && bars(117));
  EXPECT_FALSE(bars(118));
  die_in(118);
  EXPECT_TRUE(bars(374));
}

TEST_F(CrashRecords, DoNotBlameAJobForAPeerThatIsKilledAgainAndAgain) {
  for (WindowId window = 100; window < 120; ++window) {
    die_in(window);
    EXPECT_FALSE(bars(window));
  }
}

TEST_F(CrashRecords, AreNotFooledByWindowsThatKillInTurn) {
  for (const WindowId window : {100, 101, 100}) die_in(window);
  EXPECT_TRUE(bars(100));
}

}  // namespace
}  // namespace holdup::cluster
