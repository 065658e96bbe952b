#include "drive/stall_timeout.h"

#include <pthread.h>

#include <ctime>
#include <thread>

namespace zonestore {
namespace {

// Returns 0 after the thread has exited.
std::chrono::nanoseconds read_cpu_time(std::thread& thread) {
  clockid_t clock_id{};
  timespec time{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock_id) == 0) clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

// CPU time shows progress even inside one long system call, such as the allocation of a large file. The timeout is
// counted in ticks, so that a pause of the process fails no drive.
Result<void> run_with_stall_timeout(std::move_only_function<void()> function, std::chrono::milliseconds timeout) {
  constexpr int kTickCount = 30;
  std::packaged_task<void()> task(std::move(function));
  const std::future<void> completion = task.get_future();
  std::thread thread(std::move(task));
  for (int idle_tick_count = 0; idle_tick_count < kTickCount;) {
    const std::chrono::nanoseconds cpu_time = read_cpu_time(thread);
    if (completion.wait_for(timeout / kTickCount) == std::future_status::ready) {
      thread.join();
      return {};
    }
    idle_tick_count = read_cpu_time(thread) == cpu_time ? idle_tick_count + 1 : 0;
  }
  thread.detach();
  return make_error(ErrorCode::kIoError, "a system call made no progress within timeout={}ms", timeout.count());
}

}  // namespace zonestore
