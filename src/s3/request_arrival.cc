#include "s3/request_arrival.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "protocol/keys.h"
#include "s3/limits.h"
#include "s3/s3_request.h"
#include "s3/user_agent.h"

namespace zonestore {
namespace {

// A trusted proxy sets it to the unique id of its client's connection, a space, and a number that increases with each
// request on that connection.
constexpr std::string_view kConnectionHeader = "x-forwarded-connection";

std::optional<std::string_view> find_single_header(const HttpHead& head, std::string_view name) {
  return std::ranges::count(head.headers, name, &HttpHeader::name) == 1 ? head.find_header(name) : std::nullopt;
}

void add_forwarded_connection(const S3Request& request, RequestTiming::Arrival& arrival) {
  std::string_view text = find_single_header(request.http, kConnectionHeader).value_or("");
  if (text.empty()) return;
  // After an earlier proxy, many clients may share the connection.
  const std::string_view addresses = find_single_header(request.http, "x-forwarded-for").value_or(",");
  const TrustedProxies& proxies = request.context.config.trusted_proxies;
  if (addresses.contains(',') ||
      proxies.find_forwarded_address(request.http, request.exchange.get_peer_address()).empty())
    return;
  const std::string_view id = take_token(text, ' ');
  const std::optional<uint32_t> request_number = parse_integer<uint32_t>(text);
  if (!request_number) return;
  arrival.connection_id = KeyHash()(id);
  arrival.request_number = *request_number;
}

}  // namespace

Duration get_buffering_time(const S3Request& request) {
  const auto text = request.find_header("x-request-time");
  double seconds = 0;
  if (!text || !absl::SimpleAtod(std::string(*text), &seconds) || !(seconds > 0)) return {};
  return static_cast<int64_t>(1000 * std::min<double>(seconds, kMaxPresignedLifetimeSeconds)) * 1ms;
}

RequestTiming::Arrival describe_arrival(const S3Request& request) {
  Runtime& runtime = request.context.runtime;
  const HttpExchange& exchange = request.exchange;
  const bool has_body = request.http.is_chunked || request.http.content_length.value_or(0) > 0;
  RequestTiming::Arrival arrival{.signed_s = request.authentication.signed_s,
                                 .is_presigned = request.authentication.is_presigned(),
                                 .head_time = exchange.get_arrival_time(),
                                 .end_time = has_body ? runtime.get_time() : exchange.get_head_end_time(),
                                 .buffering_time = get_buffering_time(request),
                                 .close_wait = request.context.config.close_wait};
  // ffmpeg exits after the last byte of its upload.
  arrival.may_close_early = arrival.is_presigned && request.operation_name == "PutObject";
  arrival.always_closes_early = arrival.may_close_early && ignores_upload_response(request);
  // With equal waits, the writer that has just succeeded would win every contention for its key.
  if (request.find_header("if-match") || request.find_header("if-none-match") ||
      request.find_header(kIfGenerationHeader))
    arrival.close_wait += Duration(runtime.generate_random() % ((2 * arrival.close_wait.count()) + 1));
  if (exchange.is_proxied()) {
    add_forwarded_connection(request, arrival);
  } else {
    const HttpConnectionInfo connection = exchange.get_connection();
    arrival.previous_response_time = connection.previous_response_time;
    arrival.clock_lead = connection.client_clock_lead;
    arrival.connection_id = connection.id;
    arrival.request_number = connection.request_number;
  }
  return arrival;
}

}  // namespace zonestore
