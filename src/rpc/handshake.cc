#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/log.h"

namespace zonestore {
namespace {

constexpr size_t kNonceBytes = 32;
constexpr size_t kProofBytes = 32;
constexpr size_t kMaxHandshakeMessageBytes = 512;
constexpr Duration kWriteTimeout = 2s;

std::string generate_nonce() {
  std::string nonce(kNonceBytes, '\0');
  ZS_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(nonce.data()), kNonceBytes) == 1);
  return nonce;
}

// `role` prevents a peer from reflecting a proof.
std::string compute_proof(std::string_view secret, std::string_view role, std::string_view nonces) {
  const std::string input = fmt::format("zonestore-rpc-{}{}", role, nonces);
  std::string proof(kProofBytes, '\0');
  ZS_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                reinterpret_cast<const uint8_t*>(input.data()), input.size(), reinterpret_cast<uint8_t*>(proof.data()),
                nullptr) != nullptr);
  return proof;
}

Result<void> verify_proof(std::string_view actual, std::string_view expected) {
  if (actual.size() == expected.size() && CRYPTO_memcmp(actual.data(), expected.data(), actual.size()) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "authentication failed: the cluster secrets differ");
}

Task<Result<void>> send_frame(Stream& stream, Frame frame) {
  FrameBatch batch;
  batch.add_frame(std::move(frame));
  return stream.write_all(batch.take_bytes(), kWriteTimeout);
}

Task<Result<void>> send_message(Stream& stream, std::string message) {
  return send_frame(stream, {.type = FrameType::kHandshake, .message = {.header = std::move(message)}});
}

Task<Result<std::string>> receive_message(Stream& stream, FrameDecoder& decoder, size_t size, TimePoint deadline) {
  ZS_CO_ASSIGN(std::optional<Frame> frame, decoder.take_frame(kMaxHandshakeMessageBytes));
  while (!frame) {
    ZS_CO_TRY(decoder.add_input(co_await stream.read_some(deadline)));
    ZS_CO_ASSIGN(frame, decoder.take_frame(kMaxHandshakeMessageBytes));
  }
  if (frame->type == FrameType::kHandshake && frame->message.header.size() == size) co_return frame->message.header;
  ZS_CO_TRY(parse_reply_frame(*std::move(frame)));
  co_return make_error(ErrorCode::kPermissionDenied, "expected a handshake message of size={}", size);
}

}  // namespace

Task<Result<void>> authenticate_as_client(Stream& stream, FrameDecoder& decoder, std::string secret,
                                          TimePoint deadline) {
  ZS_CO_ASSIGN(const std::string server_nonce, co_await receive_message(stream, decoder, kNonceBytes, deadline));
  const std::string client_nonce = generate_nonce();
  const std::string nonces = server_nonce + client_nonce;
  ZS_CO_TRY(co_await send_message(stream, client_nonce + compute_proof(secret, "client", nonces)));
  ZS_CO_ASSIGN(const std::string proof, co_await receive_message(stream, decoder, kProofBytes, deadline));
  co_return verify_proof(proof, compute_proof(secret, "server", nonces));
}

Task<Result<void>> authenticate_as_server(Stream& stream, FrameDecoder& decoder, std::string secret,
                                          TimePoint deadline) {
  const std::string server_nonce = generate_nonce();
  ZS_CO_TRY(co_await send_message(stream, server_nonce));
  ZS_CO_ASSIGN(const auto response, co_await receive_message(stream, decoder, kNonceBytes + kProofBytes, deadline));
  const std::string nonces = server_nonce + response.substr(0, kNonceBytes);
  const Result<void> verified = verify_proof(response.substr(kNonceBytes), compute_proof(secret, "client", nonces));
  if (verified) co_return co_await send_message(stream, compute_proof(secret, "server", nonces));
  ZS_CO_TRY(co_await send_frame(stream, make_reply_frame(0, std::unexpected(verified.error()))));
  co_return verified;
}

}  // namespace zonestore
