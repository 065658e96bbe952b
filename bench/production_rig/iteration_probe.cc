// Replaces the C library's epoll_wait(), to log each long event loop iteration to stderr. It measures the thread's CPU
// time between two calls, so other processes on the same core do not count.
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <ctime>

namespace {

constexpr double kMinLoggedSeconds = 0.002;

double read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) * 1e-9);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): those of the C library are reserved.
extern "C" int epoll_wait(int epoll, epoll_event* events, int max_event_count, int timeout_ms) {
  static thread_local double start_seconds = 0;
  const double seconds = read_clock(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
  if (start_seconds > 0 && seconds >= kMinLoggedSeconds) {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    dprintf(STDERR_FILENO, "long iteration: thread=%s thread_id=%d monotonic_s=%.6f cpu_ms=%.2f\n", name.data(),
            gettid(), read_clock(CLOCK_MONOTONIC), seconds * 1e3);
  }
  const int event_count = epoll_pwait(epoll, events, max_event_count, timeout_ms, nullptr);
  start_seconds = read_clock(CLOCK_THREAD_CPUTIME_ID);
  return event_count;
}
