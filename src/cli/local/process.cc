#include "cli/local/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "base/file_descriptor.h"

namespace zonestore {
namespace {

Result<int> spawn_process(std::vector<std::string> arguments, const FileDescriptor& output) {
  if (!output.is_open())
    return make_error(ErrorCode::kIoError, "cannot open the output file of {}: {}", arguments[0], describe_errno());
  const auto bundled =
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / "../lib/zonestore" / arguments[0];
  if (std::filesystem::exists(bundled)) arguments[0] = bundled;
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) return make_error(ErrorCode::kIoError, "cannot start {}: {}", arguments[0], describe_errno(error));
  return pid;
}

}  // namespace

Result<int> start_daemon(std::vector<std::string> arguments, const std::filesystem::path& log_path) {
  const std::string last_argument = arguments.back();
  ZS_ASSIGN(const int pid, spawn_process(std::move(arguments),
                                         FileDescriptor(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600))));
  // posix_spawn() returns before the kernel has set the new command line. The caller notices a process that has exited.
  std::ignore = retry_while_unavailable(std::chrono::seconds(2), [&]() -> Result<void> {
    if (is_process_running(pid, last_argument)) return {};
    return make_error(ErrorCode::kUnavailable, "pid={} has no command line", pid);
  });
  return pid;
}

Result<std::string> run_program(std::vector<std::string> arguments) {
  const std::string program = arguments[0];
  const FileDescriptor output_file(memfd_create("output", 0));
  ZS_ASSIGN(const int pid, spawn_process(std::move(arguments), output_file));
  int status = 0;
  waitpid(pid, &status, 0);
  std::string output = read_text_file(fmt::format("/proc/self/fd/{}", output_file.get()));
  if (status != 0) return make_error(ErrorCode::kUnavailable, "{} failed: {}", program, output);
  return output;
}

bool is_process_running(int pid, const std::string& argument) {
  return read_text_file(fmt::format("/proc/{}/cmdline", pid)).contains('\0' + argument + '\0');
}

bool is_process_exiting(int pid) {
  const std::string status = read_text_file(fmt::format("/proc/{}/status", pid));
  const bool has_exited = status.empty() || (status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
  return !has_exited && read_text_file(fmt::format("/proc/{}/cmdline", pid)).empty();
}

Result<void> write_private_file(const std::filesystem::path& path, const std::string& text) {
  const std::filesystem::path temporary = path.string() + ".new";
  const FileDescriptor file(open(temporary.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_DSYNC, 0600));
  if (!file.is_open() || write(file.get(), text.data(), text.size()) != std::ssize(text)) {
    return make_error(ErrorCode::kIoError, "cannot write {}: {}", temporary.string(), describe_errno());
  }
  std::filesystem::rename(temporary, path);
  return {};
}

Result<void> retry_while_unavailable(std::chrono::seconds timeout, const std::function<Result<void>()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    Result<void> result = attempt();
    if (!has_error(result, ErrorCode::kUnavailable) || std::chrono::steady_clock::now() >= deadline) return result;
    std::this_thread::sleep_for(std::chrono::milliseconds(25));
  }
}

std::string read_text_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

}  // namespace zonestore
