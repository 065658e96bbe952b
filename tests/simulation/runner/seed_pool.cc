#include "simulation/runner/seed_pool.h"

#include <sys/resource.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <cstdio>
#include <cstdlib>

#include "base/log.h"
#include "base/probe.h"

namespace zonestore::simulation {
namespace {

// Zero-initialized counters that forked processes share.
class SharedCounters {
 public:
  explicit SharedCounters(size_t count)
      : region_(boost::interprocess::anonymous_shared_memory((count + 1) * sizeof(uint64_t))) {}

  std::atomic_ref<uint64_t> operator[](size_t index) const {
    return std::atomic_ref(static_cast<uint64_t*>(region_.get_address())[index]);
  }

 private:
  boost::interprocess::mapped_region region_;
};

double get_children_cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         (static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6);
}

}  // namespace

PoolResult run_seed_pool(size_t seed_count, size_t job_count, int cpu_limit_seconds,
                         const std::function<bool(size_t)>& run_seed) {
  const SharedCounters next_index(1);
  const SharedCounters has_passed(seed_count);
  const SharedCounters has_returned(seed_count);
  const SharedCounters probe_counts(get_probe_counts().size());

  const auto start_worker = [&] {
    static_cast<void>(std::fflush(nullptr));
    const pid_t pid = fork();
    ZS_CHECK(pid >= 0, "fork failed with errno={}", errno);
    if (pid > 0) return;
    for (uint64_t index = next_index[0]++; index < seed_count; index = next_index[0]++) {
      const itimerval limit{.it_value = {.tv_sec = cpu_limit_seconds}};
      setitimer(ITIMER_PROF, &limit, nullptr);
      has_passed[index] = run_seed(index) ? 1 : 0;
      has_returned[index] = 1;
      size_t probe_index = 0;
      for (auto& [name, count] : get_probe_counts()) probe_counts[probe_index++] += count.exchange(0);
      static_cast<void>(std::fflush(nullptr));
    }
    std::_Exit(EXIT_SUCCESS);
  };

  const double start_cpu_seconds = get_children_cpu_seconds();
  for (size_t index = 0; index < std::min(job_count, seed_count); ++index) start_worker();
  while (wait(nullptr) > 0) {
    if (next_index[0] < seed_count) start_worker();
  }

  PoolResult result{.cpu_seconds = get_children_cpu_seconds() - start_cpu_seconds};
  for (size_t index = 0; index < seed_count; ++index) {
    if (has_returned[index] == 0) result.aborted_indexes.push_back(index);
    if (has_passed[index] == 0) result.failed_indexes.push_back(index);
  }
  size_t probe_index = 0;
  for (const auto& [name, count] : get_probe_counts()) result.probe_counts[name] = probe_counts[probe_index++];
  return result;
}

}  // namespace zonestore::simulation
