#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "rpc/rpc.h"

namespace zonestore {

// Connects RpcTransports in memory, for unit tests on a ManualRuntime. Declare it before the objects that use it.
class MemoryNetwork {
 public:
  enum class Fault : uint8_t {
    kNone,
    kRefuse,       // The call fails at once with kUnreachable.
    kDropRequest,  // The call times out and the handler does not run.
    kDropReply,    // The handler runs and the call times out.
  };

  explicit MemoryNetwork(Runtime& runtime, Duration latency = 100us) : runtime_(runtime), latency_(latency) {}

  // Returns the transport at `address`, which the first call creates.
  RpcTransport& get_transport(const std::string& address) { return get_node(address); }

  // These apply to later calls to `address`.
  void set_fault(const std::string& address, Fault fault) { get_node(address).fault = fault; }
  void set_extra_delay(const std::string& address, Duration delay) { get_node(address).extra_delay = delay; }

  // If set, selects the fault of each call to a destination that has none.
  std::function<Fault(const std::string& source, const std::string& destination, uint16_t method_id)> select_fault;
  // If set, selects the links that drop each request with a payload, as an MTU black hole does.
  std::function<bool(const std::string& source, const std::string& destination)> drops_large_requests;

 private:
  struct Node : RpcTransport {
    Node(MemoryNetwork& owner, std::string own_address) : network(owner), address(std::move(own_address)) {}
    const std::string& get_address() const override { return address; }
    void set_dispatcher(RpcDispatcher* new_dispatcher) override { dispatcher = new_dispatcher; }
    void start_call(RpcCall& call, const std::string& destination, const CallOptions& options,
                    RpcMessage&& request) override {
      network.start_call(call, address, destination, options, std::move(request));
    }

    MemoryNetwork& network;
    std::string address;
    RpcDispatcher* dispatcher = nullptr;
    Fault fault = Fault::kNone;
    Duration extra_delay{};
  };

  Node& get_node(const std::string& address) { return nodes_.try_emplace(address, *this, address).first->second; }

  void start_call(RpcCall& call, const std::string& source, const std::string& destination, const CallOptions& options,
                  RpcMessage request) {
    constexpr uint64_t kUnusedCallId = 0;
    const auto node = nodes_.find(destination);
    Fault fault = node == nodes_.end() ? Fault::kRefuse : node->second.fault;
    if (fault == Fault::kNone && select_fault) fault = select_fault(source, destination, options.method_id);
    if (fault == Fault::kNone && !request.payload.empty() && drops_large_requests &&
        drops_large_requests(source, destination))
      fault = Fault::kDropRequest;
    const uint64_t call_id = calls_->add_call(call, node == nodes_.end() ? std::string_view() : node->first, options);
    if (fault == Fault::kRefuse) {
      scope_.start_task(refuse_call(call_id, destination));
    } else if (fault != Fault::kDropRequest) {
      scope_.spawn(deliver_request(&node->second, options.method_id, std::move(request),
                                   {calls_, fault == Fault::kDropReply ? kUnusedCallId : call_id}));
    }
  }

  Task<> refuse_call(uint64_t call_id, std::string destination) {
    co_await runtime_.sleep_for(latency_);
    calls_->send_reply(call_id, make_error(ErrorCode::kUnreachable, "address={} refused the connection", destination));
  }

  Task<> deliver_request(Node* node, uint16_t method_id, RpcMessage request, RpcResponder responder) {
    co_await runtime_.sleep_for(latency_ + node->extra_delay);
    if (node->dispatcher == nullptr) {
      responder.send_reply(make_error(ErrorCode::kUnavailable, "address={} has no dispatcher", node->address));
    } else {
      node->dispatcher->dispatch_request(method_id, std::move(request), std::move(responder));
    }
  }

  Runtime& runtime_;
  Duration latency_;
  std::map<std::string, Node> nodes_;
  const std::shared_ptr<CallTable> calls_ = std::make_shared<CallTable>(runtime_);
  TaskScope scope_;
};

}  // namespace zonestore
