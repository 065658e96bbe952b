#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace zonestore {

// A revocation names a removed access key, one set of scoped credentials, or a cutoff. A cutoff revokes all scoped
// credentials that expire at or before its time. It replaces their revocations, so pruning those makes no credentials
// valid on a gateway whose clock is behind.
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
// Returns the latest expiration of the credentials that the revocation `id` covers, or nothing if it concerns keys.
std::optional<int64_t> parse_revocation_expiration(std::string_view id);

// Revocations are final, so nothing leaves the set unless a cutoff replaces it.
class RevocationSet {
 public:
  void add_revocation(std::string id);
  bool contains_id(std::string_view id) const { return ids_.contains(id); }
  int64_t get_cutoff_unix_s() const { return cutoff_unix_s_; }
  const std::vector<LostRevocations>& get_lost_revocations() const { return lost_revocations_; }

 private:
  std::set<std::string, std::less<>> ids_;
  int64_t cutoff_unix_s_ = 0;
  std::vector<LostRevocations> lost_revocations_;
};

}  // namespace zonestore
