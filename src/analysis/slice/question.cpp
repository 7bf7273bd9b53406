#include "analysis/slice/question.hpp"

#include <fmt/format.h>

namespace holdup::analysis {
namespace {

// A job that declares its workers has a row for each, unless it declares more than this and few of them run.
constexpr std::uint32_t kFewDeclared = 256, kDeclaredForEachRunning = 4;

Topic outer_topic(std::string_view question) {
  if (question.size() < 2) throw Error("a question to a slice is too short");
  if (question[0] != kEngine) {
    throw Error(fmt::format("a question from engine {} came to engine {}", int{question[0]}, kEngine));
  }
  return static_cast<Topic>(question[1]);
}

Numbering default_numbering(Topic topic, std::uint32_t declared, std::span<const WorkerId> owners) {
  const bool is_first = topic == Topic::survey || topic == Topic::census || topic == Topic::head_count;
  const bool few_run = declared > kFewDeclared && declared > kDeclaredForEachRunning * owners.size();
  if (declared != 0 && !(is_first && few_run)) return Numbering::up_to(declared);
  return Numbering({owners.begin(), owners.end()});
}

}  // namespace

ReadQuestion read_question(std::string_view question, std::uint32_t declared, std::span<const WorkerId> owners) {
  const Topic topic = outer_topic(question);
  if (topic != Topic::numbered)
    return {topic, std::string(question.substr(2)), default_numbering(topic, declared, owners)};
  auto numbered = unpack<Numbered>(question.substr(2));
  const auto is_outside = [&](WorkerId number) { return number >= (declared != 0 ? declared : kWorkerNumbers); };
  if (std::ranges::any_of(numbered.numbers, is_outside)) throw Error("a question names a worker outside the job");
  return {outer_topic(numbered.question), numbered.question.substr(2), Numbering(std::move(numbered.numbers))};
}

Topic topic_of(std::string_view question) {
  const Topic topic = outer_topic(question);
  return topic != Topic::numbered ? topic : outer_topic(unpack<Numbered>(question.substr(2)).question);
}

}  // namespace holdup::analysis
