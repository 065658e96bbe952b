#include "target/record_fetcher.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "base/probe.h"

namespace zonestore {

Task<> RecordFetcher::fetch_records(std::span<CopyItem> items, int worker_index) {
  // The last key spreads copies over equally good peers, and keeps a batch's records of one segment on one of them.
  const uint64_t multiplier = worker_index % 2 == 0 ? context_.boot_id : -context_.boot_id;
  const auto get_rank = [&](RecordCopy source) {
    return std::pair(get_source_cost(*source.replica), source.replica->replica_id() * multiplier);
  };
  while (true) {
    // The source of this round moves to the back of CopyItem::sources.
    std::map<uint32_t, std::vector<CopyItem*>> items_by_target;
    for (CopyItem& item : items) {
      if (item.record || item.sources.empty()) continue;
      std::swap(*std::ranges::min_element(item.sources, {}, get_rank), item.sources.back());
      items_by_target[item.sources.back().replica->target_id()].push_back(&item);
    }
    if (items_by_target.empty()) co_return;
    TaskScope scope;
    for (auto& [target_id, group] : items_by_target) {
      scope.spawn(target_id == context_.target_id ? fetch_from_drives(std::move(group))
                                                  : fetch_from_peer(target_id, std::move(group)));
    }
    co_await scope.join_tasks();
    for (CopyItem& item : items) {
      if (item.record || item.sources.empty()) continue;
      ZS_PROBE("target.copy_source_failed");
      item.sources.pop_back();
    }
  }
}

Result<std::string> RecordFetcher::resolve_address(uint32_t target_id) {
  if (target_id == context_.target_id) return transport_.get_address();
  if (const TargetInfo* target = view_.find_target(target_id)) return target->address;
  view_.request_refresh();
  return make_error(ErrorCode::kUnreachable, "target_id={} is not in the cluster map", target_id);
}

int RecordFetcher::get_source_cost(const pb::Replica& source) const {
  if (source.target_id() == context_.target_id) return 0;
  return is_responsive(source.target_id()) ? 1 : 2;
}

bool RecordFetcher::is_responsive(uint32_t target_id) const {
  const TargetInfo* target = view_.find_target(target_id);
  return target != nullptr && target->is_up && !failed_target_ids_.contains(target_id);
}

Task<> RecordFetcher::fetch_from_drives(std::vector<CopyItem*> items) {
  std::vector<ZoneRecordRead> reads;
  reads.reserve(items.size());
  for (const CopyItem* item : items) {
    const pb::Replica& source = *item->sources.back().replica;
    reads.push_back(
        directory_.prepare_read(source.drive_id(), source.replica_id(), item->sources.back().record_number));
  }
  if (!co_await read_verified_records(reads, IoPriority::kBackground)) co_return;
  for (size_t index = 0; index < reads.size(); ++index) {
    if (reads[index].presence != pb::PRESENCE_PRESENT) continue;
    context_.metrics.count_copied_bytes(kind_, /*is_local=*/true, reads[index].record.payload.size());
    items[index]->record = std::move(reads[index].record);
  }
}

Task<> RecordFetcher::fetch_from_peer(uint32_t target_id, std::vector<CopyItem*> items) {
  pb::ReadExtentsRequest request;
  request.set_is_background(true);
  request.set_include_metadata(true);
  for (const CopyItem* item : items) {
    pb::ReadExtentsRequest::Extent& extent = *request.add_extents();
    extent.set_replica_id(item->sources.back().replica->replica_id());
    extent.set_drive_id(item->sources.back().replica->drive_id());
    extent.set_first_record_number(item->sources.back().record_number);
    extent.set_record_count(1);
  }
  const int record_count = request.extents_size();
  auto reply = co_await call_target(target_id, kReadExtents, std::move(request));
  if (!reply || reply->message.records_size() != record_count || reply->message.presences_size() != record_count) {
    co_return;
  }
  for (int index = 0; index < record_count; ++index) {
    if (reply->message.presences(index) != pb::PRESENCE_PRESENT) continue;
    Result<ZoneRecord> record = take_record(reply->message.records(index), reply->payload);
    if (!record) {
      co_await report_corruption(*items[index]);
      continue;
    }
    record->metadata_storage = Buffer::copy_from(record->metadata);
    record->metadata = record->metadata_storage.view();
    context_.metrics.count_copied_bytes(kind_, /*is_local=*/false, record->payload.size());
    items[index]->record = *std::move(record);
  }
}

Task<> RecordFetcher::report_corruption(const CopyItem& item) {
  const pb::Replica& source = *item.sources.back().replica;
  if (failed_target_ids_.contains(source.target_id())) co_return;
  pb::VerifyRecordRequest request;
  *request.mutable_replica() = source;
  request.set_record_number(item.sources.back().record_number);
  const auto reply = co_await call_target(source.target_id(), kVerifyRecord, std::move(request));
  if (!reply) log_debug("cannot report damage of replica_id={:016x}: {}", source.replica_id(), reply.error().message);
}

}  // namespace zonestore
