#include "rebuild/manifest_finder.h"

#include <algorithm>

#include "base/probe.h"

namespace zonestore {
namespace {

// The parts of one manifest that have been seen so far.
struct Candidate {
  pb::ManifestPart header;
  std::map<uint32_t, std::pair<const FoundSegment*, RecordLocation>> parts;  // By part index.
  RecordLocation last_location;

  bool is_complete() const { return parts.size() == header.part_count(); }

  FoundManifest make_manifest() const {
    FoundManifest manifest{.checkpoint_lsn = header.checkpoint_lsn()};
    std::set<SegmentId> segment_ids;
    for (const auto& [part_index, part] : parts) {
      const auto& [segment, location] = part;
      if (segment_ids.insert(location.segment_id).second) *manifest.reference.add_segments() = segment->make_segment();
      pb::RecordAddress& address = *manifest.reference.add_records();
      address.set_segment_id(location.segment_id);
      address.set_record_number(location.record_number);
      address.set_length(location.length);
    }
    *manifest.reference.mutable_interval() = manifest.reference.segments(0).interval();
    return manifest;
  }
};

using CandidateMap = std::map<uint64_t, Candidate>;  // By manifest id.

void add_parts(CandidateMap& candidates, const FoundSegment& segment, const pb::ReadSummaryResponse& summary,
               const ManifestFilter& accept) {
  for (const pb::RecordHeader& record : summary.records()) {
    pb::ManifestPart part;
    if (record.metadata().empty() || !part.ParseFromString(record.metadata())) continue;
    const RecordLocation location{segment.segment_id, record.record_number(), record.payload_length()};
    if (part.part_index() == 0 && !accept(location, part.checkpoint_lsn())) continue;
    Candidate& candidate = candidates[part.manifest_id()];
    candidate.header = part;
    // A part is repeated in a later segment if its first write failed, so the first copy seen is the replicated one.
    candidate.parts.try_emplace(part.part_index(), &segment, location);
    candidate.last_location = std::max(candidate.last_location, location);
  }
}

}  // namespace

// An owner writes one manifest at a time, to segments with ascending ids, so locations order its manifests.
Task<Result<std::optional<FoundManifest>>> find_manifest(SegmentServices& services,
                                                         std::vector<const FoundSegment*> segments,
                                                         ManifestFilter accept) {
  CandidateMap candidates;
  for (; !segments.empty(); segments.pop_back()) {
    ZS_CO_ASSIGN(const SummaryMap summaries, co_await read_summaries(services, {segments.back()}, /*min_lsn=*/0));
    for (const auto& [replica_id, summary] : summaries) add_parts(candidates, *segments.back(), summary, accept);
    const Candidate* latest = nullptr;
    for (const auto& [manifest_id, candidate] : candidates) {
      if (!candidate.is_complete()) continue;
      if (latest == nullptr || candidate.last_location > latest->last_location) latest = &candidate;
    }
    if (latest != nullptr) co_return latest->make_manifest();
    ZS_PROBE("rebuild.segment_without_manifest");
  }
  co_return std::nullopt;
}

}  // namespace zonestore
