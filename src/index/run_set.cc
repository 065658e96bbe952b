#include "index/run_set.h"

#include "base/probe.h"
#include "index/metadata_format.h"
#include "protocol/key_mark.h"
#include "protocol/keys.h"
#include "runtime/task_scope.h"

namespace zonestore::lsm {
namespace {

// A run is merged with all newer runs unless it exceeds this multiple of their total size.
constexpr uint64_t kSizeRatio = 2;
// All runs are merged when there is more than one dead entry for this many live entries.
constexpr uint64_t kLiveEntriesPerDeadEntry = 4;
// Such a merge rewrites the marks too, but a listing visits the dead entries until then. So marks postpone it less than
// live entries do: 100,000 marks keep at most 6,250 dead entries.
constexpr uint64_t kMarksPerLiveEntry = 4;
constexpr size_t kBlocksPerRead = 16;
constexpr size_t kConcurrentReads = 2;

// Loads batches from the end of `pending`, which concurrent calls share.
Task<Result<void>> load_pending_blocks(TableStore& store, BlockList& pending) {
  while (!pending.empty()) {
    BlockList batch(pending.end() - static_cast<ptrdiff_t>(std::min(kBlocksPerRead, pending.size())), pending.end());
    pending.resize(pending.size() - batch.size());
    ZS_CO_TRY(co_await store.load_blocks(std::move(batch), /*is_background=*/true));
  }
  co_return {};
}

// Omits the blocks that span buckets, so a merge discards every entry that this counts.
uint64_t count_timed_deletions(const Table& table, const std::set<uint64_t>& bucket_ids) {
  const BlockList& blocks = table.sections[kContentSection];
  if (bucket_ids.empty() || table.summary.timed_deletion_count == 0) return 0;
  const auto first_id = bucket_ids.lower_bound(get_bucket_id(blocks.front()->metadata.first_name));
  if (first_id == bucket_ids.end() || *first_id > get_bucket_id(blocks.back()->metadata.last_name)) return 0;
  uint64_t deletion_count = 0;
  for (const auto& block : blocks) {
    const uint64_t bucket_id = get_bucket_id(block->metadata.first_name);
    if (bucket_id == get_bucket_id(block->metadata.last_name) && bucket_ids.contains(bucket_id))
      deletion_count += block->metadata.summary.timed_deletion_count;
  }
  return deletion_count;
}

}  // namespace

RunSet::RunSet(Runtime& runtime, TableStore& store, pb::KeyInterval interval, IndexOptions options,
               std::function<void()> on_change)
    : runtime_(runtime),
      store_(store),
      interval_(std::move(interval)),
      options_(options),
      on_change_(std::move(on_change)) {}

EntrySummary RunSet::get_summary() const {
  EntrySummary summary;
  for (const auto& run : runs_) summary.add_summary(run->get_summary());
  return summary;
}

IndexCheckpoint RunSet::create_checkpoint() const {
  std::set<SegmentId> segment_ids;
  for (const auto& run : runs_) {
    for (const TablePointer& table : run->get_tables())
      segment_ids.insert(table->segment_ids.begin(), table->segment_ids.end());
  }
  return {.state = encode_state(runs_, range_mark_ms_, mark_horizon_.get_value()),
          .segment_ids = {segment_ids.begin(), segment_ids.end()}};
}

Task<Result<void>> RunSet::open_runs(std::vector<IndexSource> sources) {
  std::vector<pb::IndexState> states;
  for (const IndexSource& source : sources) {
    if (!has_overlap(source.interval, interval_)) continue;
    ZS_CO_ASSIGN(states.emplace_back(), decode_mark_state(source.state));
    range_mark_ms_ = std::max(range_mark_ms_, states.back().range_mark_ms());
  }
  mark_horizon_.load_states(states);
  discarded_marks_.add_all_keys(range_mark_ms_);
  ZS_CO_ASSIGN(runs_, co_await store_.open_runs(std::move(sources), interval_));
  notify_change();
  co_return {};
}

Task<Result<void>> RunSet::load_all_blocks() {
  BlockList pending;
  for (const auto& run : runs_) {
    for (const TablePointer& table : run->get_tables()) {
      for (const BlockList& blocks : table->sections) pending.insert(pending.end(), blocks.begin(), blocks.end());
    }
  }
  if (pending.empty()) co_return {};
  std::vector<Task<Result<void>>> loaders;
  loaders.reserve(kConcurrentReads);
  for (size_t index = 0; index < kConcurrentReads; ++index) loaders.push_back(load_pending_blocks(store_, pending));
  const std::vector<Result<void>> results = co_await when_all(std::move(loaders));
  for (const Result<void>& result : results) ZS_CO_TRY(result);
  co_return {};
}

Task<Result<void>> RunSet::add_run(LayerList memtables) {
  MergeInput input{.layers = std::move(memtables),
                   .interval = interval_,
                   .includes_oldest_layer = runs_.empty(),
                   .deleted_bucket_ids = &deleted_bucket_ids_,
                   .mark_cutoff_ms = get_mark_cutoff_ms()};
  TableList tables;
  while (tables.empty() || tables.back()->interval.end() != interval_.end()) {
    ZS_CO_ASSIGN(TablePointer table, co_await write_merged_table(input, options_));
    input.interval.set_start(table->interval.end());
    tables.push_back(std::move(table));
  }
  auto run = std::make_shared<Run>(std::move(tables));
  if (!run->get_tables().empty()) runs_.push_back(std::move(run));
  notify_change();
  co_return {};
}

Task<Result<bool>> RunSet::rewrite_next_table(std::optional<uint64_t> live_count, MergeMode mode,
                                              size_t max_table_bytes) {
  // Requests may never stop, so a merge follows the current ones.
  bool has_relocated = false;
  for (const SegmentId segment_id : std::set(relocated_segments_)) {
    ZS_CO_ASSIGN(const bool had_blocks, co_await relocate_blocks(segment_id));
    has_relocated |= had_blocks;
  }
  if (mode == MergeMode::kNone) co_return has_relocated;
  if (jobs_.empty() && live_count &&
      (mode == MergeMode::kAllRuns
           ? runs_.size() > 1 || count_entries(*live_count).dead_count > 0 || count_marks().dead_bytes > 0
           : has_excess_garbage(*live_count))) {
    jobs_.push_back({.end_index = runs_.size(), .next_name = interval_.start()});
  }
  if (jobs_.empty()) schedule_size_merge(0);
  if (jobs_.empty()) co_return has_relocated;
  ZS_CO_TRY(co_await merge_next_table(max_table_bytes));
  co_return true;
}

// The horizon may fall while the table is written, but only with an id that follows every change in `input`.
Task<Result<TablePointer>> RunSet::write_merged_table(MergeInput input, IndexOptions options) {
  discarded_marks_.remove_expired_filters(runtime_.get_min_unix_time_ms());
  input.discarded_marks = &discarded_marks_;
  MergeOutput output = co_await build_table(runtime_, std::move(input), options);
  mark_horizon_.record_discarded_mark(output.latest_discarded_mark_ms);
  co_return co_await store_.write_table(std::move(output.table));
}

Task<Result<bool>> RunSet::relocate_blocks(SegmentId segment_id) {
  bool has_relocated = false;
  for (size_t index = 0; index < runs_.size(); ++index) {  // NOLINT(modernize-loop-convert): add_run() may append.
    for (const TablePointer& table : TableList(runs_[index]->get_tables())) {
      if (!table->segment_ids.contains(segment_id)) continue;
      ZS_CO_ASSIGN(const TablePointer copy, co_await store_.relocate_table(*table, segment_id));
      runs_[index] = runs_[index]->replace_interval(copy->interval, copy);
      notify_change();
      ZS_PROBE("index.table_relocated");
      has_relocated = true;
    }
  }
  // A request stays while the segment holds blocks of a run that is still being written.
  if (store_.get_usage(segment_id).record_count == 0) relocated_segments_.erase(segment_id);
  co_return has_relocated;
}

Task<Result<void>> RunSet::merge_next_table(size_t max_table_bytes) {
  IndexOptions options = options_;
  options.table_bytes = std::min(options.table_bytes, max_table_bytes);
  const MergeJob job = jobs_.back();
  MergeInput input{.interval = make_interval(job.next_name, interval_.end()),
                   .includes_oldest_layer = job.first_index == 0,
                   .deleted_bucket_ids = &deleted_bucket_ids_,
                   .mark_cutoff_ms = get_mark_cutoff_ms()};
  for (size_t index = job.end_index; index > job.first_index; --index) input.layers.push_back(runs_[index - 1]);
  ZS_CO_ASSIGN(const TablePointer table, co_await write_merged_table(std::move(input), options));

  for (size_t index = job.first_index; index < job.end_index; ++index) {
    runs_[index] = runs_[index]->replace_interval(table->interval, index == job.first_index ? table : nullptr);
  }
  if (table->interval.end() == interval_.end()) {
    const size_t first_empty_index = job.first_index + (runs_[job.first_index]->get_tables().empty() ? 0 : 1);
    runs_.erase(runs_.begin() + static_cast<ptrdiff_t>(first_empty_index),
                runs_.begin() + static_cast<ptrdiff_t>(job.end_index));
    jobs_.pop_back();
  } else {
    jobs_.back().next_name = table->interval.end();
    schedule_size_merge(job.end_index);
  }
  notify_change();
  ZS_PROBE("index.table_merged");
  co_return {};
}

void RunSet::schedule_size_merge(size_t min_index) {
  uint64_t newer_bytes = get_summary().byte_count;
  for (size_t index = 0; index + 1 < runs_.size(); ++index) {
    const uint64_t run_bytes = runs_[index]->get_summary().byte_count;
    newer_bytes -= run_bytes;
    if (index < min_index || run_bytes > kSizeRatio * newer_bytes) continue;
    jobs_.push_back({.first_index = index, .end_index = runs_.size(), .next_name = interval_.start()});
    return;
  }
}

void RunSet::add_deleted_bucket(uint64_t bucket_id) {
  deleted_bucket_ids_.insert(bucket_id);
  obsolete_deletion_counts_.clear();
}

void RunSet::limit_marks(uint64_t max_bytes, EntrySummary unstored) {
  if (count_marks().retained_bytes + unstored.byte_count <= max_bytes) return;
  ZS_PROBE("index.range_mark_raised");
  range_mark_ms_ = std::max({range_mark_ms_, get_summary().latest_mark_ms, unstored.latest_mark_ms});
}

int64_t RunSet::get_mark_cutoff_ms() const {
  return std::max(range_mark_ms_, runtime_.get_min_unix_time_ms() - kMarkLifetimeMs);
}

RunSet::MarkCounts RunSet::count_marks() const {
  const int64_t cutoff_ms = get_mark_cutoff_ms();
  MarkCounts counts;
  for (const auto& run : runs_) {
    if (!run->has_marks()) continue;
    for (const TablePointer& table : run->get_tables()) {
      const bool is_dead = table->summary.latest_mark_ms <= cutoff_ms;
      (is_dead ? counts.entries.dead_count : counts.entries.retained_count) += table->summary.mark_count;
      (is_dead ? counts.dead_bytes : counts.retained_bytes) += table->section_byte_counts[kMarkSection];
    }
  }
  return counts;
}

void RunSet::notify_change() {
  obsolete_deletion_counts_.clear();
  on_change_();
}

const std::vector<uint64_t>& RunSet::get_obsolete_deletion_counts() const {
  if (!obsolete_deletion_counts_.empty()) return obsolete_deletion_counts_;
  for (const auto& run : runs_) {
    for (const TablePointer& table : run->get_tables())
      obsolete_deletion_counts_.push_back(count_timed_deletions(*table, deleted_bucket_ids_));
  }
  return obsolete_deletion_counts_;
}

RunSet::EntryCounts RunSet::count_entries(uint64_t live_count) const {
  const EntrySummary total = get_summary();
  const int64_t expiry_cutoff_ms = runtime_.get_min_unix_time_ms() - kDeletionRetentionMs;
  uint64_t expired_count = 0;
  auto obsolete_count = get_obsolete_deletion_counts().begin();
  for (const auto& run : runs_) {
    for (const TablePointer& table : run->get_tables()) {
      const EntrySummary& summary = table->summary;
      expired_count += summary.latest_deletion_ms < expiry_cutoff_ms ? summary.timed_deletion_count : *obsolete_count;
      ++obsolete_count;
    }
  }
  const uint64_t stored_count = total.object_count + total.chunk_count;
  const uint64_t hidden_count = runs_.size() > 1 ? stored_count - std::min(stored_count, live_count) : 0;
  return {.retained_count = live_count + total.event_count + total.timed_deletion_count - expired_count,
          .dead_count = hidden_count + total.tombstone_count + expired_count};
}

bool RunSet::has_excess_garbage(uint64_t live_count) const {
  const auto [retained_count, dead_count] = count_entries(live_count);
  const EntryCounts marks = count_marks().entries;
  return (dead_count + marks.dead_count) * kLiveEntriesPerDeadEntry >
         retained_count + (marks.retained_count / kMarksPerLiveEntry);
}

uint64_t RunSet::count_unmerged_bytes() const {
  return runs_.empty() ? 0 : get_summary().byte_count - runs_.front()->get_summary().byte_count;
}

uint64_t RunSet::estimate_garbage_bytes(uint64_t live_count) const {
  const auto [retained_count, dead_count] = count_entries(live_count);
  const uint64_t mark_bytes = count_marks().dead_bytes;
  if (dead_count == 0) return mark_bytes;
  // The counts omit the uploads and marks, so their bytes must not raise the mean size of an entry.
  uint64_t byte_count = 0;
  for (const auto& run : runs_) {
    for (const TablePointer& table : run->get_tables())
      byte_count += table->section_byte_counts[kContentSection] + table->section_byte_counts[kEventSection];
  }
  return mark_bytes + (byte_count / (retained_count + dead_count) * dead_count);
}

}  // namespace zonestore::lsm
