#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/result.h"
#include "gateway/object_service.h"
#include "protocol/checksum.h"
#include "s3/body/hash_workers.h"

namespace zonestore {

struct ChecksumDefinition {
  pb::ChecksumAlgorithm algorithm;
  std::string_view name;
  std::string_view header_name;
  const char* element_name;
  size_t size;
};

// NOLINTBEGIN(modernize-use-designated-initializers)
inline constexpr std::array<ChecksumDefinition, 5> kChecksumDefinitions = {{
    {pb::CHECKSUM_CRC32, "CRC32", "x-amz-checksum-crc32", "ChecksumCRC32", 4},
    {pb::CHECKSUM_CRC32C, "CRC32C", "x-amz-checksum-crc32c", "ChecksumCRC32C", 4},
    {pb::CHECKSUM_CRC64NVME, "CRC64NVME", "x-amz-checksum-crc64nvme", "ChecksumCRC64NVME", 8},
    {pb::CHECKSUM_SHA1, "SHA1", "x-amz-checksum-sha1", "ChecksumSHA1", 20},
    {pb::CHECKSUM_SHA256, "SHA256", "x-amz-checksum-sha256", "ChecksumSHA256", 32},
}};
// NOLINTEND(modernize-use-designated-initializers)

// Requires: `algorithm` is not CHECKSUM_NONE.
inline const ChecksumDefinition& get_checksum_definition(pb::ChecksumAlgorithm algorithm) {
  return kChecksumDefinitions.at(algorithm - 1);
}

inline constexpr std::string_view kChecksumHeaderPrefix = "x-amz-checksum-";

// An empty `name` is CHECKSUM_NONE. Errors: NotImplemented, InvalidRequest.
Result<pb::ChecksumAlgorithm> parse_checksum_algorithm(std::string_view name);
// Returns the base64 value, followed by -`part_count` for a composite checksum.
std::string format_checksum(const Checksum& checksum, uint32_t part_count = 0);
inline std::string_view get_checksum_type(const Checksum& checksum) {
  return checksum.is_composite ? "COMPOSITE" : "FULL_OBJECT";
}

// Computes the MD5 and one checksum of a stream. Either is optional.
class BodyHasher {
 public:
  BodyHasher() = default;
  BodyHasher(bool needs_md5, pb::ChecksumAlgorithm algorithm);

  void add_bytes(std::string_view bytes);
  // The caller awaits the returned task, if there is one. A large piece is hashed in the background after that, so the
  // caller can receive the next one meanwhile.
  [[nodiscard]] std::optional<Task<>> add_bytes(const BufferChain& bytes, HashWorkers& workers);
  bool is_busy() const { return background_scope_ && !background_scope_->empty(); }
  Task<> wait_until_idle();
  // Requires: !is_busy().
  BodyDigests finish_digests();

 private:
  void update_checksum(std::string_view bytes);
  Task<> hash_in_background(BufferChain bytes, HashWorkers& workers);

  pb::ChecksumAlgorithm algorithm_ = pb::CHECKSUM_NONE;
  std::optional<CrcAlgorithm> crc_algorithm_;
  uint64_t crc_ = 0;
  std::shared_ptr<EVP_MD_CTX> sha_;  // A worker may outlive this object.
  std::optional<Md5> md5_;
  std::unique_ptr<TaskScope> background_scope_;
};

}  // namespace zonestore
