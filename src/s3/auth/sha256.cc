// OpenSSL 3 deprecates SHA256_CTX, but its EVP replacement allocates on every copy.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "s3/auth/sha256.h"

#include <algorithm>

namespace zonestore {

Sha256::Sha256() { SHA256_Init(&context_); }

Sha256& Sha256::add_bytes(std::string_view bytes) {
  SHA256_Update(&context_, bytes.data(), bytes.size());
  return *this;
}

Sha256Digest Sha256::finish_digest() {
  Sha256Digest digest{};
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.bytes.data()), &context_);
  return digest;
}

HmacKey::HmacKey(std::string_view key) {
  std::array<char, SHA256_CBLOCK> block{};
  if (key.size() > block.size()) {
    std::ranges::copy(Sha256().add_bytes(key).finish_digest().bytes, block.begin());
  } else {
    std::ranges::copy(key, block.begin());
  }
  constexpr char kInnerPad = 0x36;
  constexpr char kOuterPad = 0x5c;
  for (char& byte : block) byte ^= kInnerPad;
  inner_.add_bytes({block.data(), block.size()});
  for (char& byte : block) byte ^= kInnerPad ^ kOuterPad;
  outer_.add_bytes({block.data(), block.size()});
}

Sha256Digest HmacKey::sign_message(std::string_view message) const {
  const Sha256Digest inner_digest = Sha256(inner_).add_bytes(message).finish_digest();
  return Sha256(outer_).add_bytes(inner_digest.view()).finish_digest();
}

}  // namespace zonestore
