#include "target/row_decoder.h"

#include <algorithm>
#include <map>

#include "base/log.h"
#include "base/probe.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

// Another member is asked in addition after this long.
constexpr Duration kForegroundHedgeDelay = 60ms;
constexpr Duration kBackgroundHedgeDelay = 500ms;
// Decoding this much input takes about 0.2 ms, and log appends run in between.
constexpr uint64_t kInputBytesPerTurn = uint64_t{1} << 20;

}  // namespace

MemberSet RowRead::get_present_members() const {
  MemberSet present;
  for (size_t index = 0; index < row.size(); ++index) present[index] = row[index].has_value();
  return present;
}

Result<CodedRecord> locate_coded_record(const pb::Segment& segment, uint32_t record_number) {
  const uint32_t member_index = record_number / segment.coding().row_count();
  if (member_index < segment.coding().data_count())
    return CodedRecord{&segment, record_number % segment.coding().row_count(), member_index,
                       MemberSet().set(member_index)};
  return make_error(ErrorCode::kInvalidArgument, "segment_id={:016x} has no record_number={}", segment.segment_id(),
                    record_number);
}

Task<> RowDecoder::decode_rows(std::span<RowRead> reads) {
  reads_ = reads;
  states_.resize(reads.size());
  for (RowRead& read : reads) read.row.resize(RedundancyScheme(segment_).get_replica_count());
  TaskScope scope;
  while (!std::ranges::all_of(reads, [&](const RowRead& read) { return has_enough_records(read); })) {
    stop_awaiting_overdue_requests();
    start_requests(scope);
    if (std::ranges::none_of(requests_, &Request::is_pending)) break;
    co_await request_ended_.wait_until(runtime_, stop_awaiting_overdue_requests());
  }
  scope.cancel_tasks();

  const uint64_t rows_per_turn = 1 + (reads.size() * kInputBytesPerTurn / (read_bytes_ + 1));
  for (uint64_t row_count = 0; RowRead & read : reads) {
    if (row_count > 0 && row_count % rows_per_turn == 0) co_await runtime_.yield();
    ++row_count;
    if (!has_enough_records(read)) {
      ZS_PROBE("decoder.too_few_members");
    } else if (const Result<void> completed = codec_.complete_row(read.row_index, read.row, read.members); !completed) {
      // Every input has a valid CRC, so a member was written wrongly, or the request mislabels one.
      log_warning("cannot decode: {}", completed.error().message);
      read.row.assign(read.row.size(), std::nullopt);
    }
  }
}

bool RowDecoder::has_enough_records(const RowRead& read, size_t awaited_count) const {
  return read.is_complete() || read.get_present_members().count() + awaited_count >= segment_.coding().data_count();
}

// A needed member is asked last, because it has already failed the caller or is slow. Data records need no decoding.
std::optional<int> RowDecoder::choose_member(const RowRead& read, const RowState& state) const {
  std::optional<int> best;
  std::tuple<bool, bool, bool, bool> best_cost;
  for (int position = 0; position < segment_.replicas_size(); ++position) {
    const pb::Replica& member = segment_.replicas(position);
    if (state.asked[position] || read.row[member.member_index()]) continue;
    const std::tuple cost(!peers_.is_responsive(member.target_id()), read.members.test(member.member_index()),
                          member.member_index() >= segment_.coding().data_count(),
                          !peers_.is_local(member.target_id()));
    if (best && cost >= best_cost) continue;
    best = position;
    best_cost = cost;
  }
  return best;
}

void RowDecoder::start_requests(TaskScope& scope) {
  std::map<int, std::vector<size_t>> read_indexes;  // By position.
  for (size_t index = 0; index < reads_.size(); ++index) {
    RowState& state = states_[index];
    while (!has_enough_records(reads_[index], state.awaited.count())) {
      const std::optional<int> position = choose_member(reads_[index], state);
      if (!position) break;
      state.asked.set(*position);
      state.awaited.set(*position);
      read_indexes[*position].push_back(index);
    }
  }
  const TimePoint overdue_time = runtime_.get_time() + (is_background_ ? kBackgroundHedgeDelay : kForegroundHedgeDelay);
  for (auto& [position, indexes] : read_indexes)
    scope.spawn(fetch_rows(&requests_.emplace_back(position, std::move(indexes), overdue_time)));
}

TimePoint RowDecoder::stop_awaiting_overdue_requests() {
  TimePoint next_time = runtime_.get_time() + PeerCaller::kTimeout;
  for (Request& request : requests_) {
    if (request.overdue_time <= runtime_.get_time()) {
      ZS_PROBE("decoder.hedged");
      // The request may be cancelled before it fails, and the next batch of a copy would wait for the target again.
      peers_.mark_unresponsive(segment_.replicas(request.position).target_id());
      stop_awaiting(request);
    }
    next_time = std::min(next_time, request.overdue_time);
  }
  return next_time;
}

void RowDecoder::stop_awaiting(Request& request) {
  request.overdue_time = TimePoint::max();
  for (const size_t index : request.read_indexes) states_[index].awaited.reset(request.position);
}

Task<> RowDecoder::fetch_rows(Request* request) {
  const pb::Replica& member = segment_.replicas(request->position);
  ReadExtentsRequest message{.is_background = is_background_, .includes_metadata = true};
  for (const size_t index : request->read_indexes) message.add_record(member, reads_[index].row_index);
  auto reply = co_await peers_.call_target(member.target_id(), kReadExtents, std::move(message));
  std::optional<uint32_t> corrupt_row_index;
  if (reply && reply->message.records.size() == request->read_indexes.size()) {
    source_target_ids_.insert(member.target_id());
    read_bytes_ += reply->payload.size();
    for (size_t index = 0; const auto [fields, metadata] : reply->message.records) {
      RowRead& read = reads_[request->read_indexes[index]];
      if (reply->message.presences[index++] != Presence::kPresent) continue;
      MemberRecord record{
          fields, Buffer::copy_from(metadata),
          reply->payload.take_flat_prefix(std::min<size_t>(fields.payload_length, reply->payload.size()))};
      if (record.payload.size() == fields.payload_length && record.get_zone_record().has_intact_payload()) {
        read.row[member.member_index()] = std::move(record);
      } else {
        ZS_PROBE("decoder.input_corrupt");
        corrupt_row_index = read.row_index;
      }
    }
  }
  // The report precedes the end of the request, after which this task may be cancelled.
  if (corrupt_row_index) co_await peers_.report_corruption(member, *corrupt_row_index);
  stop_awaiting(*request);
  request->is_pending = false;
  request_ended_.notify_all();
}

Result<void> check_members(const pb::Segment& segment) {
  ZS_TRY(check_coding(segment.coding()));
  const auto is_outside = [&](const pb::Replica& member) {
    return std::cmp_greater_equal(member.member_index(), RedundancyScheme(segment).get_replica_count());
  };
  if (segment.replicas_size() <= kMaxListedMemberCount && std::ranges::none_of(segment.replicas(), is_outside))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "segment_id={:016x} lists replica_count={} (limit {}), or a member_index outside its coding",
                    segment.segment_id(), segment.replicas_size(), kMaxListedMemberCount);
}

}  // namespace zonestore
