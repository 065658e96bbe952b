#include "runtime/name_lookup.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>

#include "runtime/task_scope.h"

namespace {

constexpr std::string_view kUnansweredName = "unanswered.test";
std::atomic<bool> has_lookup_timed_out = false;

}  // namespace

// Replaces the C library's function in this program, so that no query leaves it.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** result) {
  if (name == nullptr || name != kUnansweredName)
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, result);
  has_lookup_timed_out.wait(false);
  return EAI_AGAIN;
}

namespace zonestore {
namespace {

TEST(NameLookupTest, UnansweredNameDelaysNoOther) {
  constexpr int kLookupCount = 1000;
  EventLoop loop;
  int failure_count = 0;
  const auto look_up_names = [&]() -> Task<> {
    TaskScope scope;
    for (int count = 0; count < kLookupCount; ++count) {
      scope.spawn([&]() -> Task<> {
        if (!co_await look_up_address(loop, {.host = std::string(kUnansweredName), .port = 80})) ++failure_count;
      });
    }
    co_await loop.yield();
    const auto addresses =
        co_await run_with_timeout(loop, 20s, look_up_address(loop, {.host = "localhost", .port = 80}));
    EXPECT_TRUE(addresses.has_value());
    has_lookup_timed_out = true;
    has_lookup_timed_out.notify_all();
    co_await scope.join_tasks();
  };
  loop.run_task(look_up_names());
  EXPECT_EQ(failure_count, kLookupCount);
}

}  // namespace
}  // namespace zonestore
