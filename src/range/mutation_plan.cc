#include "range/mutation_plan.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "policy/copy_records.h"
#include "policy/deleted_trips.h"
#include "policy/small_appends.h"
#include "protocol/keys.h"
#include "protocol/object_attributes.h"
#include "range/keep_rules.h"
#include "range/object_queries.h"
#include "range/replay_guard.h"
#include "range/write_rules.h"

namespace zonestore {
namespace {

constexpr int kMaxStreamsPerRecord = 2000;
constexpr int kVersionOffsetBitCount = 34;
constexpr int64_t kUploadRefreshIntervalMs = 10'000;

// The beginning of the upload that creates a version.
struct UploadStart {
  int64_t time_ms = INT64_MAX;
  int64_t previous_modified_ms = 0;  // The key's time then. A deletion during the upload may leave no trace of it.
};

class MutationPlanner {
 public:
  MutationPlanner(const MutationContext& context, const RangeCall& call, MutationPlan& plan)
      : context_(context),
        call_(call),
        index_(context.index),
        lsn_(context.first_lsn),
        // After a suspension of this host, only the sender's clock may show the time that has passed.
        now_ms_(std::max(context.now_ms, int64_t{call.get_received_s()} * 1000)),
        min_now_ms_(context.min_now_ms),
        uncommitted_version_(context.uncommitted_version),
        uncommitted_modified_ms_(context.uncommitted_modified_ms),
        cluster_version_(context.cluster_version),
        key_(call.get_key()),
        plan_(plan) {}

  Result<void> plan_write(const WriteRequest& write, WriteResponse& response) {
    response = {};
    if (write.step == WriteStep::kStageBody) return plan_stage(write);
    ZS_TRY(load_key_state());
    return write.step == WriteStep::kBeginBody ? plan_begin(write, response) : plan_commit(write, response);
  }

  Result<void> plan_request(const pb::RangeRequest& request, pb::RangeResponse& response) {
    if (request.has_abort_upload()) return plan_abort(request.abort_upload());
    ZS_TRY(load_key_state());
    if (request.has_create_multipart()) return plan_create_multipart(request.create_multipart(), response);
    if (request.has_complete_multipart()) return plan_complete_multipart(request.complete_multipart(), response);
    if (request.has_delete_object()) return plan_delete(request.delete_object());
    if (request.has_restore_kept()) return plan_restore(request.restore_kept());
    if (request.has_set_tags() || request.has_set_legal_hold()) return plan_attribute_change(request);
    if (request.has_record_moved_size()) return plan_copy_record(request);
    if (request.has_correct_date()) return plan_date_correction(request.correct_date());
    if (request.has_record_bucket()) return plan_record_bucket(request.record_bucket());
    return make_error(ErrorCode::kNotImplemented, "unknown range operation={}",
                      static_cast<int>(request.operation_case()));
  }

 private:
  Result<void> load_key_state() {
    ZS_ASSIGN(state_, index_.find_key(key_));
    if (current_) {
      has_held_trip_ = current_->is_appended || current_->is_final || current_->replaces_trip;
    } else {
      has_held_trip_ = is_trip_deleted_within(kDeletedTripRetention);
    }
    if (has_held_trip_) append_stamp_ = current_ ? current_->append_stamp : state_.deleted_append_stamp;
    const int64_t changed_ms = current_ ? current_->modified_ms : state_.deleted_ms.value_or(0);
    widened_stamp_ = widen_append_stamp(append_stamp_, std::chrono::milliseconds(now_ms_ - changed_ms));
    plan_.key_state = state_;
    if (uncommitted_version_ != 0) {
      state_.object.emplace().version = uncommitted_version_;
      state_.object->modified_ms = uncommitted_modified_ms_;
      state_.attributes = {};
    }
    return {};
  }

  bool is_trip_deleted_within(Duration age) const {
    return state_.deleted_ms && std::chrono::milliseconds(min_now_ms_ - *state_.deleted_ms) < age;
  }

  LogRecord& add_record() {
    LogRecord& record = plan_.writes.emplace_back().record;
    record.key = key_;
    return record;
  }

  LogRecord& get_last_record() { return plan_.writes.empty() ? add_record() : plan_.writes.back().record; }
  pb::LogRecord& get_last_message() { return get_last_record().get_or_create_message(); }

  bool is_current_final() const { return current_ && current_->is_final; }

  // Returns when the key last changed, or 0 if that is unknown and in a past second.
  int64_t get_previous_modified_ms() const {
    return current_ ? current_->modified_ms : state_.deleted_ms.value_or(state_.removed_modified_ms.value_or(0));
  }

  // A key's dates never decrease, also if a clock does, so that a condition on a date sees every change.
  void set_modification_time(ObjectFields& object, const UploadStart& start = {}) const {
    int64_t previous_ms = std::max(get_previous_modified_ms(), start.previous_modified_ms);
    // An object that was written and deleted during the upload may have had the date of its start.
    if (const int64_t start_s = start.time_ms / 1000;
        !current_ && start_s < now_ms_ / 1000 && state_.mark.replaced_s >= start_s)
      previous_ms = std::max(previous_ms, state_.mark.replaced_s * int64_t{1000});
    object.modified_ms = std::max(now_ms_, previous_ms);
    const int64_t date_ms = is_feature_enabled(cluster_version_, Feature::kInitiationDates)
                                ? std::clamp(start.time_ms, previous_ms, object.modified_ms)
                                : object.modified_ms;
    object.date_lag_s = static_cast<uint32_t>((object.modified_ms / 1000) - (date_ms / 1000));
    // The mark of such an object may have expired.
    const bool outlasts_marks = !current_ && object.modified_ms - date_ms >= kMarkLifetimeMs;
    object.shares_modified_second = outlasts_marks || (previous_ms != 0 && previous_ms / 1000 == date_ms / 1000);
  }

  Result<void> add_chunks(const WriteRequest& write, StreamId id, uint64_t offset) {
    if (write.chunk_count != (write.payload.size() + kMaxRecordPayloadSize - 1) / kMaxRecordPayloadSize) {
      return make_error(ErrorCode::kInvalidArgument, "{} checksums for a payload of size={}", write.chunk_count,
                        write.payload.size());
    }
    BufferChain remainder = write.payload;
    for (const uint32_t crc : write.get_chunk_crc32cs()) {
      add_record().chunk = {id, offset};
      LogWrite& added = plan_.writes.back();
      added.payload = remainder.take_prefix(std::min(remainder.size(), kMaxRecordPayloadSize));
      added.payload_crc32c = crc;
      offset += added.payload.size();
    }
    return {};
  }

  void return_unchanged_object(const WriteRequest& write, const ObjectFields& current, WriteResponse& response) const {
    response.object = current;
    response.lacks_requested_hold = has_legal_hold(write.attributes) && !has_legal_hold(state_.attributes);
  }

  // Also adopts the append stamp of the bucket's predecessors.
  Result<void> check_write_conditions(const WriteRequest& write) {
    if (write.conditions.empty()) return {};
    pb::WriteConditions conditions;
    if (!conditions.ParseFromString(write.conditions))
      return make_error(ErrorCode::kInvalidArgument, "the conditions of the write are malformed");
    if (conditions.predecessor_append_stamp() != 0 && !current_ && !has_held_trip_) {
      has_held_trip_ = true;
      append_stamp_ = widened_stamp_ = conditions.predecessor_append_stamp();
    }
    return check_conditions(conditions, state_);
  }

  // Sets `is_possible_retry` if the request may be the retry of an append, which takes precedence over every condition.
  Result<void> check_target(const WriteRequest& write, WriteResponse& response) {
    if (write.multipart_id != 0) {
      ZS_TRY(find_multipart_upload(index_, key_, write.multipart_id));
      return check_write_conditions(write);
    }
    if (write.is_append && current_ && write.append_offset < current_->size) {
      return_unchanged_object(write, *current_, response);
      response.is_possible_retry = true;
      if (is_retry_confirmation(write)) {
        confirm_retry(write, *current_);
      } else if (may_repeat_uncorrected_append(write, *current_)) {
        // A sender of release 0.4.0 does not confirm the retry for that.
        response.is_date_unconfirmed = is_feature_enabled(cluster_version_, Feature::kRetryDates);
        if (!response.is_date_unconfirmed) response.object = update_date(*current_);
      }
      return {};
    }
    ZS_TRY(check_write_conditions(write));
    ZS_TRY(write.is_append ? check_append_offset(write.append_offset, current_) : check_no_legal_hold(state_));
    if (!current_ && write.forbids_recreation && prevents_recreation(state_.deleted_ms.value_or(0), min_now_ms_))
      return make_recreation_error();
    return {};
  }

  // The first attempt of the object's last append may have committed with an early date, and lost its response.
  bool may_repeat_uncorrected_append(const WriteRequest& write, const ObjectFields& current) const {
    return is_feature_enabled(cluster_version_, Feature::kTargetTimes) &&
           current.modified_ms < context_.confirmation_start_ms &&
           (write.step == WriteStep::kBeginBody || write.append_offset + write.payload.size() == current.size);
  }

  ObjectFields update_date(ObjectFields object) {
    if (std::chrono::milliseconds(now_ms_ - object.modified_ms) < kDateResolution) return object;
    set_modification_time(object);
    add_record().updated_object = object;
    return object;
  }

  // An earlier retry of a first append may still be delayed, and no later append may follow. A confirmation that names
  // the object's size has repeated its last append, whose date may be early.
  void confirm_retry(const WriteRequest& write, ObjectFields object) {
    pb::WriteConditions conditions;
    if (conditions.ParseFromString(write.conditions) && conditions.has_if_size() &&
        check_conditions(conditions, state_)) {
      ZS_PROBE("write.retry_redated");
      object = update_date(object);
    }
    object.append_stamp = raise_signing_time(append_stamp_, write.signed_s);
    if (object.append_stamp != append_stamp_) get_last_record().updated_object = object;
  }

  // A recreated bucket may be in a range with lower LSNs. An offset from its random id keeps the upload ids and ETags
  // of the deleted bucket from matching its own.
  uint64_t make_version() const { return (get_bucket_id(key_) >> (64 - kVersionOffsetBitCount)) + lsn_; }

  // Returns the stream in which a new body for `write` is stored.
  StreamId choose_stream(const WriteRequest& write) const {
    if (write.multipart_id != 0) return {write.multipart_id, lsn_};
    if (write.is_append && current_) return {current_->version, lsn_};
    return {.version = make_version()};
  }

  Result<pb::UploadInfo> find_staged_body(StreamId id) {
    ZS_ASSIGN(std::optional<pb::UploadInfo> upload, index_.find_upload(key_, id));
    if (!upload || upload->kind() != pb::UPLOAD_KIND_BODY) {
      ZS_PROBE("write.staged_body_missing");
      return make_error(ErrorCode::kObjectChanged,
                        "the request body expired, or the object was replaced, while the body was being received");
    }
    return *std::move(upload);
  }

  pb::UploadInfo& put_upload(pb::UploadKind kind, StreamId id) {
    pb::UploadInfo& upload = *get_last_message().mutable_put_upload();
    *upload.mutable_id() = make_stream_id(id.version, id.stream);
    upload.set_kind(kind);
    upload.set_created_ms(now_ms_);
    return upload;
  }

  static pb::ObjectAttributes decode_attributes(const KeyState& state) {
    pb::ObjectAttributes attributes;
    return attributes.ParseFromString(std::string(state.attributes)) ? attributes : pb::ObjectAttributes();
  }

  // Returns the serialized attributes that protect a new version from late appends and moves in progress.
  // `signed_s` is 0 unless an append creates the version. A self-copy continues its trip.
  std::string make_guard_attributes(uint32_t signed_s) const {
    const bool has_copy_records = is_feature_enabled(cluster_version_, Feature::kCopyRecords);
    // `state_` lacks the attributes if this PUT follows an uncommitted one, which has retained the record.
    const CopyRecord copies(current_ && plan_.key_state ? plan_.key_state->attributes : std::string_view());
    if (!is_self_copy_ && !has_held_trip_ && copies.empty()) return {};
    pb::ObjectAttributes guards;
    if (is_self_copy_) {
      guards.set_min_signed_s(decode_attributes(state_).min_signed_s());
      guards.set_is_trip_copy(has_copy_records && current_ && has_appends(*current_, state_.attributes));
      return guards.SerializeAsString() + copies.serialize_fields();
    }
    if (has_held_trip_) guards.set_min_signed_s(signed_s != 0 ? signed_s : get_min_signing_time(widened_stamp_));
    return guards.SerializeAsString() + (has_copy_records ? copies.make_successor().serialize_fields() : "");
  }

  bool may_belong_to_earlier_trip(const WriteRequest& write) const {
    if (!current_) return matches_append_stamp(widened_stamp_, write);
    // An upload has not looked up the key's trips in a deleted bucket of the same name, whereas a first append has.
    const uint32_t bucket_created_s = current_->md5.empty() ? 0 : call_.origin.bucket_created_s;
    if (write.signed_s == 0 || (!current_->replaces_trip && write.signed_s >= bucket_created_s)) return false;
    const uint32_t min_signed_s = decode_attributes(state_).min_signed_s();
    return write.signed_s < (min_signed_s != 0 ? min_signed_s : bucket_created_s);
  }

  // Drops the chunks of the current version, or keeps the version for a restore. The last record stays the last.
  void remove_current_version() {
    std::optional<pb::UploadInfo> entry;
    if (uncommitted_version_ == 0 && is_feature_enabled(context_.cluster_version, Feature::kKeptObjects))
      entry =
          make_kept_entry(context_.keep_policy, {call_, state_, lsn_, now_ms_, is_self_copy_}, plan_.recent_trip_size);
    pb::LogRecord& last_message = get_last_message();
    if (!entry) {
      *last_message.add_drop_streams() = make_stream_id(current_->version);
    } else if (!last_message.has_put_object()) {
      *last_message.mutable_put_upload() = *std::move(entry);
    } else {
      // The attributes of two versions do not fit in one record.
      LogRecord& record = plan_.writes.emplace(plan_.writes.end() - 1)->record;
      record.key = key_;
      *record.get_or_create_message().mutable_put_upload() = *std::move(entry);
    }
  }

  // Completes `object`, and makes it the key's new version.
  const pb::ObjectInfo& put_object(ObjectFields& object, std::string_view attributes,
                                   std::string_view guard_attributes = {}, const UploadStart& start = {}) {
    set_modification_time(object, start);
    object.replaces_trip = has_held_trip_;
    object.append_stamp = append_stamp_;
    pb::LogRecord& message = get_last_message();
    object.fill_message(attributes, *message.mutable_put_object());
    if (!guard_attributes.empty()) message.mutable_put_object()->mutable_attributes()->append(guard_attributes);
    if (current_) remove_current_version();
    return message.put_object();
  }

  Result<void> plan_begin(const WriteRequest& write, WriteResponse& response) {
    ZS_TRY(check_target(write, response));
    if (response.is_possible_retry) return {};
    response.upload = choose_stream(write);
    pb::UploadInfo& upload = put_upload(pb::UPLOAD_KIND_BODY, response.upload);
    if (is_feature_enabled(cluster_version_, Feature::kQuotas)) upload.set_size(write.body_offset);
    return {};
  }

  Result<void> plan_stage(const WriteRequest& write) {
    ZS_ASSIGN(const pb::UploadInfo upload, find_staged_body(write.upload));
    ZS_TRY(add_chunks(write, write.upload, write.body_offset));
    // A body without Content-Length outgrows the size with which it began.
    const bool has_sizes = is_feature_enabled(cluster_version_, Feature::kQuotas);
    const uint64_t size = has_sizes ? std::max(upload.size(), write.body_offset + write.payload.size()) : 0;
    if (size > upload.size() || std::abs(now_ms_ - upload.created_ms()) > kUploadRefreshIntervalMs)
      put_upload(pb::UPLOAD_KIND_BODY, write.upload).set_size(size);
    return {};
  }

  Result<void> plan_commit(const WriteRequest& write, WriteResponse& response) {
    const uint64_t length = write.body_offset + write.payload.size();
    if (length == 0 && write.is_append && write.is_final && current_ && current_->is_final &&
        write.append_offset == current_->size) {
      return_unchanged_object(write, *current_, response);
      return {};
    }
    ZS_TRY(check_target(write, response));
    if (response.is_possible_retry) return {};
    plan_.matches_deleted_trip = may_belong_to_earlier_trip(write);
    append_stamp_ = advance_append_stamp(append_stamp_, write);

    StreamId id = choose_stream(write);
    if (write.continues_body()) {
      ZS_TRY(find_staged_body(write.upload));
      // The staged appends of a kept version outlive its deletion.
      if ((id.stream == 0) != (write.upload.stream == 0) || (id.stream != 0 && id.version != write.upload.version)) {
        return make_error(ErrorCode::kObjectChanged,
                          "the object was created or replaced while the request body was being received");
      }
      id = write.upload;
    }
    if (write.is_append && current_) return plan_append(write, *current_, length, response.object);
    return plan_new_stream(write, id, length, response.object);
  }

  // Makes the body a new version or a part.
  Result<void> plan_new_stream(const WriteRequest& write, StreamId id, uint64_t length, ObjectFields& object) {
    ZS_TRY(add_chunks(write, id, write.body_offset));
    object.version = id.version;
    object.size = length;
    if (!write.is_append) object.md5 = write.digests.md5;
    object.checksum = write.digests.checksum;
    if (write.multipart_id != 0) {
      object.modified_ms = now_ms_;
      pb::UploadInfo& part = put_upload(pb::UPLOAD_KIND_PART, id);
      part.set_part_number(write.part_number);
      part.set_size(length);
      part.mutable_md5()->assign(write.digests.md5.view());
      write.digests.checksum.fill_message(*part.mutable_checksum());
      part.set_commit_lsn(lsn_);
      part.set_is_self_copy(write.is_self_copy);
      part.set_includes_source_end(write.includes_source_end);
      part.set_is_moved(write.is_moved);
      // The conditions of a self-copy have confirmed that the current object is its source.
      if (write.is_self_copy && !write.conditions.empty() && current_)
        part.set_source_fingerprint(compute_state_fingerprint(*current_, state_.attributes));
      return {};
    }
    is_self_copy_ = write.is_self_copy;
    object.is_appended = write.is_append;
    object.is_final = write.is_final || (write.is_self_copy && is_current_final());
    put_object(object, write.attributes, make_guard_attributes(write.signed_s),
               {.time_ms = write.is_append ? INT64_MAX : now_ms_ - write.transfer_ms});
    if (write.continues_body()) *get_last_message().mutable_remove_upload() = make_stream_id(id.version, id.stream);
    return {};
  }

  Result<void> plan_append(const WriteRequest& write, const ObjectFields& current, uint64_t length,
                           ObjectFields& object) {
    if (write.continues_body()) {
      ZS_TRY(add_chunks(write, write.upload, write.body_offset));
      add_link(write.upload, current.size, length);
    } else {
      ZS_TRY(add_chunks(write, {.version = current.version}, current.size));
    }
    object = current;
    object.size += length;
    if (is_small_append(key_.size(), length) && is_feature_enabled(cluster_version_, Feature::kSmallAppendCounts))
      ++object.small_append_count;
    set_modification_time(object);
    object.is_appended = current.is_appended || length > 0;  // Closing alone keeps the ETag.
    object.append_stamp = append_stamp_;
    object.is_final = write.is_final;
    if (length > 0) object.checksum = append_checksum(current, write.digests.checksum, length);
    get_last_record().updated_object = object;
    const bool sets_hold = has_legal_hold(write.attributes);
    const bool sets_uploaded_size = !current.is_appended && current.size > 0 && length > 0;
    if (!sets_hold && !sets_uploaded_size && !plan_.matches_deleted_trip) return {};
    ZS_ASSIGN(pb::ObjectAttributes attributes, decode_object_attributes(current.to_message(state_.attributes)));
    if (sets_hold) {
      set_legal_hold(attributes, true);
      advance_generation(attributes);
    }
    if (sets_uploaded_size) attributes.set_uploaded_size(current.size);
    // Such an append commits only if its client has shown that its clock is behind.
    if (plan_.matches_deleted_trip) attributes.set_min_signed_s(write.signed_s);
    // A full chunk and the largest attributes do not fit in one record.
    add_record().get_or_create_message().set_set_attributes(attributes.SerializeAsString());
    return {};
  }

  void add_link(StreamId id, uint64_t object_offset, uint64_t length) {
    if (get_last_message().links().streams_size() == kMaxStreamsPerRecord) add_record();
    pb::StreamLinks& links = *get_last_message().mutable_links();
    if (links.streams().empty()) links.set_first_offset(object_offset);
    links.set_version(id.version);
    links.add_streams(id.stream);
    links.add_lengths(length);
  }

  Result<void> plan_create_multipart(const pb::UploadInfo& requested, pb::RangeResponse& response) {
    pb::UploadInfo& upload = put_upload(pb::UPLOAD_KIND_MULTIPART, {.version = make_version()});
    upload.set_attributes(requested.attributes());
    *upload.mutable_checksum() = requested.checksum();
    if (is_feature_enabled(cluster_version_, Feature::kInitiationDates))
      upload.set_previous_modified_ms(get_previous_modified_ms());
    upload.set_source_fingerprint(compute_tag_fingerprint(state_.attributes));
    *response.mutable_upload()->mutable_id() = upload.id();
    return {};
  }

  Result<void> plan_complete_multipart(const pb::CompleteMultipartOperation& operation, pb::RangeResponse& response) {
    ZS_ASSIGN(const std::vector<pb::UploadInfo> uploads,
              list_multipart_entries(index_, key_, operation.multipart_id()));
    ZS_TRY(check_conditions(operation.conditions(), state_));
    ZS_TRY(check_no_legal_hold(state_));
    ObjectFields object;
    const std::vector<pb::UploadInfo> parts = select_current_parts(uploads);
    std::vector<const pb::UploadInfo*> listed_parts;
    std::set<uint64_t> kept_streams = {0};
    uint64_t size = 0;
    for (const pb::CompleteMultipartOperation::Part& requested : operation.parts()) {
      const auto part = std::ranges::lower_bound(parts, requested.part_number(), {}, &pb::UploadInfo::part_number);
      if (part == parts.end() || part->part_number() != requested.part_number() || part->md5() != requested.md5() ||
          kept_streams.contains(part->id().stream())) {
        return make_error(ErrorCode::kInvalidPart, "part_number={} is missing, repeated, or has another ETag",
                          requested.part_number());
      }
      listed_parts.push_back(&*part);
      if (part->is_self_copy()) object.is_final = is_current_final();
      if (part->size() == 0) continue;
      add_link(to_stream_id(part->id()), size, part->size());
      kept_streams.insert(part->id().stream());
      size += part->size();
    }
    ZS_TRY(check_moved_parts(listed_parts));
    ZS_TRY(check_self_copied_parts(uploads.front(), listed_parts, operation.conditions(), state_));
    for (const pb::UploadInfo& upload : uploads) {
      if (kept_streams.contains(upload.id().stream())) continue;
      if (get_last_message().drop_streams_size() == kMaxStreamsPerRecord) add_record();
      *get_last_message().add_drop_streams() = upload.id();
    }
    is_self_copy_ = std::ranges::any_of(listed_parts, &pb::UploadInfo::is_self_copy);
    object.version = operation.multipart_id();
    object.size = size;
    object.md5 = Md5Digest(operation.md5());
    object.part_count = operation.parts_size();
    object.checksum = operation.checksum();
    *response.mutable_object() = put_object(
        object, uploads.front().attributes() + operation.extra_attributes().SerializeAsString(),
        make_guard_attributes(/*signed_s=*/0), {uploads.front().created_ms(), uploads.front().previous_modified_ms()});
    *get_last_message().mutable_remove_upload() = uploads.front().id();
    return {};
  }

  Result<void> plan_abort(const pb::UploadInfo& requested) {
    ZS_ASSIGN(const std::optional<pb::UploadInfo> upload, index_.find_upload(key_, to_stream_id(requested.id())));
    if (!upload || upload->kind() != requested.kind() || upload->commit_lsn() != requested.commit_lsn()) {
      return make_error(ErrorCode::kNoSuchUpload, "the upload does not exist, or was completed or aborted");
    }
    const bool is_kept = requested.kind() == pb::UPLOAD_KIND_KEPT;
    *get_last_message().add_drop_streams() = is_kept ? make_stream_id(requested.id().version()) : requested.id();
    return {};
  }

  Result<void> plan_delete(const pb::WriteConditions& conditions) {
    if (!current_) return {};
    ZS_TRY(check_conditions(conditions, state_));
    ZS_TRY(check_no_legal_hold(state_));
    pb::LogRecord& record = get_last_message();
    record.set_remove_object(has_held_trip_ ? std::max(now_ms_, current_->modified_ms) : 0);
    if (!has_held_trip_ && current_->modified_ms / 1000 >= min_now_ms_ / 1000)
      record.set_removed_modified_ms(current_->modified_ms);
    record.set_removed_append_stamp(raise_signing_time(append_stamp_, get_min_signing_time(widened_stamp_)));
    remove_current_version();
    return record.has_put_upload() ? Result<void>() : check_copies_are_complete(conditions, state_);
  }

  // The object gets its version back, because that is part of the index key and the content tag of each chunk.
  Result<void> plan_restore(const pb::RestoreOperation& restore) {
    if (current_ && current_->version == restore.version()) return {};
    ZS_ASSIGN(const pb::UploadInfo entry, find_restored_entry(index_, key_, restore, state_, min_now_ms_));
    ZS_ASSIGN(pb::ObjectAttributes attributes, decode_object_attributes(entry.kept_object()));
    attributes.set_restored_version(make_version());
    ObjectFields object = entry.kept_object();
    put_object(object, attributes.SerializeAsString(), make_guard_attributes(/*signed_s=*/0));
    *get_last_message().mutable_remove_upload() = entry.id();
    return {};
  }

  Result<void> plan_attribute_change(const pb::RangeRequest& request) {
    if (!current_) return make_error(ErrorCode::kNoSuchKey, "the key does not exist");
    ZS_TRY(check_conditions(request.attribute_conditions(), state_));
    ZS_ASSIGN(pb::ObjectAttributes attributes, decode_object_attributes(current_->to_message(state_.attributes)));
    set_legal_hold(attributes, request.has_set_legal_hold() ? request.set_legal_hold() : has_legal_hold(attributes));
    if (request.has_set_tags()) *attributes.mutable_tags() = request.set_tags().tags();
    advance_generation(attributes);
    get_last_message().set_set_attributes(attributes.SerializeAsString());
    return {};
  }

  // Also if the tags or the hold keep their value, because a late request must not undo that confirmation either.
  void advance_generation(pb::ObjectAttributes& attributes) const {
    if (is_feature_enabled(cluster_version_, Feature::kChangeGenerations)) attributes.set_change_lsn(lsn_);
  }

  Result<void> plan_copy_record(const pb::RangeRequest& request) {
    if (request.has_copied_extent() && !is_feature_enabled(cluster_version_, Feature::kCopyRecords))
      return make_error(ErrorCode::kNotOwner, "the range has not yet learned of the upgrade's finalization");
    if (!current_) return make_error(ErrorCode::kNoSuchKey, "the key does not exist");
    pb::CopiedExtent extent = request.copied_extent();
    if (!request.has_copied_extent()) {
      // Before Feature::kCopyRecords, `if_size` names the copy's end, and later appends must not fail its record.
      pb::WriteConditions conditions = request.attribute_conditions();
      extent = make_whole_extent(*current_);
      if (conditions.has_if_size()) extent.set_end_offset(conditions.if_size());
      conditions.clear_if_size();
      ZS_TRY(check_conditions(conditions, state_));
    }
    CopyRecord copies(state_.attributes);
    if (copies.add_extent(extent, current_->version))
      get_last_message().set_set_attributes(remove_copy_record(state_.attributes) + copies.serialize_fields());
    return {};
  }

  Result<void> plan_date_correction(uint64_t version) {
    if (current_ && current_->version == version) {
      update_date(*current_);
      return {};
    }
    ZS_ASSIGN(std::optional<pb::UploadInfo> upload, index_.find_upload(key_, {.version = version}));
    if (!upload || upload->kind() != pb::UPLOAD_KIND_MULTIPART || upload->created_ms() >= now_ms_) return {};
    upload->set_created_ms(now_ms_);
    *get_last_message().mutable_put_upload() = *std::move(upload);
    return {};
  }

  Result<void> plan_record_bucket(const pb::Bucket& bucket) {
    pb::Bucket stored;
    if (current_ && stored.ParseFromString(std::string(state_.attributes)) &&
        stored.settings_version() >= bucket.settings_version())
      return {};
    ObjectFields object;
    object.version = make_version();
    put_object(object, bucket.SerializeAsString());
    return {};
  }

  const MutationContext& context_;
  const RangeCall& call_;
  ObjectIndex& index_;
  const uint64_t lsn_;
  const int64_t now_ms_;
  const int64_t min_now_ms_;
  const uint64_t uncommitted_version_;
  const int64_t uncommitted_modified_ms_;
  const ClusterVersion cluster_version_;
  const std::string& key_;
  MutationPlan& plan_;
  KeyState state_;
  const std::optional<ObjectFields>& current_ = state_.object;
  // The key has a trip or an object that replaced one, or had either in the last 8 days. No PUT changes it.
  bool has_held_trip_ = false;
  bool is_self_copy_ = false;
  uint64_t append_stamp_ = 0;   // No PUT changes it either.
  uint64_t widened_stamp_ = 0;  // The stamp before this request, after widen_append_stamp().
};

}  // namespace

Result<void> plan_mutation(const MutationContext& context, const RangeCall& call, MutationPlan& plan) {
  MutationPlanner planner(context, call, plan);
  return call.write != nullptr ? planner.plan_write(*call.write, *call.write_response)
                               : planner.plan_request(*call.request, *call.response);
}

}  // namespace zonestore
