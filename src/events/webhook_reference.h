#pragma once

#include <fmt/core.h>

#include <string>

#include "protocol/events.h"
#include "protocol/webhook.pb.h"

namespace zonestore {

// See kWebhookIdSeparator.
inline std::string make_webhook_reference(const pb::Webhook& webhook) {
  return fmt::format("{}{}{:08x}", webhook.name(), kWebhookIdSeparator, webhook.id());
}

}  // namespace zonestore
