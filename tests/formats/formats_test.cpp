// Opens what an earlier build wrote. A failure here means that a format has changed: give it a new version, keep
// reading the old one, and add samples. Nothing here depends on what the engine concludes.
#include <gmock/gmock.h>

#include "api/fixture.hpp"
#include "api/index.hpp"
#include "base/hash.hpp"
#include "cluster/mirror.hpp"
#include "formats/samples.hpp"
#include "ledger/member.hpp"
#include "sim/parts/world.hpp"
#include "store/segment_store.hpp"

namespace holdup::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// A ledger that holds one snapshot for ever.
class FixedLedger final : public ledger::Ledger {
 public:
  FixedLedger(wire::Loop& loop, ledger::Update snapshot) : loop_(loop), snapshot_(std::move(snapshot)) {}
  wire::Task<std::optional<ledger::Revision>> commit(ledger::Transaction /*transaction*/) override {
    co_return std::nullopt;
  }
  wire::Task<std::optional<ledger::Update>> follow(ledger::Revision /*revision*/) override {
    co_await wire::sleep(loop_, kSecond);
    co_return snapshot_;
  }

 private:
  wire::Loop& loop_;
  ledger::Update snapshot_;
};

class Version1 : public testing::Test {
 protected:
  Version1() { fs::copy(HOLDUP_TEST_DATA "/formats/version-1", scratch.path(), fs::copy_options::recursive); }

  fs::path path(const std::string& name) const { return scratch.path() / name; }
  std::string bytes(const std::string& name) const { return ledger::read_file(path(name)); }

  // The state that a peer reads from these records, and why it refuses them, if it does.
  static std::pair<cluster::LedgerState, std::string> follow(const ledger::Update& records) {
    sim::World world(1);
    sim::Loop loop(world);
    FixedLedger ledger(loop, records);
    const cluster::Mirror mirror(loop, ledger);
    world.run_for(2 * kSecond);
    return {mirror.state(), mirror.refusal()};
  }

  ScratchDirectory scratch;
};

TEST_F(Version1, TheStoresHoldAReportAndEverySegmentInItsManifest) {
  const auto report_disk = store::open_disk(path("reports"));
  const auto reports = store::ReportStore(*report_disk, {}).read(kSampleJob, 0, 10);
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].report() + '\n', bytes("report.json"));

  const auto manifest = unpack<cluster::Manifest>(reports[0].manifest);
  const auto segment_disk = store::open_disk(path("segments"));
  store::SegmentStore segments(*segment_disk, kSampleBudgetBytes);
  std::uint32_t events = 0;
  for (SliceId id = first_slice(kSampleWindow); id < first_slice(kSampleWindow + 1); ++id) {
    const cluster::SliceManifest slice = manifest.slice(id);
    cluster::Checksums checksums;
    for (const Blob& blob :
         segments.read(slice.stream, id, std::vector<segment::Key>(slice.keys.begin(), slice.keys.end()))) {
      segment::Segment segment;
      segment::decode(blob.view(), segment);
      checksums[segment.header.key] = segment.header.checksum;
      events += segment.header.events;
    }
    EXPECT_EQ(cluster::digest_of(checksums), slice.digest);
  }
  EXPECT_EQ(events, kSampleEvents);
}

TEST_F(Version1, LedgerRecordsAreReadAndNewerOnesRefused) {
  auto records = unpack<ledger::Update>(bytes("ledger-records"));
  const auto [state, refusal] = follow(records);
  ASSERT_EQ(refusal, "");
  EXPECT_EQ(state.expired, kSampleWindow - 100);
  EXPECT_EQ(state.peers.at("c:7420")->duty, cluster::Duty::draining);
  EXPECT_TRUE(state.occupied(state.spans.at(kSampleWindow)->seats.at(2)));
  const wire::Span& span = *state.spans.at(kSampleWindow);
  EXPECT_TRUE(span.is_valid() && span.quorum() == 2);
  EXPECT_EQ(span.holders(3, 1), (wire::Holders{span.seats[1], span.seats[2], span.seats[0]}));
  const cluster::Job& job = state.jobs.at(kSampleJob);
  EXPECT_EQ(job.head, kSampleWindow);
  EXPECT_EQ(job.table->current().began, window_start(kSampleWindow));
  EXPECT_EQ(job.table->current().launch, (wire::Launch{"run", 2}));
  EXPECT_EQ(job.table->current().lives.at(0).state, wire::LifeState::expired);
  EXPECT_EQ(job.table->current().lives.at(1).state, wire::LifeState::ended);
  EXPECT_EQ(job.manifests.at(kSampleWindow)->stream, job.record->stream);
  EXPECT_EQ(job.reports.at(kSampleWindow)->report() + '\n', bytes("report.json"));

  records.writes.front().value = pack(cluster::kFormat + 1);
  EXPECT_THAT(follow(records).second, HasSubstr("format " + std::to_string(cluster::kFormat + 1) + " is newer"));
}

TEST_F(Version1, TheRosterIsReadAndANewerOneRefused) {
  const ledger::Member member({.directory = path("ledger")});
  EXPECT_THAT(member.saved_roster().members, ElementsAre("a:7420", "b:7420", "d:7420"));
  ledger::replace_file(path("ledger/roster"), pack(std::tuple(2, "anything", hash("anything", 2))));
  EXPECT_THAT([&] { member.saved_roster(); }, ThrowsMessage<Error>(HasSubstr("format 2")));
}

TEST_F(Version1, AReportIsReadAndANewerOneRefused) {
  api::Json report = api::Json::parse(bytes("report.json"));
  const api::Summary summary = api::summarize(report.dump());
  EXPECT_EQ(std::tie(summary.window, summary.workers, summary.events), std::tuple(kSampleWindow, 2, kSampleEvents));
  report["version"] = 2;
  EXPECT_THAT([&] { api::summarize(report.dump()); }, ThrowsMessage<Error>(HasSubstr("format version 2")));
}

// The store beside it is healthy throughout, so the incident can only have come from the file.
TEST_F(Version1, TheIndexOfIncidents) {
  api::TestPeer peer;
  peer.publish(kSampleJob, std::string(api::Index::kReportsPerFile, '.'));
  api::Index index(peer.backend.reports(), path("index"), 64 * kMiB);
  std::vector<api::Incident> incidents;
  ASSERT_TRUE(
      index.read(kSampleJob, kSampleWindow + kSampleOnset, api::kPatience, [&](const api::IncidentLog& history) {
        incidents = history.incidents({0, api::kLastWindow}, 10);
      }));
  ASSERT_EQ(incidents.size(), 1);
  EXPECT_EQ(incidents[0].windows.from, kSampleWindow + kSampleOnset);
  EXPECT_EQ(incidents[0].peak.culprit, "worker 1");
}

}  // namespace
}  // namespace holdup::test
