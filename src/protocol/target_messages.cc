#include "protocol/target_messages.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace zonestore {
namespace {

static_assert(std::endian::native == std::endian::little);

using ListSize = uint32_t;

template <typename Field>
concept List = std::ranges::contiguous_range<Field>;

// Returns the bytes of a struct, or of the elements of a list.
template <typename Field>
std::string_view view_field(const Field& field) {
  if constexpr (List<Field>) {
    static_assert(std::has_unique_object_representations_v<std::ranges::range_value_t<Field>>);
    return {reinterpret_cast<const char*>(field.data()), std::span(field).size_bytes()};
  } else {
    return view_field(std::span(&field, 1));
  }
}

template <typename Field>
void store_field(const Field& field, char*& position) {
  const std::string_view bytes = view_field(field);
  if constexpr (List<Field>) store_field(static_cast<ListSize>(bytes.size()), position);
  position += bytes.copy(position, bytes.size());
}

template <typename... Fields>
Buffer encode_fields(const Fields&... fields) {
  Buffer bytes = Buffer::allocate((((List<Fields> ? sizeof(ListSize) : 0) + view_field(fields).size()) + ...));
  char* position = bytes.mutable_data();
  (store_field(fields, position), ...);
  return bytes;
}

// Each load_field() returns false if the message is malformed.
class FieldDecoder {
 public:
  explicit FieldDecoder(Buffer bytes) : bytes_(std::move(bytes)), remaining_(bytes_.view()) {}

  Result<void> load_fields(std::string_view message_name, auto&... fields) {
    if (load_first_fields(fields...) && remaining_.empty()) return {};
    return make_error(ErrorCode::kCorruption, "malformed {} of size={}", message_name, bytes_.size());
  }
  bool load_first_fields(auto&... fields) { return (load_field(fields) && ...); }
  bool is_at_end() const { return remaining_.empty(); }

 private:
  bool load_bytes(void* destination, size_t size) {
    if (size > remaining_.size()) return false;
    remaining_.remove_prefix(remaining_.copy(static_cast<char*>(destination), size));
    return true;
  }

  bool load_list_size(ListSize& size) { return load_bytes(&size, sizeof(size)) && size <= remaining_.size(); }

  template <typename Field>
  bool load_field(Field& field) {
    static_assert(std::has_unique_object_representations_v<Field>);
    return load_bytes(&field, sizeof(field));
  }

  bool load_field(bool& field) {
    uint8_t byte = 0;
    if (!load_field(byte)) return false;
    field = byte != 0;
    return true;
  }

  template <typename Element>
  bool load_field(std::vector<Element>& list) {
    ListSize size = 0;
    if (!load_list_size(size) || size % sizeof(Element) != 0) return false;
    list.resize(size / sizeof(Element));
    return load_bytes(list.data(), size);
  }

  bool load_field(RecordList& list) {
    ListSize size = 0;
    if (!load_list_size(size) || !list.decode(bytes_.slice(bytes_.size() - remaining_.size(), size))) return false;
    remaining_.remove_prefix(size);
    return true;
  }

  Buffer bytes_;
  std::string_view remaining_;
};

struct SpaceCounts {
  uint32_t free_zone_count = 0;
  uint32_t total_zone_count = 0;
  uint32_t write_latency_ms = 0;
  uint32_t slow_free_zone_count = 0;
  uint64_t full_drive_mask = 0;
};

}  // namespace

void RecordList::add_record(RecordFields fields, std::string_view metadata) {
  constexpr size_t kInitialCapacity = 1000;
  if (added_bytes_.empty()) added_bytes_.reserve(kInitialCapacity);
  fields.metadata_length = metadata.size();
  added_bytes_.append(view_field(fields)).append(metadata);
  ++record_count_;
}

void RecordList::clear() {
  added_bytes_.clear();
  record_count_ = 0;
}

Result<void> RecordList::decode(Buffer bytes) {
  clear();
  for (std::string_view remaining = bytes.view(); !remaining.empty(); ++record_count_) {
    RecordFields fields;
    remaining.copy(reinterpret_cast<char*>(&fields), sizeof(fields));
    if (remaining.size() < sizeof(fields) + fields.metadata_length)
      return make_error(ErrorCode::kCorruption, "record list ends with a partial entry of size={}", remaining.size());
    remaining.remove_prefix(sizeof(fields) + fields.metadata_length);
  }
  decoded_bytes_ = std::move(bytes);
  return {};
}

Buffer AppendRecordsRequest::encode() const { return encode_fields(replica, root_sequence, records.view()); }

Result<void> AppendRecordsRequest::decode(Buffer bytes) {
  return FieldDecoder(std::move(bytes)).load_fields("AppendRecordsRequest", replica, root_sequence, records);
}

Buffer SpaceResponse::encode() const {
  const SpaceCounts counts{space.free_zone_count(), space.total_zone_count(), space.write_latency_ms(),
                           space.slow_free_zone_count(), space.full_drive_mask()};
  const std::span slow_drive_ids(space.slow_drive_ids().data(), space.slow_drive_ids_size());
  return unix_time_ms == 0 ? encode_fields(counts, slow_drive_ids)
                           : encode_fields(counts, slow_drive_ids, unix_time_ms);
}

Result<void> SpaceResponse::decode(Buffer bytes) {
  SpaceCounts counts;
  std::vector<uint64_t> slow_drive_ids;
  FieldDecoder decoder(std::move(bytes));
  if (!decoder.load_first_fields(counts, slow_drive_ids))
    return make_error(ErrorCode::kCorruption, "malformed SpaceResponse");
  if (!decoder.is_at_end()) ZS_TRY(decoder.load_fields("SpaceResponse", unix_time_ms));
  space.set_free_zone_count(counts.free_zone_count);
  space.set_total_zone_count(counts.total_zone_count);
  space.set_write_latency_ms(counts.write_latency_ms);
  space.set_slow_free_zone_count(counts.slow_free_zone_count);
  space.set_full_drive_mask(counts.full_drive_mask);
  for (const uint64_t drive_id : slow_drive_ids) space.add_slow_drive_ids(drive_id);
  return {};
}

void ReadExtentsRequest::add_record(const ReplicaName& replica, uint32_t record_number) {
  if (extents.empty() || extents.back().replica_id != replica.replica_id ||
      extents.back().first_record_number + extents.back().record_count != record_number) {
    extents.push_back({replica.replica_id, replica.drive_id, record_number});
  }
  ++extents.back().record_count;
}

Buffer ReadExtentsRequest::encode() const { return encode_fields(is_background, includes_metadata, extents); }

Result<void> ReadExtentsRequest::decode(Buffer bytes) {
  return FieldDecoder(std::move(bytes)).load_fields("ReadExtentsRequest", is_background, includes_metadata, extents);
}

Buffer ReadExtentsResponse::encode() const { return encode_fields(presences, records.view()); }

Result<void> ReadExtentsResponse::decode(Buffer bytes) {
  ZS_TRY(FieldDecoder(std::move(bytes)).load_fields("ReadExtentsResponse", presences, records));
  if (presences.size() == records.size()) return {};
  return make_error(ErrorCode::kCorruption, "ReadExtentsResponse has presence_count={} and record_count={}",
                    presences.size(), records.size());
}

CopyRecordsRequest::Source CopyRecordsRequest::add_segment(pb::Segment segment) {
  if (!segment.has_coding()) return add_source(segment.replicas());
  coded_segments.push_back(std::move(segment));
  return {static_cast<uint32_t>(coded_segments.size() - 1), Source::kCoded};
}

Buffer CopyRecordsRequest::encode() const {
  const auto encode_with = [&](const auto&... last_fields) {
    return encode_fields(destination, root_sequence, first_record_number, freed_percent, source_replicas, records,
                         last_fields...);
  };
  if (coded_segments.empty()) return encode_with();
  std::vector<uint32_t> segment_sizes;
  std::string segment_bytes;
  for (const pb::Segment& segment : coded_segments) {
    segment_sizes.push_back(segment.ByteSizeLong());
    segment.AppendToString(&segment_bytes);
  }
  return encode_with(segment_sizes, segment_bytes);
}

Result<void> CopyRecordsRequest::decode(Buffer bytes) {
  FieldDecoder decoder(std::move(bytes));
  if (!decoder.load_first_fields(destination, root_sequence, first_record_number, freed_percent, source_replicas,
                                 records))
    return make_error(ErrorCode::kCorruption, "malformed CopyRecordsRequest");
  std::vector<uint32_t> segment_sizes;
  std::vector<char> segment_bytes;
  if (!decoder.is_at_end()) ZS_TRY(decoder.load_fields("CopyRecordsRequest", segment_sizes, segment_bytes));
  coded_segments.clear();
  for (std::span remaining(segment_bytes); const uint32_t size : segment_sizes) {
    if (size > remaining.size() ||
        !coded_segments.emplace_back().ParseFromArray(remaining.data(), static_cast<int>(size)))
      return make_error(ErrorCode::kCorruption, "CopyRecordsRequest has a malformed segment of size={}", size);
    remaining = remaining.subspan(size);
  }
  for (const auto& [source, record_number] : records) {
    if (source.is_coded() ? source.first_index < coded_segments.size()
                          : uint64_t{source.first_index} + source.replica_count <= source_replicas.size()) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "source with first_index={} and replica_count={} exceeds {} replicas", source.first_index,
                      source.replica_count, source_replicas.size());
  }
  if (first_record_number + records.size() <= UINT32_MAX) return {};
  return make_error(ErrorCode::kInvalidArgument, "first_record_number={} plus record_count={} overflows",
                    first_record_number, records.size());
}

}  // namespace zonestore
