#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace zonestore {

// A revocation names a removed access key, one set of scoped credentials, a session, or a cutoff. A cutoff revokes all
// scoped credentials that expire at or before its time. It replaces their revocations, so pruning those makes no
// credentials valid on a gateway whose clock is behind.
std::string make_cutoff_id(int64_t expiration_unix_s);
// Returns 0 unless `id` is a cutoff.
int64_t parse_cutoff_id(std::string_view id);
// Returns whether the cutoff at `cutoff_unix_s` makes the revocation `id` redundant.
bool is_replaced_by_cutoff(std::string_view id, int64_t cutoff_unix_s);

// A rebuild has lost revocations of which the drives had only a RevocationSummary. This revocation replaces them: it
// covers the scoped credentials that expire at or before `expiration_unix_s`, and whose revocation_generation is below
// `generation`. New credentials get the highest generation, so they are valid however early they expire.
struct LostRevocations {
  uint64_t generation = 0;
  int64_t expiration_unix_s = 0;
};

// These ids are never pruned. A rebuild adds at most one of each kind.
inline constexpr const char* kLostRevocationsPrefix = "lost/credentials/";
inline constexpr const char* kLostKeyRemovalsId = "lost/key-removals";

std::string make_lost_revocations_id(const LostRevocations& lost);
std::optional<LostRevocations> parse_lost_revocations_id(std::string_view id);

// Revokes the credentials with this session name whose session_revision is below `revision`. The revocations of a name
// are numbered from 1, and new credentials get the highest number that their gateway knows. These ids are never pruned,
// because the numbering would restart below that of valid credentials (journal/sts.md).
struct SessionRevocation {
  std::string name;
  uint64_t revision = 0;
};

// Returns the common prefix of the ids of all revocations of `session_name`.
std::string make_session_revocation_prefix(std::string_view session_name);
std::string make_session_revocation_id(const SessionRevocation& revocation);
std::optional<SessionRevocation> parse_session_revocation_id(std::string_view id);

// Returns the latest expiration of the credentials that the revocation `id` covers, or nothing if it concerns keys.
std::optional<int64_t> parse_revocation_expiration(std::string_view id);

// Revocations are final, so nothing leaves the set unless a cutoff or a LostRevocations replaces it.
class RevocationSet {
 public:
  void add_revocation(std::string id);
  void clear_session_revocations() { session_revisions_.clear(); }
  bool contains_id(std::string_view id) const { return ids_.contains(id); }
  int64_t get_cutoff_unix_s() const { return cutoff_unix_s_; }
  const std::vector<LostRevocations>& get_lost_revocations() const { return lost_revocations_; }
  // Returns the highest SessionRevocation::revision of `session_name`, or 0.
  uint64_t get_session_revision(std::string_view session_name) const;

 private:
  std::set<std::string, std::less<>> ids_;
  int64_t cutoff_unix_s_ = 0;
  std::vector<LostRevocations> lost_revocations_;
  std::map<std::string, uint64_t, std::less<>> session_revisions_;
};

}  // namespace zonestore
