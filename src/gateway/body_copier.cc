#include "gateway/body_copier.h"

#include <map>
#include <numeric>

#include "base/probe.h"
#include "format/record_limits.h"
#include "maintenance/copy_requests.h"
#include "protocol/range_methods.h"

namespace zonestore {
namespace {

constexpr uint64_t kMinCopyBytes = uint64_t{2} << 20;
// Smaller chunks are merged. A copy has no count of small appends, so no quota would charge their overhead.
constexpr uint64_t kMinMeanChunkBytes = uint64_t{16} << 10;

// Returns the chunks from `first_index` to before `end_index`, with only their segments.
pb::ChunkPage slice_page(const pb::ChunkPage& page, int first_index, int end_index) {
  pb::ChunkPage slice;
  slice.set_first_offset(
      std::accumulate(page.lengths().begin(), page.lengths().begin() + first_index, page.first_offset()));
  std::map<uint32_t, uint32_t> segment_indexes;
  for (int index = first_index; index < end_index; ++index) {
    const auto [entry, is_new] = segment_indexes.try_emplace(page.segment_indexes(index), slice.segments_size());
    if (is_new) *slice.add_segments() = page.segments(static_cast<int>(entry->first));
    slice.add_segment_indexes(entry->second);
    slice.add_lengths(page.lengths(index));
    slice.add_record_numbers(page.record_numbers(index));
    slice.add_content_tags(page.content_tags(index));
  }
  return slice;
}

std::vector<uint32_t> divide_into_chunks(uint64_t length) {
  std::vector<uint32_t> lengths(length / kMaxRecordPayloadSize, kMaxRecordPayloadSize);
  if (const uint64_t remainder = length % kMaxRecordPayloadSize; remainder > 0) lengths.push_back(remainder);
  return lengths;
}

}  // namespace

bool BodyCopier::is_worthwhile(const ObjectReader& source) {
  return source.get_end_offset() - source.get_start_offset() >= kMinCopyBytes &&
         source.estimate_chunk_bytes() >= kMinMeanChunkBytes;
}

Task<Result<void>> BodyCopier::stage_body() {
  const uint64_t end_offset = source_.get_end_offset();
  for (uint64_t offset = source_.get_start_offset(); offset < end_offset && outcome_;) {
    ZS_CO_ASSIGN(const pb::ChunkPage page, co_await source_.locate_chunks(offset));
    const uint64_t page_bytes = std::accumulate(page.lengths().begin(), page.lengths().end(), uint64_t{0});
    if (page_bytes < page.lengths_size() * kMinMeanChunkBytes) {
      const uint64_t length = std::min(page.first_offset() + page_bytes, end_offset) - offset;
      co_await start_task(send_chunks(offset, divide_into_chunks(length)));
      offset += length;
      continue;
    }
    uint64_t chunk_offset = page.first_offset();
    for (int index = 0; index < page.lengths_size() && outcome_; offset = std::min(chunk_offset, end_offset)) {
      const int first_index = index;
      const uint64_t limit = chunk_offset < offset ? 0 : std::min(offset + kMaxCopyBatchBytes, end_offset);
      while (index < page.lengths_size() && chunk_offset + page.lengths(index) <= limit)
        chunk_offset += page.lengths(index++);
      if (index > first_index) {
        co_await start_task(copy_batch(slice_page(page, first_index, index)));
      } else {
        chunk_offset += page.lengths(index++);
        co_await start_task(send_chunks(offset, {static_cast<uint32_t>(std::min(chunk_offset, end_offset) - offset)}));
      }
    }
  }
  co_await scope_.join_tasks();
  co_return outcome_;
}

Task<> BodyCopier::start_task(Task<Result<void>> task) {
  const auto run_task = [](BodyCopier& self, Task<Result<void>> owned, Semaphore::Permit) -> Task<> {
    if (Result<void> result = co_await owned; self.outcome_) self.outcome_ = std::move(result);
  };
  scope_.spawn(run_task(*this, std::move(task), co_await slots_.acquire()));
}

Task<Result<void>> BodyCopier::copy_batch(pb::ChunkPage batch) {
  while (!batch.lengths().empty()) {
    pb::StageCopiesRequest request;
    *request.mutable_upload() = make_stream_id(upload_.version, upload_.stream);
    request.set_body_offset(batch.first_offset() - source_.get_start_offset());
    *request.mutable_source() = batch;
    const Result<pb::StageCopiesResponse> response = co_await client_.stage_copies(key_, request);
    if (!response) {
      ZS_PROBE("copy.bytes_sent_instead");
      // The request may still take effect. With the same lengths, its chunks and these replace each other.
      co_return co_await send_chunks(batch.first_offset(), {batch.lengths().begin(), batch.lengths().end()});
    }
    batch = slice_page(batch, static_cast<int>(response->chunk_count()), batch.lengths_size());
  }
  co_return {};
}

Task<Result<void>> BodyCopier::send_chunks(uint64_t offset, std::vector<uint32_t> lengths) {
  const uint64_t end_offset = std::accumulate(lengths.begin(), lengths.end(), offset);
  ZS_CO_ASSIGN(const std::unique_ptr<ObjectReader> reader, co_await source_.open_range(offset, end_offset));
  BufferChain pending;
  uint64_t piece_size = 0;
  for (const uint32_t length : lengths) {
    // The owner divides a piece into chunks of the largest size, so a shorter chunk ends its piece.
    piece_size += length;
    if (length == kMaxRecordPayloadSize && piece_size < kMaxRequestPayloadSize && offset + piece_size < end_offset)
      continue;
    ZS_CO_TRY(co_await reader->read_at_least(piece_size, pending));
    ZS_CO_TRY(co_await send_piece_(offset - source_.get_start_offset(), pending.take_prefix(piece_size)));
    offset += std::exchange(piece_size, 0);
  }
  co_return {};
}

}  // namespace zonestore
