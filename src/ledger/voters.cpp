#include "ledger/voters.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "ledger/protobuf.hpp"
#include "ledger/system.hpp"

namespace holdup::ledger {
namespace {

// Of raft.proto, and the first of snap.proto.
constexpr int kSnapshotOfFile = 2, kMetadataOfSnapshot = 2, kStateOfMetadata = 1, kIndexOfMetadata = 2;
constexpr int kVotersOfState = 1, kLearnersOfState = 2, kTypeOfChange = 2, kNodeOfChange = 3;
constexpr std::uint64_t kAddNode = 0, kRemoveNode = 1, kAddLearner = 3;

struct Electorate {
  std::uint64_t index = 0;
  std::set<std::uint64_t> voters, learners;

  // The log also has the changes that etcd refuses, such as the promotion of a learner that has been removed.
  void apply(const ConfChange& change) {
    const ProtoReader message(change.message);
    const std::uint64_t type = message.number(kTypeOfChange), node = message.number(kNodeOfChange);
    if (type == kAddLearner) learners.insert(node);
    if (type == kAddNode && (learners.erase(node) != 0 || change.term == kFoundingTerm)) voters.insert(node);
    if (type != kRemoveNode) return;
    voters.erase(node);
    learners.erase(node);
  }
};

Electorate latest_snapshot(const std::filesystem::path& directory, std::uint64_t committed) {
  Electorate latest;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().extension() != ".snap") continue;
    const std::string bytes = read_file(file.path());
    const ProtoReader metadata = ProtoReader(bytes)[kSnapshotOfFile][kMetadataOfSnapshot];
    const std::uint64_t index = metadata.number(kIndexOfMetadata);
    if (index <= latest.index || index > committed) continue;
    const auto ids = [&](int field) {
      const std::vector<std::uint64_t> numbers = metadata[kStateOfMetadata].numbers(field);
      return std::set(numbers.begin(), numbers.end());
    };
    latest = {index, ids(kVotersOfState), ids(kLearnersOfState)};
  }
  return latest;
}

}  // namespace

std::size_t count_voters(const std::filesystem::path& etcd_directory, const ConfChanges& changes,
                         std::uint64_t committed) try {
  Electorate electorate = latest_snapshot(etcd_directory / "member" / "snap", committed);
  for (const auto& [index, change] : changes) {
    if (index > electorate.index && index <= committed) electorate.apply(change);
  }
  return electorate.voters.size();
} catch (const std::runtime_error& error) {
  spdlog::warn("ledger: this member's snapshot cannot be read: {}", error.what());
  return 0;
}

}  // namespace holdup::ledger
