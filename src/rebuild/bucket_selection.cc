#include "rebuild/bucket_selection.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/keys.h"

namespace zonestore {
namespace {

struct Candidate {
  pb::Bucket bucket;
  bool has_objects = false;
};

std::optional<Candidate> combine_contents(uint64_t bucket_id, std::span<const RebuiltRange> ranges) {
  const std::string prefix = make_index_key(bucket_id, "");
  const pb::KeyInterval keys = make_interval(prefix, get_prefix_end(prefix));
  Candidate candidate;
  uint64_t min_closed_generation = UINT64_MAX;
  uint64_t max_closed_generation = 0;
  for (const RebuiltRange& range : ranges) {
    if (!has_overlap(range.root.interval(), keys)) continue;
    const BucketContent content = range.buckets.contains(bucket_id) ? range.buckets.at(bucket_id) : BucketContent();
    if (content.definition) candidate.bucket = *content.definition;
    candidate.has_objects |= content.has_objects;
    min_closed_generation = std::min(min_closed_generation, content.closed_generation);
    max_closed_generation = std::max(max_closed_generation, content.closed_generation);
  }
  if (!candidate.has_objects && candidate.bucket.generation() <= min_closed_generation) {
    if (!candidate.bucket.name().empty()) ZS_PROBE("rebuild.closed_bucket_dropped");
    return std::nullopt;
  }
  candidate.bucket.set_bucket_id(bucket_id);
  candidate.bucket.set_generation(std::max(candidate.bucket.generation(), max_closed_generation + 1));
  return candidate;
}

}  // namespace

std::vector<pb::Bucket> select_buckets(std::span<const RebuiltRange> ranges) {
  std::set<uint64_t> bucket_ids;
  for (const RebuiltRange& range : ranges) {
    for (const auto& [bucket_id, content] : range.buckets) bucket_ids.insert(bucket_id);
  }
  std::vector<Candidate> candidates;
  for (const uint64_t bucket_id : bucket_ids) {
    if (auto candidate = combine_contents(bucket_id, ranges)) candidates.push_back(*std::move(candidate));
  }
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
    return std::tuple(candidate.has_objects, candidate.bucket.created_ms(), candidate.bucket.bucket_id());
  });

  std::vector<pb::Bucket> buckets;
  std::set<std::string> names = {""};
  for (auto& [bucket, has_objects] : candidates) {
    if (!names.insert(bucket.name()).second) {
      if (!has_objects) continue;
      ZS_PROBE("rebuild.bucket_renamed");
      bucket.set_name(fmt::format("recovered-{:016x}", bucket.bucket_id()));
      bucket.set_settings_version(bucket.settings_version() + 1);  // Makes a gateway log the new definition.
    }
    buckets.push_back(std::move(bucket));
  }
  std::ranges::sort(buckets, {}, &pb::Bucket::name);
  return buckets;
}

uint64_t find_catalog_version(std::span<const RebuiltRange> ranges) {
  for (const RebuiltRange& range : ranges) {
    const auto content = range.buckets.find(kCatalogBucketId);
    if (content != range.buckets.end()) return content->second.definition.value_or(pb::Bucket()).settings_version();
  }
  return 0;
}

}  // namespace zonestore
