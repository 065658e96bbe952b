#include "quota/usage.h"

#include <tuple>

#include "policy/small_appends.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

// Other keys hold the definitions of buckets, and system records.
bool is_user_key(std::string_view key) { return key.size() > kBucketIdSize && get_bucket_id(key) != kCatalogBucketId; }

int64_t get_metadata_bytes(std::string_view key, size_t value_size, uint64_t small_append_count) {
  constexpr size_t kEntryBytes = 64;
  return static_cast<int64_t>(kEntryBytes + key.size() + value_size +
                              (small_append_count * estimate_append_overhead(key.size())));
}

// What the usage of an object depends on, besides its key.
struct ObjectFootprint {
  uint64_t size = 0;
  uint64_t small_append_count = 0;
  size_t attributes_size = 0;
};

ObjectFootprint get_footprint(const pb::ObjectInfo& object) {
  return {object.size(), object.small_append_count(), object.attributes().size()};
}

Usage get_object_usage(std::string_view key, const ObjectFootprint& object) {
  return {.object_count = 1,
          .object_bytes = static_cast<int64_t>(object.size),
          .metadata_bytes = get_metadata_bytes(key, object.attributes_size, object.small_append_count)};
}

Usage get_upload_usage(std::string_view key, const pb::UploadInfo& upload) {
  if (upload.kind() == pb::UPLOAD_KIND_KEPT && upload.keep_reason() == pb::KEEP_REASON_RECENT_TRIP) return {};
  const auto size = static_cast<int64_t>(upload.size());
  const ObjectFootprint kept = get_footprint(upload.kept_object());
  return {.part_bytes = upload.kind() == pb::UPLOAD_KIND_PART ? size : 0,
          .kept_bytes = static_cast<int64_t>(kept.size),
          .reserved_bytes = upload.kind() == pb::UPLOAD_KIND_BODY ? size : 0,
          .metadata_bytes =
              get_metadata_bytes(key, upload.attributes().size() + kept.attributes_size, kept.small_append_count)};
}

Usage compute_object_change(ObjectIndex& index, const LogRecord& record) {
  const pb::LogRecord& message = record.get_message();
  const Result<KeyState> state = index.find_key(record.key);
  Usage change;
  ObjectFootprint object;
  if (state && state->object) {
    object = {state->object->size, state->object->small_append_count, state->attributes.size()};
    change.add_usage(get_object_usage(record.key, object), -1);
  }
  if (record.updated_object)
    object = {record.updated_object->size, record.updated_object->small_append_count, object.attributes_size};
  if (message.has_put_object()) object = get_footprint(message.put_object());
  if (message.has_set_attributes()) object.attributes_size = message.set_attributes().size();
  if (!message.has_remove_object()) change.add_usage(get_object_usage(record.key, object));
  return change;
}

}  // namespace

Usage Usage::decode_message(const pb::Usage& message) {
  return {.object_count = static_cast<int64_t>(message.object_count()),
          .object_bytes = static_cast<int64_t>(message.object_bytes()),
          .part_bytes = static_cast<int64_t>(message.part_bytes()),
          .kept_bytes = static_cast<int64_t>(message.kept_bytes()),
          .reserved_bytes = static_cast<int64_t>(message.reserved_bytes()),
          .metadata_bytes = static_cast<int64_t>(message.metadata_bytes())};
}

pb::Usage Usage::encode_message() const {
  pb::Usage message;
  message.set_object_count(object_count);
  message.set_object_bytes(object_bytes);
  message.set_part_bytes(part_bytes);
  message.set_kept_bytes(kept_bytes);
  message.set_reserved_bytes(reserved_bytes);
  message.set_metadata_bytes(metadata_bytes);
  return message;
}

void Usage::add_usage(const Usage& other, int64_t factor) {
  object_count += factor * other.object_count;
  object_bytes += factor * other.object_bytes;
  part_bytes += factor * other.part_bytes;
  kept_bytes += factor * other.kept_bytes;
  reserved_bytes += factor * other.reserved_bytes;
  metadata_bytes += factor * other.metadata_bytes;
}

void visit_usage_changes(ObjectIndex& index, const LogRecord& record,
                         absl::FunctionRef<void(UploadId, const Usage&)> visit) {
  if (!is_user_key(record.key)) return;
  if (record.changes_object(record.get_message())) visit(std::nullopt, compute_object_change(index, record));
  if (!record.message) return;

  const pb::LogRecord& message = *record.message;
  const auto subtract_upload = [&](std::string_view, const pb::UploadInfo& upload) {
    Usage change;
    change.add_usage(get_upload_usage(record.key, upload), -1);
    visit(to_stream_id(upload.id()), change);
    return true;
  };
  const auto subtract_stream = [&](StreamId id) {
    if (const auto upload = index.find_upload(record.key, id); upload && *upload) subtract_upload(record.key, **upload);
  };
  if (message.has_put_upload()) {
    subtract_stream(to_stream_id(message.put_upload().id()));
    visit(to_stream_id(message.put_upload().id()), get_upload_usage(record.key, message.put_upload()));
  }
  if (message.has_remove_upload()) subtract_stream(to_stream_id(message.remove_upload()));
  for (const uint64_t stream : message.links().streams()) subtract_stream({message.links().version(), stream});
  for (const pb::StreamId& dropped : message.drop_streams()) {
    if (dropped.stream() != 0) {
      subtract_stream(to_stream_id(dropped));
      continue;
    }
    const auto select_version = [&](std::string_view, StreamId id) {
      return id.version == dropped.version() ? UploadStep::kVisit : UploadStep::kStop;
    };
    std::ignore = index.scan_uploads(make_interval(record.key, get_key_successor(record.key)), subtract_upload,
                                     select_version, to_stream_id(dropped));
  }
}

bool UsageScan::is_counted(std::string_view key, UploadId upload_id) const {
  const Phase phase = upload_id ? Phase::kUploads : Phase::kObjects;
  if (phase != phase_) return phase < phase_;
  return key < next_key_ || (upload_id && key == next_key_ && *upload_id < next_upload_id_);
}

Result<size_t> UsageScan::advance_scan(ObjectIndex& index, size_t max_entry_count,
                                       absl::FunctionRef<void(std::string_view, const Usage&)> visit) {
  const pb::KeyInterval remainder = make_interval(next_key_, interval_.end());
  size_t entry_count = 0;
  bool has_stopped = false;
  const auto pass_entry = [&](std::string_view key, StreamId id = {}) {
    has_stopped = entry_count == max_entry_count;
    if (has_stopped) {
      next_key_ = key;
      next_upload_id_ = id;
    } else {
      ++entry_count;
    }
    return !has_stopped;
  };
  if (phase_ == Phase::kObjects) {
    const auto visit_object = [&](std::string_view key, const pb::ObjectInfo& object) {
      if (pass_entry(key) && is_user_key(key)) visit(key, get_object_usage(key, get_footprint(object)));
      return !has_stopped;
    };
    ZS_TRY(index.scan_objects(remainder, visit_object, [&](std::string_view key) { return pass_entry(key); }));
  } else {
    const auto visit_upload = [&](std::string_view key, const pb::UploadInfo& upload) {
      if (is_user_key(key)) visit(key, get_upload_usage(key, upload));
      return true;
    };
    const auto select_upload = [&](std::string_view key, StreamId id) {
      return pass_entry(key, id) ? UploadStep::kVisit : UploadStep::kStop;
    };
    ZS_TRY(index.scan_uploads(remainder, visit_upload, select_upload, next_upload_id_));
  }
  if (!has_stopped) {
    phase_ = phase_ == Phase::kObjects ? Phase::kUploads : Phase::kComplete;
    next_key_ = interval_.start();
  }
  return entry_count;
}

}  // namespace zonestore
