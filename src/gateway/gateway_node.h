#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cluster/node_environment.h"
#include "gateway/chunk_cache.h"
#include "gateway/object_service.h"
#include "gateway/system_records.h"
#include "maintenance/maintenance_config.h"
#include "range/range_config.h"
#include "segment/placement.h"

namespace zonestore {

class KeptObjectService;
class QuotaService;
class ThreadGroup;
class WebhookRegistry;

struct GatewayConfig {
  std::string name;
  std::string endpoint;            // The HOST:PORT at which clients reach this gateway.
  uint32_t first_thread_port = 0;  // See pb::NodeRecord.
  std::string host_id;   // Equal for gateways that share a kernel, and thus its clocks. Empty if it is unknown.
  uint64_t boot_id = 0;  // Random, not 0, new for each run of the process, and shared by its threads.
  uint32_t thread_index = 0;
  std::shared_ptr<ThreadGroup> group;  // Of the process.

  uint64_t read_ahead_bytes = uint64_t{256} << 20;  // For all of the thread's readers.
  uint64_t chunk_cache_bytes = kDefaultChunkCacheBytes;
  uint64_t index_memory_bytes = 0;  // The thread's share of the gateway's limit. 0 is unlimited.
  bool batches_writes = true;       // If false, the BatchPacer never starts.
  Duration bucket_refresh_interval = 2s;
  // Without it, the thread never reports spare capacity.
  std::function<Duration()> read_thread_cpu_time;
  RangeConfig range;
  MaintenanceConfig maintenance;
};

// One thread of a gateway process. Construction starts it, and destruction stops it at once, like a crash.
class GatewayNode {
 public:
  GatewayNode(NodeEnvironment environment, GatewayConfig config);
  ~GatewayNode();

  // The tasks and readers that it returns must be destroyed before this node.
  ObjectService& get_object_service();
  SystemRecords& get_system_records();
  KeptObjectService& get_kept_objects();
  WebhookRegistry& get_webhooks();
  QuotaService& get_quotas();
  // For the RPC methods that the process serves in addition.
  RpcDispatcher& get_dispatcher();
  // See Incarnation::StallCallback.
  void set_stall_callback(std::function<void(TimePoint)> on_stall);
  // Resumes once it has joined the cluster, or with the error that prevents it from ever doing so.
  Task<Result<void>> wait_until_ready();
  // Hands the thread's ranges to other gateways. It keeps serving requests meanwhile and afterwards.
  Task<Result<void>> leave_cluster();
  // Releases the reservations of the uploads that a shutdown interrupts.
  Task<> abort_staged_bodies(Duration timeout);

 private:
  struct Components;
  std::unique_ptr<Components> parts_;
};

}  // namespace zonestore
