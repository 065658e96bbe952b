#include "segment/record_reader.h"

#include <algorithm>
#include <bit>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <list>
#include <numeric>
#include <ranges>

#include "base/crc.h"
#include "base/probe.h"
#include "format/record_limits.h"
#include "format/redundancy_scheme.h"
#include "segment/placement.h"
#include "segment/zone_report.h"

namespace zonestore {
namespace {

// A request to a target that sends no reply of any kind for this long is hedged. The other replicas'
// targets are probed after half of it, so that the hedge avoids a second failed target.
constexpr Duration kSilenceTimeout = 60ms;
// Among many targets each has about one request, so a queue on this node's link would make all of them seem silent.
constexpr int kSilenceLatencyFactor = 3;
// A request to a target that does reply is hedged at this multiple of the mean latency, so overload is not amplified.
constexpr int kHedgeLatencyFactor = 5;
constexpr Duration kBackgroundHedgeDelay = 500ms;
constexpr Duration kReadTimeout = 5s;
constexpr Duration kSearchTimeout = 1s;
constexpr uint64_t kMaxRequestBytes = uint64_t{2} << 20;
constexpr size_t kMaxRequestRecordCount = kMaxReconstructedRecordCount;
// A reconstruction reads data_count times its size. If it replaced every slow read, it would cause the overload that it
// reacts to. So one in this many bytes of coded reads may be hedged early, and the rest only after the longer delay.
constexpr uint64_t kReadBytesPerHedgedByte = 10;
constexpr Duration kUnbudgetedHedgeDelay = 1s;
// A reconstruction's target may itself wait for a silent member before it asks another.
constexpr int kReconstructionDelayFactor = 3;
// With this many bytes of this thread in flight, a target's cost is doubled.
constexpr double kDoublingBytesInFlight = 1 << 20;
constexpr int kMaxReplicaCount = 32;  // The width of RecordState::tried_replicas.

}  // namespace

// The state of one read_records() call.
class RecordReader::BatchRead {
 public:
  BatchRead(RecordReader& reader, RecordBatch batch)
      : reader_(reader),
        batch_(std::move(batch)),
        states_(batch_.records.size()),
        payloads_(batch_.records.size()),
        remaining_count_(batch_.records.size()),
        unsent_indexes_(batch_.records.size()),
        seed_(reader.runtime_.generate_random()) {
    std::iota(unsent_indexes_.begin(), unsent_indexes_.end(), 0);
  }

  ~BatchRead() {
    for (Request& request : requests_) {
      if (request.is_hedged && !request.is_finished) record_latency(request);
      finish_request(request);
    }
  }

  Task<Result<std::vector<BufferChain>>> read_all_records() {
    while (remaining_count_ > 0) {
      const TimePoint hedge_time = hedge_overdue_requests();
      if (unsent_indexes_.empty()) {
        co_await progress_.wait_until(reader_.runtime_, hedge_time);
      } else {
        ZS_CO_TRY(send_requests());
      }
    }
    co_return std::move(payloads_);
  }

 private:
  struct RecordState {
    uint32_t tried_replicas = 0;  // A bit for each replica index.
    uint8_t pending_count = 0;
    bool is_complete = false;
    bool is_absent = false;      // From at least one replica.
    bool may_be_absent = false;  // The same, or a drive that has lost a zone cannot tell.
    ErrorCode error_code = ErrorCode::kNotFound;
  };

  struct Item {
    uint32_t record_index = 0;
    int replica_index = 0;
  };

  struct Request {
    void handle_reply() { owner->handle_reply(*this); }

    BatchRead* owner = nullptr;
    uint32_t target_id = 0;
    TimePoint start_time;
    boost::container::small_vector<Item, 16> items;
    uint64_t byte_count = 0;
    double min_slowdown = 1;
    std::optional<uint32_t> decoded_segment_index;  // Set in a ReconstructRecords.
    uint64_t coded_byte_count = 0;                  // That data members supply.
    bool has_probed_alternatives = false;
    bool is_hedged = false;
    bool is_finished = false;
    TargetMonitor::Call<ReadExtentsResponse> call;
  };

  // The state of one target in a send_requests() call.
  struct TargetPlan {
    Request*& get_open_request(const RecordSource& source) {
      return source.needs_decoding ? open_reconstruction : open_read;
    }
    // A target that has more of a batch saves requests.
    double get_cost_per_byte() const {
      return load_cost * (kDoublingBytesInFlight + static_cast<double>(*bytes_in_flight)) /
             static_cast<double>(std::max<int64_t>(available_bytes, 1));
    }

    Request* open_read = nullptr;
    Request* open_reconstruction = nullptr;
    int64_t available_bytes = 0;  // Of the records that it has and that no request includes yet.
    uint64_t* bytes_in_flight = nullptr;
    double load_cost = 0;  // From TargetLoadModel::draw_cost().
    bool is_suspected = false;
    bool has_unanswered_probe = false;
  };
  using TargetPlans = boost::container::small_flat_map<uint32_t, TargetPlan, 16>;

  TargetPlan& get_plan(uint32_t target_id, TargetPlans& plans) const {
    TargetPlan& plan = plans[target_id];
    if (plan.bytes_in_flight == nullptr) {
      plan = {.bytes_in_flight = &reader_.bytes_in_flight_[target_id],
              .load_cost = reader_.targets_.get_load_model().draw_cost(target_id, seed_),
              .is_suspected = reader_.targets_.is_suspected(target_id),
              .has_unanswered_probe = reader_.targets_.has_unanswered_probe(target_id)};
    }
    return plan;
  }

  void add_available_bytes(uint32_t record_index, int64_t sign, TargetPlans& plans) const {
    const RecordRead& record = batch_.records[record_index];
    const pb::Segment& segment = batch_.segments[record.segment_index];
    for (int index = 0; index < segment.replicas_size(); ++index) {
      if (const auto source = find_source({record_index, index}); source && !source->needs_decoding)
        get_plan(segment.replicas(index).target_id(), plans).available_bytes += sign * record.length;
    }
  }

  std::optional<RecordSource> find_source(Item item) const {
    const RecordRead& record = batch_.records[item.record_index];
    const pb::Segment& segment = batch_.segments[record.segment_index];
    return RedundancyScheme(segment).find_source(segment.replicas(item.replica_index), record.record_number);
  }
  // Requires: choose_replica() has returned `item`.
  RecordSource get_copy(Item item) const { return find_source(item).value_or(RecordSource()); }
  const pb::Replica& get_replica(Item item) const { return *get_copy(item).replica; }

  bool is_silent(Item item) const {
    const uint32_t target_id = get_replica(item).target_id();
    return reader_.targets_.is_suspected(target_id) || reader_.targets_.has_unanswered_probe(target_id);
  }

  // Assigns each unsent record to a replica, and sends the requests. Fails if a record has no replica left.
  Result<void> send_requests() {
    TargetPlans plans;
    const size_t previous_count = requests_.size();
    for (const uint32_t record_index : unsent_indexes_) add_available_bytes(record_index, 1, plans);
    for (const uint32_t record_index : std::exchange(unsent_indexes_, {})) {
      RecordState& state = states_[record_index];
      if (state.is_complete) continue;
      const std::optional<Item> item = choose_replica(record_index, plans);
      add_available_bytes(record_index, -1, plans);
      if (batch_.fails_fast_if_absent && state.may_be_absent && (!item || is_silent(*item))) {
        return make_read_error(record_index);
      }
      if (!item) {
        if (batch_.search_all_targets && has_failed_replica(record_index) &&
            start_search(batch_.records[record_index].segment_index))
          continue;
        if (state.pending_count == 0) return make_read_error(record_index);
        continue;
      }
      state.tried_replicas |= 1U << item->replica_index;
      ++state.pending_count;
      const uint32_t target_id = get_replica(*item).target_id();
      TargetPlan& plan = get_plan(target_id, plans);
      const RecordSource source = get_copy(*item);
      const RecordRead& record = batch_.records[record_index];
      const auto decoded_segment_index = source.needs_decoding ? std::optional(record.segment_index) : std::nullopt;
      Request*& request = plan.get_open_request(source);
      if (request == nullptr || request->decoded_segment_index != decoded_segment_index) {
        request = &requests_.emplace_back(this, target_id, reader_.runtime_.get_time());
        request->decoded_segment_index = decoded_segment_index;
      }
      if (batch_.segments[record.segment_index].has_coding() && !source.needs_decoding)
        request->coded_byte_count += record.length;
      request->items.push_back(*item);
      request->byte_count += record.length;
      *plan.bytes_in_flight += record.length;
      if (request->byte_count >= kMaxRequestBytes || request->items.size() == kMaxRequestRecordCount) {
        request = nullptr;
      }
    }
    for (Request& request : requests_ | std::views::drop(previous_count)) start_request(request);
    return {};
  }

  // Returns the untried replica that is most likely to reply, and among those the one that needs no decoding
  // and the fewest requests, and has the lowest cost.
  std::optional<Item> choose_replica(uint32_t record_index, TargetPlans& plans) {
    const int replica_count =
        std::min(batch_.segments[batch_.records[record_index].segment_index].replicas_size(), kMaxReplicaCount);
    std::optional<Item> best;
    std::tuple<bool, bool, bool, bool, bool, double> best_cost;
    for (int index = 0; index < replica_count; ++index) {
      const Item item{record_index, index};
      if ((states_[record_index].tried_replicas & (1U << item.replica_index)) != 0) continue;
      const std::optional<RecordSource> source = find_source(item);
      if (!source) continue;
      const pb::Replica& replica = *source->replica;
      TargetPlan& plan = get_plan(replica.target_id(), plans);
      const std::tuple cost{reader_.view_.get_replica_state(replica) == ReplicaState::kLost,
                            plan.is_suspected,
                            plan.has_unanswered_probe,
                            source->needs_decoding,
                            plan.get_open_request(*source) == nullptr,
                            plan.get_cost_per_byte()};
      if (!best || cost < best_cost) {
        best = item;
        best_cost = cost;
      }
    }
    return best;
  }

  // Marks the records of overdue requests as unsent, and returns the time at which the next request becomes overdue.
  TimePoint hedge_overdue_requests() {
    const TimePoint now = reader_.runtime_.get_time();
    TimePoint next_time = now + kReadTimeout;
    for (Request& request : requests_) {
      if (request.is_finished || request.is_hedged) continue;
      const Duration latency = std::chrono::duration_cast<Duration>(request.min_slowdown * reader_.mean_latency_);
      const Duration silence_timeout =
          std::max(batch_.is_background ? kBackgroundHedgeDelay : kSilenceTimeout, kSilenceLatencyFactor * latency);
      const Duration hedge_delay = std::max(silence_timeout, kHedgeLatencyFactor * latency);
      const int delay_factor = request.decoded_segment_index ? kReconstructionDelayFactor : 1;
      const TimePoint silence_time =
          std::max(request.start_time, reader_.targets_.get_last_reply_time(request.target_id)) +
          (delay_factor * silence_timeout);
      const bool has_budget = request.coded_byte_count <= reader_.hedge_budget_bytes_;
      const TimePoint hedge_time = std::min(
          silence_time, request.start_time + (delay_factor * hedge_delay) + (has_budget ? 0s : kUnbudgetedHedgeDelay));
      if (hedge_time > now) {
        const TimePoint probe_time = silence_time - (silence_timeout / 2);
        if (probe_time <= now) probe_alternatives(request, now - (silence_timeout / 4));
        next_time = std::min({next_time, hedge_time, probe_time <= now ? hedge_time : probe_time});
        continue;
      }
      ZS_PROBE("reader.hedged");
      if (silence_time <= now) reader_.targets_.suspect_target(request.target_id);
      if (silence_time > now && has_budget) reader_.hedge_budget_bytes_ -= request.coded_byte_count;
      request.is_hedged = true;
      for (const Item item : request.items) unsent_indexes_.push_back(item.record_index);
    }
    return next_time;
  }

  void probe_alternatives(Request& request, TimePoint min_reply_time) {
    if (std::exchange(request.has_probed_alternatives, true)) return;
    for (const Item item : request.items) {
      for (const pb::Replica& replica : batch_.segments[batch_.records[item.record_index].segment_index].replicas()) {
        // A reply to a probe would hide the silence of a target whose drives have stalled.
        if (replica.target_id() == request.target_id) continue;
        reader_.targets_.request_reply_since(replica.target_id(), min_reply_time);
      }
    }
  }

  // It scales the hedge delay. If all replicas are overloaded, hedges multiply their load, and keep them overloaded.
  double find_min_slowdown(const Request& request) const {
    const pb::Segment& segment = batch_.segments[batch_.records[request.items.front().record_index].segment_index];
    double slowdown = INFINITY;
    for (const pb::Replica& replica : segment.replicas())
      slowdown = std::min(slowdown, reader_.targets_.get_load_model().get_slowdown(replica.target_id()));
    return std::max(1.0, slowdown);
  }

  void start_request(Request& request) const {
    request.min_slowdown = find_min_slowdown(request);
    request.call.set_callback(Callback::bind_method<&Request::handle_reply>(request));
    if (request.decoded_segment_index) {
      start_reconstruction(request, batch_.segments[*request.decoded_segment_index]);
      return;
    }
    reader_.hedge_budget_bytes_ = std::min(
        reader_.hedge_budget_bytes_ + (request.coded_byte_count / kReadBytesPerHedgedByte), kMaxHedgeBudgetBytes);
    ReadExtentsRequest message{.is_background = batch_.is_background};
    message.extents.reserve(request.items.size());
    for (const Item item : request.items) {
      const RecordSource copy = get_copy(item);
      message.add_record(*copy.replica, copy.record_number);
    }
    reader_.targets_.start_call(request.call, request.target_id, kReadExtents, message, kReadTimeout);
  }

  void start_reconstruction(Request& request, const pb::Segment& segment) const {
    ZS_PROBE("reader.reconstruction_requested");
    pb::ReconstructRecordsRequest message;
    copy_read_fields(segment, *message.mutable_segment());
    for (const Item item : request.items) message.add_record_numbers(batch_.records[item.record_index].record_number);
    message.set_is_background(batch_.is_background);
    reader_.targets_.start_call(request.call, request.target_id, kReconstructRecords, message, kReadTimeout);
  }

  void handle_reply(Request& request) {
    auto reply = request.call.take_reply();
    finish_request(request);
    if (reply && !batch_.is_background && !request.decoded_segment_index) {
      reader_.mean_latency_ += (reader_.runtime_.get_time() - request.start_time - reader_.mean_latency_) / 32;
    }
    // A reply without the records is fast on any target.
    if (reply && reply->payload.size() == request.byte_count) record_latency(request);
    const Result<void> outcome =
        reply ? accept_reply(request, reply->message, std::move(reply->payload)) : std::unexpected(reply.error());
    if (!outcome) last_failure_ = fmt::format("target_id={}: {}", request.target_id, outcome.error().message);
    for (const Item item : request.items) {
      RecordState& state = states_[item.record_index];
      --state.pending_count;
      if (!outcome) state.error_code = ErrorCode::kUnavailable;
      if (!state.is_complete) unsent_indexes_.push_back(item.record_index);
    }
    if (remaining_count_ == 0 || !unsent_indexes_.empty()) progress_.notify_all();
  }

  void record_latency(const Request& request) {
    if (batch_.is_background || request.decoded_segment_index) return;
    reader_.targets_.get_load_model().record_call(request.target_id, TargetLoadModel::CallKind::kRead,
                                                  request.byte_count, reader_.runtime_.get_time() - request.start_time);
  }

  void finish_request(Request& request) {
    if (!std::exchange(request.is_finished, true)) reader_.bytes_in_flight_[request.target_id] -= request.byte_count;
  }

  Result<void> accept_reply(const Request& request, const ReadExtentsResponse& reply, BufferChain payloads) {
    if (reply.records.size() != request.items.size()) {
      return make_error(ErrorCode::kCorruption, "ReadExtents returned record_count={}, expected {}",
                        reply.records.size(), request.items.size());
    }
    for (size_t index = 0; const auto [fields, metadata] : reply.records) {
      const Item item = request.items[index];
      const Presence presence = reply.presences[index++];
      states_[item.record_index].may_be_absent |= presence != Presence::kPresent;
      if (presence == Presence::kPresent) {
        accept_record(item, fields, payloads.take_prefix(std::min<size_t>(fields.payload_length, payloads.size())));
      } else if (presence == Presence::kAbsent) {
        states_[item.record_index].is_absent = true;
      } else {
        ZS_PROBE("reader.presence_unknown");
        states_[item.record_index].error_code = ErrorCode::kUnavailable;
        last_failure_ = fmt::format("target_id={} has a damaged replica or an unhealthy drive", request.target_id);
      }
    }
    return {};
  }

  void accept_record(Item item, const RecordFields& fields, BufferChain payload) {
    const RecordRead& record = batch_.records[item.record_index];
    RecordState& state = states_[item.record_index];
    if (state.is_complete) return;
    if (fields.record_number == get_copy(item).record_number && payload.size() == record.length &&
        fields.content_tag == record.content_tag.value_or(fields.content_tag) &&
        compute_crc32c(payload) == fields.payload_crc32c) {
      state.is_complete = true;
      payloads_[item.record_index] = std::move(payload);
      --remaining_count_;
      return;
    }
    ZS_PROBE("reader.record_corrupt");
    if (state.error_code == ErrorCode::kNotFound) state.error_code = ErrorCode::kCorruption;
    pb::VerifyRecordRequest request;
    *request.mutable_replica() = get_replica(item);
    request.set_record_number(get_copy(item).record_number);
    last_failure_ = fmt::format("target_id={} returned a wrong CRC, length or tag", request.replica().target_id());
    reader_.targets_.notify_target(request.replica().target_id(), kVerifyRecord, request);
  }

  // If the replicas are merely slow, a request to every target would add to the congestion.
  bool has_failed_replica(uint32_t record_index) const {
    const RecordState& state = states_[record_index];
    return state.pending_count < std::popcount(state.tried_replicas) ||
           count_healthy_replicas(reader_.view_, batch_.segments[batch_.records[record_index].segment_index]) == 0;
  }

  // Starts the search for the segment's unlisted replicas, once. Returns whether it is still running.
  bool start_search(uint32_t segment_index) {
    const auto [search, is_new] = pending_search_counts_.try_emplace(segment_index, 0);
    if (is_new) {
      ZS_PROBE("reader.search_started");
      for (const auto& [target_id, target] : reader_.view_.get_targets()) {
        ++search->second;
        scope_.spawn(search_target(segment_index, target_id));
      }
    }
    return search->second > 0;
  }

  Task<> search_target(uint32_t segment_index, uint32_t target_id) {
    pb::Segment& segment = batch_.segments[segment_index];
    pb::ReportZonesRequest request;
    request.set_segment_id(segment.segment_id());
    const ZoneReport report =
        (co_await fetch_zone_report(reader_.targets_, target_id, request, kSearchTimeout)).value_or(ZoneReport());
    const int listed_count = segment.replicas_size();
    for (const auto& entry : report.entries) {
      if (std::ranges::count(segment.replicas(), entry.replica().replica_id(), &pb::Replica::replica_id) == 0) {
        pb::Replica& found = *segment.add_replicas() = entry.replica();
        found.set_member_index(entry.header().member_index());
      }
    }
    if (--pending_search_counts_[segment_index] > 0 && segment.replicas_size() == listed_count) co_return;
    for (uint32_t index = 0; index < batch_.records.size(); ++index) {
      if (batch_.records[index].segment_index != segment_index) continue;
      unsent_indexes_.push_back(index);
      if (segment.replicas_size() > listed_count) allow_further_reconstructions(index, listed_count);
    }
    progress_.notify_all();
  }

  // A parity member that lacked inputs may succeed with the members that the search has found.
  void allow_further_reconstructions(uint32_t record_index, int replica_count) {
    for (int index = 0; index < std::min(replica_count, kMaxReplicaCount); ++index) {
      if (const auto source = find_source({record_index, index}); source && source->needs_decoding)
        states_[record_index].tried_replicas &= ~(1U << index);
    }
  }

  std::unexpected<Error> make_read_error(uint32_t record_index) const {
    const RecordRead& record = batch_.records[record_index];
    const RecordState& state = states_[record_index];
    // If a replica is absent, the location may be outdated, so a corrupt one proves no loss.
    const bool may_have_moved = state.is_absent && state.error_code == ErrorCode::kCorruption;
    return make_error(may_have_moved ? ErrorCode::kNotFound : state.error_code,
                      "no replica of segment_id={:016x} returned record_number={}: {}",
                      batch_.segments[record.segment_index].segment_id(), record.record_number,
                      last_failure_.empty() ? "it is absent" : last_failure_);
  }

  RecordReader& reader_;
  RecordBatch batch_;
  std::vector<RecordState> states_;
  std::vector<BufferChain> payloads_;
  size_t remaining_count_;
  std::vector<uint32_t> unsent_indexes_;
  uint64_t seed_;
  std::list<Request> requests_;
  std::map<uint32_t, size_t> pending_search_counts_;  // By segment index.
  std::string last_failure_;
  Condition progress_;
  TaskScope scope_;
};

Task<Result<std::vector<BufferChain>>> RecordReader::read_records(RecordBatch batch) {
  for (const RecordRead& record : batch.records) {
    if (record.segment_index >= batch.segments.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "segment_index={} is not below segment_count={}",
                           record.segment_index, batch.segments.size());
    }
  }
  BatchRead read(*this, std::move(batch));
  co_return co_await read.read_all_records();
}

}  // namespace zonestore
