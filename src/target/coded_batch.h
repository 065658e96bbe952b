#pragma once

#include <set>
#include <span>
#include <utility>
#include <vector>

#include "target/record_fetcher.h"
#include "target/row_decoder.h"

namespace zonestore {

// The items of a CopyBatch whose records are in coded segments.
class CodedBatch {
 public:
  CodedBatch(TargetContext& context, RecordFetcher& fetcher, CopyBatch& batch, WriteKind kind)
      : context_(context), fetcher_(fetcher), batch_(batch), kind_(kind) {}

  // Makes `record` the content of the batch's last item. Its own member becomes the item's source, unless that is
  // unresponsive or more of the row is needed.
  void set_last_item(const CodedRecord& record);
  void clear();

  // Like RecordFetcher::fetch_records(), but decodes the coded records that no source supplies.
  ReadyOrTask<Result<void>> fetch_records() {
    return records_.empty() ? fetcher_.fetch_records(batch_) : fetch_or_decode();
  }

  // Of the decoded items. Their records refer to these.
  std::span<const RowRead> get_rows() const { return rows_; }
  // A batch normally has one source. If it is decoded, each of several has read as much.
  std::set<uint32_t> list_source_targets() const;

 private:
  Task<Result<void>> fetch_or_decode();
  Task<> decode_records(const pb::Segment& segment);

  TargetContext& context_;
  RecordFetcher& fetcher_;
  CopyBatch& batch_;
  WriteKind kind_;
  std::vector<std::pair<size_t, CodedRecord>> records_;  // With the index of the item.
  std::vector<RowRead> rows_;
  std::set<uint32_t> row_source_ids_;
};

}  // namespace zonestore
