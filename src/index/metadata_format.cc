#include "index/metadata_format.h"

#include "index/index.pb.h"
#include "protocol/keys.h"

namespace zonestore::lsm {
namespace {

using RecordAddresses = google::protobuf::RepeatedPtrField<pb::RecordAddress>;

std::string encode_message(const google::protobuf::MessageLite& message) {
  std::string bytes = message.SerializeAsString();
  append_trailer(bytes);
  return bytes;
}

Result<void> decode_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  ZS_ASSIGN(const std::string_view body, verify_trailer(bytes));
  if (message.ParseFromArray(body.data(), static_cast<int>(body.size()))) return {};
  return make_error(ErrorCode::kCorruption, "malformed {} of size={}", message.GetTypeName(), bytes.size());
}

void encode_records(const StoredRecords& records, RecordAddresses& addresses) {
  for (const RecordLocation& location : records.get_locations()) {
    pb::RecordAddress& address = *addresses.Add();
    address.set_segment_id(location.segment_id);
    address.set_record_number(location.record_number);
    address.set_length(location.length);
  }
}

Result<StoredRecordsPointer> decode_records(const RecordAddresses& addresses,
                                            const std::shared_ptr<BlockUsage>& usage) {
  if (addresses.empty()) return make_error(ErrorCode::kCorruption, "index metadata names a block with record_count=0");
  std::vector<RecordLocation> locations;
  for (const pb::RecordAddress& address : addresses) {
    locations.push_back(
        {.segment_id = address.segment_id(), .record_number = address.record_number(), .length = address.length()});
  }
  return std::make_shared<StoredRecords>(usage, std::move(locations));
}

void encode_descriptor(const Block& block, pb::IndexBlockDescriptor& descriptor) {
  const auto& [first_name, last_name, last_position, summary] = block.metadata;
  encode_records(*block.records, *descriptor.mutable_records());
  descriptor.set_first_key(first_name);
  descriptor.set_last_key(last_name);
  descriptor.set_last_version(last_position.id.version);
  descriptor.set_last_stream(last_position.id.stream);
  descriptor.set_last_kind(static_cast<uint32_t>(last_position.kind));
  descriptor.set_last_offset(last_position.offset);
  descriptor.set_object_count(summary.object_count);
  descriptor.set_chunk_count(summary.chunk_count);
  descriptor.set_tombstone_count(summary.tombstone_count);
  descriptor.set_timed_deletion_count(summary.timed_deletion_count);
  descriptor.set_latest_deletion_ms(summary.latest_deletion_ms);
  descriptor.set_mark_count(summary.mark_count);
  descriptor.set_latest_mark_ms(summary.latest_mark_ms);
  descriptor.set_event_count(summary.event_count);
  descriptor.set_max_version(summary.max_version);
}

BlockMetadata decode_descriptor(const pb::IndexBlockDescriptor& descriptor, uint64_t byte_count) {
  return {.first_name = descriptor.first_key(),
          .last_name = descriptor.last_key(),
          .last_position = {.id = {.version = descriptor.last_version(), .stream = descriptor.last_stream()},
                            .kind = static_cast<EntryKind>(descriptor.last_kind()),
                            .offset = descriptor.last_offset()},
          .summary = {.byte_count = byte_count,
                      .object_count = descriptor.object_count(),
                      .chunk_count = descriptor.chunk_count(),
                      .tombstone_count = descriptor.tombstone_count(),
                      .timed_deletion_count = descriptor.timed_deletion_count(),
                      .latest_deletion_ms = descriptor.latest_deletion_ms(),
                      .mark_count = descriptor.mark_count(),
                      .latest_mark_ms = descriptor.latest_mark_ms(),
                      .event_count = descriptor.event_count(),
                      .max_version = descriptor.max_version()}};
}

bool has_ordered_tables(const pb::IndexState::Run& run) {
  const pb::KeyInterval* previous = nullptr;
  for (const pb::IndexState::Table& table : run.tables()) {
    const pb::KeyInterval& interval = table.interval();
    if (!is_before_end(interval.start(), interval.end())) return false;
    if (previous != nullptr && is_before_end(interval.start(), previous->end())) return false;
    previous = &interval;
  }
  return true;
}

}  // namespace

std::string encode_directory(const Table& table) {
  pb::IndexDirectory directory;
  for (const BlockList& blocks : table.sections) {
    for (const auto& block : blocks) encode_descriptor(*block, *directory.add_blocks());
  }
  return encode_message(directory);
}

Result<void> decode_directory(std::string_view bytes, const std::shared_ptr<BlockUsage>& usage, Table& table) {
  pb::IndexDirectory directory;
  ZS_TRY(decode_message(bytes, directory));
  for (const pb::IndexBlockDescriptor& descriptor : directory.blocks()) {
    auto block = std::make_shared<Block>();
    ZS_ASSIGN(block->records, decode_records(descriptor.records(), usage));
    block->metadata = decode_descriptor(descriptor, block->records->get_byte_count());
    BlockList& blocks = table.sections[get_section(block->metadata.last_position.kind)];
    if (descriptor.first_key() > descriptor.last_key() ||
        (!blocks.empty() && blocks.back()->metadata.last_name > descriptor.first_key())) {
      return make_error(ErrorCode::kCorruption, "index directory is out of order at block_index={}", blocks.size());
    }
    blocks.push_back(std::move(block));
  }
  table.trim_blocks();
  return {};
}

std::string encode_state(const RunList& runs, int64_t range_mark_ms, const pb::MarkHorizon& mark_horizon) {
  pb::IndexState state;
  *state.mutable_mark_horizon() = mark_horizon;
  state.set_range_mark_ms(range_mark_ms);
  for (const auto& run : runs) {
    if (run->get_tables().empty()) continue;
    pb::IndexState::Run& stored_run = *state.add_runs();
    for (const TablePointer& table : run->get_tables()) {
      pb::IndexState::Table& stored_table = *stored_run.add_tables();
      *stored_table.mutable_interval() = table->interval;
      encode_records(*table->directory, *stored_table.mutable_directory_records());
    }
  }
  return encode_message(state);
}

Result<pb::IndexState> decode_mark_state(std::string_view state) {
  pb::IndexState message;
  ZS_TRY(decode_message(state, message));
  message.clear_runs();
  return message;
}

Result<void> decode_state(std::string_view state, const pb::KeyInterval& interval,
                          const std::shared_ptr<BlockUsage>& usage, std::vector<TableReference>& references) {
  pb::IndexState message;
  ZS_TRY(decode_message(state, message));
  size_t run_index = 0;
  for (const pb::IndexState::Run& run : message.runs()) {
    if (!has_ordered_tables(run)) {
      return make_error(ErrorCode::kCorruption, "index state has unordered tables in run_index={}", run_index);
    }
    for (const pb::IndexState::Table& stored_table : run.tables()) {
      if (!has_overlap(stored_table.interval(), interval)) continue;
      Table table{.interval = intersect_intervals(stored_table.interval(), interval)};
      ZS_ASSIGN(table.directory, decode_records(stored_table.directory_records(), usage));
      references.push_back({.run_index = run_index, .table = std::move(table)});
    }
    ++run_index;
  }
  return {};
}

}  // namespace zonestore::lsm
