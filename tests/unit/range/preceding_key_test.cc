#include "protocol/preceding_key.h"

#include <gtest/gtest.h>

#include "protocol/keys.h"

namespace zonestore {
namespace {

// Appends the highest UTF-8 text that fits in an object key.
std::string pad_key(std::string key) {
  while (key.size() + 4 <= 1024) key += "\U0010FFFF";
  return key + std::array{"", "\x7F", "\u07FF", "\uFFFF"}.at(1024 - key.size());
}

TEST(PrecedingKeyTest, IsTheHighestValidKeyBelowItsArgument) {
  const std::initializer_list<std::pair<std::string, std::string>> cases = {
      {"b", pad_key("a")},
      {"trip-10", pad_key("trip-1/")},
      {"a\u0080", pad_key("a\x7F")},
      {"a\u0800", pad_key("a\u07FF")},
      {"a\uE000", pad_key("a\uD7FF")},
      {"a\U00010000", pad_key("a\uFFFF")},
      {get_key_successor("a"), "a"},
      {std::string(1024, 'b'), std::string(1023, 'b') + 'a'}};
  for (const auto& [key, expected] : cases)
    EXPECT_EQ(find_preceding_key(make_index_key(1, key)), make_index_key(1, expected)) << key;
}

}  // namespace
}  // namespace zonestore
