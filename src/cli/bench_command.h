#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace zonestore {

// Adds `zonestore bench` and its subcommands. They report failure by throwing CLI::RuntimeError.
void add_bench_command(CLI::App& app);

}  // namespace zonestore
