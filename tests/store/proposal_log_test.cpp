#include "store/proposal_log.hpp"

#include <gmock/gmock.h>

#include "base/hash.hpp"
#include "sim/parts/disk.hpp"
#include "store/samples.hpp"

namespace holdup::store::test {
namespace {

TEST(ProposalLog, KeepsWhatItPromisedThroughPowerCutsFailedSyncsAndFullDisks) {
  sim::Random random{1};
  sim::Disk disk{random};
  WindowId window = 0;
  std::set<std::uint64_t> promised;
  for (int life = 0; life < 100; ++life) {
    ProposalLog log(disk);
    for (const ProposalLog::FileNumber file : log.earlier_files()) {
      for (const Proposal& proposal : log.recover(file)) {
        EXPECT_EQ(proposal.packed.view(), pack(report(proposal.job, proposal.window)));
        promised.erase(proposal.digest);
      }
      log.remove(file);
    }
    ASSERT_THAT(promised, testing::IsEmpty()) << life;
    disk.crash_after(static_cast<int>(random.between(1, 20)), nullptr);
    for (bool alive = true; alive;) {
      disk.failing_syncs = random.one_in(4) ? 1 : 0;
      disk.capacity_bytes = random.one_in(4) ? disk.used_bytes() + random.below(100) : sim::Disk::kRoomy;
      const Blob packed(pack(report("job", ++window)));
      const Proposal proposal{"job", window, hash(packed.view()), packed};
      try {
        log.append({&proposal, 1});
        promised.insert(proposal.digest);
      } catch (const Error&) {
      } catch (const sim::Crash&) {
        alive = false;
      }
    }
    disk.revive();
    disk.failing_syncs = 0;
    disk.cut_power();
  }
}

}  // namespace
}  // namespace holdup::store::test
