#pragma once

#include "index/layer.h"
#include "index/table.h"

namespace zonestore::lsm {

// An immutable layer of tables with disjoint, ascending intervals.
class Run final : public Layer {
 public:
  explicit Run(TableList tables);

  const TableList& get_tables() const { return tables_; }
  const EntrySummary& get_summary() const { return summary_; }
  // Returns a run in which `replacement`, which may be null, replaces the entries in `interval`.
  std::shared_ptr<const Run> replace_interval(const pb::KeyInterval& interval, TablePointer replacement) const;

  std::unique_ptr<Cursor> create_cursor(Section section, MissingBlocks& missing) const override;
  bool may_contain(std::string_view name, uint64_t min_version) const override;
  bool has_marks() const override { return summary_.mark_count > 0; }
  void sample_keys(size_t sample_count, std::vector<KeySample>& samples) const override;

 private:
  void sample_all_keys(std::vector<KeySample>& samples) const;

  TableList tables_;
  EntrySummary summary_;
};

// Oldest first.
using RunList = std::vector<std::shared_ptr<const Run>>;

}  // namespace zonestore::lsm
