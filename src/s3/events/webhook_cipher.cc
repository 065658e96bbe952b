#include "s3/events/webhook_cipher.h"

#include "base/log.h"
#include "s3/auth/credentials.h"

namespace zonestore {
namespace {

// No access key has a slash in its id.
std::string make_key_id(std::string_view name) { return fmt::format("webhook/{}", name); }

}  // namespace

WebhookCipher make_webhook_cipher(const std::string& cluster_secret, const std::string& previous_cluster_secret) {
  std::vector cluster_secrets = {cluster_secret};
  if (!previous_cluster_secret.empty()) cluster_secrets.push_back(previous_cluster_secret);
  const auto encrypt_secret = [cluster_secrets](std::string_view name, std::string_view secret) {
    std::vector<std::string> ciphertexts;
    for (const std::string& key : cluster_secrets) {
      ciphertexts.push_back(encrypt_key_secret(key, {make_key_id(name), std::string(secret)}));
      ZS_CHECK(ciphertexts.back().size() <= WebhookCipher::get_max_ciphertext_size(secret.size()));
    }
    return ciphertexts;
  };
  const auto decrypt_secret = [cluster_secrets](std::string_view name,
                                                std::string_view ciphertext) -> std::optional<std::string> {
    for (const std::string& key : cluster_secrets) {
      if (auto secret = decrypt_key_secret(key, make_key_id(name), ciphertext)) return secret;
    }
    return std::nullopt;
  };
  return {.encrypt_secret = encrypt_secret, .decrypt_secret = decrypt_secret};
}

}  // namespace zonestore
