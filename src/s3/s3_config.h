#pragma once

#include <memory>
#include <string>
#include <vector>

#include "http/trusted_proxies.h"
#include "s3/access_log.h"
#include "s3/admission.h"
#include "s3/auth/credentials.h"

namespace zonestore {

struct S3Config {
  // Valid in addition to the keys added to the KeyRegistry, whose secrets the cluster secrets decrypt.
  std::vector<AccessKey> access_keys;
  std::string cluster_secret;
  std::string previous_cluster_secret;
  Duration key_refresh_interval = 1s;

  // If not empty, BUCKET.`virtual_host_domain` addresses a bucket. Path-style requests always work.
  std::string virtual_host_domain;
  // Null for no access log. The threads of a process share one.
  std::shared_ptr<AccessLog> access_log;
  TrustedProxies trusted_proxies;
  AdmissionLimits limits;
};

}  // namespace zonestore
