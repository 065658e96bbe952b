// Prints the write amplification of one range at production's geometry, over several turnovers. See docs/scale.md.
//
// It counts chunks, and stores no bytes. Footprints, age classes, victim scores and victim groups are the product's
// code. Triples and a constant share of free zones are modelled.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <queue>
#include <random>
#include <unordered_map>
#include <vector>

#include "format/zone_footer.h"
#include "maintenance/victim_score.h"
#include "range/age_classifier.h"

namespace zonestore {
namespace {

constexpr uint64_t kChunkSize = 65536;
constexpr size_t kMetadataSize = 128;
constexpr int64_t kAppendIntervalMs = 5000;

struct Options {
  std::string deletion = "mixed";
  uint32_t block_size = 4096;
  uint64_t zone_size = uint64_t{1} << 30;
  uint32_t segment_count = 4452;  // 320 x 96,000 zones for 2,300 ranges.
  uint32_t triple_count = 46;
  uint32_t open_trip_count = 870;
  uint32_t min_trip_chunk_count = 15'259;  // Trips have 1 to 2 GB.
  double fill = 0.85;
  double free_fraction = 0.014;  // At GC's typical pressure.
  size_t max_group_size = MaintenanceConfig().max_group_size;
  int turnover_count = 8;  // As many precede the measurement.
  uint64_t seed = 1;
};

class RangeModel {
 public:
  explicit RangeModel(const Options& options) : options_(options) {
    layout_.set_capacity_bytes(get_replica_capacity(options.zone_size, options.block_size));
    layout_.set_block_size(options.block_size);
    // The first trips end at evenly spread times.
    while (open_trip_ids_.size() < options.open_trip_count) open_trip_ids_.push_back(create_trip(2 * draw_fraction()));
  }

  void print_write_amplification() {
    write_turnovers();
    appended_count_ = copied_count_ = 0;
    write_turnovers();
    const double copies = static_cast<double>(copied_count_) / static_cast<double>(appended_count_);
    const auto unpadded_size = static_cast<double>(get_record_footprint(kMetadataSize, kChunkSize, 1));
    const double total =
        (static_cast<double>(log_footprint_) + (copies * static_cast<double>(survivor_footprint_))) / kChunkSize;
    fmt::print("deletion={} block_size={} write_amplification={:.3f} gc_copies={:.3f} padding={:.3f} headers={:.3f}\n",
               options_.deletion, options_.block_size, total, copies,
               total - ((1 + copies) * unpadded_size / kChunkSize), (1 + copies) * ((unpadded_size / kChunkSize) - 1));
  }

 private:
  struct Trip {
    std::unordered_map<SegmentId, uint32_t> chunk_counts;
    uint32_t chunk_count = 0;
    uint32_t final_chunk_count = 0;
    int64_t modified_ms = 0;
  };
  struct Segment {
    std::vector<size_t> trip_ids;
    uint32_t triple_index = 0;
    uint32_t record_count = 0;
    uint64_t live_count = 0;
    double data_time_ms = 0;
    bool is_open = true;
  };
  using Deletion = std::pair<double, size_t>;  // A deadline and a trip id.

  double draw_fraction() { return std::uniform_real_distribution()(random_); }

  size_t create_trip(double relative_length) {
    trips_.push_back({.final_chunk_count = 1 + static_cast<uint32_t>(relative_length * options_.min_trip_chunk_count)});
    return trips_.size() - 1;
  }

  // In retention periods.
  double draw_lifetime() {
    if (options_.deletion == "expiry") return 1;
    if (options_.deletion == "random") return std::exponential_distribution()(random_);
    const double fraction = draw_fraction();
    constexpr double kMeanLifetime = 1.3;
    if (fraction < 0.2) return draw_fraction() / kMeanLifetime;
    return (fraction < 0.3 ? 5 : 1) / kMeanLifetime;
  }

  void write_turnovers() {
    while (appended_count_ < options_.turnover_count * live_limit_) {
      now_ms_ += kAppendIntervalMs;
      for (size_t& trip_id : open_trip_ids_) append_chunk(trip_id);
      // Deleting by deadline only at the limit keeps the fill exact.
      while (live_count_ > live_limit_) delete_next_trip();
      while (static_cast<double>(segments_.size()) > (1 - options_.free_fraction) * options_.segment_count)
        collect_group();
    }
  }

  SegmentId open_segment(uint32_t triple_index) {
    segments_[++last_segment_id_] = {.triple_index = triple_index, .data_time_ms = static_cast<double>(now_ms_)};
    return last_segment_id_;
  }

  // Returns how many of the chunks fit.
  uint32_t write_chunks(SegmentId segment_id, size_t trip_id, uint32_t chunk_count, uint64_t footprint) {
    Segment& segment = segments_.at(segment_id);
    const auto free_count = static_cast<uint32_t>(layout_.capacity_bytes() / footprint) - segment.record_count;
    chunk_count = std::min(chunk_count, free_count);
    uint32_t& stored_count = trips_[trip_id].chunk_counts[segment_id];
    if (stored_count == 0) segment.trip_ids.push_back(trip_id);
    stored_count += chunk_count;
    segment.record_count += chunk_count;
    segment.live_count += chunk_count;
    segment.is_open = chunk_count < free_count;
    return chunk_count;
  }

  void append_chunk(size_t& trip_id) {
    Trip& trip = trips_[trip_id];
    const bool is_old = classifier_.classify_append(trip.chunk_count++ * kChunkSize) == AgeClass::kOld;
    SegmentId& segment_id = log_segment_ids_.at(is_old ? 1 : 0);
    if (segment_id == 0) segment_id = open_segment(random_() % options_.triple_count);
    write_chunks(segment_id, trip_id, 1, log_footprint_);
    if (!segments_.at(segment_id).is_open) segment_id = 0;
    trip.modified_ms = now_ms_;
    ++appended_count_;
    ++live_count_;
    if (trip.chunk_count < trip.final_chunk_count) return;
    // An open trip has on average 7/9 of the shortest length.
    const double closed_count =
        static_cast<double>(live_limit_) - (7.0 / 9 * options_.open_trip_count * options_.min_trip_chunk_count);
    const double mean_lifetime_ms = closed_count / options_.open_trip_count * kAppendIntervalMs;
    deletions_.emplace(static_cast<double>(now_ms_) + (draw_lifetime() * mean_lifetime_ms), trip_id);
    trip_id = create_trip(1 + draw_fraction());
  }

  void delete_next_trip() {
    Trip& trip = trips_[deletions_.top().second];
    deletions_.pop();
    for (const auto& [segment_id, count] : std::exchange(trip.chunk_counts, {}))
      segments_.at(segment_id).live_count -= count;
    live_count_ -= trip.chunk_count;
  }

  // Returns the victims, and how many chunks their outputs hold.
  std::pair<std::vector<Victim>, uint64_t> choose_victims() {
    std::vector<Victim> victims;
    for (const auto& [segment_id, segment] : segments_) {
      if (segment.is_open) continue;
      const SegmentUsage usage{.record_count = segment.live_count, .payload_bytes = segment.live_count * kChunkSize};
      const double utilization = estimate_utilization(layout_, usage, std::nullopt);
      if (utilization == 0) return {{Victim{.segment_id = segment_id}}, 0};
      const double score = compute_victim_score(MaintenanceConfig().victim_policy, utilization,
                                                now_ms_ - static_cast<int64_t>(segment.data_time_ms));
      victims.push_back({segment_id, score, utilization, segment.record_count});
    }
    std::ranges::sort(victims, std::greater(), &Victim::score);
    std::map<uint32_t, std::vector<Victim>> groups;
    for (const Victim& victim : victims) groups[segments_.at(victim.segment_id).triple_index].push_back(victim);
    GroupPlan best;
    for (const auto& [triple_index, group] : groups) {
      const GroupPlan plan = plan_group(group, options_.max_group_size, INFINITY);
      if (plan.score < best.score) continue;
      best = plan;
      victims = group;
    }
    victims.resize(best.victim_count);
    return {victims, best.output_count * (layout_.capacity_bytes() / survivor_footprint_)};
  }

  void collect_group() {
    struct Survivors {
      int64_t modified_ms;
      size_t trip_id;
      double data_time_ms;
      uint32_t chunk_count;

      auto operator<=>(const Survivors&) const = default;
    };
    std::vector<Survivors> survivors;
    uint32_t triple_index = 0;
    auto [victims, free_count] = choose_victims();
    for (const Victim& victim : victims) {
      Segment& segment = segments_.at(victim.segment_id);
      triple_index = segment.triple_index;
      for (const size_t trip_id : segment.trip_ids) {
        const auto entry = trips_[trip_id].chunk_counts.find(victim.segment_id);
        if (entry == trips_[trip_id].chunk_counts.end()) continue;
        const auto count = static_cast<uint32_t>(std::min<uint64_t>(entry->second, free_count));
        survivors.push_back({trips_[trip_id].modified_ms, trip_id, segment.data_time_ms, count});
        free_count -= count;
        segment.live_count -= count;
        entry->second -= count;
        if (entry->second == 0) trips_[trip_id].chunk_counts.erase(entry);
      }
      if (segment.live_count == 0) segments_.erase(victim.segment_id);
    }
    SegmentId output_id = 0;
    std::ranges::sort(survivors);
    for (auto [modified_ms, trip_id, data_time_ms, chunk_count] : survivors) {
      copied_count_ += chunk_count;
      while (chunk_count > 0) {
        if (output_id == 0) output_id = open_segment(triple_index);
        const uint32_t written_count = write_chunks(output_id, trip_id, chunk_count, survivor_footprint_);
        chunk_count -= written_count;
        Segment& segment = segments_.at(output_id);
        segment.data_time_ms += (data_time_ms - segment.data_time_ms) * written_count / segment.record_count;
        if (!segment.is_open) output_id = 0;
      }
    }
  }

  const Options& options_;
  // At production's rate, a log round has one record.
  const uint64_t log_footprint_ = get_record_footprint(kMetadataSize, kChunkSize, options_.block_size);
  const uint64_t survivor_footprint_ = get_packed_footprint(kMetadataSize, kChunkSize, options_.block_size);
  const uint64_t live_limit_ =
      static_cast<uint64_t>(options_.fill * static_cast<double>(options_.segment_count * options_.zone_size)) /
      kChunkSize;
  pb::Segment layout_;
  std::mt19937_64 random_{options_.seed};
  AgeClassifier classifier_;
  std::vector<Trip> trips_;
  std::vector<size_t> open_trip_ids_;
  std::priority_queue<Deletion, std::vector<Deletion>, std::greater<>> deletions_;
  std::unordered_map<SegmentId, Segment> segments_;
  SegmentId last_segment_id_ = 0;
  std::array<SegmentId, 2> log_segment_ids_{};
  std::map<uint32_t, SegmentId> survivor_segment_ids_;  // By triple index.
  int64_t now_ms_ = 0;
  uint64_t live_count_ = 0;
  uint64_t appended_count_ = 0;
  uint64_t copied_count_ = 0;
};

}  // namespace
}  // namespace zonestore

int main(int argc, char** argv) {
  zonestore::Options options;
  CLI::App app("Models the write amplification of one range");
  app.option_defaults()->always_capture_default();
  app.add_option("--deletion", options.deletion)->check(CLI::IsMember({"expiry", "mixed", "random"}));
  app.add_option("--block-size", options.block_size)->check(CLI::IsMember({512, 4096}));
  app.add_option("--fill", options.fill)->check(CLI::Range(0.5, 0.92));
  app.add_option("--free-fraction", options.free_fraction)->check(CLI::Range(0.003, 0.05));
  app.add_option("--group-size", options.max_group_size)->check(CLI::PositiveNumber);
  app.add_option("--turnovers", options.turnover_count)->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  zonestore::RangeModel(options).print_write_amplification();
}
