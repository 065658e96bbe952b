#include "simulation/checks/object_model.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace zonestore::simulation {
namespace {

std::string format_request(const Request& request) {
  static constexpr std::array kKindNames{"read", "put", "append", "delete", "set_tags", "lift_hold", "restore"};
  std::string text = kKindNames.at(std::to_underlying(request.kind));
  if (request.writer_id != 0) text += fmt::format(" writer_id={}", request.writer_id);
  if (request.kind == RequestKind::kAppend) text += fmt::format(" offset={}", request.append_offset);
  if (!request.body.empty()) text += fmt::format(" length={}", request.body.size());
  if (request.tags.id != 0) text += fmt::format(" tags={}", request.tags.id);
  if (request.tags.permits_expiry()) text += " expiring";
  if (request.is_final) text += " final";
  if (request.if_absent) text += " if_absent";
  if (request.if_match) text += fmt::format(" if_match={}/{}", request.if_match->writer_id, request.if_match->size);
  return text;
}

std::string format_observation(const Observation& observation) {
  std::string text;
  if (observation.version) text += fmt::format(" version={}", *observation.version);
  if (observation.writer_id) text += fmt::format(" writer_id={}", *observation.writer_id);
  if (observation.size) text += fmt::format(" size={}", *observation.size);
  if (observation.tags) text += fmt::format(" tags={}", observation.tags->id);
  if (observation.is_final == true) text += " final";
  if (!observation.bytes.empty())
    text += fmt::format(" bytes={}+{}", observation.bytes_offset, observation.bytes.size());
  return text;
}

template <typename T>
bool is_absent_or_equal(const std::optional<T>& observed, const T& expected) {
  return !observed || *observed == expected;
}

}  // namespace

std::string format_operation(const Operation& operation) {
  static constexpr std::array kOutcomeNames{
      "unknown", "no_effect", "succeeded", "not_found", "precondition_failed", "append_rejected", "held"};
  return fmt::format("[{:.6f}, {:.6f}] {:.40} {} -> {}{}", to_seconds(operation.invocation_time),
                     to_seconds(operation.completion_time), operation.key, format_request(operation.request),
                     kOutcomeNames.at(std::to_underlying(operation.outcome)),
                     format_observation(operation.observation));
}

bool are_interchangeable(const Request& left, const Request& right) {
  const auto get_fields = [](const Request& request) {
    return std::tie(request.kind, request.writer_id, request.append_offset, request.is_final, request.tags,
                    request.if_absent, request.if_match, request.if_size);
  };
  return get_fields(left) == get_fields(right) &&
         std::ranges::equal(left.body, right.body, {}, &Buffer::view, &Buffer::view);
}

bool ObjectModel::apply_operation(const Operation& operation, size_t variant_index) {
  // Any request may find that its bucket, and therefore its key, does not exist.
  if (operation.outcome == Outcome::kNotFound && operation.observation.is_bucket_missing) return !exists();
  const Outcome expected = operation.request.kind == RequestKind::kRestore ? execute_restore(operation, variant_index)
                                                                           : execute_request(operation);
  return operation.outcome == Outcome::kUnknown ||
         (operation.outcome == expected && matches_observation(operation.observation));
}

Outcome ObjectModel::execute_request(const Operation& operation) {
  const Request& request = operation.request;
  if (request.kind == RequestKind::kAppend) return execute_append(operation);
  if (!exists()) {
    if (request.kind == RequestKind::kDelete) return Outcome::kSucceeded;
    if (request.kind != RequestKind::kPut || request.if_match) return Outcome::kNotFound;
  } else if (request.if_absent || !is_absent_or_equal(request.if_size, size_) ||
             (request.if_match && !has_identity(*request.if_match))) {
    return Outcome::kPreconditionFailed;
  }
  if (request.kind == RequestKind::kPut || request.kind == RequestKind::kDelete) {
    if (is_held_) return Outcome::kHeld;
    remove_object();
  }
  if (request.kind == RequestKind::kPut) add_write(operation);
  if (request.kind == RequestKind::kSetTags) tags_ = request.tags;
  is_held_ |= tags_.has_hold;
  if (request.kind == RequestKind::kLiftHold) is_held_ = tags_.has_hold = false;
  return Outcome::kSucceeded;
}

Outcome ObjectModel::execute_append(const Operation& operation) {
  const Request& request = operation.request;
  if (!exists() && request.append_offset > 0) return Outcome::kNotFound;
  const bool ends_object = request.append_offset + request.body.size() == size_;
  if (request.body.empty() ? is_final_ && ends_object : contains_bytes(request.append_offset, request.body)) {
    is_final_ |= request.is_final && ends_object;
    return Outcome::kSucceeded;
  }
  if (request.append_offset != size_ || is_final_) return Outcome::kAppendRejected;
  add_write(operation);
  return Outcome::kSucceeded;
}

// Any version may have been evicted, or may never have been kept. KeptWorkload checks that.
Outcome ObjectModel::execute_restore(const Operation& operation, size_t variant_index) {
  const Request& request = operation.request;
  if (exists() && writes_.front()->request.writer_id == request.writer_id) return Outcome::kSucceeded;
  const std::set<DeletedVersion>& variants = deleted_versions_->at(request.writer_id);
  if (operation.outcome == Outcome::kNotFound || variants.empty()) return Outcome::kNotFound;
  if (exists() && request.if_absent) return Outcome::kPreconditionFailed;
  if (is_held_) return Outcome::kHeld;
  const DeletedVersion& restored = *std::next(variants.begin(), static_cast<ptrdiff_t>(variant_index));
  if (restored.size != request.if_size) return Outcome::kNotFound;
  remove_object();
  std::tie(size_, tags_, is_final_, writes_) =
      std::tie(restored.size, restored.tags, restored.is_final, restored.writes);
  return Outcome::kSucceeded;
}

size_t ObjectModel::count_variants(const Operation& operation) const {
  if (operation.request.kind != RequestKind::kRestore) return 1;
  return std::max<size_t>(1, deleted_versions_->at(operation.request.writer_id).size());
}

void ObjectModel::remove_object() {
  if (exists() && deleted_versions_ != nullptr) {
    const auto entry = deleted_versions_->find(writes_.front()->request.writer_id);
    if (entry != deleted_versions_->end()) entry->second.insert({size_, tags_, is_final_, writes_});
  }
  *this = ObjectModel(deleted_versions_);
}

bool ObjectModel::has_identity(const ObjectIdentity& identity) const {
  return identity.writer_id == writes_.front()->request.writer_id && identity.size == size_;
}

void ObjectModel::add_write(const Operation& operation) {
  if (!exists()) tags_ = operation.request.tags;
  writes_.push_back(&operation);
  is_held_ |= operation.request.tags.has_hold;
  is_final_ = operation.request.is_final;
  size_ += operation.request.body.size();
}

bool ObjectModel::matches_observation(const Observation& observation) {
  if (!exists()) return !observation.version;
  if (version_ == 0) version_ = observation.version.value_or(0);
  return is_absent_or_equal(observation.version, version_) && is_absent_or_equal(observation.size, size_) &&
         is_absent_or_equal(observation.writer_id, writes_.front()->request.writer_id) &&
         is_absent_or_equal(observation.tags, tags_) && is_absent_or_equal(observation.is_final, is_final_) &&
         contains_bytes(observation.bytes_offset, observation.bytes);
}

bool ObjectModel::contains_bytes(uint64_t offset, const BufferChain& bytes) const {
  if (offset + bytes.size() > size_) return false;
  BufferChain remaining = bytes;
  for (const Operation* write : writes_) {
    if (remaining.empty()) break;
    for (const Buffer& part : write->request.body) {
      const size_t skipped_size = std::min(offset, part.size());
      offset -= skipped_size;
      std::string_view expected = part.view().substr(skipped_size, remaining.size());
      for (const Buffer& actual : remaining.take_prefix(expected.size())) {
        if (!expected.starts_with(actual.view())) return false;
        expected.remove_prefix(actual.size());
      }
    }
  }
  return true;
}

bool ObjectModel::can_expire(Duration cutoff_time) const {
  return exists() && !is_held_ && tags_.permits_expiry() && writes_.back()->invocation_time <= cutoff_time;
}

std::string ObjectModel::format_state() const {
  if (!exists()) return "absent";
  return fmt::format("version={} writer_id={} size={} tags={}", version_, writes_.front()->request.writer_id, size_,
                     tags_.id);
}

}  // namespace zonestore::simulation
