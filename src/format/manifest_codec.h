#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "format/record_limits.h"
#include "protocol/log.pb.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace zonestore {

inline constexpr uint32_t kManifestFormatVersion = 1;

// Returns the stored form of `manifest`, with the entries of `segments` other than `omitted_ids`. It works in steps,
// between which `segments` may change: an entry that exists throughout is included, with a value that it had meanwhile.
Task<BufferChain> encode_manifest(Runtime& runtime, pb::Manifest manifest,
                                  const std::map<SegmentId, pb::Segment>& segments, std::vector<SegmentId> omitted_ids);

// Errors: kCorruption, and kNotImplemented for another format version.
Task<Result<pb::Manifest>> decode_manifest(Runtime& runtime, std::string bytes);

}  // namespace zonestore
