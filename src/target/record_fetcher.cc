#include "target/record_fetcher.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

// Sets `batch.records` from the fetched items.
Result<void> collect_records(CopyBatch& batch) {
  batch.records.clear();
  for (const CopyItem& item : batch.items) {
    if (item.record || item.if_missing == MissingRecordAction::kWriteEmpty) {
      batch.records.emplace_back(item.record.value_or(ZoneRecord())).fields.record_number =
          item.destination_record_number;
    } else if (item.if_missing == MissingRecordAction::kFail) {
      return make_record_missing_error(
          ErrorCode::kUnavailable,
          fmt::format("no source supplies destination record_number={}", item.destination_record_number));
    }
  }
  return {};
}

}  // namespace

BufferChain CopyBatch::share_payloads() const {
  const auto owner = std::make_shared<std::vector<Buffer>>(buffers);
  for (const auto& reply : replies) owner->insert(owner->end(), reply.payload.begin(), reply.payload.end());
  BufferChain payloads;
  for (const ZoneRecord& record : records) {
    for (const std::string_view part : record.payload_parts)
      payloads.append(Buffer({owner, const_cast<char*>(part.data())}, part.size()));
  }
  return payloads;
}

ReadyOrTask<Result<void>> RecordFetcher::fetch_records(CopyBatch& batch) {
  do {
    ItemsByTarget remote_items;
    for (CopyItem& item : batch.items) {
      if (!item.needs_fetch()) continue;
      select_source(item, batch.worker_index);
      const auto& [replica, record_number] = item.sources.back();
      if (is_local(item.sources.back())) {
        batch.reads.push_back(directory_.prepare_read(replica.drive_id, replica.replica_id, record_number));
      } else {
        remote_items[replica.target_id].push_back(&item);
      }
    }
    ReadyOrTask<Result<void>> local_reads = read_records(batch.reads, IoPriority::kBackground);
    if (!local_reads.is_ready() || !remote_items.empty())
      return await_attempt(batch, std::move(local_reads), std::move(remote_items));
  } while (end_attempt(batch));
  return collect_records(batch);
}

// Moves the source of the next attempt to the back of `item.sources`.
void RecordFetcher::select_source(CopyItem& item, int worker_index) const {
  auto source = std::ranges::find_if(item.sources, std::bind_front(&RecordFetcher::is_local, this));
  if (source == item.sources.end()) {
    // The last key spreads copies over equally good peers, and keeps a batch's records of one segment on one of them.
    const uint64_t multiplier = worker_index % 2 == 0 ? context_.boot_id : -context_.boot_id;
    source = std::ranges::min_element(item.sources, {}, [&](const CopySource& peer) {
      return std::pair(!peers_.is_responsive(peer.replica.target_id), peer.replica.replica_id * multiplier);
    });
  }
  std::swap(*source, item.sources.back());
}

Task<Result<void>> RecordFetcher::await_attempt(CopyBatch& batch, ReadyOrTask<Result<void>> local_reads,
                                                ItemsByTarget remote_items) {
  TaskScope scope;
  for (auto& [target_id, items] : remote_items) scope.spawn(fetch_from_peer(batch, target_id, std::move(items)));
  std::ignore = co_await local_reads;  // After an error no record is present.
  if (!scope.empty()) co_await scope.join_tasks();
  if (!end_attempt(batch)) co_return collect_records(batch);
  co_return co_await fetch_records(batch);
}

// Takes the results of the local reads, and removes the sources that have failed. Returns whether to try others.
bool RecordFetcher::end_attempt(CopyBatch& batch) const {
  auto next_read = batch.reads.begin();
  size_t local_bytes = 0;
  for (CopyItem& item : batch.items) {
    if (!item.needs_fetch()) continue;
    ZoneRecordRead* read = is_local(item.sources.back()) ? &*next_read++ : nullptr;
    if (read != nullptr && read->presence == Presence::kPresent) {
      item.record = read->get_record();
      local_bytes += read->fields.payload_length;
      batch.buffers.push_back(std::move(read->bytes));
    } else {
      ZS_PROBE("target.copy_source_failed");
      item.sources.pop_back();
    }
  }
  batch.reads.clear();
  context_.metrics.count_copied_bytes(kind_, /*is_local=*/true, local_bytes);
  return std::ranges::any_of(batch.items, &CopyItem::needs_fetch);
}

Task<> RecordFetcher::fetch_from_peer(CopyBatch& batch, uint32_t target_id, std::vector<CopyItem*> items) {
  ReadExtentsRequest request{.is_background = true, .includes_metadata = true};
  for (const CopyItem* item : items)
    request.add_record(item->sources.back().replica, item->sources.back().record_number);
  auto reply = co_await peers_.call_target(target_id, kReadExtents, std::move(request));
  std::vector<ZoneRecord> records;
  if (!reply || !parse_records(reply->message.records, reply->payload, records) || records.size() != items.size())
    co_return;
  for (size_t index = 0; index < items.size(); ++index) {
    if (reply->message.presences[index] == Presence::kPresent) items[index]->record = std::move(records[index]);
  }
  context_.metrics.count_copied_bytes(kind_, /*is_local=*/false, reply->payload.size());
  batch.replies.push_back(*std::move(reply));
}

Task<bool> RecordFetcher::reject_corrupt_records(CopyBatch& batch) {
  bool has_rejected = false;
  for (CopyItem& item : batch.items) {
    if (!item.record || item.sources.empty() || item.record->has_intact_payload()) continue;
    ZS_PROBE("target.copy_source_corrupt");
    co_await peers_.report_corruption(item.sources.back().replica, item.sources.back().record_number);
    item.record.reset();
    item.sources.pop_back();
    has_rejected = true;
  }
  co_return has_rejected;
}

}  // namespace zonestore
