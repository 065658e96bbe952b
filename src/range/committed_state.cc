#include "range/committed_state.h"

#include <algorithm>

#include "protocol/keys.h"

namespace zonestore {

void CommittedState::apply_effects(const LogRecord& record, const pb::LogRecord* message, RecordLocation location) {
  table_.add_record(location, record.metadata_size);
  if (record.chunk) index_.put_chunk(record.key, record.chunk->id, record.chunk->offset, location);
  if (record.updated_object) index_.update_object(record.key, *record.updated_object);
  if (message != nullptr && !record.key.empty()) apply_object_effects(record.key, *message);
  if (!record.mark.empty()) apply_mark(record, message != nullptr ? *message : pb::LogRecord::default_instance());
  if (message == nullptr) return;
  if (message->has_remove_object() && record.mark.empty()) index_.record_unmarked_deletion();
  for (const pb::Segment& segment : message->put_segments()) table_.put_segment(segment);
  for (const auto& [chunk, record_number] : record.moves) {
    index_.put_chunk(chunk.key, chunk.id, chunk.offset,
                     {message->put_segments(0).segment_id(), record_number, chunk.location.length},
                     chunk.location.segment_id == 0 ? nullptr : &chunk.location);
  }
  for (const SegmentId segment_id : message->released_segments()) table_.remove_segment(segment_id);
  if (message->has_closed_bucket()) close_bucket(message->closed_bucket());
  if (message->has_bucket_policy()) put_bucket_policy(message->bucket_policy());
  events_.apply_record(record.key, *message);
  if (message->quota_bucket_id() != 0) quota_bucket_ids_.insert(message->quota_bucket_id());
}

// The tombstone of a trip stays for days anyway. Any other would slow listings if it stayed for its mark.
void CommittedState::apply_mark(const LogRecord& record, const pb::LogRecord& message) {
  if (message.former_md5_hash() != 0) index_.put_former_md5(record.key, message.former_md5_hash(), record.mark.view());
  if (record.changes_object(message) && (!message.has_remove_object() || message.remove_object() != 0)) {
    index_.set_entry_mark(record.key, record.mark.view());
  } else {
    index_.put_missing_key_mark(record.key, record.mark.view());
  }
}

void CommittedState::apply_object_effects(std::string_view key, const pb::LogRecord& record) {
  if (record.has_put_upload()) {
    index_.put_upload(key, record.put_upload());
    kept_trips_.add_entry(key, record.put_upload());
  }
  if (record.has_remove_upload()) index_.remove_upload(key, to_stream_id(record.remove_upload()));
  if (record.remove_upload().stream() == kKeptStream) kept_trips_.remove_version(key, record.remove_upload().version());

  const pb::StreamLinks& links = record.links();
  uint64_t offset = links.first_offset();
  for (int index = 0; index < links.streams_size(); ++index) {
    index_.put_link(key, links.version(), {offset, links.streams(index), links.lengths(index)});
    index_.remove_upload(key, {links.version(), links.streams(index)});
    offset += links.lengths(index);
  }

  for (const pb::StreamId& id : record.drop_streams()) {
    if (id.stream() == 0 && !retained_chunks_.retain_version(index_, key, id.version()))
      read_leases_.end_version(id.version());
    index_.drop_stream(key, to_stream_id(id));
    if (id.stream() == 0) kept_trips_.remove_version(key, id.version());
  }
  if (record.has_put_object()) index_.put_object(key, record.put_object());
  if (record.has_set_attributes()) index_.set_attributes(key, record.set_attributes());
  if (record.removed_modified_ms() != 0) {
    index_.remove_recent_object(key, record.removed_modified_ms());
  } else if (record.has_remove_object()) {
    index_.remove_object(key, record.remove_object() == 0 ? std::nullopt : std::optional(record.remove_object()),
                         record.removed_append_stamp());
  }
}

Task<Result<void>> CommittedState::load_missing_blocks() {
  const Result<void> result = co_await index_.load_missing_blocks();
  if (!result) co_return make_error(ErrorCode::kUnavailable, "cannot load index blocks: {}", result.error().message);
  co_return {};
}

bool CommittedState::is_bucket_closed(uint64_t bucket_id, uint64_t generation) const {
  const auto entry = closed_generations_.find(bucket_id);
  return entry != closed_generations_.end() && generation <= entry->second;
}

void CommittedState::close_bucket(const pb::ClosedBucket& bucket) {
  uint64_t& generation = closed_generations_[bucket.bucket_id()];
  generation = std::max(generation, bucket.generation());
  if (bucket.generation() == 0) {  // The bucket was removed.
    quota_bucket_ids_.erase(bucket.bucket_id());
    kept_trips_.remove_bucket(bucket.bucket_id());
  }
  if (bucket.is_deleted()) index_.add_deleted_bucket(bucket.bucket_id());
}

const pb::BucketPolicy& CommittedState::get_bucket_policy(uint64_t bucket_id) const {
  const auto entry = bucket_policies_.find(bucket_id);
  return entry == bucket_policies_.end() ? pb::BucketPolicy::default_instance() : entry->second;
}

void CommittedState::put_bucket_policy(const pb::BucketPolicy& policy) {
  pb::BucketPolicy& stored = bucket_policies_[policy.bucket_id()];
  if (policy.settings_version() >= stored.settings_version()) stored = policy;
  has_notification_rules_ =
      std::ranges::any_of(bucket_policies_, [](const auto& entry) { return !entry.second.events().rules().empty(); });
}

void CommittedState::load_tables(pb::Manifest& manifest, const pb::KeyInterval& interval) {
  for (pb::Segment& segment : *manifest.mutable_segments()) {
    if (has_overlap(segment.interval(), interval)) table_.put_segment(std::move(segment));
  }
  const auto has_keys_here = [&](uint64_t bucket_id) {
    const std::string prefix = make_index_key(bucket_id, "");
    return has_overlap(make_interval(prefix, get_prefix_end(prefix)), interval);
  };
  for (const pb::ClosedBucket& bucket : manifest.closed_buckets()) {
    if (has_keys_here(bucket.bucket_id())) close_bucket(bucket);
  }
  bool closes_trips = false;
  for (const pb::BucketPolicy& policy : manifest.bucket_policies()) {
    if (!has_keys_here(policy.bucket_id())) continue;
    put_bucket_policy(policy);
    closes_trips |= policy.events().close_after_ms() > 0;
  }
  events_.load_manifest(manifest, interval);
  // Any other parent has tracked no time, which must not discard that of the others.
  if (closes_trips) writable_time_.load_message(manifest.writable_time());
  for (const uint64_t bucket_id : manifest.quota_bucket_ids()) {
    if (has_keys_here(bucket_id)) quota_bucket_ids_.insert(bucket_id);
  }
}

void CommittedState::save_buckets(pb::Manifest& manifest) const {
  for (const auto& [bucket_id, policy] : bucket_policies_) *manifest.add_bucket_policies() = policy;
  events_.save_manifest(manifest);
  if (!writable_time_.empty()) *manifest.mutable_writable_time() = writable_time_.to_message();
  manifest.mutable_quota_bucket_ids()->Add(quota_bucket_ids_.begin(), quota_bucket_ids_.end());
  for (const auto& [bucket_id, generation] : closed_generations_) {
    pb::ClosedBucket& bucket = *manifest.add_closed_buckets();
    bucket.set_bucket_id(bucket_id);
    bucket.set_generation(generation);
    bucket.set_is_deleted(index_.is_bucket_deleted(bucket_id));
  }
}

}  // namespace zonestore
