#include "runtime/gcm_provider.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <utility>

#include "base/log.h"

// provider-cipher(7) specifies these functions and their parameters. They return 1 on success.
namespace zonestore {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = EVP_GCM_TLS_TAG_LEN;
constexpr size_t kSaltSize = EVP_GCM_TLS_FIXED_IV_LEN;
constexpr size_t kExplicitNonceSize = EVP_GCM_TLS_EXPLICIT_IV_LEN;

// The GCM functions only read the manager's table of functions, so threads share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const instance = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    ZS_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    ZS_CHECK(imb_get_errno(manager) == 0, "{}", imb_get_strerror(imb_get_errno(manager)));
    return manager;
  }();
  return instance;
}

struct GcmCipher {
  // A nonce serves one message, and a tag verifies one.
  bool start_message(std::span<const uint8_t> associated_data) {
    if (!has_key || !std::exchange(has_nonce, false)) return false;
    IMB_AES128_GCM_INIT(get_manager(), &key, &message, nonce.data(), associated_data.data(), associated_data.size());
    has_message = true;
    return true;
  }

  void transform_bytes(uint8_t* output, const uint8_t* input, size_t size) {
    if (is_encrypting) {
      IMB_AES128_GCM_ENC_UPDATE(get_manager(), &key, &message, output, input, size);
    } else {
      IMB_AES128_GCM_DEC_UPDATE(get_manager(), &key, &message, output, input, size);
    }
  }

  bool finish_message() {
    if (!std::exchange(has_message, false)) return false;
    if (is_encrypting) {
      IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &key, &message, tag.data(), kTagSize);
      return true;
    }
    std::array<uint8_t, kTagSize> computed{};
    IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &key, &message, computed.data(), kTagSize);
    return std::exchange(has_expected_tag, false) && CRYPTO_memcmp(computed.data(), tag.data(), kTagSize) == 0;
  }

  // Works in place on the explicit nonce, the text and the tag (RFC 5288). The sequence number is the explicit nonce.
  bool transform_tls12_record(std::span<uint8_t> record, size_t& output_size) {
    if (record.size() < kExplicitNonceSize + kTagSize) return false;
    const std::span text = record.subspan(kExplicitNonceSize, record.size() - kExplicitNonceSize - kTagSize);
    if (is_encrypting) std::copy_n(tls12_header.begin(), kExplicitNonceSize, record.begin());
    std::copy_n(record.begin(), kExplicitNonceSize, nonce.begin() + kSaltSize);
    has_nonce = true;
    // The header's length field must count the text alone.
    tls12_header[tls12_header.size() - 2] = static_cast<uint8_t>(text.size() >> 8);
    tls12_header.back() = static_cast<uint8_t>(text.size());
    has_expected_tag = !is_encrypting;
    if (has_expected_tag) std::ranges::copy(record.last(kTagSize), tag.begin());
    if (!start_message(tls12_header)) return false;
    transform_bytes(text.data(), text.data(), text.size());
    if (!finish_message()) return false;
    std::ranges::copy(tag, record.last(kTagSize).begin());
    output_size = is_encrypting ? record.size() : text.size();
    return true;
  }

  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  std::array<uint8_t, kNonceSize> nonce{};
  std::array<uint8_t, kTagSize> tag{};
  std::array<uint8_t, EVP_AEAD_TLS1_AAD_LEN> tls12_header{};
  bool is_encrypting = false;
  bool has_key = false;
  bool has_nonce = false;
  bool has_message = false;
  bool has_expected_tag = false;
  bool has_tls12_header = false;
};

void* create_cipher(void* /*provider*/) { return new GcmCipher(); }

void destroy_cipher(GcmCipher* cipher) {
  OPENSSL_cleanse(cipher, sizeof(*cipher));
  delete cipher;
}

int set_cipher_parameters(GcmCipher* cipher, const OSSL_PARAM* parameter) {
  const auto copy_value = [&](std::span<uint8_t> value) {
    if (parameter->data == nullptr || parameter->data_size != value.size()) return false;
    std::copy_n(static_cast<const uint8_t*>(parameter->data), value.size(), value.begin());
    return true;
  };
  bool is_valid = true;
  for (; is_valid && parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      is_valid = cipher->has_expected_tag = copy_value(cipher->tag);
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_AAD) {
      is_valid = cipher->has_tls12_header = copy_value(cipher->tls12_header);
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_IV_FIXED) {
      is_valid = copy_value(std::span(cipher->nonce).first(kSaltSize));
    } else if (name == OSSL_CIPHER_PARAM_IVLEN) {
      size_t size = 0;
      is_valid = OSSL_PARAM_get_size_t(parameter, &size) == 1 && size == kNonceSize;
    }
  }
  return is_valid ? 1 : 0;
}

int get_algorithm_parameters(OSSL_PARAM* parameter) {
  constexpr auto kValues =
      std::to_array<std::pair<std::string_view, size_t>>({{OSSL_CIPHER_PARAM_IVLEN, kNonceSize},
                                                          {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
                                                          {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize},
                                                          {OSSL_CIPHER_PARAM_AEAD_TLS1_AAD_PAD, kTagSize},
                                                          {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                          {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                          {OSSL_CIPHER_PARAM_AEAD, 1},
                                                          {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}});
  for (; parameter->key != nullptr; ++parameter) {
    for (const auto& [name, value] : kValues) {
      if (name == parameter->key && OSSL_PARAM_set_size_t(parameter, value) != 1) return 0;
    }
  }
  return 1;
}

int get_cipher_parameters(GcmCipher* cipher, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  return tag == nullptr ? get_algorithm_parameters(parameters)
                        : OSSL_PARAM_set_octet_string(tag, cipher->tag.data(), kTagSize);
}

template <bool IsEncrypting>
int initialize_cipher(GcmCipher* cipher, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
                      const OSSL_PARAM* parameters) {
  cipher->is_encrypting = IsEncrypting;
  cipher->has_message = false;
  if (key != nullptr) {
    if (key_size != kKeySize) return 0;
    IMB_AES128_GCM_PRE(get_manager(), key, &cipher->key);
    cipher->has_key = true;
  }
  if (nonce != nullptr) {
    if (nonce_size != kNonceSize) return 0;
    std::copy_n(nonce, kNonceSize, cipher->nonce.begin());
    cipher->has_nonce = true;
  }
  return set_cipher_parameters(cipher, parameters);
}

// Without `output`, the input is all of the associated data, which every message needs.
int update_cipher(GcmCipher* cipher, uint8_t* output, size_t* output_size, size_t capacity, const uint8_t* input,
                  size_t size) {
  *output_size = size;
  if (output == nullptr) return cipher->start_message({input, size}) ? 1 : 0;
  if (capacity < size) return 0;
  if (std::exchange(cipher->has_tls12_header, false))
    return output == input && cipher->transform_tls12_record({output, size}, *output_size) ? 1 : 0;
  if (!cipher->has_message) return 0;
  cipher->transform_bytes(output, input, size);
  return 1;
}

int finish_cipher(GcmCipher* cipher, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  *output_size = 0;
  return cipher->finish_message() ? 1 : 0;
}

OSSL_DISPATCH make_dispatch_entry(int function_id, auto* function) {
  return {.function_id = function_id, .function = reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation_id, int* is_uncacheable) {
  static const std::array kFunctions = {make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
                                        make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
                                        OSSL_DISPATCH{}};
  static const std::array kAlgorithms = {OSSL_ALGORITHM{.algorithm_names = "AES-128-GCM:id-aes128-GCM",
                                                        .property_definition = "provider=zonestore",
                                                        .implementation = kFunctions.data()},
                                         OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation_id == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions = {make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                        OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = get_manager();
  return 1;
}

}  // namespace

const char* load_gcm_provider() {
  static const bool kIsLoaded = OSSL_PROVIDER_add_builtin(nullptr, "zonestore", initialize_provider) == 1 &&
                                OSSL_PROVIDER_try_load(nullptr, "zonestore", /*retain_fallbacks=*/1) != nullptr;
  ZS_CHECK(kIsLoaded);
  return "?provider=zonestore";
}

}  // namespace zonestore
