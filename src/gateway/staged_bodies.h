#pragma once

#include <map>

#include "gateway/range_client.h"
#include "runtime/task_scope.h"

namespace zonestore {

// The bodies that one thread is staging. Each holds space and a reservation of its quota until it commits or is
// aborted. Its owner aborts it too, but only after LifecycleConfig::staged_body_timeout.
class StagedBodies {
 public:
  StagedBodies(Runtime& runtime, RangeClient& ranges) : runtime_(runtime), ranges_(ranges) {}

  // `write` identifies the body until remove_body(). `begin` has staged it as `upload`.
  void add_body(const WriteRequest& write, const WriteRequest& begin, StreamId upload);
  // Makes one attempt, and removes the body if that has a definite result.
  Task<> abort_body(const WriteRequest& write);
  // Unless the body has committed or been removed, aborts it in the background.
  void remove_body(const WriteRequest& write, bool has_committed);
  // For a shutdown. Returns once no body remains, or after `timeout`.
  Task<> abort_all_bodies(Duration timeout);

 private:
  void start_abort(pb::RangeRequest request);
  Task<> repeat_abort(pb::RangeRequest request);

  Runtime& runtime_;
  RangeClient& ranges_;
  std::map<const WriteRequest*, pb::RangeRequest> abort_requests_;
  size_t background_abort_count_ = 0;
  Condition abort_ended_;
  TaskScope scope_;
};

}  // namespace zonestore
