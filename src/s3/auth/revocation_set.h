#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>

namespace zonestore {

// A revocation names a removed access key, one set of scoped credentials, or a cutoff. A cutoff revokes all scoped
// credentials that expire at or before its time. It replaces their revocations, so pruning those makes no credentials
// valid on a gateway whose clock is behind.
std::string make_cutoff_id(int64_t expiration_unix_s);
// Returns 0 unless `id` is a cutoff.
int64_t parse_cutoff_id(std::string_view id);
// Returns whether the cutoff at `cutoff_unix_s` makes the revocation `id` redundant.
bool is_replaced_by_cutoff(std::string_view id, int64_t cutoff_unix_s);

// Revocations are final, so nothing leaves the set unless a cutoff replaces it.
class RevocationSet {
 public:
  void add_revocation(std::string id);
  bool contains_id(std::string_view id) const { return ids_.contains(id); }
  int64_t get_cutoff_unix_s() const { return cutoff_unix_s_; }

 private:
  std::set<std::string, std::less<>> ids_;
  int64_t cutoff_unix_s_ = 0;
};

}  // namespace zonestore
