#include "analysis/slice/arena.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <memory>
#include <random>

namespace holdup::analysis {
namespace {

TEST(Arena, KeepsWhatItWasGivenWhileOthersComeAndGo) {
  struct User {
    Arena arena;
    std::vector<std::span<std::uint32_t>> taken;
  };
  std::mt19937 random(1);
  std::array<std::unique_ptr<User>, 8> users;
  for (int turn = 0; turn < 1000; ++turn) {
    const std::uint32_t number = random() % users.size();
    std::unique_ptr<User>& user = users[number];
    if (!user) user = std::make_unique<User>();
    std::ranges::fill(user->taken.emplace_back(user->arena.take<std::uint32_t>(random() % (2 << random() % 20))),
                      number);
    if (random() % 20 != 0) continue;
    for (const std::span taken : user->taken) ASSERT_EQ(std::ranges::count(taken, number), taken.size());
    user.reset();
  }
}

TEST(Arena, LeavesLittleOfItselfEmpty) {
  constexpr std::size_t kPiece = 4 * kKiB;
  Arena arena;
  for (std::size_t taken = kPiece; taken < 20 * kMiB; taken += kPiece) {
    arena.take<char>(kPiece);
    ASSERT_LE(arena.memory_bytes(), taken + std::max(256 * kKiB, taken / 8));
  }
}

}  // namespace
}  // namespace holdup::analysis
