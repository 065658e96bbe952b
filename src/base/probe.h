#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <string_view>

namespace zonestore {

// The execution count of every probe in the program, including those that never ran. Keys are fixed before main().
inline std::map<std::string_view, std::atomic<uint64_t>>& get_probe_counts() {
  static std::map<std::string_view, std::atomic<uint64_t>> counts;
  return counts;
}

// Called with the name of each probe that this thread executes. The simulator uses it to inject a fault at that step.
inline thread_local std::function<void(std::string_view)> probe_observer;

template <size_t Size>
struct ProbeName {
  constexpr ProbeName(const char (&name)[Size]) {
    std::copy_n(name, Size, text);
  }  // NOLINT(google-explicit-constructor)
  char text[Size]{};
};

template <ProbeName Name>
struct Probe {
  static void record_execution() {
    count.fetch_add(1, std::memory_order_relaxed);
    if (probe_observer) probe_observer(Name.text);
  }
  static inline std::atomic<uint64_t>& count = get_probe_counts()[Name.text];
};

}  // namespace zonestore

// Marks a rare branch or a protocol step: ZS_PROBE("recovery.record_rewritten").
#define ZS_PROBE(name) ::zonestore::Probe<name>::record_execution()
