#include "range/mutation_plan.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "protocol/keys.h"
#include "protocol/object_attributes.h"
#include "range/object_queries.h"
#include "range/replay_guard.h"
#include "range/write_rules.h"

namespace zonestore {
namespace {

constexpr int kMaxStreamsPerRecord = 2000;
constexpr int kVersionOffsetBitCount = 34;
constexpr int64_t kUploadRefreshIntervalMs = 10'000;

class MutationPlanner {
 public:
  MutationPlanner(MutationContext context, const std::string& key, const BufferChain& payload, MutationPlan& plan)
      : index_(context.index),
        lsn_(context.first_lsn),
        now_ms_(context.now_ms),
        min_now_ms_(context.min_now_ms),
        uncommitted_version_(context.uncommitted_version),
        key_(key),
        payload_(payload),
        plan_(plan) {}

  Result<void> plan_request(const pb::RangeRequest& request) {
    if (request.has_stage_body()) return plan_stage(request.stage_body());
    if (request.has_create_multipart()) return plan_create_multipart(request.create_multipart());
    if (request.has_abort_upload()) return plan_abort(request.abort_upload());
    ZS_ASSIGN(KeyState && state, index_.find_key(key_));
    current_ = std::move(state.object);
    if (current_) {
      has_held_trip_ = current_->is_appended() || current_->replaces_trip();
    } else {
      has_held_trip_ = state.deleted_ms && std::chrono::milliseconds(min_now_ms_ - *state.deleted_ms) < 24h;
    }
    if (has_held_trip_) append_stamp_ = current_ ? current_->append_stamp() : state.deleted_append_stamp;
    if (uncommitted_version_ != 0) current_.emplace().set_version(uncommitted_version_);
    if (request.has_write()) return plan_write(request.write());
    if (request.has_begin_body()) return plan_begin(request.begin_body());
    if (request.has_complete_multipart()) return plan_complete_multipart(request.complete_multipart());
    if (request.has_delete_object()) return plan_delete(request.delete_object());
    if (request.has_set_tags() || request.has_set_legal_hold()) return plan_attribute_change(request);
    if (request.has_record_bucket()) return plan_record_bucket(request.record_bucket());
    return make_error(ErrorCode::kNotImplemented, "unknown range operation={}",
                      static_cast<int>(request.operation_case()));
  }

 private:
  pb::LogRecord& add_record() {
    pb::LogRecord& record = plan_.writes.emplace_back().record;
    record.set_key(key_);
    return record;
  }

  bool is_current_final() const { return current_ && current_->is_final(); }

  pb::LogRecord& get_last_record() { return plan_.writes.empty() ? add_record() : plan_.writes.back().record; }

  Result<void> add_chunks(const pb::BodyChunks& body, const pb::StreamId& id, uint64_t offset) {
    if (static_cast<size_t>(body.crc32cs_size()) !=
        (payload_.size() + kMaxRecordPayloadSize - 1) / kMaxRecordPayloadSize) {
      return make_error(ErrorCode::kInvalidArgument, "{} checksums for a payload of size={}", body.crc32cs_size(),
                        payload_.size());
    }
    BufferChain remainder = payload_;
    for (const uint32_t crc : body.crc32cs()) {
      pb::ChunkId& chunk = *add_record().mutable_chunk();
      *chunk.mutable_id() = id;
      chunk.set_offset(offset);
      LogWrite& write = plan_.writes.back();
      write.payload = remainder.take_prefix(std::min(remainder.size(), kMaxRecordPayloadSize));
      write.payload_crc32c = crc;
      offset += write.payload.size();
    }
    return {};
  }

  // Returns false if the request may be the retry of an append, which takes precedence over every condition.
  Result<bool> check_target(const pb::WriteTarget& target) {
    if (target.multipart_id() != 0) {
      ZS_TRY(find_multipart_upload(index_, key_, target.multipart_id()));
      return true;
    }
    if (target.has_append_offset() && current_ && target.append_offset() < current_->size()) {
      *plan_.response.mutable_object() = *current_;
      plan_.response.set_is_possible_retry(true);
      if (target.append_offset() == 0) record_signing_time(*current_, target.signed_s());
      return false;
    }
    ZS_TRY(check_conditions(target.conditions(), current_));
    ZS_TRY(target.has_append_offset() ? check_append_offset(target.append_offset(), current_)
                                      : check_no_legal_hold(current_));
    if (!current_ && has_held_trip_ && target.conditions().forbid_recreation()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "an append-only credential cannot recreate a trip that was deleted in the last day");
    }
    return true;
  }

  // An earlier retry of a first append may still be delayed, and no later append may follow.
  void record_signing_time(pb::ObjectInfo object, uint32_t signed_s) {
    object.set_append_stamp(raise_signing_time(append_stamp_, signed_s));
    object.clear_attributes();
    if (object.append_stamp() != append_stamp_) *add_record().mutable_update_object() = std::move(object);
  }

  // A recreated bucket may be in a range with lower LSNs. An offset from its random id keeps the upload ids and ETags
  // of the deleted bucket from matching its own.
  uint64_t make_version() const { return (get_bucket_id(key_) >> (64 - kVersionOffsetBitCount)) + lsn_; }

  // Returns the stream in which a new body for `target` is stored.
  pb::StreamId choose_stream(const pb::WriteTarget& target) const {
    if (target.multipart_id() != 0) return make_stream_id(target.multipart_id(), lsn_);
    if (target.has_append_offset() && current_) return make_stream_id(current_->version(), lsn_);
    return make_stream_id(make_version());
  }

  Result<pb::UploadInfo> find_staged_body(const pb::StreamId& id) {
    ZS_ASSIGN(std::optional<pb::UploadInfo> upload, index_.find_upload(key_, to_stream_id(id)));
    if (!upload || upload->kind() != pb::UPLOAD_KIND_BODY) {
      ZS_PROBE("write.staged_body_missing");
      return make_error(ErrorCode::kObjectChanged,
                        "the request body expired, or the object was replaced, while the body was being received");
    }
    return *std::move(upload);
  }

  pb::UploadInfo& put_upload(pb::UploadKind kind, const pb::StreamId& id) {
    pb::UploadInfo& upload = *get_last_record().mutable_put_upload();
    *upload.mutable_id() = id;
    upload.set_kind(kind);
    upload.set_created_ms(now_ms_);
    *plan_.response.mutable_upload() = upload;
    return upload;
  }

  // Makes the response's object the key's new version.
  void put_object() {
    plan_.response.mutable_object()->set_modified_ms(now_ms_);
    plan_.response.mutable_object()->set_replaces_trip(has_held_trip_);
    plan_.response.mutable_object()->set_append_stamp(append_stamp_);
    pb::LogRecord& record = get_last_record();
    *record.mutable_put_object() = plan_.response.object();
    if (current_) *record.add_drop_streams() = make_stream_id(current_->version());
  }

  Result<void> plan_begin(const pb::WriteTarget& target) {
    ZS_ASSIGN(const bool is_new, check_target(target));
    if (is_new) put_upload(pb::UPLOAD_KIND_BODY, choose_stream(target));
    return {};
  }

  Result<void> plan_stage(const pb::BodyChunks& body) {
    ZS_ASSIGN(const pb::UploadInfo upload, find_staged_body(body.upload()));
    ZS_TRY(add_chunks(body, body.upload(), body.offset()));
    if (std::abs(now_ms_ - upload.created_ms()) > kUploadRefreshIntervalMs)
      put_upload(pb::UPLOAD_KIND_BODY, body.upload());
    return {};
  }

  Result<void> plan_write(const pb::WriteOperation& write) {
    const pb::WriteTarget& target = write.target();
    const pb::BodyChunks& body = write.body();
    const uint64_t length = body.offset() + payload_.size();
    if (length == 0 && write.is_final() && current_ && current_->is_final() &&
        target.append_offset() == current_->size()) {
      *plan_.response.mutable_object() = *current_;
      return {};
    }
    ZS_ASSIGN(const bool is_new, check_target(target));
    if (!is_new) return {};
    plan_.matches_deleted_trip = !current_ && matches_append_stamp(append_stamp_, write);
    append_stamp_ = advance_append_stamp(append_stamp_, write);

    pb::StreamId id = choose_stream(target);
    if (body.has_upload()) {
      ZS_TRY(find_staged_body(body.upload()));
      if ((id.stream() == 0) != (body.upload().stream() == 0)) {
        return make_error(ErrorCode::kObjectChanged,
                          "the object was created while the request body was being received");
      }
      id = body.upload();
    }
    if (target.has_append_offset() && current_) return plan_append(write, *current_, length);

    ZS_TRY(add_chunks(body, id, body.offset()));
    pb::ObjectInfo& object = *plan_.response.mutable_object();
    object.set_version(id.version());
    object.set_size(length);
    if (!target.has_append_offset()) object.set_md5(write.md5());
    if (write.checksum().algorithm() != pb::CHECKSUM_NONE) *object.mutable_checksum() = write.checksum();
    if (target.multipart_id() != 0) {
      object.set_modified_ms(now_ms_);
      pb::UploadInfo& part = put_upload(pb::UPLOAD_KIND_PART, id);
      part.set_part_number(target.part_number());
      part.set_size(length);
      part.set_md5(write.md5());
      *part.mutable_checksum() = write.checksum();
      part.set_commit_lsn(lsn_);
      part.set_is_self_copy(write.is_self_copy());
      return {};
    }
    object.set_is_appended(target.has_append_offset());
    object.set_is_final(write.is_final() || (write.is_self_copy() && is_current_final()));
    object.set_attributes(write.attributes());
    put_object();
    if (body.has_upload()) *get_last_record().mutable_remove_upload() = id;
    return {};
  }

  Result<void> plan_append(const pb::WriteOperation& write, const pb::ObjectInfo& current, uint64_t length) {
    const pb::BodyChunks& body = write.body();
    if (body.has_upload()) {
      ZS_TRY(add_chunks(body, body.upload(), body.offset()));
      add_link(body.upload(), current.size(), length);
    } else {
      ZS_TRY(add_chunks(body, make_stream_id(current.version()), current.size()));
    }
    pb::ObjectInfo& object = *plan_.response.mutable_object();
    object = current;
    object.clear_attributes();
    object.set_size(current.size() + length);
    object.set_modified_ms(std::max(now_ms_, current.modified_ms()));
    object.set_is_appended(current.is_appended() || length > 0);  // Closing alone keeps the ETag.
    object.set_append_stamp(append_stamp_);
    object.set_is_final(write.is_final());
    if (length > 0) *object.mutable_checksum() = append_checksum(current, write.checksum(), length);
    *get_last_record().mutable_update_object() = object;
    if (!has_legal_hold(write.attributes())) return {};
    ZS_ASSIGN(pb::ObjectAttributes attributes, decode_object_attributes(current));
    set_legal_hold(attributes, true);
    object.set_attributes(attributes.SerializeAsString());
    get_last_record().set_set_attributes(object.attributes());
    return {};
  }

  void add_link(const pb::StreamId& id, uint64_t object_offset, uint64_t length) {
    if (get_last_record().links().streams_size() == kMaxStreamsPerRecord) add_record();
    pb::StreamLinks& links = *get_last_record().mutable_links();
    if (links.streams().empty()) links.set_first_offset(object_offset);
    links.set_version(id.version());
    links.add_streams(id.stream());
    links.add_lengths(length);
  }

  Result<void> plan_create_multipart(const pb::UploadInfo& requested) {
    pb::UploadInfo& upload = put_upload(pb::UPLOAD_KIND_MULTIPART, make_stream_id(make_version()));
    upload.set_attributes(requested.attributes());
    *upload.mutable_checksum() = requested.checksum();
    return {};
  }

  Result<void> plan_complete_multipart(const pb::CompleteMultipartOperation& operation) {
    ZS_ASSIGN(const std::vector<pb::UploadInfo> uploads,
              list_multipart_entries(index_, key_, operation.multipart_id()));
    ZS_TRY(check_conditions(operation.conditions(), current_));
    ZS_TRY(check_no_legal_hold(current_));
    pb::ObjectInfo& object = *plan_.response.mutable_object();
    const std::vector<pb::UploadInfo> parts = select_current_parts(uploads);
    std::set<uint64_t> kept_streams = {0};
    uint64_t size = 0;
    for (const pb::CompleteMultipartOperation::Part& requested : operation.parts()) {
      const auto part = std::ranges::lower_bound(parts, requested.part_number(), {}, &pb::UploadInfo::part_number);
      if (part == parts.end() || part->part_number() != requested.part_number() || part->md5() != requested.md5() ||
          kept_streams.contains(part->id().stream())) {
        return make_error(ErrorCode::kInvalidPart, "part_number={} is missing, repeated, or has another ETag",
                          requested.part_number());
      }
      if (part->is_self_copy()) object.set_is_final(is_current_final());
      if (part->size() == 0) continue;
      add_link(part->id(), size, part->size());
      kept_streams.insert(part->id().stream());
      size += part->size();
    }
    for (const pb::UploadInfo& upload : uploads) {
      if (kept_streams.contains(upload.id().stream())) continue;
      if (get_last_record().drop_streams_size() == kMaxStreamsPerRecord) add_record();
      *get_last_record().add_drop_streams() = upload.id();
    }
    object.set_version(operation.multipart_id());
    object.set_size(size);
    object.set_md5(operation.md5());
    object.set_part_count(operation.parts_size());
    *object.mutable_checksum() = operation.checksum();
    object.set_attributes(uploads.front().attributes() + operation.extra_attributes().SerializeAsString());
    put_object();
    *get_last_record().mutable_remove_upload() = uploads.front().id();
    return {};
  }

  Result<void> plan_abort(const pb::UploadInfo& requested) {
    ZS_ASSIGN(const std::optional<pb::UploadInfo> upload, index_.find_upload(key_, to_stream_id(requested.id())));
    if (!upload || upload->kind() != requested.kind()) {
      return make_error(ErrorCode::kNoSuchUpload, "the upload does not exist, or was completed or aborted");
    }
    *add_record().add_drop_streams() = requested.id();
    return {};
  }

  Result<void> plan_delete(const pb::WriteConditions& conditions) {
    if (!current_) return {};
    ZS_TRY(check_conditions(conditions, current_));
    ZS_TRY(check_no_legal_hold(current_));
    pb::LogRecord& record = add_record();
    record.set_remove_object(has_held_trip_ ? now_ms_ : 0);
    record.set_removed_append_stamp(append_stamp_);
    *record.add_drop_streams() = make_stream_id(current_->version());
    return {};
  }

  Result<void> plan_attribute_change(const pb::RangeRequest& request) {
    if (!current_) return make_error(ErrorCode::kNoSuchKey, "the key does not exist");
    ZS_ASSIGN(pb::ObjectAttributes attributes, decode_object_attributes(*current_));
    set_legal_hold(attributes, request.has_set_legal_hold() ? request.set_legal_hold() : has_legal_hold(attributes));
    if (request.has_set_tags()) *attributes.mutable_tags() = request.set_tags().tags();
    add_record().set_set_attributes(attributes.SerializeAsString());
    return {};
  }

  Result<void> plan_record_bucket(const pb::Bucket& bucket) {
    pb::Bucket stored;
    if (current_ && stored.ParseFromString(current_->attributes()) &&
        stored.settings_version() >= bucket.settings_version())
      return {};
    plan_.response.mutable_object()->set_version(make_version());
    plan_.response.mutable_object()->set_attributes(bucket.SerializeAsString());
    put_object();
    return {};
  }

  ObjectIndex& index_;
  const uint64_t lsn_;
  const int64_t now_ms_;
  const int64_t min_now_ms_;
  const uint64_t uncommitted_version_;
  const std::string& key_;
  const BufferChain& payload_;
  MutationPlan& plan_;
  std::optional<pb::ObjectInfo> current_;
  // The key has a trip or an object that replaced one, or had either in the last day. No PUT changes it.
  bool has_held_trip_ = false;
  uint64_t append_stamp_ = 0;  // No PUT changes it either.
};

}  // namespace

Result<MutationPlan> plan_mutation(MutationContext context, const pb::RangeRequest& request,
                                   const BufferChain& payload) {
  Result<MutationPlan> plan;
  ZS_TRY(MutationPlanner(context, request.key(), payload, *plan).plan_request(request));
  return plan;
}

}  // namespace zonestore
