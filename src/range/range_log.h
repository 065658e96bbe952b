#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <span>

#include "protocol/target.pb.h"
#include "range/key_locks.h"
#include "range/log_segment_pool.h"
#include "range/log_space.h"
#include "range/range_config.h"
#include "range/round_pacer.h"
#include "runtime/task_scope.h"
#include "segment/replicated_append.h"

namespace zonestore {

struct LogWrite {
  LogRecord record;  // Its key must be valid until it is submitted.
  BufferChain payload;
  uint32_t payload_crc32c = 0;
  SegmentPin pin;                 // Of a segment that the record refers to. It is held until the commit.
  Semaphore::Permit space_claim;  // It is held until a round has counted the record in a segment.
};

// The totally ordered, replicated log of a range.
//
// A round sends records to the three replicas of one segment. A record commits, and is applied to the state, when some
// round that carried it has succeeded and every lower LSN has committed. The records of a failed or slow round are
// sent again, with the same LSNs, to another segment.
class RangeLog {
 public:
  RangeLog(SegmentServices& services, const RangeConfig& config, RootStore& root_store, LogSegmentPool& pool,
           LogSpace& space, CommittedState& state);

  // Starts the log after `last_lsn`.
  void start(uint64_t last_lsn);
  // Fails every waiter and all later calls.
  void stop();
  // Sends rounds until the log stops.
  Task<> send_rounds();
  // Follows the last write of an idle log with an empty record, which reports it as committed. A recovery that misses
  // a replica can then serve its key without a rewrite. Runs until it is cancelled.
  Task<> report_last_commits();
  // Resumes sending, and resends the records that wait for a silent target because there was no healthy segment.
  void notify_segments_added();

  uint64_t get_next_lsn() const { return committed_lsn_ + entries_.size() + 1; }
  uint64_t get_committed_lsn() const { return committed_lsn_; }
  // The metadata of this epoch's records that have a key: an estimate of what they add to the index.
  uint64_t get_index_bytes() const { return index_bytes_; }
  uint64_t get_committed_index_bytes() const {
    return entries_.empty() ? index_bytes_ : entries_.front().preceding_index_bytes;
  }

  // Assigns consecutive LSNs to `writes`, which commit together or not at all, and returns the last.
  // Errors: kTooLarge; kNotOwner, after reject_new_records().
  Result<uint64_t> submit_records(std::span<LogWrite> writes);
  // Releases `lock` and schedules `waiter` when the record that was just submitted commits, or the log stops.
  void attach_to_last_record(KeyLocks::Lock lock, Waiter& waiter);
  // Requires: the record has committed, or the log has stopped. Errors: kUnknownOutcome.
  Result<void> check_commit(uint64_t lsn) const;
  // Whether the clocks of targets have shown that this host's time was not behind when it dated that committed record.
  bool is_date_confirmed(uint64_t lsn) const { return lsn > last_unconfirmed_lsn_; }
  // The Unix time at which the log started, or at which it last failed to confirm a date.
  int64_t get_confirmation_start_ms() const { return confirmation_start_ms_; }
  Task<Result<void>> wait_for_commit(uint64_t lsn);
  Task<Result<void>> commit_records(std::vector<LogWrite> writes);
  // The next round does not wait for the BatchPacer's interval.
  void expedite_round();
  void reject_new_records() { is_accepting_ = false; }

  // The read barrier: succeeds only if no later epoch had served when it was called. Errors: kNotOwner, kUnavailable.
  Task<Result<void>> confirm_ownership();

  // Returns the uncommitted records that drop streams. They are valid until the caller suspends.
  std::vector<const LogRecord*> list_pending_drops() const;
  // How long the log has had uncommitted records without committing any.
  Duration get_stall_duration() const;
  std::string get_stall_reason() const { return space_.get_stall_reason(); }

 private:
  struct Entry : LogWrite {
    explicit Entry(LogWrite&& write) : LogWrite(std::move(write)) {}

    RecordFields fields;
    std::string metadata;
    KeyLocks::Lock lock;
    bool continues = false;  // It commits only together with the next entry.
    bool was_sent = false;
    std::optional<SegmentId> sent_segment_id;  // Of its latest round, unless that round failed or is slow.
    std::optional<RecordLocation> durable_location;
    AgeClass age_class = AgeClass::kAny;
    uint64_t preceding_index_bytes = 0;
    Duration clock_offset{};  // The Unix time minus the monotonic time, when it was dated.
    Condition committed;
  };

  struct Round final : ReplicatedAppend::Listener {
    Round(RangeLog& owner, std::shared_ptr<WritableSegment> destination, TimePoint now)
        : log(owner), segment(std::move(destination)), start_time(now) {}
    void handle_reply(int replica_index, const ReplicatedAppend::Reply& reply) override {
      log.handle_reply(*this, replica_index, reply);
    }
    void handle_end() override { log.end_round(*this); }

    RangeLog& log;
    uint64_t round_id = 0;
    std::shared_ptr<WritableSegment> segment;
    uint32_t first_record_number = 0;
    boost::container::small_vector<uint64_t, 16> lsns;
    uint64_t byte_count = 0;
    uint64_t request_count = 0;
    TimePoint start_time;
    TimePoint status_request_time = TimePoint::min();
    std::array<int64_t, kReplicaCount> target_times_ms{};  // 0 if unknown.
    bool has_resent_records = false;
    bool may_be_queued = false;                            // The last result of TargetMonitor::may_be_queued_locally().
    std::optional<AppendLatencyModel::Transfer> transfer;  // Until it ends or is hedged.
    ReplicatedAppend append{log.services_.targets, segment->segment, *this};
  };

  struct LatencyAverage {
    void add_sample(Duration latency) {
      deviation += (std::chrono::abs(latency - mean) - deviation) / 16;
      mean += (latency - mean) / 16;
    }
    Duration get_upper_bound() const { return (2 * mean) + (4 * deviation); }

    Duration mean{};
    Duration deviation{};
  };

  Entry* find_entry(uint64_t lsn) { return lsn <= committed_lsn_ ? nullptr : &entries_[lsn - committed_lsn_ - 1]; }
  Entry& add_entry(LogWrite& write, bool continues);
  void request_round(uint64_t payload_bytes);
  TimePoint get_send_time() const;
  bool has_unsent_records();
  bool is_round_due(bool has_records) const;
  std::shared_ptr<WritableSegment> select_segment(const Entry& first_entry);
  bool start_round(TaskScope& scope);
  bool add_unsent_records(Round& round, BufferChain& payload);
  void send_round(Round& round, BufferChain payload);
  void handle_reply(Round& round, int replica_index, const ReplicatedAppend::Reply& reply);
  void end_round(Round& round);
  void complete_round(const Round& round);
  void check_date(const Entry& entry, const Round& round);
  void commit_durable_prefix();
  void resend_records(const WritableSegment& segment);
  TimePoint get_hedge_deadline(const Round& round) const;
  std::optional<TimePoint> get_hedge_deadline() const;
  Duration get_hedge_delay(const Round& round) const;
  void hedge_overdue_segments();
  bool waits_for_silent_target(const Round& round) const;
  void confirm_round(uint64_t round_id);
  Task<> confirm_through_root();

  SegmentServices& services_;
  const RangeConfig& config_;
  RootStore& root_store_;
  LogSegmentPool& pool_;
  LogSpace& space_;
  CommittedState& state_;

  bool is_accepting_ = false;
  bool has_relayed_round_ = false;  // Since segments were last added.
  bool is_stopped_ = false;
  bool has_deferred_commits_ = false;  // send_rounds() must call commit_durable_prefix() again.
  uint64_t committed_lsn_ = 0;
  uint64_t reported_lsn_ = 0;  // The highest that a record reports as committed.
  uint64_t last_key_lsn_ = 0;  // Of the last record with a key.
  uint64_t last_unconfirmed_lsn_ = 0;
  int64_t confirmation_start_ms_ = 0;
  uint64_t index_bytes_ = 0;
  uint64_t next_send_lsn_ = 1;  // Every lower LSN is durable or in a timely round.
  std::deque<Entry> entries_;   // From committed_lsn_ + 1.
  std::list<Round> rounds_;
  AppendRecordsRequest request_;  // Of the round that is being started.
  TimePoint last_commit_time_;
  AgeClassifier age_classifier_;
  Condition work_arrived_;

  uint64_t last_round_id_ = 0;
  uint64_t required_round_id_ = 0;  // The barrier waits for a round with at least this id.
  uint64_t confirmed_round_id_ = 0;
  bool is_confirming_through_root_ = false;
  Condition round_confirmed_;

  RoundPacer pacer_;
  LatencyAverage record_latency_;
  LatencyAverage barrier_latency_;  // Of rounds without records.
  int consecutive_hedge_count_ = 0;
};

}  // namespace zonestore
