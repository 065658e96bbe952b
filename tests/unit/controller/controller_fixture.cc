#include "unit/controller/controller_fixture.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "cluster/coordinator_keys.h"
#include "cluster/node_id.h"
#include "controller/cluster_creation.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

class CountingTransport : public RpcTransport {
 public:
  CountingTransport(RpcTransport& inner, uint64_t& rpc_count, uint64_t& rpc_bytes, Runtime& runtime,
                    const Duration& send_delay)
      : inner_(inner), rpc_count_(rpc_count), rpc_bytes_(rpc_bytes), runtime_(runtime), send_delay_(send_delay) {}

  const std::string& get_address() const override { return inner_.get_address(); }
  void set_dispatcher(RpcDispatcher* dispatcher) override { inner_.set_dispatcher(dispatcher); }
  void start_call(RpcCall& call, const std::string& address, const CallOptions& options,
                  RpcMessage&& request) override {
    const uint64_t call_id = calls_.add_call(call, {}, {.timeout = send_delay_ + options.timeout});
    scope_.start_task(forward_call(call_id, address, options, std::move(request)));
  }

 private:
  Task<> forward_call(uint64_t call_id, std::string address, CallOptions options, RpcMessage request) {
    if (send_delay_ > 0s) co_await runtime_.sleep_for(send_delay_);
    if (calls_.find_call(call_id) == nullptr) co_return;
    const auto get_name = [](std::string_view text) { return text.substr(0, text.find(':')); };
    const size_t weight = get_name(address) == get_name(get_address()) ? 0 : 1;  // Only the network's traffic counts.
    rpc_count_ += weight;
    rpc_bytes_ += weight * request.header.size();
    Result<RpcMessage> reply = co_await inner_.send_request(std::move(address), options, std::move(request));
    if (reply) rpc_bytes_ += weight * reply->header.size();
    calls_.send_reply(call_id, std::move(reply));
  }

  RpcTransport& inner_;
  uint64_t& rpc_count_;
  uint64_t& rpc_bytes_;
  Runtime& runtime_;
  const Duration& send_delay_;
  CallTable calls_{runtime_};
  TaskScope scope_;
};

}  // namespace

ControllerFixture::ControllerFixture() {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

void ControllerFixture::start_cluster(Shape shape) {
  shape_ = shape;
  const uint64_t cluster_id = runtime_.generate_random() | 1;
  ASSERT_TRUE(runtime_.run_task(coordinator_.commit_transaction(
      make_cluster_creation(cluster_id, runtime_.generate_random(), {.number = shape.cluster_version}))));
  for (int index = 0; index < shape.controller_count; ++index) start_controller(fmt::format("controller-{}", index));
  for (int index = 0; index < shape.target_count; ++index) start_target(fmt::format("target-{}", index));
  for (int index = 0; index < shape.gateway_count; ++index) start_gateway(fmt::format("gateway-{}", index));
  runtime_.run_for(2s);
  if (shape.range_count > 0) create_roots();
  ASSERT_TRUE(wait_until([&] { return get_status().health() == "ok"; }, 5s));
}

// Replaces the first root as another controller would, which the active one notices when its range disappears.
void ControllerFixture::create_roots() {
  CoordinatorState& state = coordinator_.get_state();
  state.entries.erase(make_root_key(read_roots().at(0).range_id()));
  ++state.revision;
  for (int index = 0; index < shape_.range_count; ++index) {
    pb::RangeRoot root;
    root.set_range_id(runtime_.generate_random());
    *root.mutable_interval() =
        make_interval(index == 0 ? "" : make_key(index), index + 1 == shape_.range_count ? "" : make_key(index + 1));
    const std::string key = make_root_key(root.range_id());
    state.entries[key] = {key, root.SerializeAsString(), state.revision};
  }
  for (const auto& [address, gateway] : gateways_) gateway->ranges.clear();
  runtime_.run_for(2s);
}

NodeEnvironment ControllerFixture::make_environment(const std::string& address) {
  network_.set_fault(address, Fault::kNone);
  std::unique_ptr<RpcTransport>& transport = transports_[address];
  if (!transport)
    transport = std::make_unique<CountingTransport>(network_.get_transport(address), rpc_count_, rpc_bytes_, runtime_,
                                                    send_delays_[address]);
  return {runtime_, *transport, coordinator_};
}

void ControllerFixture::start_controller(const std::string& name) {
  config_.name = name;
  controllers_[name] = std::make_unique<ControllerNode>(make_environment(name), config_);
}

void ControllerFixture::start_gateway(const std::string& name) {
  MembershipConfig config{.name = name,
                          .boot_id = runtime_.generate_random(),
                          .endpoint = name + ":80",
                          .thread_memory_limit_bytes = shape_.thread_memory_limit_bytes,
                          .group = std::make_shared<ThreadGroup>(shape_.thread_count)};
  for (; std::cmp_less(config.thread_index, shape_.thread_count); ++config.thread_index) {
    const std::string address = fmt::format("{}:{}", name, config.thread_index);
    gateways_[address] = std::make_unique<FakeGateway>(make_environment(address), config, workload_);
  }
}

FakeTarget& ControllerFixture::start_target(const std::string& name, const std::string& failure_domain) {
  const MembershipConfig config{.name = name,
                                .role = pb::NODE_ROLE_TARGET,
                                .boot_id = runtime_.generate_random(),
                                .failure_domain = failure_domain.empty() ? name : failure_domain};
  FakeTarget& target = *(targets_[name] = std::make_unique<FakeTarget>(make_environment(name), config));
  for (int index = 0; index < shape_.drive_count; ++index) {
    pb::DriveReport& drive = *target.report.add_drives();
    drive.set_drive_id(make_replica(name, index).drive_id());
    drive.set_total_zone_count(shape_.zones_per_drive);
    drive.set_free_zone_count(shape_.zones_per_drive);
    drive.set_zone_capacity_bytes(1 << 20);
    drive.set_max_active_zones(14);
  }
  return target;
}

void ControllerFixture::kill_node(const std::string& name) {
  const auto is_killed = [&](const auto& entry) {
    if (entry.first != name && !entry.first.starts_with(name + ":")) return false;
    network_.set_fault(entry.first, Fault::kRefuse);
    return true;
  };
  ASSERT_GT(
      std::erase_if(controllers_, is_killed) + std::erase_if(targets_, is_killed) + std::erase_if(gateways_, is_killed),
      0);
}

void ControllerFixture::partition_nodes(const std::string& first_prefix, const std::string& second_prefix) {
  network_.select_fault = [=](const std::string& source, const std::string& destination, uint16_t) {
    const bool is_dropped = (source.starts_with(first_prefix) && destination.starts_with(second_prefix)) ||
                            (source.starts_with(second_prefix) && destination.starts_with(first_prefix));
    return is_dropped ? Fault::kDropRequest : Fault::kNone;
  };
}

bool ControllerFixture::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = runtime_.get_time() + timeout;
  for (; runtime_.get_time() <= deadline; runtime_.run_for(10ms)) {
    if (is_done()) return true;
  }
  return false;
}

pb::ClusterStatus ControllerFixture::get_status() {
  const auto status = runtime_.run_task(admin_.get_status());
  EXPECT_TRUE(status) << status.error().message;
  return status.value_or(pb::ClusterStatus());
}

std::vector<std::string> ControllerFixture::get_problem_codes() {
  const pb::ClusterStatus status = get_status();
  std::vector<std::string> codes;
  for (const auto& problem : status.problems()) codes.push_back(problem.code());
  return codes;
}

std::string ControllerFixture::get_node_state(const std::string& name) {
  const pb::ClusterStatus status = get_status();
  for (const auto& node : status.nodes()) {
    if (node.name() == name) return node.state();
  }
  return "absent";
}

std::string ControllerFixture::get_active_controller() const {
  for (const auto& [name, controller] : controllers_) {
    if (controller->is_active()) return name;
  }
  return "";
}

std::vector<pb::RangeRoot> ControllerFixture::read_roots() {
  std::vector<pb::RangeRoot> roots;
  for (const auto& [key, entry] : coordinator_.get_state().entries) {
    if (key.starts_with(kRootKeyPrefix)) ZS_CHECK(roots.emplace_back().ParseFromString(entry.value));
  }
  std::ranges::sort(roots, {}, [](const pb::RangeRoot& root) { return root.interval().start(); });
  std::string expected_start;
  for (const pb::RangeRoot& root : roots) {
    EXPECT_EQ(root.interval().start(), expected_start);
    EXPECT_TRUE(contains_key(root.interval(), expected_start));
    expected_start = root.interval().end();
  }
  EXPECT_EQ(expected_start, "");
  return roots;
}

std::map<uint64_t, uint64_t> ControllerFixture::read_epochs() {
  std::map<uint64_t, uint64_t> epochs;
  for (const pb::RangeRoot& root : read_roots()) epochs[root.range_id()] = root.epoch();
  return epochs;
}

int ControllerFixture::count_ranges(const std::string& gateway_name) {
  return static_cast<int>(std::ranges::count(read_roots(), compute_node_id(gateway_name),
                                             [](const pb::RangeRoot& root) { return root.owner().node_id(); }));
}

bool ControllerFixture::has_route_to(const std::string& gateway_name) {
  for (int index = 0; index < shape_.range_count; ++index) {
    if (get_view().find_route(make_key(index))->owner_name == gateway_name) return true;
  }
  return false;
}

pb::Replica ControllerFixture::make_replica(const std::string& target_name, uint64_t drive_index) {
  pb::Replica replica;
  replica.set_target_id(compute_node_id(target_name));
  replica.set_drive_id((uint64_t{replica.target_id()} << 32) + drive_index);
  return replica;
}

}  // namespace zonestore
