#pragma once

#include <functional>
#include <memory>

#include "cluster/node_environment.h"
#include "controller/controller_config.h"
#include "protocol/controller.pb.h"
#include "rpc/rpc.h"

namespace zonestore {

class ActiveController;
class Election;

// One controller process. It runs from construction to destruction: it takes part in the election, creates the
// cluster if etcd is empty, and manages the cluster while it is the active controller. It installs its own
// RpcDispatcher on the transport.
class ControllerNode {
 public:
  // Adds what the process knows beyond the cluster's state.
  using StatusCallback = std::function<void(pb::ClusterStatus&)>;

  ControllerNode(NodeEnvironment environment, ControllerConfig config, StatusCallback extend_status = {});
  ~ControllerNode();

  bool is_active() const { return active_ != nullptr; }
  // For the RPC methods that the process serves in addition.
  RpcDispatcher& get_dispatcher() { return dispatcher_; }

 private:
  template <typename Request, typename Response>
  void forward_method(RpcMethod<Request, Response> method,
                      Task<Result<Response>> (ActiveController::*handler)(Request));
  Task<> run_terms();
  Task<> run_term();
  Task<> activate_controller();

  NodeEnvironment environment_;
  ControllerConfig config_;
  StatusCallback extend_status_;
  std::unique_ptr<Election> election_;
  std::shared_ptr<ActiveController> active_;  // Shared with running handlers, which may outlast the term.
  RpcDispatcher dispatcher_;
  TaskScope scope_;
};

}  // namespace zonestore
