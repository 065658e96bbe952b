#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>

#include "base/log.h"

namespace zonestore {
namespace {

constexpr size_t kNonceBytes = 32;
constexpr size_t kProofBytes = 32;
constexpr size_t kSecretCount = 2;
constexpr size_t kMaxHandshakeMessageBytes = 512;
constexpr Duration kWriteTimeout = 2s;

std::string generate_nonce() {
  std::string nonce(kNonceBytes, '\0');
  ZS_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(nonce.data()), kNonceBytes) == 1);
  return nonce;
}

// `role` prevents a peer from reflecting a proof. A rehearsal's proof is wrong for a live node of any release.
std::string compute_proof(const TcpTransportOptions& options, std::string_view secret, std::string_view role,
                          std::string_view nonces) {
  const std::string input = fmt::format("zonestore-rpc-{}{}{}", role, nonces, options.rehearsal);
  std::string proof(kProofBytes, '\0');
  ZS_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                reinterpret_cast<const uint8_t*>(input.data()), input.size(), reinterpret_cast<uint8_t*>(proof.data()),
                nullptr) != nullptr);
  return proof;
}

using Secrets = std::array<std::string_view, kSecretCount>;

Secrets list_secrets(const TcpTransportOptions& options) {
  const std::string& previous = options.previous_cluster_secret;
  return {options.cluster_secret, previous.empty() ? options.cluster_secret : previous};
}

// Returns the secret with which one of the concatenated `proofs` was computed.
Result<std::string_view> find_proven_secret(std::string_view proofs, const TcpTransportOptions& options,
                                            std::string_view role, std::string_view nonces) {
  for (const std::string_view secret : list_secrets(options)) {
    const std::string expected = compute_proof(options, secret, role, nonces);
    for (size_t offset = 0; offset + kProofBytes <= proofs.size(); offset += kProofBytes) {
      if (CRYPTO_memcmp(&proofs[offset], expected.data(), kProofBytes) == 0) return secret;
    }
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "authentication failed: the cluster secrets differ, or the setting `rehearsal` does");
}

Task<Result<void>> send_frame(Stream& stream, Frame frame) {
  FrameBatch batch;
  batch.add_frame(std::move(frame));
  return stream.write_all(batch.take_bytes(), kWriteTimeout);
}

uint64_t get_etcd_id(const TcpTransportOptions& options) {
  return options.etcd_identity ? options.etcd_identity->etcd_id.load() : EtcdIdentity::kAbsentId;
}

Result<void> check_etcd_ids(const TcpTransportOptions& options, uint64_t own_id, uint64_t peer_id) {
  if (own_id == EtcdIdentity::kAbsentId) return {};
  if (peer_id == EtcdIdentity::kAbsentId)
    return make_error(ErrorCode::kPermissionDenied, "the peer runs a release before 0.3.0, which cannot join this one");
  if (own_id == EtcdIdentity::kUnknownId || peer_id == EtcdIdentity::kUnknownId) {
    return make_error(ErrorCode::kUnavailable, "{} has not reached etcd since it started",
                      own_id == EtcdIdentity::kUnknownId ? "this process" : "the peer");
  }
  if (own_id == peer_id) return {};
  options.etcd_identity->needs_refresh = true;
  return make_error(ErrorCode::kPermissionDenied, "the peer uses another etcd (etcd_id={:016x}, expected {:016x})",
                    peer_id, own_id);
}

struct HandshakeMessage {
  std::string bytes;
  uint64_t etcd_id = 0;
  uint16_t cluster_versions = 0;  // The minimum in the high byte, and the maximum in the low one.
};

// The peer may be of release 0.3.0, which prints the error without interpreting it.
Result<void> check_versions(const TcpTransportOptions& options, const HandshakeMessage& peer, bool is_server) {
  const std::pair<int, int> own(options.cluster_versions->min, options.cluster_versions->max);
  const std::pair<int, int> other(std::max(peer.cluster_versions >> 8, 1), std::max(peer.cluster_versions & 0xff, 1));
  if (own.first <= other.second && other.first <= own.second) return {};
  const bool is_peer_older = other.second < own.first;
  return make_error(ErrorCode::kPermissionDenied,
                    "the {} supports at most cluster_version={}, but the cluster has cluster_version={}; upgrade it",
                    is_peer_older == is_server ? "caller" : "called node", std::min(own.second, other.second),
                    std::max(own.first, other.first));
}

Task<Result<void>> send_message(Stream& stream, const TcpTransportOptions& options, std::string_view message,
                                uint64_t etcd_id) {
  const VersionInterval& versions = *options.cluster_versions;
  return send_frame(stream, {.type = FrameType::kHandshake,
                             .method_id = static_cast<uint16_t>((versions.min << 8) | versions.max),
                             .call_id = etcd_id,
                             .message = {.header = Buffer::copy_from(message)}});
}

Task<Result<HandshakeMessage>> receive_message(Stream& stream, FrameDecoder& decoder, size_t size, TimePoint deadline) {
  ZS_CO_ASSIGN(std::optional<Frame> frame, decoder.take_frame(kMaxHandshakeMessageBytes));
  while (!frame) {
    ZS_CO_TRY(decoder.add_input(co_await stream.read_some(deadline)));
    ZS_CO_ASSIGN(frame, decoder.take_frame(kMaxHandshakeMessageBytes));
  }
  if (frame->type == FrameType::kHandshake && frame->message.header.size() == size)
    co_return HandshakeMessage{std::string(frame->message.header.view()), frame->call_id, frame->method_id};
  ZS_CO_TRY(parse_reply_frame(*std::move(frame)));
  co_return make_error(ErrorCode::kPermissionDenied, "expected a handshake message of size={}", size);
}

}  // namespace

Task<Result<void>> authenticate_as_client(Stream& stream, FrameDecoder& decoder, const TcpTransportOptions& options,
                                          TimePoint deadline) {
  ZS_CO_ASSIGN(const auto challenge, co_await receive_message(stream, decoder, kNonceBytes, deadline));
  const std::string client_nonce = generate_nonce();
  const std::string nonces = challenge.bytes + client_nonce;
  const uint64_t etcd_id = get_etcd_id(options);
  std::string response = client_nonce;
  for (const std::string_view secret : list_secrets(options))
    response += compute_proof(options, secret, "client", nonces);
  ZS_CO_TRY(co_await send_message(stream, options, std::move(response), etcd_id));
  ZS_CO_ASSIGN(const auto proof, co_await receive_message(stream, decoder, kProofBytes, deadline));
  ZS_CO_TRY(find_proven_secret(proof.bytes, options, "server", nonces));
  ZS_CO_TRY(check_versions(options, proof, /*is_server=*/false));
  co_return check_etcd_ids(options, etcd_id, proof.etcd_id);
}

Task<Result<void>> authenticate_as_server(Stream& stream, FrameDecoder& decoder, const TcpTransportOptions& options,
                                          TimePoint deadline) {
  const std::string server_nonce = generate_nonce();
  const uint64_t etcd_id = get_etcd_id(options);
  ZS_CO_TRY(co_await send_message(stream, options, server_nonce, etcd_id));
  ZS_CO_ASSIGN(const auto response,
               co_await receive_message(stream, decoder, kNonceBytes + (kSecretCount * kProofBytes), deadline));
  const std::string nonces = server_nonce + response.bytes.substr(0, kNonceBytes);
  auto secret = find_proven_secret(response.bytes.substr(kNonceBytes), options, "client", nonces);
  if (const Result<void> checked = check_versions(options, response, /*is_server=*/true); secret && !checked)
    secret = std::unexpected(checked.error());
  if (secret) {
    ZS_CO_TRY(co_await send_message(stream, options, compute_proof(options, *secret, "server", nonces), etcd_id));
    co_return check_etcd_ids(options, etcd_id, response.etcd_id);
  }
  ZS_CO_TRY(co_await send_frame(stream, make_reply_frame(0, std::unexpected(secret.error()))));
  co_return std::unexpected(secret.error());
}

}  // namespace zonestore
