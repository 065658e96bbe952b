#include "s3/auth/revocation_set.h"

#include <fmt/core.h>

#include <algorithm>

#include "s3/auth/credentials.h"
#include "s3/text.h"

namespace zonestore {
namespace {

// No access key id has a slash. A cutoff sorts after the ids that it replaces, so a listing that runs concurrently with
// pruning returns one or the other.
constexpr std::string_view kCutoffPrefix = "expired/";
constexpr std::string_view kSessionPrefix = "session/";

}  // namespace

std::string make_cutoff_id(int64_t expiration_unix_s) {
  return fmt::format("{}{:020}", kCutoffPrefix, expiration_unix_s);
}

int64_t parse_cutoff_id(std::string_view id) {
  return id.starts_with(kCutoffPrefix) ? parse_integer<int64_t>(id.substr(kCutoffPrefix.size())).value_or(0) : 0;
}

bool is_replaced_by_cutoff(std::string_view id, int64_t cutoff_unix_s) {
  if (id.starts_with(kCutoffPrefix)) return parse_cutoff_id(id) < cutoff_unix_s;
  return parse_credential_expiration(id).value_or(INT64_MAX) <= cutoff_unix_s;
}

std::string make_lost_revocations_id(const LostRevocations& lost) {
  return fmt::format("{}{}/{}", kLostRevocationsPrefix, lost.generation, lost.expiration_unix_s);
}

std::optional<LostRevocations> parse_lost_revocations_id(std::string_view id) {
  if (!id.starts_with(kLostRevocationsPrefix)) return std::nullopt;
  id.remove_prefix(std::string_view(kLostRevocationsPrefix).size());
  const std::optional<uint64_t> generation = parse_integer<uint64_t>(take_token(id, '/'));
  const std::optional<int64_t> expiration_unix_s = parse_integer<int64_t>(id);
  if (!generation || !expiration_unix_s) return std::nullopt;
  return LostRevocations{.generation = *generation, .expiration_unix_s = *expiration_unix_s};
}

std::string make_session_revocation_prefix(std::string_view session_name) {
  return fmt::format("{}{}/", kSessionPrefix, session_name);
}

std::string make_session_revocation_id(const SessionRevocation& revocation) {
  return make_session_revocation_prefix(revocation.name) + std::to_string(revocation.revision);
}

std::optional<SessionRevocation> parse_session_revocation_id(std::string_view id) {
  if (!id.starts_with(kSessionPrefix)) return std::nullopt;
  id.remove_prefix(kSessionPrefix.size());
  const std::string_view name = take_token(id, '/');
  const std::optional<uint64_t> revision = parse_integer<uint64_t>(id);
  if (!revision) return std::nullopt;
  return SessionRevocation{.name = std::string(name), .revision = *revision};
}

std::optional<int64_t> parse_revocation_expiration(std::string_view id) {
  if (id.starts_with(kSessionPrefix)) return kMaxExpirationUnixSeconds;
  if (id.starts_with(kCutoffPrefix)) return parse_cutoff_id(id);
  if (const std::optional<LostRevocations> lost = parse_lost_revocations_id(id)) return lost->expiration_unix_s;
  return parse_credential_expiration(id);
}

void RevocationSet::add_revocation(std::string id) {
  const int64_t cutoff_unix_s = parse_cutoff_id(id);
  if (const std::optional<SessionRevocation> session = parse_session_revocation_id(id)) {
    uint64_t& revision = session_revisions_[session->name];
    revision = std::max(revision, session->revision);
  } else if (cutoff_unix_s == 0) {
    const std::optional<LostRevocations> lost = parse_lost_revocations_id(id);
    if (ids_.insert(std::move(id)).second && lost) lost_revocations_.push_back(*lost);
  } else if (cutoff_unix_s > cutoff_unix_s_) {
    cutoff_unix_s_ = cutoff_unix_s;
    std::erase_if(ids_, [&](const std::string& other) { return is_replaced_by_cutoff(other, cutoff_unix_s); });
  }
}

uint64_t RevocationSet::get_session_revision(std::string_view session_name) const {
  const auto found = session_revisions_.find(session_name);
  return found == session_revisions_.end() ? 0 : found->second;
}

}  // namespace zonestore
