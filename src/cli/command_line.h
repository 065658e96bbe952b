#pragma once

namespace zonestore {

// Runs the `zonestore` command and returns its exit status.
int run_command_line(int argument_count, char** arguments);

}  // namespace zonestore
