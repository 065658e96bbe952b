#pragma once

#include <string>

namespace zonestore {

// Makes the default logger write to standard error without ever blocking its caller. It starts a thread.
void start_node_log(const std::string& node_name, const std::string& log_level);

}  // namespace zonestore
