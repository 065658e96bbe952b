#include "runtime/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <memory>
#include <optional>
#include <vector>

namespace zonestore {
namespace {

struct Message {
  std::vector<uint8_t> nonce = std::vector<uint8_t>(12, 1);
  std::vector<uint8_t> header = {23, 3, 3, 0, 0};
  std::vector<uint8_t> text;
  std::vector<uint8_t> tag = std::vector<uint8_t>(16);

  bool operator==(const Message&) const = default;
};

// Makes the calls of OpenSSL's TLS 1.3 record layer.
std::optional<Message> transform_message(const EVP_CIPHER* cipher, bool encrypts, Message message) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  const std::vector<uint8_t> key(16, 7);
  auto& [nonce, header, text, tag] = message;
  int size = 0;
  const bool has_succeeded =
      EVP_CipherInit_ex(context, cipher, nullptr, key.data(), nonce.data(), encrypts ? 1 : 0) == 1 &&
      (encrypts || tag.empty() || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, tag.data()) == 1) &&
      EVP_CipherUpdate(context, nullptr, &size, header.data(), static_cast<int>(header.size())) == 1 &&
      EVP_CipherUpdate(context, text.data(), &size, text.data(), static_cast<int>(text.size())) == 1 &&
      EVP_CipherFinal_ex(context, text.data(), &size) == 1 &&
      (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag.data()) == 1);
  return has_succeeded ? std::optional(message) : std::nullopt;
}

TEST(GcmProviderTest, MatchesOpenSslAndRejectsAlteredMessages) {
  using CipherPointer = std::unique_ptr<EVP_CIPHER, decltype(&EVP_CIPHER_free)>;
  const CipherPointer cipher(EVP_CIPHER_fetch(nullptr, SN_aes_128_gcm, load_gcm_provider()), EVP_CIPHER_free);
  const CipherPointer reference(EVP_CIPHER_fetch(nullptr, SN_aes_128_gcm, "provider=default"), EVP_CIPHER_free);
  ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get())), "zonestore");
  for (const size_t size : {1, 15, 16, 257, 769, 16385}) {
    const Message plain{.text = std::vector<uint8_t>(size, 'a')};
    const Message encrypted = transform_message(reference.get(), true, plain).value_or(Message());
    EXPECT_EQ(transform_message(cipher.get(), true, plain), encrypted);
    EXPECT_EQ(transform_message(cipher.get(), false, encrypted).value_or(Message()).text, plain.text);
    for (const auto field : {&Message::nonce, &Message::header, &Message::text, &Message::tag}) {
      Message altered = encrypted;
      (altered.*field).back() ^= 1;
      EXPECT_FALSE(transform_message(cipher.get(), false, altered));
    }
    EXPECT_FALSE(transform_message(cipher.get(), false, {.text = encrypted.text, .tag = {}}));
  }
}

}  // namespace
}  // namespace zonestore
