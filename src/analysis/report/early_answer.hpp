// What readers may be shown of a window that is not sealed.
//
// A result that lacks nobody is shown as it is. One that lacks somebody could be wrong about anything that rests on
// what did not happen. So it is shown only if it names a silent worker (judge/lateness.hpp), or skew or a slow
// worker, link or network among those that are present, and then at most half may be absent. It is never an all-clear.
// Any other is shown only for a suspect that has fallen silent, and then without its verdict. A process that others
// have replaced rules out only an all-clear.
#pragma once

#include "analysis/engine.hpp"

namespace holdup::analysis {

constexpr bool are_too_many_absent(std::size_t absent, std::size_t workers) { return 2 * absent > workers; }

// `report` is the engine's, for that spec. The answer is marked as early, and has neither digests nor the judge's
// state, so nothing can be chained on it. Empty if it may not be shown. But if it `stands_alone`, because the latest
// report is of another launch or is long past, it is then shown with the verdict `unknown`. If the roster
// `may_lack_members`, because peers that know of them are away, it is neither complete nor an all-clear.
std::string early_answer(std::string_view report, const WindowSpec& spec, bool stands_alone = false,
                         bool may_lack_members = false);

}  // namespace holdup::analysis
