#pragma once

#include <memory>

#include "gateway/bucket_catalog.h"
#include "gateway/system_records.h"
#include "quota/ledger.h"
#include "rpc/rpc.h"

namespace zonestore {

// Answers the requests of administrators about quotas and usage, each of which may be repeated. On the thread that owns
// get_ledger_key(), it also keeps the ledger, from the first request that needs it. Other threads forward to that one.
// Errors of all methods: kNoSuchBucket, kUnavailable; kNotImplemented before the upgrade is finalized.
class QuotaService {
 public:
  QuotaService(NodeEnvironment environment, ClusterView& view, BucketCatalog& catalog, SystemRecords& records)
      : environment_(environment), view_(view), catalog_(catalog), records_(records) {}

  void register_handlers(RpcDispatcher& dispatcher);

  // After a success, every range of the prefix applies the change.
  // Errors: kInvalidArgument; kAlreadyExists if the prefix overlaps that of another quota; kNoSpace.
  Task<Result<pb::SetQuotaResponse>> set_quota(pb::SetQuotaRequest request);
  Task<Result<pb::ListQuotasResponse>> list_quotas(pb::ListQuotasRequest request);
  // Errors: kNoSuchKey if the prefix has no quota.
  Task<Result<pb::GetUsageResponse>> get_usage(pb::GetUsageRequest request);

 private:
  using LedgerPointer = std::shared_ptr<QuotaLedger>;

  struct LedgerCaller;

  // Returns 0 unless the cluster map gives the ledger's key to this thread.
  uint64_t get_owned_epoch() const;
  template <typename Request, typename Response>
  Task<Result<Response>> forward_request(RpcMethod<Request, Response> method, Request request);
  Task<Result<LedgerPointer>> load_ledger();
  Task<Result<pb::ReportQuotasResponse>> answer_reports(pb::ReportQuotasRequest request);
  // Changes the system records, and then the ledger. Returns the previous limit.
  Task<Result<std::optional<uint64_t>>> change_quota(std::string index_prefix, std::optional<uint64_t> max_bytes,
                                                     std::optional<uint64_t> state_token = {});
  Task<Result<BucketCatalog::BucketList>> load_buckets(std::string name);
  // Runs for as long as this thread has a ledger.
  Task<> maintain_ledger();
  Task<Result<void>> remove_quotas_of_deleted_buckets();

  NodeEnvironment environment_;
  ClusterView& view_;
  BucketCatalog& catalog_;
  SystemRecords& records_;
  LedgerPointer ledger_;
  uint64_t ledger_epoch_ = 0;
  Semaphore load_lock_{1};
  Semaphore change_lock_{1};
  TaskScope scope_;
};

}  // namespace zonestore
