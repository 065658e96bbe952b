#pragma once

#include <string>

#include "cluster/node_environment.h"

namespace zonestore {

struct WebhookOptions {
  std::string name;
  std::string url;
  std::string ca_file;
  std::string secret_file;  // Without it, the secret is generated, or kept from the replaced webhook.
  bool replaces_webhook = false;
  bool uses_system_ca = false;  // Even if the replaced webhook has other authorities.
};

Task<Result<void>> add_webhook(NodeEnvironment environment, WebhookOptions options, bool as_json);
Task<Result<void>> print_webhooks(NodeEnvironment environment, bool as_json);
Task<Result<void>> remove_webhook(NodeEnvironment environment, std::string name);

}  // namespace zonestore
