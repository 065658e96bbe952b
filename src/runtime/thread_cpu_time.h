#pragma once

#include <ctime>

#include "runtime/runtime.h"

namespace zonestore {

inline Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
}

}  // namespace zonestore
