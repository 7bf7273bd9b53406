#pragma once

#include <map>
#include <ranges>
#include <set>

#include "analysis/canvass.hpp"

namespace holdup::analysis {

// What a walker and the holders of its parts do, but it never gathers. Ranges of two workers are dealt to the parts in
// turn.
class SplitSlice {
 public:
  SplitSlice(SliceId id, std::uint32_t workers, std::span<const Blob> segments, std::size_t parts, Matching matching)
      : id_(id), workers_(workers), matching_(matching), headers_(parts), walker_(id, workers, {}) {
    std::vector<std::vector<Blob>> held(parts);
    for (const Blob& blob : segments) {
      const segment::Header header = segment::peek(blob.view());
      headers_[header.key.worker / 2 % parts].push_back(header);
      held[header.key.worker / 2 % parts].push_back(blob);
      unpulled_[header.key.worker].push_back(blob);
    }
    for (std::vector<Blob>& own : held) holders_.push_back(std::make_unique<Slice>(id, workers, std::move(own)));
    const auto numbers = std::views::keys(unpulled_);
    walker_.expect({numbers.begin(), numbers.end()});
  }

  std::string answer(const std::string& question) {
    const std::optional<std::string> canvassed = Canvass::can_answer(question) ? canvass(question) : std::nullopt;
    return canvassed ? *canvassed : pull(question);
  }

  int pulls = 0, pulled_workers = 0;
  std::size_t pulled_bytes = 0, canvassed_bytes = 0;

 private:
  std::optional<std::string> canvass(const std::string& question) {
    Canvass canvass(id_, workers_, headers_, question, matching_);
    while (!canvass.questions().empty()) {
      std::vector<std::string> answers;
      for (const auto& [part, bytes] : canvass.questions())
        canvassed_bytes += bytes.size() + answers.emplace_back(holders_[part]->answer(bytes)).size();
      canvass.accept(answers);
    }
    return canvass.take_answer();
  }

  std::string pull(const std::string& question) {
    for (;; ++pulls) {
      try {
        return walker_.answer(question);
      } catch (const Lacking& lacking) {
        std::vector<Blob> pulled;
        for (const WorkerId worker : std::set(lacking.workers.begin(), lacking.workers.end())) {
          std::ranges::copy(unpulled_.at(worker), std::back_inserter(pulled));
          pulled_workers += static_cast<int>(unpulled_.erase(worker));
        }
        for (const Blob& blob : pulled) pulled_bytes += blob.size();
        walker_.add(std::move(pulled));
      }
    }
  }

  SliceId id_;
  std::uint32_t workers_;
  Matching matching_;
  std::vector<Canvass::Part> headers_;
  std::vector<std::unique_ptr<Slice>> holders_;
  std::map<WorkerId, std::vector<Blob>> unpulled_;
  Slice walker_;
};

}  // namespace holdup::analysis
