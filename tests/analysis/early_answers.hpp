// Early answers of scripted jobs.
#pragma once

#include "analysis/report/early_answer.hpp"
#include "analysis/script.hpp"

namespace holdup::analysis::early {

inline void name_hosts(Script& script) {
  for (WorkerId id = 0; id < script.actors().size(); ++id)
    script[id].names = {.process = "p" + std::to_string(id), .host = "h" + std::to_string(id)};
}

// What readers are shown from the window `first` on, while no report lists the `quiet` worker yet.
inline std::vector<Json> early_answers(const Script& script, int first, int windows, WorkerId quiet) {
  std::vector<SealedWindow> drafts = script.cut(windows);
  for (SealedWindow& draft : std::span(drafts).subspan(first)) {
    draft.spec.stated = true;
    draft.spec.silent = draft.spec.late = draft.spec.quiet = {quiet};
  }
  const std::vector<std::string> all = report_bytes(drafts);
  std::vector<Json> shown;
  for (int i = first; i < windows; ++i) {
    if (const std::string answer = early_answer(all[i], drafts[i].spec); !answer.empty())
      shown.push_back(Json::parse(answer));
  }
  return shown;
}

}  // namespace holdup::analysis::early
