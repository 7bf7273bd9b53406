// Answers a question to a slice whose workers are on several machines, without moving any segment.
//
// The slice is divided into *parts*, with all of a worker's segments in one. Each part is a Slice of its own segments.
// A Canvass puts rounds of questions to them, as an Inquiry does to slices. Its answer is the same, byte for byte, as
// that of one Slice with all the segments, however they are divided.
#pragma once

#include <optional>

#include "analysis/engine.hpp"
#include "segment/segment.hpp"

namespace holdup::analysis {

// Not thread-safe.
class Canvass {
 public:
  using Part = std::vector<segment::Header>;
  struct PartQuestion {
    std::size_t part = 0;
    std::string bytes;
  };

  // True of surveys, look-ups and audits. For any other question, a Slice fetches what it lacks.
  static bool can_answer(std::string_view question);

  // `workers` is as in WindowSpec. There is at least one part. Throws Error if the question is malformed.
  Canvass(SliceId slice, std::uint32_t workers, std::span<const Part> parts, std::string_view question,
          Matching matching = Matching::by_size);
  ~Canvass();

  // The current round, which may be answered in parallel. Empty once it is done.
  const std::vector<PartQuestion>& questions() const;
  // Takes the round's answers, in the order of its questions, and prepares the next round.
  void accept(const std::vector<std::string>& answers);
  // Nothing if an audit covers so many messages that the slice had better be gathered.
  std::optional<std::string> take_answer();

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::analysis
