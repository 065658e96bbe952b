#include "protocol/cluster_version.h"

#include <algorithm>

namespace zonestore {

Result<void> check_feature_enabled(const ClusterVersion& version, Feature feature) {
  if (is_feature_enabled(version, feature)) return {};
  return make_error(ErrorCode::kNotImplemented,
                    "this needs cluster_version={}, and the cluster has cluster_version={}: upgrade every node, and "
                    "run `zonestore upgrade finalize`",
                    get_required_version(feature), version.number);
}

ClusterVersion decode_cluster_version(const pb::ClusterVersion& message) {
  return {.number = std::max(message.number(), 1U), .finalization_time_ms = message.finalization_time_ms()};
}

pb::ClusterVersion encode_cluster_version(const ClusterVersion& version) {
  pb::ClusterVersion message;
  message.set_number(version.number);
  message.set_finalization_time_ms(version.finalization_time_ms);
  return message;
}

pb::SoftwareVersion get_software_version() {
  pb::SoftwareVersion software;
  software.set_release(ZONESTORE_VERSION);
  software.set_min_cluster_version(kMinClusterVersion);
  software.set_max_cluster_version(kMaxClusterVersion);
  return software;
}

}  // namespace zonestore
