#include "format/manifest_codec.h"

#include <gmock/gmock.h>

#include "protocol/keys.h"
#include "support/manual_runtime.h"

namespace zonestore {
namespace {

class ManifestCodecTest : public testing::Test {
 protected:
  static constexpr SegmentId kSegmentCount = 5000;

  ManifestCodecTest() {
    for (SegmentId segment_id = 1; segment_id <= kSegmentCount; ++segment_id) {
      pb::Segment& segment = segments[segment_id];
      segment.set_segment_id(segment_id);
      *segment.mutable_interval() = make_interval(std::string(segment_id / 300 % 3, 'a'), "");
      for (int index = 0; index < kReplicaCount; ++index) segment.add_replicas()->set_replica_id(segment_id + index);
    }
  }

  std::string encode_table(std::vector<SegmentId> omitted_ids = {}) {
    pb::Manifest manifest;
    manifest.set_index_state("state");
    return runtime.run_task(encode_manifest(runtime, manifest, segments, std::move(omitted_ids))).to_string();
  }

  void expect_table(const std::string& bytes) {
    pb::Manifest expected;
    expected.set_format_version(kManifestFormatVersion);
    expected.set_index_state("state");
    for (const auto& [segment_id, segment] : segments) *expected.add_segments() = segment;
    EXPECT_TRUE(runtime.run_task(decode_manifest(runtime, bytes)).value().SerializeAsString() ==
                expected.SerializeAsString());
  }

  ManualRuntime runtime;
  std::map<SegmentId, pb::Segment> segments;
};

TEST_F(ManifestCodecTest, RestoresEverySegmentExceptTheOmittedOnes) {
  const std::vector<SegmentId> omitted_ids{1, 129, 300, kSegmentCount};
  const std::string bytes = encode_table(omitted_ids);
  for (const SegmentId segment_id : omitted_ids) segments.erase(segment_id);
  expect_table(bytes);
}

TEST_F(ManifestCodecTest, IncludesEveryRemainingSegmentIfOthersAreRemovedBetweenSteps) {
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    co_await runtime.yield();
    std::erase_if(segments, [](const auto& entry) { return entry.first % 2 == 0; });
  });
  const pb::Manifest manifest = runtime.run_task(decode_manifest(runtime, encode_table())).value();
  EXPECT_LT(manifest.segments_size(), kSegmentCount);
  for (const pb::Segment& segment : manifest.segments()) segments.erase(segment.segment_id());
  EXPECT_THAT(segments, testing::IsEmpty());
}

TEST_F(ManifestCodecTest, RejectsATruncatedManifest) {
  std::string bytes = encode_table();
  bytes.pop_back();
  EXPECT_TRUE(has_error(runtime.run_task(decode_manifest(runtime, bytes)), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace zonestore
