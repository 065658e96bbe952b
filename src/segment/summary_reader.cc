#include "segment/summary_reader.h"

namespace zonestore {

Task<Result<pb::ReadSummaryResponse>> fetch_summary(TargetMonitor& targets, pb::ReadSummaryRequest request,
                                                    Duration timeout) {
  const uint32_t target_id = request.replica().target_id();
  ZS_CO_ASSIGN(auto summary, co_await targets.call_target(target_id, kReadSummary, request, timeout));
  while (summary.message.has_next_record_number()) {
    request.set_first_record_number(summary.message.next_record_number());
    summary.message.clear_next_record_number();
    ZS_CO_ASSIGN(auto page, co_await targets.call_target(target_id, kReadSummary, request, timeout));
    std::vector<pb::RecordHeader*> records(page.message.records_size());
    if (!records.empty())
      page.message.mutable_records()->ExtractSubrange(0, page.message.records_size(), records.data());
    for (pb::RecordHeader* record : records) summary.message.mutable_records()->AddAllocated(record);
    // Keeps each flag that any page sets.
    summary.message.MergeFrom(page.message);
  }
  co_return std::move(summary.message);
}

}  // namespace zonestore
