#include "range/late_request_guard.h"

#include "base/probe.h"
#include "policy/etag.h"
#include "protocol/generation.h"
#include "protocol/object_attributes.h"
#include "protocol/state_token.h"
#include "range/discarded_parts.h"
#include "range/etag_history.h"
#include "range/key_generation.h"

namespace zonestore {
namespace {

using Request = LateRequestGuard::Request;

enum class Change : uint8_t {
  kNone,
  kBookkeeping,  // No client can observe it.
  kAppend,       // To an existing object.
  kRepeatedAppend,
  kAttributes,
  kCreation,  // It may replace an object.
  kDeletion,
  kDeletionOfMissingKey,
};

// Returns the index of the last record that changes the object.
std::optional<size_t> find_object_record(const MutationPlan& plan) {
  for (size_t index = plan.writes.size(); index > 0; --index) {
    const LogRecord& record = plan.writes[index - 1].record;
    if (record.changes_object(record.get_message())) return index - 1;
  }
  return std::nullopt;
}

bool is_expiration(const RangeCall& call) {
  return call.request != nullptr && call.request->has_expiration_settings_version();
}

Change classify_change(const RangeCall& call, const MutationPlan& plan) {
  const std::string& key = call.get_key();
  if (!plan.key_state || get_bucket_id(key) == kCatalogBucketId || get_object_key(key).empty()) return Change::kNone;
  const std::optional<size_t> index = find_object_record(plan);
  if (!index) {
    const bool is_deletion = call.request != nullptr && call.request->has_delete_object() && !is_expiration(call);
    return is_deletion ? Change::kDeletionOfMissingKey : Change::kNone;
  }
  const pb::LogRecord& message = plan.writes[*index].record.get_message();
  if (message.has_put_object()) return Change::kCreation;
  if (message.has_remove_object()) return Change::kDeletion;
  if (call.write == nullptr) {
    const bool is_bookkeeping = call.request->has_record_moved_size() || call.request->has_correct_date();
    return is_bookkeeping ? Change::kBookkeeping : Change::kAttributes;
  }
  return call.write_response->is_possible_retry ? Change::kRepeatedAppend : Change::kAppend;
}

// The other changes can undo nothing.
bool is_checked(Change change) {
  return change == Change::kAppend || change == Change::kAttributes || change == Change::kCreation ||
         change == Change::kDeletion;
}

// Neither a late PUT nor a late DELETE may follow a success that happened to change nothing: a DELETE of a missing key,
// or the upload of a trip whose bytes are already stored.
void add_record_for_mark(const RangeCall& call, MutationPlan& plan) {
  const bool is_repeated_append = call.write != nullptr && call.write_response->is_possible_retry;
  if (!plan.writes.empty() || !(is_repeated_append || classify_change(call, plan) == Change::kDeletionOfMissingKey))
    return;
  LogRecord& record = plan.writes.emplace_back().record;
  record.key = call.get_key();
  record.updated_object = plan.key_state->object;
}

bool is_undated(const RangeCall& call, Change change) {
  return !is_expiration(call) &&
         (change == Change::kDeletion || change == Change::kDeletionOfMissingKey || change == Change::kAttributes);
}

bool has_marks(const Request& request) { return is_feature_enabled(request.cluster_version, Feature::kKeyMarks); }

// `storage` holds those of a write. The planner has refused malformed ones.
const pb::WriteConditions& get_conditions(const RangeCall& call, std::optional<pb::WriteConditions>& storage) {
  if (call.write != nullptr) {
    const bool is_parsed = !call.write->conditions.empty() && storage.emplace().ParseFromString(call.write->conditions);
    return is_parsed ? *storage : pb::WriteConditions::default_instance();
  }
  if (call.request->has_delete_object()) return call.request->delete_object();
  if (call.request->has_complete_multipart()) return call.request->complete_multipart().conditions();
  return call.request->attribute_conditions();
}

// Whether the object may already hold the append, which then succeeds whatever its conditions.
bool may_be_retried_append(const RangeCall& call, const MutationPlan& plan, const Result<void>& status) {
  return status && call.write != nullptr && call.write->is_append &&
         (call.write_response->is_possible_retry || plan.writes.empty());
}

// An append undoes nothing, unless it sets a hold that another request may have lifted.
bool may_name_earlier_generation(const RangeCall& call, const KeyState& state) {
  if (call.write == nullptr || !call.write->is_append) return false;
  if (!has_legal_hold(call.write->attributes) || has_legal_hold(state.attributes)) return true;
  pb::ObjectAttributes attributes;
  return attributes.ParseFromString(std::string(state.attributes)) && attributes.change_lsn() == 0;
}

// Whether the client has seen the result of the last change, which it names in a condition.
Result<bool> names_last_change(const Request& request, const pb::WriteConditions& conditions, const KeyState& state,
                               const KeyMark& mark) {
  if (conditions.has_if_generation() && (!state.object || mark.assigns_generation)) return true;
  if (!mark.assigns_etag || !state.object || conditions.if_match().empty() ||
      std::ranges::count(conditions.if_match(), format_etag(*state.object)) == 0)
    return false;
  if (state.object->is_appended) return true;  // Its ETag has its version and size.
  ZS_ASSIGN(const bool is_former,
            may_be_former_md5(request.index, request.call.get_key(), mark, state.object->md5.view()));
  return !is_former;
}

bool follows_queued_mutations(const Request& request) {
  const uint32_t age_ms = request.call.origin.response_age_ms;
  if (age_ms == RequestOrigin::kUnknownAge || request.sender == nullptr) return false;
  const std::optional<TimePoint> send_time = request.sender->get_send_time();
  return send_time && *send_time - (age_ms * 1ms) > request.previous_queue_time;
}

KeyMark make_substitute_mark(int64_t time_ms) {
  const auto time_s = static_cast<uint32_t>(time_ms / 1000);
  return {.changed_ms = time_ms, .replaced_s = time_s, .md5_filter_s = time_s, .md5_filter = UINT64_MAX};
}

// An appended object keeps the MD5 of its first upload, so this also covers the ETag that it had before its appends.
void record_replacement(const Request& request, const KeyState& state, KeyMark& mark, LogRecord& record) {
  const PipelinedPut* put = request.uncommitted_put;
  if (put == nullptr && !state.object) return;
  mark.replaced_s = static_cast<uint32_t>(mark.changed_ms / 1000);
  const Md5Digest& md5 = put != nullptr ? put->md5 : state.object->md5;
  std::optional<pb::WriteConditions> storage;
  if (!md5.empty())
    record_former_md5(md5.view(), !get_conditions(request.call, storage).if_match().empty(), mark, record);
}

// False for the cluster's own requests, and at cluster version 1.
bool has_client(const RequestOrigin& origin) { return origin.signed_s != 0 || origin.is_presigned; }

// It is equal for the attempts of one call. The source of a copy may change between them.
uint64_t hash_call(const RangeCall& call) {
  std::array<uint64_t, 6> fields = {call.origin.credential_hash};
  if (const WriteRequest* write = call.write; write == nullptr) {
    fields[1] = call.request->operation_case();
    fields[2] = KeyHash()(call.request->set_tags().SerializeAsString()) + (call.request->set_legal_hold() ? 1 : 0);
    fields[3] = call.request->complete_multipart().multipart_id() + call.request->abort_upload().id().version();
  } else {
    fields[2] = write->is_append ? write->append_offset + 1 : 0;
    fields[3] = write->multipart_id == 0 ? 0 : write->multipart_id + write->part_number;
    if (call.origin.write_source != WriteSource::kCopy) {
      const std::span<const uint32_t> crcs = write->get_chunk_crc32cs();
      fields[4] = XXH3_64bits_withSeed(crcs.data(), crcs.size_bytes(), write->body_offset);
      fields[5] = KeyHash()(write->digests.md5.view());
    }
  }
  return XXH3_64bits_withSeed(fields.data(), sizeof(fields), KeyHash()(call.get_key()));
}

// Returns the origin with durations that end at `now`.
RequestOrigin get_aged_origin(const Request& request, TimePoint now) {
  RequestOrigin origin = request.call.origin;
  const auto queue_ms = static_cast<uint32_t>((now - request.arrival_time) / 1ms);
  origin.head_age_ms += queue_ms;
  origin.end_age_ms += queue_ms;
  return origin;
}

}  // namespace

bool LateRequestGuard::needs_part_check(const RangeCall& call, Duration queue_time) {
  const RequestOrigin& origin = call.origin;
  return changes_multipart_upload(call) && has_client(origin) &&
         (origin.appears_delayed || origin.head_age_ms + (queue_time / 1ms) > kMinOvertakingLeadMs);
}

LateRequestGuard::LastChange LateRequestGuard::find_last_change(const Request& request, const KeyState& state) const {
  const int64_t now_ms = runtime_.get_min_unix_time_ms();
  const KeyMark& own_mark = request.uncommitted_put != nullptr ? request.uncommitted_put->mark : state.mark;
  if (own_mark.changed_ms > state.range_mark_ms && is_within_mark_lifetime(own_mark.changed_ms, now_ms))
    return {.mark = own_mark, .causes_wait = true, .causes_refusal = true, .is_exact = true};

  const RequestOrigin& origin = request.call.origin;
  // A presigned request may be older than any mark.
  LastChange last{.mark = {.changed_ms = std::max(own_mark.changed_ms, state.range_mark_ms)},
                  .causes_wait = origin.is_presigned && (state.object || state.deleted_ms)};
  const auto substitute_mark = [&](int64_t time_ms) {
    if (!is_within_mark_lifetime(time_ms, now_ms)) return false;
    last.mark = make_substitute_mark(std::max(time_ms, last.mark.changed_ms));
    return true;
  };
  if (substitute_mark(state.range_mark_ms)) last.causes_wait = last.causes_refusal = true;
  if (substitute_mark(has_marks(request) ? request.cluster_version.finalization_time_ms : get_mark_time_ms(runtime_))) {
    last.causes_wait |= origin.appears_delayed || request.uncommitted_put != nullptr ||
                        unmarked_changes_.may_have_changed_recently(request.call.get_key(), state, now_ms);
  }
  // The key may have changed in a deleted bucket of the same name. If that delayed every request, no key would be new.
  if (substitute_mark(origin.bucket_created_s * int64_t{1000})) {
    last.causes_wait |= origin.appears_delayed;
    last.causes_refusal = true;
    last.is_in_queue_times = false;
  }
  return last;
}

Result<void> LateRequestGuard::check_plan(const Request& request, MutationPlan& plan, Result<void> status) {
  const RangeCall& call = request.call;
  if (!plan.key_state) return status ? check_part_order(request) : status;
  if (has_error(status, ErrorCode::kUnavailable)) return status;
  std::optional<pb::WriteConditions> storage;
  const pb::WriteConditions& conditions = get_conditions(call, storage);
  if (has_marks(request)) {
    if (status) add_record_for_mark(call, plan);
    const uint64_t generation = compute_generation(call.get_key(), *plan.key_state, request.cluster_version);
    call.report_generation(generation);
    // The client of a completed upload recognizes its retry by kNoSuchUpload.
    if (conditions.has_if_generation() &&
        !matches_generation(conditions.if_generation(), generation,
                            may_name_earlier_generation(call, *plan.key_state)) &&
        !has_error(status, ErrorCode::kNoSuchUpload)) {
      if (may_be_retried_append(call, plan, status)) return {};
      return make_error(ErrorCode::kPreconditionFailed, "the generation condition does not hold");
    }
  } else if (conditions.has_if_generation()) {
    // The gateway has learned of the finalization before this range, and repeats the request.
    return make_error(ErrorCode::kNotOwner, "the range has not yet learned of the upgrade's finalization");
  }
  ZS_TRY(std::move(status));
  ZS_TRY(check_part_order(request));
  ZS_TRY(check_object_order(request, plan, conditions));
  if (!has_marks(request) && is_undated(call, classify_change(call, plan)))
    unmarked_changes_.record_undated_change(call.get_key(), runtime_.get_max_unix_time_ms());
  return {};
}

Result<void> LateRequestGuard::check_object_order(const Request& request, const MutationPlan& plan,
                                                  const pb::WriteConditions& conditions) {
  const RangeCall& call = request.call;
  const Change change = classify_change(call, plan);
  if (!is_checked(change)) return {};
  const KeyState& state = *plan.key_state;
  LastChange last = find_last_change(request, state);
  if (call.request != nullptr && call.request->restore_kept().has_state_token())
    return check_restore_token(request, last.mark);
  Risk risk{.may_undo = change != Change::kAppend ||
                        (has_legal_hold(call.write->attributes) && !has_legal_hold(state.attributes)),
            .matches_deleted_trip = plan.matches_deleted_trip && !conditions.has_if_generation()};
  // An append that names a generation is meant for that object. Another may be meant for one that was replaced,
  // or have been sent to create the key before an empty PUT did.
  risk.may_join_successor = !risk.may_undo && !conditions.has_if_generation() &&
                            (last.mark.replaced_s != 0 || call.write->append_offset == 0);
  if (!follows_change(request, last) || is_overtaken_by(request, last)) {
    ZS_ASSIGN(last.is_named, names_last_change(request, conditions, state, last.mark));
  }
  return check_order(request, last, risk);
}

// Parts have no marks, so their dates stand in.
Result<void> LateRequestGuard::check_part_order(const Request& request) {
  if (!needs_part_check(request.call, runtime_.get_time() - request.arrival_time)) return {};
  ZS_ASSIGN(const int64_t created_ms, find_discarded_part_time_ms(request.index, request.call));
  if (created_ms == 0) return {};
  const int64_t lead_ms = runtime_.get_max_unix_time_ms() - get_start_time_ms(runtime_, request.cluster_version);
  return check_order(request,
                     {.mark = {.changed_ms = created_ms - lead_ms},
                      .causes_wait = request.call.origin.appears_delayed,
                      .causes_refusal = is_within_mark_lifetime(created_ms, runtime_.get_min_unix_time_ms()),
                      .is_exact = true},
                     {.may_undo = true});
}

// The token of a restore is the time at which its command last got an answer.
Result<void> LateRequestGuard::check_restore_token(const Request& request, const KeyMark& mark) const {
  const int64_t now_ms = get_start_time_ms(runtime_, request.cluster_version);
  const auto token_ms = static_cast<int64_t>(request.call.request->restore_kept().state_token() & INT64_MAX);
  if (is_within_mark_lifetime(token_ms, now_ms) && !is_overtaken(mark, now_ms - token_ms, now_ms)) return {};
  return make_state_token_error(now_ms);
}

bool LateRequestGuard::follows_change(const Request& request, const LastChange& last) const {
  const RequestOrigin& origin = request.call.origin;
  if (origin.has_url_age) {
    const int64_t url_age_ms = origin.response_age_ms + ((runtime_.get_time() - request.arrival_time) / 1ms);
    if (!is_overtaken(last.mark, url_age_ms, get_start_time_ms(runtime_, request.cluster_version))) return true;
  }
  return last.is_named || origin.is_prompt || follows_on_connection(origin, last.mark) ||
         (last.is_in_queue_times && follows_queued_mutations(request));
}

bool LateRequestGuard::is_overtaken_by(const Request& request, const LastChange& last) const {
  const uint32_t head_age_ms = get_aged_origin(request, runtime_.get_time()).head_age_ms;
  return head_age_ms > kMinOvertakingLeadMs && has_client(request.call.origin) && last.causes_refusal &&
         !last.is_named && is_overtaken(last.mark, head_age_ms, get_start_time_ms(runtime_, request.cluster_version));
}

Result<void> LateRequestGuard::check_order(const Request& request, const LastChange& last, const Risk& risk) {
  const RequestOrigin origin = get_aged_origin(request, runtime_.get_time());
  const bool is_proven = follows_change(request, last);
  // A substitute, a mark without start times, or one from a clock that was ahead may be later than every real change.
  // It would refuse every attempt of a slow request, so a retry passes. A presigned one cannot be recognized, and
  // waits.
  const bool is_start_exact = last.is_exact &&
                              is_feature_enabled(request.cluster_version, Feature::kRequestStartTimes) &&
                              last.mark.get_latest_start_ms() <= get_start_time_ms(runtime_, request.cluster_version);
  const bool is_request_overtaken = (risk.may_undo || risk.may_join_successor) &&
                                    (is_start_exact || origin.signed_s != 0) && is_overtaken_by(request, last);
  const bool needs_retry = risk.matches_deleted_trip || is_request_overtaken ||
                           (risk.may_undo && !is_proven && last.causes_refusal &&
                            !has_timely_signature(origin, last.mark, get_mark_time_ms(runtime_)));
  // A retry shows only that its client waited until the retry's first byte.
  const bool accepts_retry = !is_request_overtaken || !is_start_exact;
  if (needs_retry && (!admit_retry(request, /*may_be_slow=*/!risk.matches_deleted_trip) || !accepts_retry)) {
    ZS_PROBE("write.late_request_refused");
    return make_error(ErrorCode::kPossiblyLate, "{}",
                      is_request_overtaken ? "a later request changed the key while this one was in progress"
                                           : "the request may have been sent before a change of its key");
  }
  // What looks like a retry may be a second attempt that was delayed as much as the first.
  const bool needs_wait = needs_retry || (!is_proven && last.causes_wait &&
                                          (risk.may_undo || (risk.may_join_successor && origin.appears_delayed)));
  if (!needs_wait || request.sender == nullptr || !request.sender->may_be_abandoned()) return {};
  ZS_PROBE("write.close_awaited");
  return make_error(ErrorCode::kRecentlyChanged, "the key may have changed after the client gave up");
}

bool LateRequestGuard::admit_retry(const Request& request, bool may_be_slow) {
  const RangeCall& call = request.call;
  const TimePoint time = request.arrival_time;
  if (const RequestOrigin& origin = call.origin; origin.signed_s != 0) {
    return refusals_.admit_retry(
        hash_call(call), {origin.signed_s, time - (origin.head_age_ms * 1ms), time - (origin.end_age_ms * 1ms), time},
        may_be_slow);
  }
  // At cluster version 1 a request has no origin, and an append has these fields instead.
  if (call.write == nullptr || call.write->invocation_hash == 0) return false;
  return refusals_.admit_retry(KeyHash()(call.get_key()) ^ call.write->invocation_hash,
                               {call.write->signed_s, time - (call.write->transfer_ms * 1ms), time, time}, may_be_slow);
}

KeyMark LateRequestGuard::add_mark(const Request& request, MutationPlan& plan) {
  const RangeCall& call = request.call;
  const Change change = classify_change(call, plan);
  if (change == Change::kNone || !has_marks(request)) return {};
  const KeyState& state = *plan.key_state;
  // Lifecycle rules delete millions of old objects, and no late request can undo that.
  if (is_expiration(call) && !is_within_mark_lifetime(state.mark.changed_ms, runtime_.get_min_unix_time_ms())) {
    request.index.record_discarded_mark(state.mark.changed_ms);
    return {};
  }
  LogRecord& record = plan.writes[find_object_record(plan).value_or(0)].record;
  if (change == Change::kBookkeeping) {
    if (state.mark.changed_ms != 0) record.mark = encode_mark(state.mark);
    return state.mark;
  }

  const LastChange last = find_last_change(request, state);
  KeyMark mark =
      advance_mark(last.mark, get_aged_origin(request, runtime_.get_time()), runtime_, request.cluster_version);
  // This request may be older than the previous change, and so may the next one of its connection.
  if ((change == Change::kAppend || !is_checked(change)) && call.origin.appears_delayed && last.is_exact &&
      !follows_change(request, last))
    mark.connection_id = 0;
  // Nothing has checked its signature, which therefore shows no clock.
  if (change == Change::kRepeatedAppend) {
    mark.signed_s = 0;
    mark.clock_offset_ms = 0;
  }
  mark.assigns_generation =
      change == Change::kCreation || change == Change::kDeletion || change == Change::kDeletionOfMissingKey;
  if (mark.assigns_generation) record_replacement(request, state, mark, record);
  if (is_feature_enabled(request.cluster_version, Feature::kChangeGenerations))
    mark.assigns_generation |= change == Change::kAppend || change == Change::kAttributes;
  if (change == Change::kCreation) {
    mark.assigns_etag = call.write != nullptr || call.request->has_complete_multipart();  // Not so a restore.
  } else if (change == Change::kAppend) {
    mark.assigns_etag = call.write_response->object.size > state.object->size;
  }
  call.report_generation(compute_next_generation(call.get_key(), plan, mark, request.cluster_version));
  record.mark = encode_mark(mark);
  return mark;
}

}  // namespace zonestore
