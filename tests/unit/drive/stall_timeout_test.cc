#include "drive/stall_timeout.h"

#include <gtest/gtest.h>

#include <thread>

namespace zonestore {
namespace {

using namespace std::chrono_literals;

TEST(StallTimeoutTest, WaitsBeyondTheTimeoutWhileTheFunctionMakesProgress) {
  const auto open_slowly = []() -> Result<int> {
    const auto end_time = std::chrono::steady_clock::now() + 3s;
    while (std::chrono::steady_clock::now() < end_time) std::this_thread::sleep_for(1ms);
    return 7;
  };
  EXPECT_EQ(open_with_stall_timeout(open_slowly, 2s).value_or(0), 7);
}

TEST(StallTimeoutTest, DestroysAValueThatArrivesAfterTheTimeout) {
  std::promise<void> resumption;
  auto value = std::make_shared<int>();
  const std::weak_ptr<int> observer = value;
  auto open_late = [resumed = resumption.get_future(), value = std::move(value)]() -> Result<std::shared_ptr<int>> {
    resumed.wait();
    return value;
  };
  EXPECT_TRUE(has_error(open_with_stall_timeout(std::move(open_late), 60ms), ErrorCode::kIoError));
  EXPECT_FALSE(observer.expired());
  resumption.set_value();
  for (int count = 0; count < 3000 && !observer.expired(); ++count) std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(observer.expired());
}

}  // namespace
}  // namespace zonestore
