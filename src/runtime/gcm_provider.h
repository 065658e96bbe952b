#pragma once

namespace zonestore {

// Adds an OpenSSL provider of AES-128-GCM that calls Intel's Multi-Buffer Crypto library. OpenSSL 3.0 lacks the vector
// AES instructions, which are over four times as fast (journal/tls-cost.md). The cipher supports only what TLS 1.2 and
// 1.3 need. Returns the property query that prefers it. Thread-safe.
const char* load_gcm_provider();

}  // namespace zonestore
