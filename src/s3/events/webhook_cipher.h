#pragma once

#include <string>

#include "gateway/webhook_registry.h"

namespace zonestore {

// Encrypts the secrets of webhooks like those of access keys. `previous_cluster_secret` may be empty.
WebhookCipher make_webhook_cipher(const std::string& cluster_secret, const std::string& previous_cluster_secret);

}  // namespace zonestore
