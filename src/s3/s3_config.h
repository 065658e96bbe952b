#pragma once

#include <memory>
#include <string>

#include "gateway/request_timing.h"
#include "http/trusted_proxies.h"
#include "s3/access_log.h"
#include "s3/admission.h"

namespace zonestore {

struct S3Config {
  // If not empty, BUCKET.`virtual_host_domain` addresses a bucket. Path-style requests always work.
  std::string virtual_host_domain;
  // Null for no access log. The threads of a process share one.
  std::shared_ptr<AccessLog> access_log;
  TrustedProxies trusted_proxies;
  Duration close_wait = kDefaultCloseWait;
  AdmissionLimits limits;
};

}  // namespace zonestore
