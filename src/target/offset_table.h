#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "format/offset_pages.h"

namespace zonestore {

// The cached offset pages of one zone.
class OffsetTable {
 public:
  OffsetTable() = default;
  // The table has every page.
  explicit OffsetTable(const ZoneSummary& summary) : is_complete_(true) {
    for (const auto& [record_number, entry] : summary.records) {
      std::vector<RecordSpan>& spans = pages_.try_emplace(pages_.end(), record_number / kRecordsPerOffsetPage)->second;
      if (spans.empty()) spans.reserve(std::min<size_t>(summary.records.size(), kRecordsPerOffsetPage));
      spans.resize(record_number % kRecordsPerOffsetPage);
      spans.push_back(make_record_span(entry));
    }
  }

  void add_page(OffsetPage page) { pages_[page.page_index] = std::move(page.spans); }

  // Returns no value if the record's page is not cached.
  std::optional<RecordSpan> find_record(uint32_t record_number) const {
    const auto page = pages_.find(record_number / kRecordsPerOffsetPage);
    if (page == pages_.end()) return is_complete_ ? std::optional(RecordSpan()) : std::nullopt;
    const size_t index = record_number % kRecordsPerOffsetPage;
    return index < page->second.size() ? page->second[index] : RecordSpan();
  }

  size_t get_size_bytes() const {
    size_t size = sizeof(*this);
    for (const auto& page : pages_) size += sizeof(page) + (page.second.capacity() * sizeof(RecordSpan));
    return size;
  }

 private:
  boost::container::small_flat_map<uint32_t, std::vector<RecordSpan>, 1> pages_;  // By page index.
  bool is_complete_ = false;
};

}  // namespace zonestore
