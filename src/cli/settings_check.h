#pragma once

#include <string_view>
#include <vector>

#include "cli/settings.h"
#include "protocol/replication.h"

namespace zonestore {

// Fails if a process of `role` would use an unencrypted connection beyond loopback that `allow_plaintext` does not
// list. An empty `role` is an administrative command.
Result<void> check_encryption(const Settings& settings, std::string_view role);

// Fails if the ports from `s3_thread_port` exceed 65535 or include that of `s3_listen`.
Result<void> check_thread_ports(const Settings& settings);

// By default a gateway relays, unless it listens on loopback. There it has no link to spare, and the further hop would
// cost about 12% of its peak. See journal/relayed-replication.md.
Replication choose_replication(const Settings& settings);

// Checks what a node of `role` checks at its start, as far as that changes nothing: encryption, the certificate files,
// the access key and the drive geometry. Settings that flags or the environment may add are not required.
Result<void> check_settings(const Settings& settings, std::string_view role);

// Returns the keys that `settings` lacks, and without which a node of `role` does not start.
std::vector<std::string_view> list_missing_keys(const Settings& settings, std::string_view role);

}  // namespace zonestore
