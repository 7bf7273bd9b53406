// Takes a question to a slice apart.
#pragma once

#include "analysis/messages.hpp"
#include "analysis/numbering.hpp"

namespace holdup::analysis {

struct ReadQuestion {
  Topic topic = Topic::survey;
  std::string body;
  Numbering numbering;  // that it brings, or else the slice's own choice
};

// `declared` is as in WindowSpec, and `owners` has the worker of each of the slice's segments. Throws Error.
ReadQuestion read_question(std::string_view question, std::uint32_t declared, std::span<const WorkerId> owners);

// Of the question inside, if it is numbered. Throws Error.
Topic topic_of(std::string_view question);

}  // namespace holdup::analysis
