// What the tests of verdicts on the two plain jobs all use.
#pragma once

#include <gmock/gmock.h>

#include "analysis/jobs.hpp"
#include "analysis/open_bugs.hpp"

namespace holdup::analysis {

using namespace jobs;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

}  // namespace holdup::analysis
