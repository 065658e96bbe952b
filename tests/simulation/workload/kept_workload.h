#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/kept_objects.pb.h"
#include "simulation/runner/test_harness.h"

namespace zonestore::simulation {

// No object that is kept this long expires during a run, whatever a clock shows.
inline constexpr Duration kPermanentKeepDuration = 100 * 365 * 24h;

// An administrator who lists, restores and purges the deleted objects of one bucket. ObjectModel checks what a restore
// returns. This class checks which objects are kept. Its tasks run in the cluster's client process.
class KeptWorkload {
 public:
  using KeptObjects = std::vector<pb::KeptObjectSummary>;

  KeptWorkload(TestHarness& harness, std::string bucket) : harness_(harness), bucket_(std::move(bucket)) {}

  Duration get_keep_duration() const { return keep_duration_; }
  Task<> set_keep_duration(Duration duration);
  // Restores or purges a random object a few times per second.
  Task<> run_administrator(Duration duration);
  // With kPermanentKeepDuration from before the first write, it reports an acknowledged version that is neither the
  // key's object, nor kept, nor purged. Then it restores and reads a few objects.
  Task<> check_kept_objects();
  Task<> purge_all_objects();

  // Reports a violation if the result has an object that was purged before the call.
  Task<Result<KeptObjects>> list_objects();
  // Requires: a response has shown the writer of the object's version.
  Task<Response> restore_object(pb::KeptObjectSummary object, bool replaces_object);
  Task<Result<void>> purge_objects(KeptObjects objects);

 private:
  using KeyVersion = std::pair<std::string, uint64_t>;

  Task<KeptObjects> list_objects_with_retries();
  std::optional<uint64_t> find_writer_id(const pb::KeptObjectSummary& object) const;
  Task<> restore_and_read(pb::KeptObjectSummary object, bool replaces_object);
  Task<> check_version_exists(KeyVersion version);

  TestHarness& harness_;
  Random& random_ = harness_.simulator.get_random();
  const std::string bucket_;
  Duration keep_duration_{};
  std::set<KeyVersion> possibly_purged_;
  std::map<std::pair<std::string, uint64_t>, uint64_t> purge_indexes_;  // History indexes, by key and commit_lsn.
};

}  // namespace zonestore::simulation
