#include "bench/client/verifying_client.h"

#include <algorithm>

namespace zonestore::bench {

// What had been acknowledged when a read started.
struct VerifyingClient::Expectation {
  explicit Expectation(const TrackedObject* tracked)
      : object(tracked),
        min_size(tracked->acknowledged_size),
        is_deleted(tracked->delete_state == DeleteState::kAcknowledged) {}

  const TrackedObject* object;
  uint64_t min_size;
  bool is_deleted;
};

Task<bool> VerifyingClient::append_chunk(TrackedObject* trip, Request request, bool send_duplicate) {
  request.method = Method::kAppend;
  request.offset = trip->acknowledged_size;
  request.length = trip->content.block_bytes;
  TaskScope duplicate;
  if (send_duplicate) {
    duplicate.spawn([&]() -> Task<> {
      Request copy = request;
      copy.operation = kDuplicateAppend;
      copy.connection = nullptr;
      co_await send_request(trip, copy);
    });
  }
  request.operation = "append";
  co_await send_request(trip, request);
  if (send_duplicate) co_await duplicate.join_tasks();
  co_return trip->acknowledged_size > request.offset;
}

Task<> VerifyingClient::put_object(TrackedObject* object, Request request) {
  request.operation = "put";
  request.method = Method::kPut;
  request.length = std::max(request.length, object->content.block_bytes);
  co_await send_request(object, request);
}

Task<> VerifyingClient::delete_object(TrackedObject* object, Request request) {
  request.operation = object->is_trip ? "trip_delete" : "delete";
  request.method = Method::kDelete;
  object->delete_state = DeleteState::kSent;
  object->is_indeterminate |= object->has_abandoned_attempt;
  if ((co_await send_request(object, request)).is_success()) object->delete_state = DeleteState::kAcknowledged;
}

Task<> VerifyingClient::read_object(TrackedObject* object, Request request) {
  if (request.method == Method::kHead) request.operation = "head";
  if (request.operation.empty()) request.operation = object->is_trip ? "trip_read" : "get";
  const Expectation expectation(object);
  const Response response = co_await send_request(object, request);
  if (response.is_not_found()) check_observation(expectation, std::nullopt, response);
  if (response.is_success() && !response.is_corrupt) check_observation(expectation, response.object_size, response);
}

Task<> VerifyingClient::list_objects(std::span<const TrackedObject* const> objects, Request request) {
  request.operation = "list";
  request.method = Method::kList;
  request.key = objects.front()->get_prefix();
  const std::vector<Expectation> expectations(objects.begin(), objects.end());
  const Response response = co_await client_.execute_request(request);
  if (!response.is_success()) co_return;
  for (const Expectation& expectation : expectations) {
    const auto entry = std::ranges::lower_bound(response.listing, expectation.object->key, {}, &ListedObject::key);
    if (entry == response.listing.end() && response.is_truncated) continue;
    const bool is_listed = entry != response.listing.end() && entry->key == expectation.object->key;
    check_observation(expectation, is_listed ? std::optional(entry->size) : std::nullopt, response);
  }
}

Task<Response> VerifyingClient::send_request(TrackedObject* object, Request request) {
  const bool is_write = request.method == Method::kAppend || request.method == Method::kPut;
  request.key = object->key;
  request.owner_index = object->owner_index;
  if (is_write || (request.method == Method::kGet && object->is_trip)) request.content = object->content;
  if (is_write) object->sent_size = request.offset + request.length;

  Response response = co_await client_.execute_request(request);
  object->owner_index = response.owner_index;
  object->has_abandoned_attempt |=
      response.is_mutation() && (response.abandoned_attempt_count > 0 || !response.is_success());
  if (is_write && response.is_success()) object->acknowledged_size = request.offset + request.length;
  co_return response;
}

void VerifyingClient::check_observation(const Expectation& expectation, std::optional<uint64_t> size,
                                        const Response& response) {
  const TrackedObject& object = *expectation.object;
  if (object.is_indeterminate) return;
  const char* failed_check = nullptr;
  if (!size) {
    if (expectation.min_size > 0 && object.delete_state == DeleteState::kNotSent) failed_check = "lost_object";
  } else if (expectation.is_deleted) {
    failed_check = "read_after_delete";
  } else if (*size < expectation.min_size || *size > object.sent_size ||
             (response.content_id != 0 && response.content_id != object.content.id)) {
    failed_check = "stale_read";
  }
  if (failed_check == nullptr) return;
  recorder_.record_violation({.check = failed_check,
                              .message = fmt::format("key={} acknowledged_size={} sent_size={} event={}", object.key,
                                                     expectation.min_size, object.sent_size, format_event(response))});
}

}  // namespace zonestore::bench
