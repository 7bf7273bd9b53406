#include "tape.hpp"

#include "base/raw.hpp"

namespace holdup::noisy {

void Examiner::examine(analysis::SealedWindow window, Second& second) {
  second.spec = window.spec;
  SliceId id = first_slice(window.spec.window);
  slices_.erase(slices_.begin(), slices_.lower_bound(first_slice(window.spec.window - analysis::kHorizonWindows)));
  for (std::vector<Blob>& segments : window.slices) {
    slices_.try_emplace(id, id, window.spec.workers, std::move(segments));
    ++id;
  }
  for (analysis::Inquiry inquiry(window.spec); !inquiry.questions().empty(); inquiry.accept(second.answers.back())) {
    second.questions.emplace_back();
    second.answers.emplace_back();
    for (const analysis::Question& question : inquiry.questions()) {
      second.questions.back().push_back(question.bytes);
      second.answers.back().push_back(slices_.at(question.slice).answer(question.bytes));
    }
  }
}

std::string report_on(const Second& second, std::string_view previous) {
  analysis::Inquiry inquiry(second.spec);
  for (std::size_t round = 0; round < second.answers.size(); ++round) {
    if (!std::ranges::equal(inquiry.questions(), second.questions[round], {}, &analysis::Question::bytes))
      throw Error("the tape is of another engine: delete it");
    inquiry.accept(second.answers[round]);
  }
  return inquiry.report(previous);
}

void write(std::ostream& tape, const Second& second) {
  const std::string bytes = pack(second);
  tape << raw_bytes(bytes.size()) << bytes;
}

bool read(std::istream& tape, Second& second) {
  std::string bytes(sizeof(std::size_t), 0);
  if (!tape.read(bytes.data(), std::ssize(bytes))) return false;
  bytes.resize(from_raw<std::size_t>(bytes));
  if (!tape.read(bytes.data(), std::ssize(bytes))) throw Error("the tape is cut short: delete it");
  second = unpack<Second>(bytes);
  return true;
}

}  // namespace holdup::noisy
