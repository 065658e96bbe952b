#include "s3/body/checksum.h"

#include <openssl/evp.h>

#include "base/log.h"
#include "s3/s3_error.h"
#include "s3/text.h"

namespace zonestore {
namespace {

// EVP_md5() and the like would look the implementation up, under a lock, for every digest.
struct DigestImplementations {
  const EVP_MD* sha1 = EVP_MD_fetch(nullptr, "SHA1", nullptr);
  const EVP_MD* sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
};

std::shared_ptr<EVP_MD_CTX> start_digest(const EVP_MD* implementation) {
  EVP_MD_CTX* context = EVP_MD_CTX_new();
  ZS_CHECK(EVP_DigestInit_ex2(context, implementation, nullptr) == 1);
  return {context, EVP_MD_CTX_free};
}

std::string finish_digest(EVP_MD_CTX* context) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> bytes{};
  unsigned size = 0;
  ZS_CHECK(EVP_DigestFinal_ex(context, bytes.data(), &size) == 1);
  return {bytes.begin(), bytes.begin() + size};
}

}  // namespace

Result<pb::ChecksumAlgorithm> parse_checksum_algorithm(std::string_view name) {
  if (name.empty()) return pb::CHECKSUM_NONE;
  for (const ChecksumDefinition& definition : kChecksumDefinitions) {
    if (equals_ignoring_case(name, definition.name)) return definition.algorithm;
  }
  S3Error code = S3Error::kInvalidRequest;
  for (const std::string_view other : {"MD5", "SHA512", "XXHASH3", "XXHASH64", "XXHASH128"}) {
    if (equals_ignoring_case(name, other)) code = S3Error::kNotImplemented;
  }
  return make_error(code, "checksum algorithm {} is not CRC32, CRC32C, CRC64NVME, SHA1 or SHA256", name);
}

std::string format_checksum(const Checksum& checksum, uint32_t part_count) {
  std::string text = encode_base64(checksum.value.view());
  if (checksum.is_composite) text += fmt::format("-{}", part_count);
  return text;
}

BodyHasher::BodyHasher(bool needs_md5, pb::ChecksumAlgorithm algorithm)
    : algorithm_(algorithm), crc_algorithm_(get_crc_algorithm(algorithm)) {
  static const DigestImplementations kImplementations;
  if (needs_md5) md5_.emplace();
  if (algorithm == pb::CHECKSUM_SHA1) sha_ = start_digest(kImplementations.sha1);
  if (algorithm == pb::CHECKSUM_SHA256) sha_ = start_digest(kImplementations.sha256);
}

void BodyHasher::update_checksum(std::string_view bytes) {
  if (crc_algorithm_) crc_ = compute_crc(*crc_algorithm_, bytes, crc_);
  if (sha_) EVP_DigestUpdate(sha_.get(), bytes.data(), bytes.size());
}

void BodyHasher::add_bytes(std::string_view bytes) {
  update_checksum(bytes);
  if (md5_) md5_->add_bytes(bytes);
}

std::optional<Task<>> BodyHasher::add_bytes(const BufferChain& bytes, HashWorkers& workers) {
  if ((md5_ || sha_) && (is_busy() || workers.accepts_piece(bytes.size()))) return hash_in_background(bytes, workers);
  for (const Buffer& buffer : bytes) update_checksum(buffer.view());
  if (!md5_) return std::nullopt;
  return workers.get_md5_batcher().add_bytes(*md5_, bytes);
}

Task<> BodyHasher::hash_in_background(BufferChain bytes, HashWorkers& workers) {
  if (crc_algorithm_) {
    for (const Buffer& buffer : bytes) update_checksum(buffer.view());
  }
  co_await wait_until_idle();
  if (!background_scope_) background_scope_ = std::make_unique<TaskScope>();
  if (md5_) background_scope_->start_task(workers.add_md5_bytes(*md5_, bytes));
  if (!sha_) co_return;
  background_scope_->start_task(workers.run_function([sha = sha_, piece = std::move(bytes)] {
    for (const Buffer& buffer : piece) EVP_DigestUpdate(sha.get(), buffer.data(), buffer.size());
  }));
}

Task<> BodyHasher::wait_until_idle() {
  if (is_busy()) co_await background_scope_->join_tasks();
}

BodyDigests BodyHasher::finish_digests() {
  ZS_CHECK(!is_busy());
  BodyDigests digests;
  if (md5_) digests.md5 = Md5Digest(md5_->finish_digest());
  if (sha_) digests.checksum = {algorithm_, finish_digest(sha_.get())};
  if (crc_algorithm_) digests.checksum = make_crc_checksum(algorithm_, crc_);
  return digests;
}

}  // namespace zonestore
