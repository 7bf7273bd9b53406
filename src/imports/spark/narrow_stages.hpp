// Stages that have too few tasks to fill the application's slots.
#pragma once

#include "imports/imported.hpp"
#include "imports/spark/norms.hpp"

namespace holdup::imports::spark {

void judge_narrow_stages(const Application& app, const Norms& norms, Summary& summary);

}  // namespace holdup::imports::spark
