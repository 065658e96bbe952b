#pragma once

#include <optional>
#include <string>

#include "cluster/controller_locator.h"
#include "cluster/node_environment.h"
#include "protocol/coding_policy.h"
#include "protocol/controller_methods.h"

namespace zonestore {

// Administrative requests to the active controller. Each call retries for up to `timeout` while none answers.
// With `drive_id`, an action applies to that drive of a target instead of the whole node.
class AdminClient {
 public:
  explicit AdminClient(NodeEnvironment environment, Duration timeout = 10s)
      : environment_(environment), timeout_(timeout), locator_(environment) {}

  Task<Result<pb::ClusterStatus>> get_status();

  // Starts moving ranges or replicas away. The status shows `drained` when that is complete. It survives restarts.
  Task<Result<void>> drain_node(std::string name, std::optional<uint64_t> drive_id = {});
  Task<Result<void>> undrain_node(std::string name, std::optional<uint64_t> drive_id = {});
  // Forgets a node or drive that is drained, or that failed and whose data has been repaired.
  // Errors: kNotFound, kInvalidArgument (it is still needed; the message says what to do).
  Task<Result<void>> remove_node(std::string name, std::optional<uint64_t> drive_id = {});
  // States that a target or drive will not return, so that neither recovery nor repair waits for it.
  // Errors: kNotFound, kInvalidArgument (it is a gateway, or it is serving).
  Task<Result<void>> declare_lost(std::string name, std::optional<uint64_t> drive_id = {});
  // Lets a target use its withheld drives. Errors: kNotFound.
  Task<Result<void>> admit_drives(std::string name) {
    return administer_node(pb::ADMIN_ACTION_ADMIT, std::move(name), {});
  }
  // Returns the new cluster version once every running node uses it. It may be repeated.
  // Errors: kInvalidArgument (nothing was changed), kTimeout (the finalization continues by itself).
  Task<Result<uint32_t>> finalize_upgrade();
  // Returns once a rebuild of etcd would restore the policy. It may be repeated.
  // Errors: those of pb::SetCodingPolicyRequest (nothing was changed), kTimeout (the policy is set).
  Task<Result<void>> set_coding_policy(CodingPolicy policy);

 private:
  template <typename Request, typename Response>
  Task<Result<Response>> call_controller(RpcMethod<Request, Response> method, Request request);
  Task<Result<void>> administer_node(pb::AdminAction action, std::string name, std::optional<uint64_t> drive_id);
  Task<Result<void>> wait_for_stored_removal(std::string name, uint64_t drive_id);

  NodeEnvironment environment_;
  Duration timeout_;
  ControllerLocator locator_;
};

}  // namespace zonestore
