// Replaces the C library's epoll_wait(), to log each long event loop iteration to stderr. It measures the thread's CPU
// time between two calls, so other processes on the same core do not count. In a virtual machine, one page fault can
// take 10 ms of the host's time, so those are counted too.
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/resource.h>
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

int64_t count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): those of the C library are reserved.
extern "C" int epoll_wait(int epoll, epoll_event* events, int max_event_count, int timeout_ms) {
  static thread_local double start_seconds = 0;
  static thread_local int64_t start_fault_count = 0;
  const double seconds = read_clock(CLOCK_THREAD_CPUTIME_ID) - start_seconds;
  if (start_seconds > 0 && seconds >= kMinLoggedSeconds) {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    dprintf(STDERR_FILENO, "long iteration: thread=%s thread_id=%d monotonic_s=%.6f cpu_ms=%.2f page_faults=%ld\n",
            name.data(), gettid(), read_clock(CLOCK_MONOTONIC), seconds * 1e3, count_page_faults() - start_fault_count);
  }
  const int event_count = epoll_pwait(epoll, events, max_event_count, timeout_ms, nullptr);
  start_fault_count = count_page_faults();
  start_seconds = read_clock(CLOCK_THREAD_CPUTIME_ID);
  return event_count;
}
