#include "s3/handlers/conditions.h"
#include "s3/handlers/handlers.h"
#include "s3/user_agent.h"

namespace zonestore::s3_handlers {
namespace {

// The last byte position of a range whose end is unknown (RFC 8673): the largest integer that JavaScript represents.
constexpr uint64_t kOpenLastOffset = (uint64_t{1} << 53) - 1;
// Of the checks that need no request: the credentials, the client's connection and the gateway's readiness.
constexpr Duration kCheckInterval = 1s;
constexpr Duration kMaxStallDuration = 10min;
// A follower that is further behind is paced like a download.
constexpr uint64_t kMaxUnpacedBytes = uint64_t{256} << 10;

// Returns the offset of the request's Range, if it has one.
Result<std::optional<uint64_t>> parse_start_offset(const S3Request& request) {
  const std::optional<std::string_view> header = request.find_header("range");
  if (!header) return std::nullopt;
  const std::optional<ByteRange> range = parse_range(*header);
  if (range && range->suffix_length == 0 && range->end_offset > kOpenLastOffset) return range->start_offset;
  return make_error(S3Error::kInvalidArgument, "Range={} is invalid with {}: expected bytes=N-", *header,
                    kFollowHeader);
}

Result<void> check_gateway_ready(const S3Request& request) {
  if (const auto reason = request.objects.get_unready_reason())
    return make_error(ErrorCode::kUnavailable, "{}", *reason);
  return {};
}

Result<void> check_follower(const S3Request& request, const ObjectFollower& follower) {
  ZS_TRY(follower.check_version());
  ZS_TRY(request.context.keys.check_current());
  ZS_TRY(request.check_authorization());
  return check_gateway_ready(request);
}

// Waits until the client's socket accepts bytes, and reads only that many. So a stalled client holds no buffer.
// Returns nothing if a wait has timed out.
Task<Result<BufferChain>> read_next_bytes(S3Request& request, ObjectFollower& follower, uint64_t offset,
                                          TimePoint& writable_time) {
  const uint64_t unsent_bytes = follower.get_size() - offset;
  if (unsent_bytes == 0) {
    request.ticket.end_bulk_read();
    ZS_CO_TRY(co_await follower.wait_for_change(kCheckInterval));
    writable_time = request.context.runtime.get_time();
    if (follower.get_size() == offset) co_return BufferChain();
  }
  const uint64_t capacity = co_await request.exchange.wait_for_write_capacity(kCheckInterval);
  if (capacity == 0) {
    request.ticket.end_bulk_read();
    if (request.context.runtime.get_time() - writable_time < kMaxStallDuration) co_return BufferChain();
    co_return make_error(ErrorCode::kTimeout, "the client accepted no bytes for {}s", to_seconds(kMaxStallDuration));
  }
  writable_time = request.context.runtime.get_time();
  const uint64_t max_bytes = std::min(capacity, kMaxUnpacedBytes);
  if (unsent_bytes > kMaxUnpacedBytes) co_await request.ticket.admit_bulk_read(max_bytes);
  co_return co_await follower.read_bytes(offset, max_bytes);
}

Task<Result<void>> stream_appends(S3Request& request, ObjectFollower& follower, uint64_t offset) {
  ZS_CO_TRY(co_await request.write_body({}));  // Sends the head.
  TimePoint writable_time = request.context.runtime.get_time();
  while (!follower.is_closed() || offset < follower.get_size()) {
    // A follower does not count against max_active_requests, or many of them would displace appends.
    ZS_CO_ASSIGN(BufferChain bytes,
                 co_await request.ticket.wait_for_client(read_next_bytes(request, follower, offset, writable_time)));
    if (!request.context.keys.is_current()) co_await request.context.keys.wait_until_current(request.context.runtime);
    ZS_CO_TRY(check_follower(request, follower));
    if (bytes.empty() && request.exchange.is_abandoned())
      co_return make_error(ErrorCode::kConnectionLost, "the client has closed the connection");
    offset += bytes.size();
    request.context.transfers.count_read_bytes(request.name.bucket, bytes.size());
    if (!bytes.empty()) ZS_CO_TRY(co_await request.write_body(std::move(bytes)));
  }
  request.log_request();
  co_return {};
}

}  // namespace

Result<bool> is_follow_request(const S3Request& request) {
  const std::optional<std::string_view> value = request.find_header(kFollowHeader);
  if (!value) return false;
  ZS_TRY(check_feature_enabled(request.objects.get_cluster_version(), Feature::kFollowing));
  if (equals_ignoring_case(*value, "true")) return request.http.method == "GET";
  if (equals_ignoring_case(*value, "false")) return false;
  return make_error(S3Error::kInvalidArgument, "{}={} is not true or false", kFollowHeader, *value);
}

Task<Result<void>> follow_object(S3Request& request) {
  request.operation_name = "FollowObject";  // Its duration of hours must not count as the latency of GetObject.
  // A body of HTTP/1.0 ends with its connection, so an abort would look like the object's close.
  if (is_http_1_0_client(request) || request.find_parameter("partNumber"))
    co_return make_error(S3Error::kInvalidRequest, "{} needs HTTP/1.1, and excludes partNumber", kFollowHeader);
  ZS_CO_ASSIGN(std::optional<uint64_t> start_offset, parse_start_offset(request));
  ZS_CO_TRY(request.ticket.admit_follower());
  ZS_CO_TRY(check_gateway_ready(request));  // After the head, this could only close the connection.
  ZS_CO_ASSIGN(const std::unique_ptr<ObjectFollower> follower, co_await request.objects.follow_object(request.name));
  const pb::ObjectInfo& object = follower->get_object();
  const ClusterVersion cluster_version = request.objects.get_cluster_version();
  if (const auto validator = request.find_header("if-range");
      validator && !matches_if_range(*validator, request.name, object, cluster_version))
    start_offset.reset();
  ReadConditions conditions = parse_read_conditions(request);
  conditions.range_start_offset = start_offset;
  ZS_CO_ASSIGN(const bool is_modified, evaluate_read_conditions(conditions, request.name, object, cluster_version));
  ZS_CO_ASSIGN(HttpHeaders headers, make_content_headers(request, object));
  add_expiration_header(request, object, headers);
  if (!is_modified) co_return co_await request.send_response(304, std::move(headers));
  if (start_offset) {
    if (*start_offset > object.size() || (*start_offset == object.size() && object.is_final()))
      co_return make_range_error(request, object);
    headers.add_header("Content-Range", fmt::format("bytes {}-{}/*", *start_offset, kOpenLastOffset));
    request.log_range(*start_offset, /*end_offset=*/std::nullopt);
  }
  headers.add_header("X-Accel-Buffering", "no");
  request.start_response(start_offset ? 206 : 200, std::move(headers), /*content_length=*/std::nullopt);
  co_return co_await stream_appends(request, *follower, start_offset.value_or(0));
}

}  // namespace zonestore::s3_handlers
