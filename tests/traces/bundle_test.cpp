#include "traces/bundle.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>
#include <zlib.h>

#include <nlohmann/json.hpp>

#include "base/limits.hpp"
#include "segment/cutter.hpp"
#include "traces/jsonl_writer.hpp"
#include "traces/perfetto_writer.hpp"
#include "traces/samples.hpp"

namespace holdup::traces {
namespace {

using nlohmann::json;
using segment::Kind;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Windows = std::vector<BundledWindow>;

ByteSink append_to(std::string& text) {
  return [&](std::string_view bytes) { text += bytes; };
}

Windows windows_of(std::string_view bundle) {
  Input input = input_of(bundle);
  BundleReader reader(input);
  Windows windows;
  while (std::optional<BundledWindow> window = reader.next()) windows.push_back(std::move(*window));
  return windows;
}

std::string bundle_from(const Windows& windows, std::size_t first, SliceId reach = 0) {
  std::string bytes;
  const auto load = [&](SliceId slice) {
    return windows.at(window_of(slice) - windows[0].sealed.spec.window).sealed.slices[slice % kSlicesPerWindow];
  };
  BundleWriter writer(append_to(bytes), first == 0 ? "" : windows[first - 1].report, load, reach);
  for (const BundledWindow& window : std::span(windows).subspan(first)) writer.add(window.sealed, window.report);
  writer.finish();
  return bytes;
}

// Checks that the bundle replays, and that its JSON Lines give the same reports.
void expect_faithful(std::string_view bundle, std::size_t windows) {
  Input input = input_of(bundle), again = input_of(bundle);
  BundleReader reader(input), second_reader(again);
  Pool pool(2);
  std::vector<std::string> reports;
  replay(reader, pool, [&](const std::string& recomputed, const std::string& published) {
    EXPECT_EQ(recomputed, published);
    reports.push_back(published);
  });
  EXPECT_EQ(reports.size(), windows);
  std::string text;
  write_jsonl(second_reader, append_to(text));
  EXPECT_EQ(reports_of(text), reports);
  EXPECT_EQ(reports_of("\xEF\xBB\xBF\r\n" + text), reports);
}

TEST(Bundle, ReplaysFromAnyWindow) {
  for (const std::string& text : {recorded_text("flink-straggler"), data_file("examples/long-flight.jsonl")}) {
    const Windows windows = windows_of(bundle_of(text));
    for (const std::size_t first : {std::size_t{0}, windows.size() - 2}) {
      expect_faithful(bundle_from(windows, first), windows.size() - first);
    }
  }
}

TEST(Bundle, KeepsTheHorizonOnlyAsFarBackAsAsked) {
  const Windows windows = windows_of(bundle_of(data_file("examples/long-flight.jsonl")));
  const SliceId send = first_slice(windows[0].sealed.spec.window) + 4;
  const auto replays = [&](SliceId reach) {
    const std::string bundle = bundle_from(windows, 2, reach);
    Input input = input_of(bundle);
    BundleReader reader(input);
    Pool pool(1);
    bool same = true;
    replay(reader, pool, [&](const auto& recomputed, const auto& published) { same &= recomputed == published; });
    EXPECT_EQ(reader.horizon().front(), reach);
    return same;
  };
  EXPECT_TRUE(replays(send));
  EXPECT_FALSE(replays(send + 1));
}

TEST(Bundle, ReplaysWhenItCannotBeReadTwice) {
  const std::string bundle = bundle_from(windows_of(bundle_of(data_file("examples/long-flight.jsonl"))), 2);
  const ScratchFile file;
  gzFile packed = gzdopen(file.duplicate(), "wb");
  ASSERT_EQ(gzwrite(packed, bundle.data(), bundle.size()), bundle.size());
  ASSERT_EQ(gzclose(packed), Z_OK);
  const int descriptor = file.duplicate();
  lseek(descriptor, 0, SEEK_SET);
  Input input(descriptor, "sample");
  BundleReader reader(input);
  Pool pool(1);
  std::vector<bool> same;
  replay(reader, pool, [&](const auto& recomputed, const auto& published) { same.push_back(recomputed == published); });
  EXPECT_FALSE(input.can_read_again());
  EXPECT_THAT(same, testing::ElementsAre(true, true));
}

TEST(Bundle, ReadsASliceAgainUnlessTheFileHasChanged) {
  const std::string before = "skipped", bundle = bundle_of(data_file("examples/long-flight.jsonl"));
  ScratchFile file;
  file.append(before + bundle);
  const int descriptor = file.duplicate();
  lseek(descriptor, std::ssize(before), SEEK_SET);
  Input input(descriptor, "sample");
  BundleReader reader(input);
  const BundledWindow window = reader.next().value();
  const SliceId slice = first_slice(window.sealed.spec.window) + 4;
  EXPECT_TRUE(std::ranges::equal(window.reload(slice), window.sealed.slices[4], {}, &Blob::view, &Blob::view));

  const std::size_t place = before.size() + bundle.find(window.sealed.slices[4].at(0).view());
  ASSERT_EQ(pwrite(descriptor, "?", 1, static_cast<off_t>(place)), 1);
  EXPECT_THAT([&] { window.reload(slice); }, ThrowsMessage<Error>(HasSubstr("sample changed while")));
}

// Two generations in which segments go missing, a worker's number is used twice, and clocks are corrected.
Windows troubled_job() {
  Windows windows(6);
  const WindowId first = window_at(kOrigin);
  for (WindowId i = 0; i < 6; ++i) windows[i].sealed.spec = {"j", i < 4 ? 1U : 2U, 2, first + i, first + i / 4 * 4};
  const auto live = [&](segment::Key key, SliceId from, SliceId to, SliceId lost_slice) {
    const auto keep = [&](Blob blob) {
      const SliceId slice = segment::peek(blob.view()).slice - first_slice(first);
      if (slice != lost_slice)
        windows[slice / kSlicesPerWindow].sealed.slices[slice % kSlicesPerWindow].push_back(blob);
    };
    segment::Cutter cutter(
        key, {"", "p" + std::to_string(key.incarnation), ""}, first_slice(first) + from,
        [](segment::OpId) { return "work"; }, keep);
    for (SliceId slice = from; slice < to; slice += 3) {
      const Nanos time = kOrigin + slice_start(slice) + key.worker * kMillisecond;
      cutter.add(time, key.worker == 0 ? Kind::send : Kind::recv, 0, 1 - key.worker, slice);
      cutter.set_clock({-slice * kMillisecond, slice});
      cutter.add(time + key.incarnation, slice % 2 == 0 ? Kind::run : Kind::wait, 1, 0, 0);
    }
    cutter.advance(kOrigin + slice_start(to));
  };
  live({0, 77}, 0, 40, 12);
  live({1, 99}, 0, 25, 19);
  live({1, 55}, 21, 38, -1);
  live({0, 77}, 40, 60, -1);
  Pool pool(1);
  std::size_t reported = 0;
  Analyzer analyzer(pool, [&](const std::string& report) { windows[reported++].report = report; });
  for (const BundledWindow& window : windows) analyzer.add(window.sealed);
  analyzer.flush();
  return windows;
}

TEST(Bundle, KeepsGapsConflictsClocksAndGenerations) {
  const Windows windows = troubled_job();
  for (const std::size_t first : {0, 2}) {
    expect_faithful(bundle_from(windows, first), windows.size() - first);
  }
}

TEST(Bundle, ItsJsonLinesAreRefusedIfCutAtTheEndOfALine) {
  const std::string bundle = bundle_from(troubled_job(), 0);
  Input input = input_of(bundle);
  BundleReader reader(input);
  std::string text;
  write_jsonl(reader, append_to(text));
  for (std::size_t end = text.find('\n'); end + 1 < text.size(); end = text.find('\n', end + 1)) {
    ASSERT_THAT([&] { reports_of(text.substr(0, end + 1)); }, ThrowsMessage<Error>(HasSubstr("cut short"))) << end;
  }
}

TEST(Bundle, ItsJsonLinesAreRefusedIfAWindowIsUnanalysedForNoKnownReason) {
  const std::string bundle = bundle_from(troubled_job(), 0);
  Input input = input_of(bundle);
  BundleReader reader(input);
  std::string text;
  write_jsonl(reader, append_to(text));
  const std::string field = R"("unanalysed":)";
  for (const char* reason : {"5", "-1", "256"}) {
    const std::string edited = std::string(text).replace(text.find(field) + field.size(), 1, reason);
    EXPECT_THAT([&] { reports_of(edited); }, ThrowsMessage<Error>(HasSubstr("out of range"))) << reason;
  }
}

// Two windows, in each of which every worker records what `fill` adds.
Windows job_of(std::uint32_t workers, const std::string& name,
               const std::function<void(segment::Cutter&, Nanos)>& fill) {
  Windows windows(2);
  const WindowId first = window_at(kOrigin);
  for (WorkerId worker = 0; worker < workers; ++worker) {
    const auto keep = [&](const Blob& blob) {
      const SliceId slice = segment::peek(blob.view()).slice - first_slice(first);
      windows[slice / kSlicesPerWindow].sealed.slices[slice % kSlicesPerWindow].push_back(blob);
    };
    std::string op;
    const auto op_name = [&](segment::OpId id) -> std::string_view { return op = fmt::format("{}.{}", worker, id); };
    segment::Cutter cutter({worker, 1}, {name, name, name}, first_slice(first), op_name, keep);
    for (const Nanos start : {kOrigin, kOrigin + kSecond}) fill(cutter, start);
    cutter.advance(kOrigin + 2 * kSecond);
  }
  Pool pool(1);
  std::size_t reported = 0;
  Analyzer analyzer(pool, [&](const std::string& report) { windows[reported++].report = report; });
  for (WindowId i = 0; i < 2; ++i) {
    windows[i].sealed.spec = {"j", 1, workers, first + i, first};
    analyzer.add(windows[i].sealed);
  }
  analyzer.flush();
  return windows;
}

TEST(Bundle, IsReadBackAsJsonLinesPastTheLimitsOfAPlainTrace) {
  const Windows large = job_of(400, std::string(kMaxNameBytes, 'n'),
                               [](segment::Cutter& cutter, Nanos time) { cutter.add(time, Kind::run, 1, 0, 0); });
  ASSERT_GT(large[0].report.size(), kMaxLineBytes);
  expect_faithful(bundle_from(large, 1), 1);

  const auto many_operators = [](segment::Cutter& cutter, Nanos time) {
    for (segment::OpId op = 1; op <= kMaxOperators; ++op) cutter.add(time + op, Kind::run, op, 0, 0);
  };
  expect_faithful(bundle_from(job_of(2, "", many_operators), 0), 2);
  const auto outsider = [](segment::Cutter& cutter, Nanos time) { cutter.add(time, Kind::send, 0, UINT32_MAX, time); };
  expect_faithful(bundle_from(job_of(2, "", outsider), 0), 2);
}

TEST(Bundle, RefusesASliceThatWouldDecodeToMoreThanAClusterTakes) {
  const segment::Segment full{.header = {.slice = slice_at(kOrigin)},
                              .events{kMaxSegmentEvents, {.kind = Kind::records}}};
  analysis::SealedWindow window{{.job = "job", .workers = 1, .window = window_at(kOrigin)}};
  window.slices[0].assign(1000, segment::encode(full));
  Pool pool(1);
  Analyzer analyzer(pool, [](const std::string&) {});
  const auto analyse = [&] {
    analyzer.add(window);
    analyzer.flush();
  };
  EXPECT_THAT(analyse, ThrowsMessage<Error>(HasSubstr("more than the limit")));
}

TEST(Bundle, NoticesAnyDamage) {
  const std::string bundle = bundle_of(data_file("examples/lost-send.jsonl"));
  for (std::size_t at = 0; at < bundle.size(); at += 1 + at / 50) {
    std::string damaged = bundle;
    damaged[at] ^= 4;
    EXPECT_THROW(windows_of(damaged), Error) << at;
    EXPECT_THROW(windows_of(bundle.substr(0, at)), Error) << at;
  }
  EXPECT_THROW(windows_of(bundle + bundle), Error);
}

TEST(Bundle, RefusesANewerVersionByName) {
  std::string bundle = bundle_of(data_file("examples/lost-send.jsonl"));
  bundle[kBundleMagic.size()] = 2;
  EXPECT_THAT([&] { windows_of(bundle); }, ThrowsMessage<Error>(HasSubstr("version 2")));
  EXPECT_THAT([] { trace_of(R"({"worker":0,"ev":"name","holdup":{"version":5}})"); },
              ThrowsMessage<Error>(HasSubstr("version 5")));
}

TEST(Bundle, OpensTheSamplesOfVersionOne) {
  const Windows windows = windows_of(data_file("formats/version-1.bundle"));
  const std::vector<std::string> reports = reports_of(data_file("formats/version-1-export.jsonl"));
  ASSERT_EQ(windows.size(), 3);
  ASSERT_EQ(reports.size(), 3);
  EXPECT_EQ(json::parse(reports[1])["missing"], json::parse(windows[1].report)["missing"]);
}

TEST(Perfetto, JoinsASendToItsReceiveAcrossWindows) {
  Input input = input_of(bundle_of(data_file("examples/long-flight.jsonl")));
  BundleReader reader(input);
  std::string text;
  write_perfetto(reader, {}, append_to(text));
  std::multimap<std::string, json> named;
  for (const json& event : json::parse(text).value("traceEvents", json())) named.emplace(event["name"], event);
  const auto only = [&](const std::string& name) { return named.count(name) == 1 ? named.find(name)->second : json(); };
  EXPECT_EQ(only("send to 1")["ts"], 400'000);
  EXPECT_EQ(only("recv from 0")["ts"], 2'900'000);
  EXPECT_EQ(only("send to 1")["bind_id"], "0x1");
  EXPECT_EQ(only("recv from 0")["bind_id"], "0x1");
  EXPECT_EQ(only("join")["dur"], 600'000);
  EXPECT_EQ(only("message 0 to 1")["dur"], 900'000);
}

}  // namespace
}  // namespace holdup::traces
