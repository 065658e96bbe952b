#pragma once

#include <gtest/gtest-spi.h>

// The one way to mark an expectation that a bug violates. `statement` must fail exactly once, with `substring` in its
// message, so the test fails once the bug is fixed. `journal_entry` is the bug's file, relative to journal/.
#define EXPECT_KNOWN_ISSUE(journal_entry, statement, substring)  \
  do {                                                           \
    testing::Test::RecordProperty("known_issue", journal_entry); \
    EXPECT_NONFATAL_FAILURE(statement, substring);               \
  } while (false)
