// Which pins one peer's store keeps within its quota.
#include <fstream>

#include "api/fixture.hpp"
#include "api/pinner.hpp"

namespace holdup::api {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

void add(PinStore& store, const std::string& job, WindowId window, std::size_t bytes) {
  store.add(PinId::of(job, {window, window}), [&](const traces::ByteSink& sink) { sink(std::string(bytes, 'x')); });
}

std::vector<WindowId> held(const PinStore& store, const std::string& job) {
  std::vector<WindowId> windows;
  for (const PinStore::Bundle& bundle : store.list(job)) windows.push_back(bundle.windows.from);
  return windows;
}

TEST(PinStore, AJobThatFlapsEvictsItsOwnOldest) {
  const test::ScratchDirectory directory;
  {
    PinStore store(directory.path(), 350);
    add(store, "quiet", 1, 100);
    for (WindowId window = 2; window <= 6; ++window) add(store, "flapping", window, 100);
  }
  const PinStore reopened(directory.path(), 350);
  EXPECT_THAT(held(reopened, "quiet"), ElementsAre(1));
  EXPECT_THAT(held(reopened, "flapping"), ElementsAre(5, 6));
  EXPECT_EQ(reopened.usage().bytes, 300);
}

TEST(PinStore, OneThatIsSetAsideStaysUntilTheQuotaNeedsItsRoom) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 250);
  const auto file = directory.path() / (PinId::of("j", {1, 1}).file_name() + ".aside");
  add(store, "j", 1, 100);
  store.set_aside(PinId::of("j", {1, 1}));
  add(store, "j", 2, 100);
  EXPECT_TRUE(std::filesystem::exists(file));
  add(store, "j", 3, 100);
  EXPECT_THAT(store.leaving(), ElementsAre(PinId::of("j", {1, 1})));
  EXPECT_TRUE(std::filesystem::exists(file));
  store.erase(PinId::of("j", {1, 1}));
  EXPECT_FALSE(std::filesystem::exists(file));
  EXPECT_EQ(held(store, "j"), (std::vector<WindowId>{2, 3}));
}

TEST(PinStore, OneThatIsSetAsideDoesNotLeaveBeforeItsTurn) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 250);
  add(store, "j", 1, 100);
  add(store, "j", 2, 100);
  store.set_aside(PinId::of("j", {2, 2}));
  add(store, "j", 3, 100);
  add(store, "j", 4, 40);
  EXPECT_THAT(store.leaving(), ElementsAre(PinId::of("j", {1, 1})));
  EXPECT_THAT(store.aside(), ElementsAre(PinId::of("j", {2, 2})));
}

TEST(PinStore, PinsOfAnEarlierReleaseAreInheritedUntilTheyAreAdopted) {
  const test::ScratchDirectory directory;
  const auto file = directory.path() / PinId::of("j", {1, 1}).file_name();
  for (const char* suffix : {"", ".borrowed", ".lent-1"}) std::ofstream(file.string() + suffix) << "x";
  std::optional<PinStore> store;
  for (const bool inherited : {true, true, false}) {
    const bool is_second = store.has_value();
    store.emplace(directory.path(), 100);
    EXPECT_THAT(held(*store, "j"), ElementsAre(1));
    EXPECT_EQ(store->stock().inherited, inherited);
    if (is_second) store->adopt();
  }
  EXPECT_FALSE(std::filesystem::exists(file.string() + ".borrowed"));
}

TEST(PinStore, KeepsNothingOfABundleThatFails) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 100);
  add(store, "j", 1, 100);
  EXPECT_THROW(add(store, "j", 2, 101), Error);
  EXPECT_THROW(store.add(PinId::of("j", {3, 3}), [](const traces::ByteSink&) { throw Error("aged out"); }), Error);
  EXPECT_THAT(held(store, "j"), ElementsAre(1));
  EXPECT_FALSE(exists(directory.path() / "unfinished"));
}

TEST(PinStore, ABundleThatProvesTooLargeEvictsNothing) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 10 * kMiB);
  add(store, "j", 1, 4 * kMiB);
  add(store, "j", 2, 4 * kMiB);
  const auto write_in_parts = [](const traces::ByteSink& sink) {
    for (int part = 0; part < 11; ++part) sink(std::string(kMiB, 'x'));
  };
  EXPECT_THROW(store.add(PinId::of("j", {3, 3}), write_in_parts), Error);
  EXPECT_THAT(held(store, "j"), ElementsAre(1, 2));
}

TEST(PinStore, AnOldBundleNeverEvictsALaterOneOfItsJob) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 250);
  add(store, "j", 5, 100);
  add(store, "j", 3, 100);
  EXPECT_FALSE(store.shelf().would_keep({PinId::of("j", {2, 2}), 100}));
  EXPECT_THROW(add(store, "j", 2, 100), Error);
  EXPECT_TRUE(store.shelf().would_keep({PinId::of("j", {2, 2}), 50}));
  add(store, "j", 4, 100);
  EXPECT_THAT(held(store, "j"), ElementsAre(4, 5));
}

TEST(PinStore, TheNewestStaysThoughItsJobHasTheMost) {
  const test::ScratchDirectory directory;
  PinStore store(directory.path(), 300);
  add(store, "a", 1, 100);
  add(store, "b", 2, 100);
  add(store, "large", 3, 200);
  EXPECT_THAT(held(store, "a"), IsEmpty());
  EXPECT_THAT(held(store, "b"), ElementsAre(2));
  EXPECT_THAT(held(store, "large"), ElementsAre(3));
}

}  // namespace
}  // namespace holdup::api
