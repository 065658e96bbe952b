#pragma once

#include <array>
#include <cstdint>

namespace zonestore {

// The cause of a write. It only selects the name of an event.
enum class WriteSource : uint8_t { kClientBody, kForm, kCopy, kIdleTimeout };

// What the gateway that holds a client knows about when that client sent a mutation. See range/late_request_rule.h.
// Durations end when the gateway sends the request to the owner. The struct is sent as it is in memory.
struct RequestOrigin {
  static constexpr uint32_t kUnknownAge = UINT32_MAX;

  uint64_t credential_hash = 0;  // See WriteQueue.
  uint64_t connection_id = 0;    // Of the client's own connection, or 0.
  uint32_t request_number = 0;   // It increases on that connection.
  uint32_t signed_s = 0;         // By the client's clock. 0 if the signature says nothing about the request's age.
  uint32_t head_age_ms = 0;
  uint32_t end_age_ms = 0;  // Of the last byte.
  // Of the previous response on a direct connection. The client has sent the request after it.
  uint32_t response_age_ms = kUnknownAge;
  uint32_t bucket_created_s = 0;  // 0 unless a deleted bucket had the same name.
  bool is_presigned = false;
  bool is_prompt = false;        // It followed that response so soon that its client cannot have timed out.
  bool appears_delayed = false;  // Its signature is not current, or its head or body was slow.
  // The owner may refuse a write that has queued for get_queue_delay_limit(). Otherwise the gateway holds it, because
  // it has few requests, the write has waited for a failover, or its body is partly staged.
  bool may_be_shed = false;
  WriteSource write_source = WriteSource::kClientBody;
  bool has_url_age = false;  // `response_age_ms` is that of the signing time of its presigned URL instead.
  std::array<char, 2> reserved{};
};

}  // namespace zonestore
