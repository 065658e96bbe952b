#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/coordinator.h"
#include "cluster/etcd_bucket_cache.h"
#include "cluster/etcd_client.h"
#include "cluster/shared_polls.h"
#include "rpc/etcd_identity.h"
#include "runtime/task_scope.h"

namespace zonestore {

// The response to one range request.
struct EtcdPage {
  std::vector<CoordinatorEntry> entries;
  int64_t store_revision = 0;
  int64_t key_count = 0;  // Of the whole interval, regardless of the limit and of min_mod_revision.
  bool has_more = false;
};

struct EtcdPageRequest {
  std::string start;
  std::string end;
  int64_t min_store_revision = 0;  // An answer from an earlier revision is an error.
  int64_t revision = 0;            // Of the snapshot to read, or 0 for the current one.
  int64_t min_mod_revision = 0;    // Omits the entries that were written earlier.
  bool has_values = false;
  bool is_large = true;  // Otherwise a late reply starts another attempt, like that of any small call.
};

// A Coordinator on etcd.
//
// Before etcd 3.4.42, 3.5.28 and 3.6.9, a linearizable read can be stale after a member was paused (etcd issue 20418).
// Therefore every call but a poll starts with a transaction that etcd orders in its Raft log.
class EtcdCoordinator final : public Coordinator {
 public:
  // Does not connect. The id of the optional `identity` is known before any call succeeds. The threads of a process
  // may share it, and `polls`. Errors: kInvalidArgument.
  static Result<std::unique_ptr<EtcdCoordinator>> create(EventLoop& loop, EtcdClientOptions options,
                                                         std::shared_ptr<EtcdIdentity> identity = nullptr,
                                                         std::shared_ptr<SharedPolls> polls = nullptr);

  Task<Result<CoordinatorEntry>> read_key(std::string key) override;
  Task<Result<std::vector<CoordinatorEntry>>> read_keys(std::vector<std::string> keys) override;
  Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) override;
  Task<Result<std::vector<CoordinatorEntry>>> read_buckets() override { return bucket_cache_.read_buckets(); }
  Task<Result<void>> visit_key_suffixes(std::string prefix,
                                        std::function<void(std::vector<std::string>)> visit_page) override;
  Task<Result<CoordinatorEntry>> poll_key(std::string key) override { return read_unlogged_key(std::move(key)); }
  Task<Result<CoordinatorEntry>> poll_shared_key(std::string key) override;
  Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) override;

 private:
  friend class EtcdBucketCache;

  EtcdCoordinator(EventLoop& loop, std::unique_ptr<EtcdClient> client, std::shared_ptr<EtcdIdentity> identity,
                  std::shared_ptr<SharedPolls> polls)
      : loop_(loop), client_(std::move(client)), identity_(std::move(identity)), polls_(std::move(polls)) {}

  Task<Result<CoordinatorEntry>> read_unlogged_key(std::string key);
  Task<Result<EtcdPage>> read_page(std::string start, std::string end);
  // It does not delay etcd's writes.
  Task<Result<EtcdPage>> read_unlogged_page(EtcdPageRequest page_request);
  Task<Result<void>> load_identity();
  void store_identity(const std::string& member_list_body);
  Task<> refresh_identity();
  Task<Result<EtcdReply>> call_etcd(EtcdCall call);

  EventLoop& loop_;
  std::unique_ptr<EtcdClient> client_;
  std::shared_ptr<EtcdIdentity> identity_;
  std::shared_ptr<SharedPolls> polls_;
  std::string etcd_cluster_id_;  // From the last load_identity().
  EtcdBucketCache bucket_cache_{*this};
  TaskScope scope_;
};

}  // namespace zonestore
