#pragma once

#include "sim/source.hpp"

namespace holdup::sim {

// The scheduler of one run of an elastic job. It gives out blocks of worker numbers, and vouches for them through
// whichever processes are its coordinators, if any are.
class Scheduler {
 public:
  static constexpr std::uint32_t kBlock = 4;
  struct Block {
    WorkerId first = 0;
    std::uint32_t count = kBlock;
  };

  explicit Scheduler(std::uint32_t blocks_given = 0) : given_(blocks_given) {}

  // The numbers are spread over all that there are.
  WorkerId new_block() { return ++given_ * 612'345'676U % kWorkerNumbers; }
  // A block that was dismissed, as it was or shifted, widened or narrowed. A new one if there is none.
  Block reused_block(Random& random) {
    if (dismissed_.empty()) return {new_block()};
    const auto [first, count] = dismissed_.back();
    dismissed_.pop_back();
    const std::array<Block, 4> forms{{{first, count}, {first + 1, count}, {first - 1, count + 2}, {first + 1, 2}}};
    return forms.at(random.below(forms.size()));
  }

  // The process takes over, or coordinates `beside` the others. Unless it is `forgetful`, it knows the blocks in use.
  void appoint(const std::shared_ptr<Source>& coordinator, bool forgetful, bool beside) {
    if (!beside) coordinators_.clear();
    coordinators_.push_back(coordinator);
    for (const auto& [first, count] : forgetful ? decltype(in_use_)() : in_use_) coordinator->vouch(first, count, true);
    coordinator->coordinate();
  }
  void vouch(Block block) {
    in_use_[block.first] = block.count;
    for (bool adopted = false; const auto& each : coordinators_) {
      if (const auto coordinator = each.lock())
        coordinator->vouch(block.first, block.count, std::exchange(adopted, true));
    }
  }
  void dismiss(WorkerId first, wire::Dismissal dismissal) {
    if (const auto block = in_use_.extract(first)) dismissed_.push_back({first, block.mapped()});
    for (const auto& each : coordinators_) {
      if (const auto coordinator = each.lock()) coordinator->dismiss(first, dismissal);
    }
  }

 private:
  std::vector<std::weak_ptr<Source>> coordinators_;
  std::map<WorkerId, std::uint32_t> in_use_;
  std::vector<Block> dismissed_;
  std::uint32_t given_;
};

}  // namespace holdup::sim
