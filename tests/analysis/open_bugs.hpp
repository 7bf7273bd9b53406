// Expectations that the judge does not meet yet. Each fails once it does.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#define EXPECT_OPEN_BUG(number, value, matcher) \
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(value, matcher) << "bug " #number, "bug " #number)
