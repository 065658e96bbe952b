#include "range/object_queries.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "format/redundancy_scheme.h"
#include "policy/kept_objects.h"
#include "protocol/backing_extents.h"
#include "protocol/list_entries.h"
#include "range/content_tag.h"
#include "range/keep_rules.h"
#include "range/write_rules.h"

namespace zonestore {
namespace {

// A short first page keeps the time to the first byte independent of the object's size.
constexpr size_t kFirstPageChunkCount = 128;
constexpr size_t kPageChunkCount = 512;

Result<pb::ObjectInfo> find_version(ObjectIndex& index, const std::string& key, uint64_t version) {
  ZS_ASSIGN(std::optional<pb::ObjectInfo> object, index.find_object(key));
  if (version != 0 && (!object || object->version() != version)) {
    return make_error(ErrorCode::kObjectChanged, "the object was overwritten or deleted while it was being read");
  }
  if (!object) return make_error(ErrorCode::kNoSuchKey, "the key does not exist");
  return *std::move(object);
}

// Requires: `chunks` is not empty.
Result<void> fill_chunk_page(CommittedState& state, const std::string& key, uint64_t version,
                             const std::vector<ObjectChunk>& chunks, pb::ChunkPage& page) {
  page.set_first_offset(chunks.front().object_offset);
  uint64_t offset = page.first_offset();
  boost::unordered_flat_map<SegmentId, uint32_t> segment_indexes;
  boost::container::small_vector<const pb::Segment*, 4> segments;
  for (const ObjectChunk& chunk : chunks) {
    if (chunk.object_offset != offset)
      return make_error(ErrorCode::kCorruption, "the index has no chunk at offset={}", offset);
    offset += chunk.location.length;
    const auto [entry, is_new] = segment_indexes.try_emplace(chunk.location.segment_id, page.segments_size());
    if (is_new) {
      ZS_ASSIGN(const pb::Segment* segment, state.find_segment(chunk.location.segment_id));
      segments.push_back(segment);
      copy_read_fields(*segment, *page.add_segments());
    }
    if (const pb::BackingExtent* extent =
            find_backing_extent(segments[entry->second]->backing_extents(), chunk.location.record_number)) {
      BackingExtents& extents = *page.mutable_segments(static_cast<int>(entry->second))->mutable_backing_extents();
      if (find_backing_extent(extents, chunk.location.record_number) == nullptr) *extents.Add() = *extent;
    }
    page.add_lengths(chunk.location.length);
    page.add_segment_indexes(entry->second);
    page.add_record_numbers(chunk.location.record_number);
    page.add_content_tags(compute_content_tag(key, version, chunk.stream, chunk.stream_offset));
  }
  return {};
}

// The chunks of a dropped version may be retained, and those of a kept object are still in the index. Returns nothing
// if the owner lacks the reader's next chunk. The response to a renewal has an empty page.
Result<std::optional<pb::RangeResponse>> read_ended_version(CommittedState& state, const std::string& key,
                                                            const pb::ReadOperation& read) {
  const bool is_renewal = read.needed_end_offset() > 0;
  const uint64_t start = is_renewal ? read.needed_start_offset() : read.start_offset();
  const uint64_t end = is_renewal ? read.needed_end_offset() : read.end_offset();
  const size_t max_count = is_renewal ? 1 : kPageChunkCount;
  pb::RangeResponse response;
  pb::ChunkPage& page = *response.mutable_chunks();
  if (start >= end) return response;
  std::vector<ObjectChunk> chunks = state.get_retained_chunks().list_chunks(read.version(), start, end, max_count);
  if (chunks.empty()) {
    ZS_ASSIGN(chunks, state.get_index().list_chunks(key, read.version(), start, end, max_count));
  }
  if (chunks.empty() || chunks.front().object_offset > start) return std::nullopt;
  if (!is_renewal) ZS_TRY(fill_chunk_page(state, key, read.version(), chunks, page));
  return response;
}

Result<pb::RangeResponse> read_object(CommittedState& state, const std::string& key, const pb::ReadOperation& read) {
  pb::RangeResponse response;
  if (read.reads_tombstone()) {
    ZS_ASSIGN(const KeyState key_state, state.get_index().find_key(key));
    if (!state.get_index().is_bucket_deleted(get_bucket_id(key)))
      response.set_deleted_ms(key_state.deleted_ms.value_or(0));
    response.set_deleted_append_stamp(key_state.deleted_append_stamp);
    return response;
  }
  Result<pb::ObjectInfo> object = find_version(state.get_index(), key, read.version());
  if (read.reader_id() != 0 && has_error(object, ErrorCode::kObjectChanged)) {
    ZS_ASSIGN(std::optional<pb::RangeResponse> ended, read_ended_version(state, key, read));
    if (ended) return *std::move(ended);
  }
  ZS_ASSIGN(*response.mutable_object(), std::move(object));

  const uint64_t version = response.object().version();
  const auto [start, end] = clamp_read_range(read, response.object().size());
  if (start >= end) return response;

  const size_t max_count = read.version() == 0 ? kFirstPageChunkCount : kPageChunkCount;
  ZS_ASSIGN(const std::vector<ObjectChunk> chunks, state.get_index().list_chunks(key, version, start, end, max_count));
  if (chunks.empty() || chunks.front().object_offset > start)
    return make_error(ErrorCode::kCorruption, "the index has no chunk at offset={}", start);
  ZS_TRY(fill_chunk_page(state, key, version, chunks, *response.mutable_chunks()));
  return response;
}

Result<pb::RangeResponse> list_entries(ObjectIndex& index, const pb::KeyInterval& range, const std::string& start,
                                       const pb::ListOperation& list) {
  pb::RangeResponse response;
  const std::string end_key = get_prefix_end(std::string_view(start).substr(0, list.prefix_length()));
  pb::KeyInterval interval = narrow_to_range(range, start, end_key, response);
  std::string next_start;  // Set after a common prefix, to skip its keys.
  ListEntries entries;
  pb::ListEntry entry;
  const auto has_room = [&] { return static_cast<uint32_t>(entries.size()) < list.max_count(); };
  // Adds `entry` with `key`, or the common prefix of `key`. Returns whether the scan continues.
  const auto add_entry = [&](std::string_view key) {
    const size_t position =
        list.delimiter().empty() ? std::string::npos : key.find(list.delimiter(), list.prefix_length());
    if (position != std::string::npos) {
      key = key.substr(0, position + list.delimiter().size());
      next_start = get_prefix_end(key);
      entry.clear_value();
    }
    entry.mutable_key()->assign(get_object_key(key));
    entries.add_entry(entry);
    return next_start.empty() && has_room();
  };
  const auto visit_object = [&](std::string_view key, const pb::ObjectInfo& object) {
    if (get_object_key(key).empty()) return true;
    *entry.mutable_object() = object;
    entry.mutable_object()->clear_attributes();
    return add_entry(key);
  };
  size_t skipped_count = 0;
  const auto visit_skipped = [&](std::string_view key) {
    if (++skipped_count <= kMaxSkippedKeyCount) return true;
    response.mutable_next_key()->assign(key);
    return false;
  };
  std::string previous_key;
  const auto select_upload = [&](std::string_view key, StreamId id) {
    if (id.stream == kKeptStream && !visit_skipped(key)) {
      response.set_next_upload_id(id.version);
      return UploadStep::kStop;
    }
    if (id.stream != 0) return UploadStep::kSkipVersion;
    // A gateway of version 0.3.0 can continue only at a key's first upload.
    if (key != std::exchange(previous_key, key) && !visit_skipped(key)) return UploadStep::kStop;
    return UploadStep::kVisit;
  };
  const auto visit_upload = [&](std::string_view key, const pb::UploadInfo& upload) {
    if (upload.kind() != pb::UPLOAD_KIND_MULTIPART) return true;
    *entry.mutable_upload() = upload;
    entry.mutable_upload()->clear_attributes();
    return add_entry(key);
  };

  while (true) {
    const StreamId first_id{.version = interval.start() == start ? list.first_upload_id() : 0};
    ZS_TRY(list.lists_uploads() ? index.scan_uploads(interval, visit_upload, select_upload, first_id)
                                : index.scan_objects(interval, visit_object, visit_skipped));
    if (next_start.empty() || !has_room()) break;
    if (!contains_key(interval, next_start)) {
      // The common prefix extends beyond this range.
      response.clear_next_key();
      if (is_before_end(next_start, end_key)) response.set_next_key(next_start);
      break;
    }
    interval.set_start(std::exchange(next_start, {}));
  }
  *response.mutable_entries() = entries.take_message();
  return response;
}

Result<pb::RangeResponse> list_uploaded_parts(ObjectIndex& index, const pb::RangeRequest& request) {
  pb::RangeResponse response;
  ZS_ASSIGN(*response.add_uploads(), find_multipart_upload(index, request.key(), request.list_parts_of_upload()));
  if (request.omits_parts()) return response;
  ZS_ASSIGN(const auto uploads, list_multipart_entries(index, request.key(), request.list_parts_of_upload()));
  for (pb::UploadInfo& part : select_current_parts(uploads)) *response.add_uploads() = std::move(part);
  return response;
}

Result<pb::RangeResponse> list_part_sizes(ObjectIndex& index, const std::string& key, uint64_t version) {
  ZS_ASSIGN(const pb::ObjectInfo object, find_version(index, key, version));
  ZS_ASSIGN(std::vector<StreamLink> links, index.list_links(key, object.version()));
  links.resize(object.part_count());
  pb::RangeResponse response;
  for (const StreamLink& link : links) response.add_part_sizes(link.length);
  return response;
}

}  // namespace

pb::KeyInterval narrow_to_range(const pb::KeyInterval& range, const std::string& start, const std::string& end_key,
                                pb::RangeResponse& response) {
  pb::KeyInterval interval = intersect_intervals(range, make_interval(start, end_key));
  if (interval.end() != end_key) response.set_next_key(interval.end());
  return interval;
}

std::pair<uint64_t, uint64_t> clamp_read_range(const pb::ReadOperation& read, uint64_t object_size) {
  if (read.suffix_length() > 0) return {object_size - std::min(object_size, read.suffix_length()), object_size};
  const uint64_t end = std::min(object_size, read.end_offset());
  return {std::min(read.start_offset(), end), end};
}

Result<pb::RangeResponse> answer_query(CommittedState& state, const pb::KeyInterval& interval,
                                       const pb::RangeRequest& request) {
  if (request.has_read()) return read_object(state, request.key(), request.read());
  if (request.list().lists_kept_objects()) return list_kept_objects(state.get_index(), interval, request);
  if (request.has_list()) return list_entries(state.get_index(), interval, request.key(), request.list());
  if (request.has_list_parts_of_upload()) return list_uploaded_parts(state.get_index(), request);
  return list_part_sizes(state.get_index(), request.key(), request.list_parts_of_version());
}

Result<pb::UploadInfo> find_multipart_upload(ObjectIndex& index, const std::string& key, uint64_t multipart_id) {
  ZS_ASSIGN(std::optional<pb::UploadInfo> upload, index.find_upload(key, {.version = multipart_id}));
  if (!upload || upload->kind() != pb::UPLOAD_KIND_MULTIPART) {
    return make_error(ErrorCode::kNoSuchUpload, "the multipart upload does not exist, or was completed or aborted");
  }
  return *std::move(upload);
}

bool has_few_parts(ObjectIndex& index, const std::string& key, uint64_t multipart_id) {
  constexpr size_t kMaxEntryCount = 64;
  size_t entry_count = 0;
  const auto count_entry = [&](std::string_view, StreamId id) {
    return id.version == multipart_id && ++entry_count <= kMaxEntryCount ? UploadStep::kVisit : UploadStep::kStop;
  };
  const auto ignore_upload = [](std::string_view, const pb::UploadInfo&) { return true; };
  return index.scan_uploads(make_interval(key, get_key_successor(key)), ignore_upload, count_entry,
                            {.version = multipart_id}) &&
         entry_count <= kMaxEntryCount;
}

Result<std::vector<pb::UploadInfo>> list_multipart_entries(ObjectIndex& index, const std::string& key,
                                                           uint64_t multipart_id) {
  ZS_TRY(find_multipart_upload(index, key, multipart_id));
  std::vector<pb::UploadInfo> uploads;
  const auto add_upload = [&](std::string_view, const pb::UploadInfo& upload) {
    uploads.push_back(upload);
    return true;
  };
  const auto select_upload = [&](std::string_view, StreamId id) {
    return id.version == multipart_id ? UploadStep::kVisit : UploadStep::kStop;
  };
  ZS_TRY(index.scan_uploads(make_interval(key, get_key_successor(key)), add_upload, select_upload,
                            {.version = multipart_id}));
  return uploads;
}

}  // namespace zonestore
