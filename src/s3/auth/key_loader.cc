#include "s3/auth/key_loader.h"

#include "base/log.h"
#include "cluster/etcd_client.h"

namespace zonestore {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kLoadCheckInterval = 20ms;
// The peers are asked once the last successful poll of etcd is this old.
constexpr Duration kMaxPollAge = kKeyPollInterval + kMaxPromptEtcdLatency;
// A round that has an answer ends without the peers that take longer. Their logs still apply when they arrive.
constexpr Duration kMaxPeerRoundDuration = 300ms;
// After a pause the connections to etcd may be slow, and the peers may have been paused too. So only successful rounds
// over this duration, during which etcd has not answered either, make an expired cache current again.
constexpr Duration kMinRoundSeriesDuration = 3 * kKeyPollInterval;
// An election in etcd, or a failover of the first range, is not a problem.
constexpr Duration kMaxUnreportedAge = 10s;

static_assert(kMaxPollAge < KeyCacheWriter::kTurnTimeout);
// No request waits if etcd fails, or if the thread with the turn gets stuck.
static_assert(kMaxPollAge + kMaxPeerRoundDuration < KeyCache::kMaxCheckAge);
static_assert(kKeyPollInterval + KeyCacheWriter::kTurnTimeout + kRetryInterval + kMaxPromptEtcdLatency <
              KeyCache::kMaxCheckAge);

}  // namespace

KeyLoader::KeyLoader(Runtime& runtime, KeyRegistry registry, RecordStore& records, KeyCacheWriter& writer,
                     KeyLogPeers peers)
    : runtime_(runtime), registry_(std::move(registry)), records_(records), writer_(writer), peers_(std::move(peers)) {
  tasks_.spawn(poll_etcd());
  tasks_.spawn(poll_peers());
  tasks_.spawn(reload_changed_keys());
}

std::string KeyLoader::get_stale_reason() const {
  return writer_.get_stale_reason(runtime_.get_time() - kMaxUnreportedAge);
}

Task<> KeyLoader::poll_etcd() {
  while (true) {
    while (!renew_turn()) co_await runtime_.sleep_for(kRetryInterval);
    const TimePoint start_time = runtime_.get_time();
    const Result<int64_t> revision = co_await registry_.poll_revision();
    Result<void> result = revision ? Result<void>() : std::unexpected(revision.error());
    const std::optional<pb::KeyLog> log = writer_.get_log();
    if (revision && (!log || *revision != log->revision())) result = co_await apply_change_log();
    writer_.record_poll(start_time, result);
    co_await runtime_.sleep_until(start_time + (log || result ? kKeyPollInterval : kRetryInterval));
  }
}

// It also renews the turn while poll_etcd() waits for a reply.
Task<> KeyLoader::poll_peers() {
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    const bool has_turn = renew_turn();
    const TimePoint due_time = writer_.get_poll_time() + kMaxPollAge;
    if (!has_turn || !writer_.get_cache().is_loaded() || start_time < due_time) {
      co_await runtime_.sleep_until(std::max(due_time, start_time + kRetryInterval));
      continue;
    }
    tasks_.spawn(run_peer_round());
    co_await runtime_.sleep_until(start_time + kKeyPollInterval);
  }
}

// Rounds overlap, so that a call that was lost in a partition delays no later one.
Task<> KeyLoader::run_peer_round() {
  const TimePoint start_time = runtime_.get_time();
  const TimePoint deadline = start_time + kMaxPeerRoundDuration;
  const TimePoint expiry_time = start_time + KeyCache::kMaxCheckAge;
  std::vector<std::string> addresses = peers_.list_addresses();
  PeerRound round{.pending_count = addresses.size()};
  TaskScope calls;
  for (std::string& address : addresses) calls.spawn(read_peer_version(std::move(address), round));
  while (round.pending_count > 0 && runtime_.get_time() < deadline)
    co_await peer_answered_.wait_until(runtime_, deadline);
  for (; runtime_.get_time() < expiry_time; co_await peer_answered_.wait_until(runtime_, expiry_time)) {
    if (round.max_version ? writer_.has_applied(*round.max_version) : !peers_.requires_answer()) {
      record_peer_check(start_time);
      break;
    }
  }
  co_await calls.join_tasks();
}

Task<> KeyLoader::read_peer_version(std::string address, PeerRound& round) {
  const Result<pb::KeyLog> log = co_await peers_.read_version(address, make_log_request());
  --round.pending_count;
  if (log) {
    round.max_version = std::max(round.max_version.value_or(KeyLogVersion()), get_log_version(*log));
    if (log->revision() != 0 && pending_peer_addresses_.insert(address).second)
      tasks_.spawn(read_peer_log(std::move(address)));
  }
  peer_answered_.notify_all();
}

Task<> KeyLoader::read_peer_log(std::string address) {
  const Result<pb::KeyLog> log = co_await peers_.read_log(address, make_log_request());
  if (log && log->revision() != 0) writer_.apply_peer_log(*log);
  pending_peer_addresses_.erase(address);
  peer_answered_.notify_all();
}

pb::ReadKeyLogRequest KeyLoader::make_log_request() const {
  pb::ReadKeyLogRequest request;
  request.set_known_position(get_log_position(writer_.get_log()).value_or(0));
  return request;
}

void KeyLoader::record_peer_check(TimePoint start_time) {
  if (start_time >= last_round_time_ + KeyCache::kMaxCheckAge) first_round_time_ = start_time;
  last_round_time_ = std::max(last_round_time_, start_time);
  KeyCache& cache = writer_.get_cache();
  if (cache.has_recent_check() || start_time >= first_round_time_ + kMinRoundSeriesDuration)
    cache.record_check(start_time);
}

Task<Result<void>> KeyLoader::apply_change_log() {
  const std::optional<uint64_t> earlier_position = get_log_position(writer_.get_log());
  ZS_CO_ASSIGN(const pb::KeyLog log, co_await registry_.read_versioned_log());
  writer_.apply_etcd_log(log, earlier_position);
  log_applied_.notify_all();
  co_return {};
}

// Another thread may have the turn, so this polls.
Task<Result<void>> KeyLoader::apply_key_changes() {
  const TimePoint deadline = runtime_.get_time() + kKeyCheckTimeout;
  ZS_CO_TRY(co_await apply_change_log());
  for (const uint64_t count = writer_.get_key_change_count(); writer_.get_loaded_key_change_count() < count;) {
    if (runtime_.get_time() >= deadline)
      co_return make_error(ErrorCode::kTimeout, "the keys are not loaded: {}", writer_.get_stale_reason(deadline));
    co_await runtime_.sleep_for(kLoadCheckInterval);
  }
  co_return {};
}

Task<> KeyLoader::reload_changed_keys() {
  while (true) {
    while (writer_.get_loaded_key_change_count() == writer_.get_key_change_count() || !renew_turn())
      co_await log_applied_.wait_for(runtime_, kRetryInterval);
    const Result<void> result = co_await load_keys();
    writer_.record_load(result);
    if (!result) co_await runtime_.sleep_for(kRetryInterval);
  }
}

Task<Result<void>> KeyLoader::load_keys() {
  KeyCacheWriter::Load load{.term = term_, .key_change_count = writer_.get_key_change_count()};
  ZS_CO_ASSIGN(KeySet keys, co_await registry_.read_enabled_keys());
  ZS_CO_TRY(writer_.set_unconfirmed_keys(load, keys));
  ZS_CO_TRY(co_await apply_change_log());
  if (writer_.has_gap(load)) {
    // The pages are no snapshot. What they miss is in the change log, which poll_etcd() follows meanwhile.
    ZS_CO_TRY(co_await registry_.visit_revocations(
        [&](std::vector<std::string> ids) { writer_.add_revocations(load, std::move(ids)); }));
    ZS_CO_TRY(writer_.close_gap(load));
  }
  ZS_CO_TRY(co_await records_.confirm_coordinator(CatalogDependency::kNoChange));
  ZS_CO_ASSIGN(const int64_t rebuild_revision, co_await registry_.read_rebuild_revision());
  if (rebuild_revision != keys.rebuild_revision) {
    co_return make_error(ErrorCode::kUnavailable, "etcd was rebuilt while the keys were read");
  }
  for (const std::string& id : keys.undecryptable_ids) log_error("{}", describe_undecryptable_key(id));
  co_return writer_.set_confirmed_keys(load, std::move(keys));
}

}  // namespace zonestore
