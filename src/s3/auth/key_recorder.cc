#include "s3/auth/key_recorder.h"

#include "base/log.h"

namespace zonestore {
namespace {

constexpr Duration kPollInterval = 1s;

Task<Result<pb::SynchronizeKeysResponse>> synchronize_records(KeyRegistry registry, SystemRecords& records,
                                                              int64_t unix_time_ms) {
  ZS_CO_ASSIGN(const std::set<std::string> drive_records, co_await records.list_records());
  ZS_CO_ASSIGN(const std::set<std::string> merged_records,
               co_await registry.merge_durable_records(drive_records, unix_time_ms / 1000));
  for (const std::string& record : merged_records) {
    if (!drive_records.contains(record)) ZS_CO_TRY(co_await records.add_record(record));
  }
  for (const std::string& record : drive_records) {
    if (!merged_records.contains(record)) ZS_CO_TRY(co_await records.remove_record(record));
  }
  co_return pb::SynchronizeKeysResponse();
}

}  // namespace

Task<> run_key_recorder(Runtime& runtime, RpcDispatcher& dispatcher, KeyRegistry registry, SystemRecords& records) {
  const auto synchronize = [registry, &runtime, &records](const pb::SynchronizeKeysRequest&) {
    return synchronize_records(registry, records, runtime.get_min_unix_time_ms());
  };
  dispatcher.register_handler(kSynchronizeKeys, synchronize);
  int64_t synchronized_revision = 0;
  bool has_failed = false;
  while (true) {
    co_await runtime.sleep_for(kPollInterval);
    if (!records.is_owned_locally()) continue;
    const Result<int64_t> revision = co_await registry.poll_revision();
    if (!revision || *revision == synchronized_revision) continue;
    const auto result = co_await synchronize({});
    if (result) synchronized_revision = *revision;
    if (!result && !has_failed) log_warning("cannot copy revocations to the drives: {}", result.error().message);
    has_failed = !result;
  }
}

}  // namespace zonestore
