#pragma once

#include <openssl/sha.h>

#include <array>
#include <string_view>

namespace zonestore {

struct Sha256Digest {
  std::string_view view() const { return {bytes.data(), bytes.size()}; }

  std::array<char, SHA256_DIGEST_LENGTH> bytes;
};

// An incremental SHA-256. Unlike an EVP context it allocates nothing and is copyable, which HmacKey relies on.
class Sha256 {
 public:
  Sha256();
  Sha256& add_bytes(std::string_view bytes);
  Sha256Digest finish_digest();

 private:
  SHA256_CTX context_{};
};

// An HMAC-SHA256 key whose two padded blocks are already hashed.
class HmacKey {
 public:
  explicit HmacKey(std::string_view key = {});
  Sha256Digest sign_message(std::string_view message) const;

 private:
  Sha256 inner_;
  Sha256 outer_;
};

}  // namespace zonestore
