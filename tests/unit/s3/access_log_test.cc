#include "s3/access_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

namespace zonestore {
namespace {

TEST(AccessLogTest, UnauthenticatedRequestsCannotFillTheMainFile) {
  struct File {
    std::atomic<size_t> size = 0;
    std::atomic<int> line_count = 0;
  };
  const auto make_writer = [](std::shared_ptr<File> file) {
    return [file = std::move(file)](std::string_view lines) {
      file->size += lines.size();
      file->line_count += static_cast<int>(std::ranges::count(lines, '\n'));
      return true;
    };
  };
  const auto main_file = std::make_shared<File>();
  const auto excess_file = std::make_shared<File>();
  AccessLog log(make_writer(main_file), make_writer(excess_file));
  const std::string key(1000, 'k');
  int line_count = 0;
  const auto write_lines = [&](int count, bool is_authenticated) {
    for (int index = 0; index < count; ++index)
      log.write_record({.client_address = "127.0.0.1", .key = key, .is_authenticated = is_authenticated});
    line_count += count;
    while (main_file->line_count + excess_file->line_count < line_count) std::this_thread::yield();
  };

  write_lines(100, false);
  EXPECT_EQ(excess_file->line_count, 0);
  write_lines(12000, false);
  EXPECT_LE(main_file->size, size_t{8} << 20);
  const int excess_line_count = excess_file->line_count;
  write_lines(10, true);
  write_lines(15, false);
  EXPECT_EQ(excess_file->line_count, excess_line_count + 5);
}

}  // namespace
}  // namespace zonestore
