#include "bench/client/s3_client.h"

#include <algorithm>

namespace zonestore::bench {
namespace {

constexpr Duration kBackoffStep = 5ms;
constexpr Duration kMaxBackoff = 100ms;
constexpr double kMinUploadBytesPerSecond = 10e6;

std::string get_retry_cause(const Error& error) {
  switch (error.code) {
    case ErrorCode::kUnknownOutcome:
      return fmt::format("http_{}", error.detail);
    case ErrorCode::kUnreachable:
      return "unreachable";
    case ErrorCode::kTimeout:
      return "timeout";
    default:
      return "connection_lost";
  }
}

}  // namespace

Task<Response> S3Client::execute_request(Request request) {
  const TimePoint start = loop_.get_time();
  Response response{{.method = request.method,
                     .key = std::string(request.key),
                     .content_id = request.content.id,
                     .offset = request.offset},
                    request.owner_index};
  response.start_us = response.last_progress_us = to_microseconds(start);
  if (response.is_mutation()) response.length = request.length;

  std::optional<size_t> preferred_index = request.owner_index;
  if (request.connection != nullptr) balancer_.redirect_connection(*request.connection, preferred_index);
  for (int attempt_index = 0;; ++attempt_index) {
    const bool is_pooled = attempt_index > 0 || request.connection == nullptr;
    Connection pooled = is_pooled ? balancer_.acquire_connection(preferred_index) : Connection();
    Connection& connection = is_pooled ? pooled : *request.connection;
    const auto result =
        co_await run_attempt(&request, &connection, &response, get_attempt_timeout(request, attempt_index));
    response.end_us = to_microseconds(loop_.get_time());
    response.wait_us = std::max(response.wait_us, response.end_us - response.last_progress_us);
    const size_t endpoint_index = connection.endpoint_index;
    if (!result) record_failed_attempt(result.error(), connection, response);
    // Closing after each 503 would leave all local ports in TIME_WAIT within seconds of an overload.
    if (is_pooled && (result || has_error(result, ErrorCode::kUnknownOutcome)))
      balancer_.release_connection(std::move(pooled));
    if (result) break;
    if (response.wait_us >= to_microseconds(from_seconds(options_.request_timeout_s))) break;
    preferred_index = balancer_.get_next_endpoint(endpoint_index);
    co_await loop_.sleep_for(std::min(kBackoffStep * attempt_index, kMaxBackoff));
  }
  recorder_.record_request(request.operation, response, request.scheduled_time.value_or(start), response.first_byte_us);
  co_return response;
}

Task<Result<void>> S3Client::create_bucket() {
  Error last_error;
  for (size_t index = 0; index < options_.endpoints.size(); ++index) {
    const Connection connection = balancer_.acquire_connection(index);
    for (const char* method : {"HEAD", "PUT"}) {
      const auto response = co_await run_with_timeout(
          loop_, from_seconds(options_.request_timeout_s),
          connection.http->send_request(builder_.build_bucket_request(method, connection.address)));
      if (!response) {
        last_error = response.error();
        break;
      }
      last_error.message = fmt::format("status={} body={}", response->head.status, response->body.to_string());
      if (response->head.status == 200 || last_error.message.contains("BucketAlreadyOwnedByYou")) co_return {};
    }
  }
  co_return make_error(last_error.code, "cannot create bucket={}: {}", options_.bucket, last_error.message);
}

// The timeout restarts whenever object bytes arrive.
Task<Result<void>> S3Client::run_attempt(const Request* request, Connection* connection, Response* response,
                                         Duration timeout) {
  response->last_attempt_start_us = to_microseconds(loop_.get_time());
  std::optional<Result<void>> result;
  Condition exchange_ended;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    result = co_await exchange_messages(request, connection, response);
    exchange_ended.notify_all();
  });
  while (!result) {
    const TimePoint deadline(std::max(response->last_attempt_start_us, response->last_progress_us) * 1us + timeout);
    if (loop_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "no progress within attempt_timeout={}s", to_seconds(timeout));
    }
    co_await exchange_ended.wait_until(loop_, deadline);
  }
  co_return *std::move(result);
}

Task<Result<void>> S3Client::exchange_messages(const Request* request, Connection* connection, Response* response) {
  HttpClient& http = *connection->http;
  ZS_CO_TRY(co_await http.start_request(builder_.build_request(*request, connection->address, response->length), 0));
  ZS_CO_ASSIGN(const HttpHead head, co_await http.read_response_head());
  if (options_.routing == Routing::kOwner) {
    response->owner_index = balancer_.find_endpoint(head.find_header("x-zonestore-owner").value_or(""));
  }
  co_return co_await ResponseReader(loop_, pool_, *request, *response).read_response(&head, &http);
}

// The timeout grows with each attempt, so that requests to a slow store complete.
Duration S3Client::get_attempt_timeout(const Request& request, int attempt_index) const {
  const double upload_bytes = request.method == Method::kGet ? 0 : static_cast<double>(request.length);
  return from_seconds((options_.attempt_timeout_s + upload_bytes / kMinUploadBytesPerSecond) *
                      (1 + attempt_index / 4.0));
}

void S3Client::record_failed_attempt(const Error& error, const Connection& connection, Response& response) {
  response.last_error = fmt::format("endpoint={}: {}", connection.address, error.message);
  if (error.code != ErrorCode::kUnreachable) ++response.abandoned_attempt_count;
  if (error.code != ErrorCode::kUnknownOutcome) balancer_.report_failure(connection.endpoint_index);
  recorder_.record_retry(get_retry_cause(error), loop_.get_time());
}

}  // namespace zonestore::bench
