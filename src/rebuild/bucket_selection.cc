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

std::vector<Candidate> list_candidates(std::span<const RebuiltRange> ranges) {
  std::map<uint64_t, BucketContent> totals;
  for (const RebuiltRange& range : ranges) {
    for (const auto& [bucket_id, content] : range.buckets) {
      BucketContent& total = totals[bucket_id];
      if (content.definition) total.definition = content.definition;
      total.has_objects |= content.has_objects;
      total.closed_generation = std::max(total.closed_generation, content.closed_generation);
    }
  }
  totals.erase(kCatalogBucketId);
  std::vector<Candidate> candidates;
  for (const auto& [bucket_id, total] : totals) {
    pb::Bucket bucket = total.definition.value_or(pb::Bucket());
    bucket.set_bucket_id(bucket_id);
    bucket.clear_previous_settings_version();
    bucket.set_generation(std::max(bucket.generation(), total.closed_generation + 1));
    candidates.push_back({std::move(bucket), total.has_objects});
  }
  return candidates;
}

}  // namespace

std::vector<pb::Bucket> select_buckets(std::span<const RebuiltRange> ranges) {
  std::vector<Candidate> candidates = list_candidates(ranges);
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
