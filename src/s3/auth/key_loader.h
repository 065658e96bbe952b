#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "gateway/system_records.h"
#include "protocol/key_check_methods.h"
#include "runtime/task_scope.h"
#include "s3/auth/key_cache_writer.h"

namespace zonestore {

// The other nodes that serve kReadKeyLog and kReadKeyLogVersion.
struct KeyLogPeers {
  using LogReader = std::function<Task<Result<pb::KeyLog>>(std::string address, pb::ReadKeyLogRequest)>;

  std::function<std::vector<std::string>()> list_addresses = [] { return std::vector<std::string>(); };
  // False if the gateway depends on no other gateway, or cannot call any. It then serves even if no peer answers.
  std::function<bool()> requires_answer = [] { return false; };
  LogReader read_version;
  LogReader read_log;
};

// Keeps a KeyCache up to date. Every thread of a gateway has one, and the one with the turn does the work.
//
// A revocation applies as soon as a poll finds it in the change log. While etcd does not answer promptly, the log comes
// from the peers, and the cache stays current if some answer and none of those has a newer one. A key becomes valid
// only once all earlier revocations are loaded, and the drives have confirmed that etcd is neither empty nor restored.
class KeyLoader {
 public:
  KeyLoader(Runtime& runtime, KeyRegistry registry, RecordStore& records, KeyCacheWriter& writer,
            KeyLogPeers peers = {});

  // Returns why the cache is not loaded or etcd has not confirmed it for several seconds, or an empty string.
  std::string get_stale_reason() const;
  // Applies the latest revocations, without waiting for the next poll.
  Task<Result<void>> apply_change_log();
  // The same, and then waits for up to kKeyCheckTimeout until the keys are loaded.
  Task<Result<void>> apply_key_changes();

 private:
  // One request to each peer.
  struct PeerRound {
    size_t pending_count = 0;
    std::optional<KeyLogVersion> max_version;  // Of the answers, if any.
  };

  bool renew_turn() { return writer_.renew_turn(term_, runtime_.get_time()); }
  Task<> poll_etcd();
  Task<> poll_peers();
  Task<> run_peer_round();
  Task<> read_peer_version(std::string address, PeerRound& round);
  Task<> read_peer_log(std::string address);
  pb::ReadKeyLogRequest make_log_request() const;
  void record_peer_check(TimePoint start_time);
  Task<> reload_changed_keys();
  Task<Result<void>> load_keys();

  Runtime& runtime_;
  KeyRegistry registry_;
  RecordStore& records_;
  KeyCacheWriter& writer_;
  KeyLogPeers peers_;

  uint64_t term_ = 0;
  Condition log_applied_;
  std::set<std::string> pending_peer_addresses_;
  Condition peer_answered_;
  // The starts of the first and the last round in the latest series of successful ones.
  TimePoint first_round_time_ = TimePoint::min();
  TimePoint last_round_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace zonestore
