#pragma once

#include <optional>

#include "protocol/object.pb.h"

namespace zonestore {

// Returns nothing if the bucket never had a setting that its ranges apply.
inline std::optional<pb::BucketPolicy> make_bucket_policy(const pb::Bucket& bucket) {
  const pb::BucketSettings& settings = bucket.settings();
  if (!settings.has_keep_deleted_ms() && !settings.has_events()) return std::nullopt;
  pb::BucketPolicy policy;
  policy.set_bucket_id(bucket.bucket_id());
  policy.set_settings_version(bucket.settings_version());
  policy.set_keep_deleted_ms(settings.keep_deleted_ms());
  if (settings.has_events()) {
    *policy.mutable_events() = settings.events();
    policy.set_bucket_name(bucket.name());
    policy.set_bucket_created_ms(bucket.created_ms());
  }
  return policy;
}

}  // namespace zonestore
