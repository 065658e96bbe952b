#include "target/coded_batch.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {

void CodedBatch::set_last_item(const CodedRecord& record) {
  records_.emplace_back(batch_.items.size() - 1, record);
  if (record.decoded_members.count() > 1) return;
  for (const pb::Replica& member : record.segment->replicas()) {
    if (member.member_index() == record.member_index && fetcher_.get_peers().is_responsive(member.target_id()))
      batch_.items.back().sources.push_back({member, record.row_index});
  }
}

void CodedBatch::clear() {
  records_.clear();
  rows_.clear();
  row_source_ids_.clear();
}

std::set<uint32_t> CodedBatch::list_source_targets() const {
  std::set<uint32_t> target_ids = row_source_ids_;
  if (const CopyItem& item = batch_.items.front(); item.record && !item.sources.empty())
    target_ids.insert(item.sources.back().replica.target_id);
  return target_ids;
}

Task<Result<void>> CodedBatch::fetch_or_decode() {
  if (co_await fetcher_.fetch_records(batch_)) co_return {};
  std::vector<const pb::Segment*> segments;
  for (const auto& [item_index, record] : records_) {
    if (!batch_.items[item_index].record && std::ranges::count(segments, record.segment) == 0)
      segments.push_back(record.segment);
  }
  for (const pb::Segment* segment : segments) co_await decode_records(*segment);
  // No item has an untried source left, so this only collects the records, and fails if one is still missing.
  co_return co_await fetcher_.fetch_records(batch_);
}

Task<> CodedBatch::decode_records(const pb::Segment& segment) {
  std::vector<std::pair<size_t, CodedRecord>> missing;
  std::vector<RowRead> reads;
  for (const auto& [item_index, record] : records_) {
    if (record.segment != &segment || batch_.items[item_index].record) continue;
    missing.emplace_back(item_index, record);
    reads.push_back({record.row_index, record.decoded_members});
  }
  RowDecoder decoder(context_.runtime, fetcher_.get_peers(), segment, /*is_background=*/true);
  co_await decoder.decode_rows(reads);
  context_.metrics.count_copied_bytes(kind_, /*is_local=*/false, decoder.get_read_bytes());
  row_source_ids_.insert(decoder.get_source_target_ids().begin(), decoder.get_source_target_ids().end());
  for (size_t index = 0; const auto& [item_index, record] : missing) {
    RowRead& read = reads[index++];
    if (!read.is_complete()) continue;
    ZS_PROBE("target.copy_decoded");
    batch_.items[item_index].record =
        rows_.emplace_back(std::move(read)).get_record(record.member_index).get_zone_record();
  }
}

}  // namespace zonestore
