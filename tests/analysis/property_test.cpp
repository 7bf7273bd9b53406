#include <gtest/gtest.h>

#include <random>
#include <set>

#include "analysis/random_job.hpp"
#include "analysis/reference.hpp"

namespace holdup::analysis {
namespace {

constexpr int kWindows = 3;

// Whether a worker that has marked outputs marks none in this window, while another does.
bool a_marker_stopped(const Script& script, int window) {
  std::set<WorkerId> ever, now;
  for (const Actor& actor : script.actors()) {
    for (const Line& line : actor.lines) {
      if (line.kind != Kind::output || window_at(line.time) > window) continue;
      ever.insert(actor.worker);
      if (window_at(line.time) == window) now.insert(actor.worker);
    }
  }
  return !now.empty() && now != ever;
}

ReferenceShares expected_shares(const Script& script, int window) {
  ReferenceShares shares = walk_plainly(script, window, true);
  if (!a_marker_stopped(script, window)) return shares;
  const ReferenceShares other = walk_plainly(script, window, false);
  for (const auto list : {&ReferenceShares::path, &ReferenceShares::blocked}) {
    for (const auto& [entry, share] : other.*list) (shares.*list)[entry] += share;
    for (auto& [entry, share] : shares.*list) share /= 2;
  }
  return shares;
}

// A full list leaves out its smallest entries.
void expect_same(const Json& list, std::size_t longest, std::map<Json, double> expected) {
  constexpr double kRounding = 0.00011;
  double least = 1;
  for (Json entry : list) {
    const double share = entry["share"];
    entry.erase("share");
    entry.erase("slowest");
    if (entry.value("kind", "") == "other") continue;
    EXPECT_NEAR(share, expected[entry], kRounding) << entry;
    expected.erase(entry);
    least = share;
  }
  for (const auto& [entry, share] : expected)
    EXPECT_LT(share, (list.size() + 1 >= longest ? least : 0) + kRounding) << entry;
}

TEST(Property, TheSlicedWalkEqualsThePlainOne) {
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    const Script script = random_job(seed, kWindows);
    const std::vector<Json> all = reports(script, kWindows);
    for (int window = 0; window < kWindows; ++window) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", window " << window);
      const ReferenceShares expected = expected_shares(script, window);
      expect_same(all[window]["path"], 32, expected.path);
      expect_same(all[window]["blocked"], 16, expected.blocked);
      EXPECT_NEAR(share_of(all[window]["path"], Json::object()), 1, 1e-9);
    }
  }
}

TEST(Property, OrderAndIncarnationsDoNotMatter) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Script script = random_job(seed, kWindows);
    const std::size_t twin = script.add_incarnation(0);
    script[twin].lines = random_job(seed + 1000, kWindows)[0].lines;
    std::vector<SealedWindow> windows = script.cut(kWindows);
    const std::vector<std::string> first = report_bytes(windows);
    std::mt19937 random(seed);
    for (SealedWindow& window : windows) {
      for (std::vector<Blob>& segments : window.slices) {
        std::ranges::shuffle(segments, random);
        for (Blob& blob : segments) {
          segment::Segment decoded;
          segment::decode(blob.view(), decoded);
          decoded.header.key.incarnation = ~decoded.header.key.incarnation;
          blob = segment::encode(decoded);
        }
      }
    }
    EXPECT_EQ(report_bytes(windows), first) << seed;
  }
}

TEST(Property, AnAnswerDoesNotDependOnEarlierQuestions) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const std::vector<SealedWindow> windows = random_job(seed, kWindows).cut(kWindows);
    report_bytes(windows, [&](const Question& question, Slice& used) {
      const SealedWindow& window = windows.at(window_of(question.slice) - kFirstWindow);
      Slice fresh(question.slice, window.spec.workers, window.slices[question.slice % kSlicesPerWindow]);
      EXPECT_EQ(fresh.answer(question.bytes), used.answer(question.bytes)) << seed;
    });
  }
}

TEST(Property, OnlyTheHeadingDependsOnWhenAJobRan) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const Script script = random_job(seed, kWindows);
    std::vector<Json> early = reports(script.cut(kWindows));
    std::vector<Json> late = reports(script.cut(kWindows, kFirstWindow + 12'345));
    for (int window = 0; window < kWindows; ++window) {
      for (const char* field : {"window", "start_ms", "end_ms", "previous", "digest", "state"}) {
        early[window].erase(field);
        late[window].erase(field);
      }
      // An incident is identified by the window in which it began.
      for (Json* verdict : {&early[window]["verdict"], &late[window]["verdict"]}) {
        verdict->erase("incident");
        if (verdict->contains("second")) (*verdict)["second"].erase("incident");
      }
      EXPECT_EQ(early[window], late[window]) << seed;
    }
  }
}

TEST(Property, AbsurdNumbersStillGiveWholeReports) {
  constexpr int kLonger = 8;
  std::mt19937_64 random(1);
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Script script = random_job(seed, kLonger);
    for (std::size_t actor = 0; actor < script.actors().size(); ++actor) {
      script[actor].clock = {static_cast<Nanos>(random()), static_cast<Nanos>(random() >> (1 + random() % 63))};
      for (Line& line : script[actor].lines) {
        if (line.kind == Kind::run || line.kind == Kind::lost) line.value = random() >> (random() % 64);
        if ((line.kind == Kind::recv || line.kind == Kind::wait_on) && random() % 8 == 0) line.peer = random();
      }
    }
    for (const Json& report : reports(script, kLonger)) {
      EXPECT_NEAR(share_of(report["path"], Json::object()), 1, 1e-9) << seed;
    }
  }
}

TEST(Property, ADamagedQuestionIsAnsweredOrRefused) {
  std::mt19937 random(1);
  int refused = 0;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    report_bytes(random_job(seed, 2).cut(2), [&](const Question& question, Slice& slice) {
      for (int attempt = 0; attempt < 30; ++attempt) {
        std::string damaged = question.bytes;
        damaged[random() % damaged.size()] = static_cast<char>(random() % 2 == 0 ? random() : random() % 4);
        try {
          slice.answer(damaged);
        } catch (const Error&) {
          ++refused;
        }
      }
    });
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace holdup::analysis
