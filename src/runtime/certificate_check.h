#pragma once

#include "runtime/tls.h"

namespace zonestore {

// Fails if peers would refuse the certificate that `context` presents: it is outside its validity period, lacks
// `advertised_host` or, with a `ca_file`, does not verify against that for both servers and clients. Errors:
// kInvalidArgument.
Result<void> check_presented_certificate(ssl_ctx_st* context, const TlsOptions& options);

}  // namespace zonestore
