// Stops an analysis that outgrows the memory set aside for it, since the estimates of cost.hpp can be wrong. It counts
// what a thread takes from `operator new` and from arenas, less what it gives back. A sanitizer has its own
// `operator new`, so under one only arenas count.
#pragma once

#include <cstdint>
#include <new>

#include "base/units.hpp"

namespace holdup::analysis {

struct Outgrown : std::bad_alloc {
  const char* what() const noexcept override { return "the analysis outgrew its memory"; }
};

// For one thread at a time.
class Allowance {
 public:
  // On top of any allowance, for the scratch memory that a thread takes once.
  static constexpr std::size_t kSlackBytes = 4 * kMiB;

  explicit Allowance(std::size_t bytes) : left_(static_cast<std::int64_t>(bytes + kSlackBytes)) {}

  // Throws Outgrown from the allocation that would go over. So no destructor in `step` may allocate.
  template <class Step>
  auto spend(const Step& step) try {
    const Use use(this);
    return step();
  } catch (const std::exception&) {
    if (outgrown_) throw Outgrown();  // whatever it has been turned into
    throw;
  }

  // While it lives, this thread draws on the allowance, or on none.
  class Use {
   public:
    explicit Use(Allowance* allowance);
    Use(const Use&) = delete;
    ~Use();

   private:
    Allowance* outer_;
  };

  class Share;

  // This thread's, if any, for a thread that is to work on its behalf.
  static Allowance* current();
  static void take(std::size_t bytes);
  static void give_back(std::size_t bytes);

 private:
  Allowance() = default;
  void borrow(std::size_t bytes);

  std::int64_t left_ = 0;
  bool outgrown_ = false;
  Allowance* lender_ = nullptr;
};

// While it lives, this thread draws on the allowance, or on none, beside other threads that have a Share of it. No
// thread may draw on it otherwise meanwhile.
class Allowance::Share {
 public:
  explicit Share(Allowance* whole) : use_(whole != nullptr ? &own_ : nullptr) { own_.lender_ = whole; }
  Share(const Share&) = delete;
  ~Share();

 private:
  Allowance own_;
  Use use_;
};

}  // namespace holdup::analysis
