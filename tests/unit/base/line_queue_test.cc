#include "base/line_queue.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

namespace zonestore {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCapacity = 10;

struct LineQueueTest : testing::Test {
  LineQueueTest() { fs::create_directories(queue_directory); }
  ~LineQueueTest() override { fs::remove_all(directory); }

  LineQueue open_queue(const std::string& log_name = "log") const {
    return {kCapacity, directory / log_name, queue_directory};
  }
  void recover_queues(const std::string& log_name = "log") const { open_queue(log_name).remove_file_if_empty(); }
  std::vector<fs::path> list_queue_files() const {
    return {fs::directory_iterator(queue_directory), fs::directory_iterator()};
  }
  std::string read_log() const { return (std::ostringstream() << std::ifstream(directory / "log").rdbuf()).str(); }

  const fs::path directory = fs::temp_directory_path() / ("line_queue_test_" + std::to_string(getpid()));
  const fs::path queue_directory = directory / "queues";
};

TEST_F(LineQueueTest, NextStartAppendsTheLinesOnceAfterAPartialLine) {
  {
    LineQueue queue = open_queue();
    ASSERT_TRUE(queue.try_add_line("written\n"));
    queue.remove_text(8);
    ASSERT_TRUE(queue.try_add_line("wrapped\n"));
    EXPECT_FALSE(queue.try_add_line("ab\n"));
  }
  EXPECT_EQ(fs::status(list_queue_files().at(0)).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  std::ofstream(directory / "log") << "wra";
  recover_queues();
  recover_queues();
  EXPECT_EQ(read_log(), "wra\nwrapped\n");
  EXPECT_TRUE(list_queue_files().empty());
}

TEST_F(LineQueueTest, KeepsQueuesThatAreInUseOrHaveLinesOfAnotherLog) {
  LineQueue used = open_queue();
  used.try_add_line("used\n");
  open_queue("other").try_add_line("other\n");
  open_queue("empty");
  recover_queues();
  EXPECT_EQ(read_log(), "");
  EXPECT_EQ(list_queue_files().size(), 2);
}

TEST_F(LineQueueTest, KeepsTheLinesUntilTheLogIsWritable) {
  open_queue().try_add_line("line\n");
  fs::create_directory(directory / "log");
  recover_queues();
  fs::remove(directory / "log");
  recover_queues();
  EXPECT_EQ(read_log(), "line\n");
}

TEST_F(LineQueueTest, DiscardsADamagedQueue) {
  for (const bool is_truncated : {false, true}) {
    for (int offset = 1; offset < 21; ++offset) {
      open_queue().try_add_line("line\n");
      const fs::path path = list_queue_files().at(0);
      std::fstream(path).seekp(offset).put('\xff');
      if (is_truncated) fs::resize_file(path, offset);
      recover_queues();
      ASSERT_EQ(read_log(), "") << "offset=" << offset;
      ASSERT_TRUE(list_queue_files().empty()) << "offset=" << offset;
    }
  }
}

TEST_F(LineQueueTest, WorksWithoutAQueueDirectory) {
  fs::remove(queue_directory);
  LineQueue queue = open_queue();
  queue.try_add_line("line\n");
  queue.move_lines_to_log();
  EXPECT_EQ(read_log(), "line\n");
}

}  // namespace
}  // namespace zonestore
