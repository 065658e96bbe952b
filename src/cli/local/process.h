#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace zonestore {

// Starts a program in its own session, with its output appended to `log_path`, and returns its pid. A program that is
// bundled in lib/zonestore takes precedence over PATH.
Result<int> start_daemon(std::vector<std::string> arguments, const std::filesystem::path& log_path);
// Runs a program to its end and returns its output, or an error that contains the output.
Result<std::string> run_program(std::vector<std::string> arguments);

// Returns whether `pid` is a process with `argument` on its command line, which rules out a reused pid.
bool is_process_running(int pid, const std::string& argument);
// A killed process has no command line while it still holds its ports and file locks.
bool is_process_exiting(int pid);

// Repeats `attempt` while it fails with kUnavailable, and returns its last result.
Result<void> retry_while_unavailable(std::chrono::seconds timeout, const std::function<Result<void>()>& attempt);

// Replaces the file atomically. Only its owner can read it.
Result<void> write_private_file(const std::filesystem::path& path, const std::string& text);
// Returns an empty string for a file that cannot be read.
std::string read_text_file(const std::filesystem::path& path);

}  // namespace zonestore
