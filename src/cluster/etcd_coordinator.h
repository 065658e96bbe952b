#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/coordinator.h"
#include "cluster/etcd_bucket_cache.h"
#include "http/client.h"
#include "rpc/etcd_identity.h"
#include "runtime/task_scope.h"

namespace zonestore {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // http://HOST:PORT or https://HOST:PORT, one per member.
  std::shared_ptr<TlsContext> tls;     // Required for https endpoints.
  Duration attempt_timeout = 1s;       // After it, a call moves to the next member.
  Duration call_timeout = 5s;
  std::shared_ptr<EtcdIdentity> identity;  // Optional. Its id is known before any call succeeds.
};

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
};

// A Coordinator on the JSON gateway of etcd 3.4.17 or later. It uses one member until that member fails.
// Before it uses one, it asks all for their cluster id: a member that was reinstalled may form a cluster of its own.
//
// Before etcd 3.4.42, 3.5.28 and 3.6.9, a linearizable read can be stale after a member was paused (etcd issue 20418).
// Therefore every call but poll_key() starts with a transaction that etcd orders in its Raft log.
class EtcdCoordinator final : public Coordinator {
 public:
  // Does not connect. Errors: kInvalidArgument.
  static Result<std::unique_ptr<EtcdCoordinator>> create(EventLoop& loop, EtcdOptions options);

  Task<Result<CoordinatorEntry>> read_key(std::string key) override;
  Task<Result<std::vector<CoordinatorEntry>>> read_prefix(std::string prefix) override;
  Task<Result<std::vector<CoordinatorEntry>>> read_buckets() override { return bucket_cache_.read_buckets(); }
  Task<Result<void>> visit_key_suffixes(std::string prefix,
                                        std::function<void(std::vector<std::string>)> visit_page) override;
  Task<Result<CoordinatorEntry>> poll_key(std::string key) override;
  Task<Result<int64_t>> commit_transaction(CoordinatorTransaction transaction) override;

 private:
  friend class EtcdBucketCache;

  struct Member {
    HttpClientOptions client_options;
    std::vector<std::unique_ptr<HttpClient>> idle_clients;
    bool is_verified = false;  // By verify_member(), since its last failure.
  };
  struct Call {
    std::string path;
    std::string body;
    Duration attempt_timeout{};
    bool is_repeatable = true;  // It may be sent again after an attempt with an unknown outcome.
  };
  struct Reply {
    std::string body;
    bool follows_unknown_outcome = false;
  };

  static constexpr uint64_t kMaxConcurrentCalls = 64;

  EtcdCoordinator(EventLoop& loop, EtcdOptions options) : loop_(loop), options_(std::move(options)) {}

  // Revision 0 is the current one.
  Task<Result<EtcdPage>> read_page(std::string start, std::string end, int64_t revision);
  // A large page, which does not delay etcd's writes.
  Task<Result<EtcdPage>> read_unlogged_page(EtcdPageRequest page_request);
  Task<Result<void>> load_identity();
  void store_identity(const std::string& member_list_body);
  Task<> refresh_identity();
  Task<> poll_member_list();
  Task<Result<Reply>> call_any_member(Call call);
  Task<Result<void>> verify_member(size_t member_index, Duration timeout);
  Task<Result<std::string>> call_member(size_t member_index, HttpClientRequest request);

  EventLoop& loop_;
  EtcdOptions options_;
  std::vector<Member> members_;
  size_t current_member_index_ = 0;
  std::string etcd_cluster_id_;  // From the last load_identity().
  Semaphore call_slots_{kMaxConcurrentCalls};
  EtcdBucketCache bucket_cache_{*this};
  TaskScope scope_;
};

}  // namespace zonestore
