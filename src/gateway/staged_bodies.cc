#include "gateway/staged_bodies.h"

#include "base/probe.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

// Beyond either, the owner's timeout removes the body.
constexpr size_t kMaxBackgroundAbortCount = 1024;
constexpr Duration kAbortTimeout = 5min;
constexpr Duration kRetryInterval = 1s;

bool is_definite(const Result<pb::RangeResponse>& response) {
  return response || !(response.error().is_outcome_unknown() || has_error(response, ErrorCode::kUnavailable) ||
                       has_error(response, ErrorCode::kOverloaded) || has_error(response, ErrorCode::kFenced));
}

}  // namespace

void StagedBodies::add_body(const WriteRequest& write, const WriteRequest& begin, StreamId upload) {
  pb::RangeRequest& request = abort_requests_[&write];
  request.set_key(begin.key);
  request.set_bucket_generation(UINT64_MAX);  // A refused DeleteBucket may close that of `begin`.
  *request.mutable_abort_upload()->mutable_id() = make_stream_id(upload.version, upload.stream);
  request.mutable_abort_upload()->set_kind(pb::UPLOAD_KIND_BODY);
}

Task<> StagedBodies::abort_body(const WriteRequest& write) {
  const auto entry = abort_requests_.find(&write);
  if (entry == abort_requests_.end()) co_return;
  const pb::RangeRequest request = entry->second;
  if (is_definite(co_await ranges_.send_request(request))) abort_requests_.erase(&write);
}

// A commit with an unknown outcome either precedes the abort, which then finds no body, or fails.
void StagedBodies::remove_body(const WriteRequest& write, bool has_committed) {
  if (auto entry = abort_requests_.extract(&write); entry && !has_committed) start_abort(std::move(entry.mapped()));
}

Task<> StagedBodies::abort_all_bodies(Duration timeout) {
  const TimePoint deadline = runtime_.get_time() + timeout;
  for (auto& [write, request] : std::exchange(abort_requests_, {})) start_abort(std::move(request));
  while (background_abort_count_ > 0 && runtime_.get_time() < deadline)
    co_await abort_ended_.wait_until(runtime_, deadline);
}

void StagedBodies::start_abort(pb::RangeRequest request) {
  if (background_abort_count_ == kMaxBackgroundAbortCount) return;
  ++background_abort_count_;
  scope_.spawn(repeat_abort(std::move(request)));
}

Task<> StagedBodies::repeat_abort(pb::RangeRequest request) {
  ZS_PROBE("gateway.body_aborted_in_background");
  const TimePoint deadline = runtime_.get_time() + kAbortTimeout;
  while (!is_definite(co_await ranges_.send_request(request)) && runtime_.get_time() < deadline)
    co_await runtime_.sleep_for(kRetryInterval);
  --background_abort_count_;
  abort_ended_.notify_all();
}

}  // namespace zonestore
