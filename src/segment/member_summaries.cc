#include "segment/member_summaries.h"

#include <algorithm>

#include "base/probe.h"
#include "format/record_envelope.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr Duration kSummaryTimeout = 5s;

MemberRecord make_member_record(const pb::RecordHeader& header) {
  return {get_record_fields(header), Buffer::copy_from(header.metadata()), Buffer()};
}

Task<Result<WithPayload<pb::ReadSummaryResponse>>> read_summary_page(TargetMonitor& targets, const pb::Replica& member,
                                                                     uint32_t first_row_index, uint32_t row_count) {
  pb::ReadSummaryRequest request;
  *request.mutable_replica() = member;
  request.set_first_record_number(first_row_index);
  request.set_max_record_count(row_count);
  return targets.call_responsive_target(member, kReadSummary, request, kSummaryTimeout);
}

size_t count_records(const Row& row) { return std::ranges::count_if(row, &std::optional<MemberRecord>::has_value); }

}  // namespace

MemberSummaryReader::MemberSummaryReader(TargetMonitor& targets, const pb::Segment& segment)
    : targets_(targets),
      segment_(segment),
      codec_(segment.segment_id(), segment.coding()),
      digests_(segment.coding().data_count()) {}

Task<Result<pb::ReadSummaryResponse>> MemberSummaryReader::read_next_page(uint32_t max_record_count) {
  const uint32_t data_count = segment_.coding().data_count();
  const uint32_t first_row_index = next_row_index_;
  std::vector<Row> rows(std::min(max_record_count, segment_.coding().row_count() - first_row_index),
                        Row(RedundancyScheme(segment_).get_replica_count()));
  next_row_index_ += rows.size();

  std::vector<const pb::Replica*> members;  // The best last.
  for (const pb::Replica& member : segment_.replicas()) members.push_back(&member);
  std::ranges::sort(members, std::greater(), [&](const pb::Replica* member) {
    return std::pair(failed_members_[member->member_index()] || targets_.is_suspected(*member), member->member_index());
  });
  while (!members.empty()) {
    const size_t present_count = count_records(std::ranges::min(rows, {}, count_records));
    if (present_count >= data_count) break;
    TaskScope scope;
    for (size_t count = present_count; count < data_count && !members.empty(); ++count, members.pop_back())
      scope.spawn(read_member(members.back(), first_row_index, rows));
    co_await scope.join_tasks();
  }

  pb::ReadSummaryResponse page;
  const MemberSet data_members((uint64_t{1} << data_count) - 1);
  for (uint32_t row_index = first_row_index; Row & row : rows) {
    if (count_records(row) >= data_count)
      ZS_CO_TRY(codec_.complete_row(row_index, row, data_members, RowCodec::Scope::kHeadersOnly));
    ++row_index;
  }
  for (uint32_t member_index = 0; member_index < data_count; ++member_index) {
    for (const Row& row : rows) {
      const std::optional<MemberRecord>& record = row[member_index];
      if (!record) continue;
      RecordFields fields = record->fields;
      digests_[member_index].add_record(compute_record_checksum(segment_.segment_id(), member_index,
                                                                fields.record_number,
                                                                hash_record_content(fields, record->metadata.view())));
      fields.record_number += member_index * segment_.coding().row_count();
      *page.add_records() = make_record_header(fields, record->metadata.view());
    }
  }
  if (!has_next_page()) ZS_CO_TRY(check_digests());
  co_return page;
}

Task<> MemberSummaryReader::read_member(const pb::Replica* member, uint32_t first_row_index, std::span<Row> rows) {
  const auto end_row_index = static_cast<uint32_t>(first_row_index + rows.size());
  if (member->member_index() >= segment_.coding().data_count()) ZS_PROBE("summary.parity_read");
  for (uint32_t row_index = first_row_index; row_index < end_row_index;) {
    const auto reply = co_await read_summary_page(targets_, *member, row_index, end_row_index - row_index);
    if (!reply) {
      failed_members_.set(member->member_index());
      co_return;
    }
    for (const pb::RecordHeader& header : reply->message.records()) {
      if (header.record_number() >= first_row_index && header.record_number() < end_row_index)
        rows[header.record_number() - first_row_index].at(member->member_index()) = make_member_record(header);
    }
    row_index = reply->message.has_next_record_number() ? reply->message.next_record_number() : end_row_index;
  }
}

Result<void> MemberSummaryReader::check_digests() const {
  for (int index = 0; index < std::ssize(digests_); ++index) {
    if (digests_[index].record_count < segment_.coding().row_count()) continue;
    if (index < segment_.member_digests_size() && digests_[index].value == segment_.member_digests(index)) continue;
    return make_error(ErrorCode::kCorruption, "the summary of member_index={} in segment_id={:016x} has a wrong digest",
                      index, segment_.segment_id());
  }
  return {};
}

Task<Result<void>> check_new_members(TargetMonitor& targets, const pb::Segment& segment) {
  const uint32_t data_count = segment.coding().data_count();
  const uint32_t row_index = segment.coding().row_count() - 1;
  std::vector<Task<Result<WithPayload<pb::ReadSummaryResponse>>>> calls;
  for (const pb::Replica& member : segment.replicas())
    calls.push_back(read_summary_page(targets, member, row_index, 1));
  const auto replies = co_await when_all(std::move(calls));

  Row complete_row(segment.replicas_size());
  for (int position = 0; position < segment.replicas_size(); ++position) {
    ZS_CO_ASSIGN(const auto reply, replies[position]);
    const pb::ReadSummaryResponse& summary = reply.message;
    const pb::Replica& member = segment.replicas(position);
    if (summary.restarted() || summary.damaged() || summary.records_size() != 1) {
      co_return make_error(ErrorCode::kFenced, "member_index={} on target_id={} is restarted, damaged or short",
                           member.member_index(), member.target_id());
    }
    complete_row.at(member.member_index()) = make_member_record(summary.records(0));
  }
  RowCodec codec(segment.segment_id(), segment.coding());
  for (size_t parity_index = data_count; parity_index < complete_row.size(); ++parity_index) {
    Row row(complete_row.size());
    std::copy_n(complete_row.begin() + 1, data_count - 1, row.begin() + 1);
    row[parity_index] = complete_row[parity_index];
    ZS_CO_TRY(codec.complete_row(row_index, row, MemberSet().set(0), RowCodec::Scope::kHeadersOnly));
  }
  co_return {};
}

}  // namespace zonestore
