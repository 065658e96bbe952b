#include "range/retained_chunks.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "range/object_queries.h"
#include "range/read_leases.h"

namespace zonestore {
namespace {

// Most reads end before their first renewal, and do not tell the owner.
constexpr Duration kUnrenewedReaderDuration = 2 * kFirstReadLeaseRenewalDelay;
constexpr int kMinStalledRenewalCount = 2;

uint64_t get_end_offset(const ObjectChunk& chunk) { return chunk.object_offset + chunk.location.length; }

}  // namespace

void RetainedChunks::record_read(const pb::ReadOperation& read, const pb::RangeResponse& response) {
  const TimePoint now = runtime_.get_time();
  if (read.needed_end_offset() > 0) {
    const auto [entry, is_new] = versions_[read.version()].readers.try_emplace(read.reader_id());
    const bool is_stalled = !is_new && read.needed_start_offset() <= entry->second.start_offset;
    entry->second = {.start_offset = read.needed_start_offset(),
                     .end_offset = read.needed_end_offset(),
                     .expiry_time = now + kReadLeaseDuration,
                     .stalled_renewal_count = is_stalled ? entry->second.stalled_renewal_count + 1 : 0};
  } else if (read.version() == 0 && needs_read_lease(read, response)) {
    const auto [start_offset, end_offset] = clamp_read_range(read, response.object().size());
    Reader& reader = versions_[response.object().version()].readers[0];
    const bool has_earlier_reader = reader.expiry_time > now;
    reader = {.start_offset = has_earlier_reader ? std::min(start_offset, reader.start_offset) : start_offset,
              .end_offset = has_earlier_reader ? std::max(end_offset, reader.end_offset) : end_offset,
              .expiry_time = now + kUnrenewedReaderDuration};
  } else {
    return;
  }
  // GC's scan does not run while the index is loading.
  if (now - release_time_ >= kReadLeaseDuration) release_unneeded_chunks();
}

bool RetainedChunks::retain_version(ObjectIndex& index, std::string_view key, uint64_t version) {
  const auto entry = versions_.find(version);
  if (entry == versions_.end() || !entry->second.chunks.empty() || !index.has_exact_usage()) return false;
  const auto [start_offset, end_offset] = compute_needed_interval(entry->second, /*ignores_stalled_readers=*/false);
  const size_t max_count = kMaxRetainedChunkCount - chunks_by_location_.size();
  const Result<std::vector<ObjectChunk>> chunks =
      index.list_chunks(key, version, start_offset, end_offset, max_count + 1);
  if (!chunks || chunks->empty() || chunks->size() > max_count) return false;
  ZS_PROBE("read.version_retained");
  for (const ObjectChunk& chunk : *chunks) add_location(entry->second.chunks.emplace_back(chunk));
  return true;
}

void RetainedChunks::release_unneeded_chunks(bool ignores_stalled_readers) {
  release_time_ = runtime_.get_time();
  for (auto entry = versions_.begin(); entry != versions_.end();) {
    const auto [start_offset, end_offset] = compute_needed_interval(entry->second, ignores_stalled_readers);
    std::deque<ObjectChunk>& chunks = entry->second.chunks;
    for (; !chunks.empty() && get_end_offset(chunks.front()) <= start_offset; chunks.pop_front())
      remove_location(chunks.front().location);
    for (; !chunks.empty() && chunks.back().object_offset >= end_offset; chunks.pop_back())
      remove_location(chunks.back().location);
    entry = entry->second.readers.empty() ? versions_.erase(entry) : std::next(entry);
  }
}

void RetainedChunks::move_chunk(RecordLocation old_location, RecordLocation new_location) {
  const auto entry = chunks_by_location_.find(make_location_key(old_location));
  if (entry == chunks_by_location_.end()) return;
  ZS_PROBE("gc.retained_chunk_moved");
  ObjectChunk& chunk = *entry->second;
  remove_location(std::exchange(chunk.location, new_location));
  add_location(chunk);
}

std::vector<ObjectChunk> RetainedChunks::list_chunks(uint64_t version, uint64_t start_offset, uint64_t end_offset,
                                                     size_t max_count) const {
  const auto entry = versions_.find(version);
  if (entry == versions_.end()) return {};
  const std::deque<ObjectChunk>& chunks = entry->second.chunks;
  auto chunk = std::ranges::upper_bound(chunks, start_offset, {}, get_end_offset);
  std::vector<ObjectChunk> listed;
  if (chunk == chunks.end() || chunk->object_offset > start_offset) return listed;
  for (; chunk != chunks.end() && chunk->object_offset < end_offset && listed.size() < max_count; ++chunk)
    listed.push_back(*chunk);
  return listed;
}

SegmentUsage RetainedChunks::get_segment_usage(SegmentId segment_id) const {
  const auto entry = usages_.find(segment_id);
  return entry == usages_.end() ? SegmentUsage() : entry->second;
}

std::pair<uint64_t, uint64_t> RetainedChunks::compute_needed_interval(Version& version,
                                                                      bool ignores_stalled_readers) const {
  std::erase_if(version.readers, [&](const auto& entry) { return entry.second.expiry_time <= runtime_.get_time(); });
  uint64_t start_offset = UINT64_MAX;
  uint64_t end_offset = 0;
  for (const auto& [reader_id, reader] : version.readers) {
    if (ignores_stalled_readers && reader.stalled_renewal_count >= kMinStalledRenewalCount) continue;
    start_offset = std::min(start_offset, reader.start_offset);
    end_offset = std::max(end_offset, reader.end_offset);
  }
  return {start_offset, end_offset};
}

void RetainedChunks::add_location(ObjectChunk& chunk) {
  const bool is_new = chunks_by_location_.emplace(make_location_key(chunk.location), &chunk).second;
  ZS_CHECK(is_new, "two chunks have record_number={} of segment_id={:016x}", chunk.location.record_number,
           chunk.location.segment_id);
  SegmentUsage& usage = usages_[chunk.location.segment_id];
  ++usage.record_count;
  usage.payload_bytes += chunk.location.length;
  payload_bytes_ += chunk.location.length;
}

void RetainedChunks::remove_location(RecordLocation location) {
  chunks_by_location_.erase(make_location_key(location));
  if (chunks_by_location_.empty()) chunks_by_location_.rehash(0);  // Frees the table.
  SegmentUsage& usage = usages_.at(location.segment_id);
  usage.payload_bytes -= location.length;
  payload_bytes_ -= location.length;
  if (--usage.record_count == 0) usages_.erase(location.segment_id);
}

}  // namespace zonestore
