#pragma once

#include "cluster/node_environment.h"
#include "controller/controller_config.h"
#include "controller/takeover.h"
#include "protocol/controller.pb.h"

namespace zonestore {

// Elects the active controller by CAS on kLeaderKey. Standbys compare revisions, never timestamps. Safety does not
// depend on the election: every change that a controller makes is a CAS of its own.
class Election {
 public:
  Election(NodeEnvironment environment, const ControllerConfig& config) : environment_(environment), config_(config) {}

  // Resumes when this controller has started a term.
  Task<> win_election();
  // Renews the term, and resumes when another controller has started one.
  Task<> renew_term();
  // A standby takes over if this call is late, or if it reaches more of the sampled members. See Takeover.
  void record_load() { load_deadline_.reset(); }
  void set_sampled_addresses(std::vector<std::string> addresses) { sampled_addresses_ = std::move(addresses); }
  const LinkMonitor& get_links() const { return links_; }

  const pb::LeaderRecord& get_record() const { return record_; }
  // Holds until another term starts.
  CoordinatorTransaction::Comparison make_term_comparison() const;
  // Empty if the last renewal succeeded.
  const std::string& get_renewal_error() const { return renewal_error_; }

  // A later write with a revision that is not above `revision` proves that etcd lost writes, and halts the cluster.
  void observe_revision(int64_t revision) { highest_revision_ = std::max(highest_revision_, revision); }
  int64_t get_highest_revision() const { return highest_revision_; }

  // Identifies a series of punctual renewals, during which etcd cannot have been restored: a snapshot that holds the
  // last renewal takes longer to restore than the next one may be late. Returns 0 if the last renewal failed or is too
  // old.
  uint64_t get_continuity_id() const;
  // Reads the leader key, and ends the series unless etcd still has the last renewal.
  Task<Result<CoordinatorEntry>> verify_continuity();

 private:
  bool is_own_term(const CoordinatorEntry& entry) const;
  Task<bool> has_term_ended(pb::LeaderRecord leader, Duration unchanged_time);
  Task<Result<void>> write_record(bool starts_term = false);
  Task<> halt_if_regressed(int64_t earlier_revision, int64_t written_revision);
  Task<> commit_with_retries(CoordinatorTransaction transaction);

  NodeEnvironment environment_;
  const ControllerConfig& config_;
  pb::LeaderRecord record_;
  int64_t record_revision_ = 0;
  int64_t term_revision_ = 0;
  int64_t highest_revision_ = 0;
  std::optional<TimePoint> load_deadline_;
  std::vector<std::string> sampled_addresses_;
  uint64_t continuity_id_ = 0;
  TimePoint continuity_deadline_ = TimePoint::min();
  std::string renewal_error_;
  LinkMonitor links_{environment_, {.tests_both_directions = true}};
  Takeover takeover_{environment_.runtime, links_};
};

}  // namespace zonestore
