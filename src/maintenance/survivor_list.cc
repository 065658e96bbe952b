#include "maintenance/survivor_list.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "format/record_envelope.h"
#include "protocol/backing_extents.h"
#include "runtime/steps.h"
#include "segment/member_summaries.h"

namespace zonestore {
namespace {

constexpr Duration kSummaryTimeout = 5s;
constexpr size_t kLookupsPerStep = 64;
constexpr uint32_t kRecordsPerPage = 512;  // The pages of all victims of a group may arrive together.

// The replicas that are likely to answer quickly are first. A range orders the targets in one way, so that the requests
// for a group of victims share a message.
std::vector<const pb::Replica*> list_summary_sources(const MaintenanceContext& context, const pb::Segment& segment) {
  std::vector<const pb::Replica*> replicas;
  if (RedundancyScheme(segment).is_coded()) return replicas;  // A member's summary has rows, not record numbers.
  for (const pb::Replica& replica : segment.replicas()) {
    if (!is_deferred(replica)) replicas.push_back(&replica);
  }
  std::ranges::sort(replicas, {}, [&](const pb::Replica* replica) {
    return std::pair(context.targets.is_suspected(*replica) || !context.space.accepts_copies(replica->target_id()),
                     (context.range.get_root().range_id() | 1) * replica->target_id());
  });
  return replicas;
}

}  // namespace

Task<Result<SurvivorList>> list_survivors(const MaintenanceContext& context, const pb::Segment& segment) {
  if (!context.range.get_index().has_exact_usage())
    co_return make_error(ErrorCode::kUnavailable, "the index is still loading");
  const SegmentId segment_id = segment.segment_id();
  std::vector<Survivor> survivors;
  boost::unordered_flat_set<uint32_t> record_numbers;
  size_t listed_count = 0;  // Of those below the record limit.
  const auto is_complete = [&] { return survivors.size() >= context.range.get_segment_usage(segment_id).record_count; };
  const auto add_survivors = [&](const pb::ReadSummaryResponse& page) -> Task<Result<void>> {
    if (std::cmp_greater(page.records_size(), kLookupsPerStep)) co_await context.runtime.wait_for_step();
    for (const pb::RecordHeader& record : page.records()) {
      if (!record_numbers.insert(record.record_number()).second) continue;
      if (record.record_number() < segment.record_limit()) ++listed_count;
      if (record.payload_length() == 0) continue;
      ZS_CO_ASSIGN(std::optional<LiveChunk> chunk, context.range.find_live_chunk(segment_id, record));
      if (chunk) {
        Survivor survivor{*std::move(chunk), record.metadata().size(), /*modified_ms=*/0,
                          hash_record_content(get_record_fields(record), record.metadata())};
        if (!survivors.empty() && survivor.chunk.key == survivors.back().chunk.key) {
          survivor.modified_ms = survivors.back().modified_ms;
        } else {
          ZS_CO_ASSIGN(survivor.modified_ms,
                       context.range.get_index().estimate_modified_ms(survivor.chunk.key, survivor.chunk.id.version));
        }
        survivors.push_back(std::move(survivor));
      }
      if (record_numbers.size() % kLookupsPerStep == 0) co_await context.runtime.wait_for_step();
    }
    co_return {};
  };
  if (RedundancyScheme(segment).is_coded() && !is_complete()) {
    for (MemberSummaryReader reader(context.targets, segment); reader.has_next_page();) {
      ZS_CO_ASSIGN(const pb::ReadSummaryResponse page, co_await reader.read_next_page(kRecordsPerPage));
      ZS_CO_TRY(co_await add_survivors(page));
    }
  }
  for (const pb::Replica* replica : list_summary_sources(context, segment)) {
    if (is_complete()) break;
    pb::ReadSummaryRequest request;
    *request.mutable_replica() = *replica;
    request.set_max_record_count(kRecordsPerPage);
    while (const auto page =
               co_await context.targets.call_responsive_target(*replica, kReadSummary, request, kSummaryTimeout)) {
      ZS_CO_TRY(co_await add_survivors(page->message));
      if (!page->message.has_next_record_number()) break;
      request.set_first_record_number(page->message.next_record_number());
    }
  }
  if (survivors.empty() && !is_complete())
    co_return make_error(ErrorCode::kUnavailable, "no summary lists a live chunk");
  if (survivors.size() > kLookupsPerStep) co_await context.runtime.wait_for_step();
  co_await sort_in_steps(context.runtime, std::span(survivors));
  co_return SurvivorList{std::move(survivors), listed_count == segment.record_limit()};
}

}  // namespace zonestore
