#pragma once

#include <optional>
#include <string>

#include "gateway/object_service.h"
#include "simulation/checks/history.h"
#include "simulation/cluster/simulated_cluster.h"

namespace zonestore::simulation {

// The network delays a request, whose client may meanwhile time out.
struct LateDelivery {
  Duration delay{};
  Duration close_delay{};    // From the request's arrival to that of its client's close, at least.
  bool hides_delay = false;  // The client's clock is ahead by the delay.
};

struct CallOptions {
  Node* gateway = nullptr;    // Null picks one at random.
  Duration timeout = 15s;     // The client then disconnects, which cancels only a read.
  Duration transfer_delay{};  // Before each piece of a body that the client sends or receives.
  bool has_bad_digest = false;
  bool retains_version = false;  // A GET calls ObjectReader::retain_version().
  uint64_t credential_hash = 0;
  std::optional<LateDelivery> late_delivery{};
  // The body of a PUT is copied from this object, which has the same bytes from `copy_source_offset` on.
  std::optional<ObjectName> copy_source{};
  uint64_t copy_source_offset = 0;
};

struct Response {
  Outcome outcome = Outcome::kUnknown;
  Observation observation;
  std::optional<Error> error;  // A GET that fails after its first response has an error and the outcome kSucceeded.

  bool is_definite() const { return outcome != Outcome::kUnknown && outcome != Outcome::kNoEffect; }
  bool has_error(ErrorCode code) const { return error && error->code == code; }
};

// The key in the history. A bucket's existence is modelled as an object with the empty key.
inline std::string make_history_key(const ObjectName& name) { return name.bucket + "/" + name.key; }

// Sends single requests to the gateways and records them in the history. It reports a violation for a response that is
// wrong in any state. Its tasks run in the cluster's client process.
class Client {
 public:
  Client(SimulatedCluster& cluster, History& history) : cluster_(cluster), history_(history) {}

  uint64_t allocate_id() { return next_id_++; }
  // Until then a late request may still create a key that nobody has touched.
  Task<> wait_for_late_calls() { co_await late_calls_.join_tasks(); }

  // PUT, APPEND, DELETE, a change of tags, or HEAD.
  Task<Response> execute_request(ObjectName name, Request request, CallOptions options = {});
  Task<Response> get_object(ObjectName name, ByteRange range = {}, CallOptions options = {});
  Task<Result<ListPage>> list_objects(ListQuery query, CallOptions options = {});

  // These take the kPut request that the upload amounts to.
  Task<Result<uint64_t>> create_multipart(ObjectName name, Request request);
  Task<Result<WriteResponse>> upload_part(ObjectName name, uint64_t multipart_id, uint32_t part_number, Buffer part);
  Task<Response> complete_multipart(ObjectName name, uint64_t multipart_id, Request request);
  Task<Result<void>> abort_multipart(ObjectName name, uint64_t multipart_id);
  Task<Result<ListPage>> list_multipart_uploads(std::string bucket);

  // kPut creates the bucket, kDelete deletes it and kRead looks it up.
  Task<Response> execute_bucket_request(std::string bucket, RequestKind kind, CallOptions options = {});
  // Expires objects with Tags::matches_expiry_rule, and aborts multipart uploads, after one day.
  Task<Result<void>> enable_expiry(std::string bucket);

  using Call = std::function<Task<Result<Response>>(GatewayThread, const ObjectName&)>;
  // Runs `call` on a gateway, and records it as `request`.
  Task<Response> record_call_lifting_hold(ObjectName name, Request request, CallOptions options, Call call);

 private:
  Task<Response> record_call(ObjectName name, Request request, CallOptions options, Call call);
  Response interpret_error(const Operation& operation, Error error);
  // Records the absence of every known key of the bucket that `is_absent` selects.
  void record_absent_keys(const std::string& bucket, History::Timestamp invocation,
                          const std::function<bool(const std::string&)>& is_absent);
  void record_listing(const ListQuery& query, History::Timestamp invocation, const ListPage& page);

  SimulatedCluster& cluster_;
  History& history_;
  uint64_t next_id_ = 1;
  TaskScope late_calls_;  // Their clients have timed out.
};

}  // namespace zonestore::simulation
