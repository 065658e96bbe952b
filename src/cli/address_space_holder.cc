#include "cli/address_space_holder.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <system_error>

namespace zonestore {
namespace {

// Sanitizer runtimes treat every clone() as a fork.
constexpr bool kIsSanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

std::atomic<const std::function<void()>*> crash_handler;

struct HolderState {
  std::array<int, 2> pipe{};
  alignas(16) std::array<char, 65536> stack{};
};

// It shares its parent's thread-local storage, so it makes only raw system calls.
int wait_for_parent_exit(void* argument) {
  const auto [read_descriptor, write_descriptor] = static_cast<HolderState*>(argument)->pipe;
  syscall(SYS_close, write_descriptor);
  char byte = 0;
  // All threads share the parent's descriptors, so the pipe closes with the last one.
  if (syscall(SYS_read, read_descriptor, &byte, 1) != 0) return 1;
  if (const std::function<void()>* handler = crash_handler) (*handler)();
  return 0;
}

}  // namespace

Result<void> start_address_space_holder() {
  if (kIsSanitized) return {};
  static HolderState state;
  if (pipe2(state.pipe.data(), O_CLOEXEC) == 0 &&
      clone(wait_for_parent_exit, state.stack.data() + state.stack.size(), CLONE_VM, &state) > 0) {
    return {};
  }
  return make_error(ErrorCode::kIoError, "cannot start the address space holder: {}",
                    std::generic_category().message(errno));
}

CrashHandler::CrashHandler(std::function<void()> handler) : handler_(std::move(handler)) { crash_handler = &handler_; }

CrashHandler::~CrashHandler() { crash_handler = nullptr; }

}  // namespace zonestore
