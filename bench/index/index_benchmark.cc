// Measures the resident memory and the operation costs of ObjectIndex.

#include <absl/strings/numbers.h>
#include <mimalloc.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>

#include "index/object_index.h"
#include "protocol/keys.h"
#include "support/manual_runtime.h"
#include "support/memory_block_store.h"

namespace zonestore {
namespace {

constexpr uint64_t kTripCount = 1300;
constexpr uint64_t kRecordsPerSegment = 16'000;
constexpr uint64_t kRecordsPerCheckpoint = 20'000;
constexpr uint32_t kChunkSize = 65'536;
constexpr uint64_t kSampleCount = 100'000;

uint64_t hash_number(uint64_t number, uint64_t seed = 0) { return XXH3_64bits_withSeed(&number, sizeof(number), seed); }

double get_time_us() { return to_seconds(std::chrono::steady_clock::now().time_since_epoch()) * 1e6; }

double measure_resident_bytes() {
  mi_collect(true);
  double total_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize();
}

// Records how long the thread runs between two timers, that is, between two suspensions.
struct StepTimingRuntime : ManualRuntime {
  void add_timer(Timer& timer) override {
    const double now_us = get_time_us();
    ++step_counts[static_cast<uint64_t>(now_us - std::exchange(step_start_us, now_us))];
    ManualRuntime::add_timer(timer);
  }

  template <typename T>
  T run_steps(Task<Result<T>> task) {
    step_start_us = get_time_us();
    return run_task(std::move(task)).value();
  }

  uint64_t get_step_quantile_us(double quantile) const {
    double remaining_count = 0;
    for (const auto& [duration_us, count] : step_counts) remaining_count += quantile * count;
    for (const auto& [duration_us, count] : step_counts) {
      remaining_count -= count;
      if (remaining_count <= 0) return duration_us;
    }
    return 0;
  }

  double step_start_us = 0;
  std::map<uint64_t, double> step_counts;
};

class IndexBenchmark {
 public:
  explicit IndexBenchmark(bool has_random_keys) : has_random_keys_(has_random_keys) {
    runtime_.run_steps(index_->load_all_blocks());
  }

  void measure_objects(uint64_t object_count) {
    measure_operation("put", object_count, [&](uint64_t number) {
      return [this, number, key = make_key(number), object = make_object(number, 1 + (hash_number(number) % 16'000))] {
        ZS_CHECK(!index_->find_object(key).value());
        index_->put_chunk(key, {object.version(), 0}, 0, make_location(number, static_cast<uint32_t>(object.size())));
        index_->put_object(key, object);
      };
    });
    report_memory(object_count);
    measure_reads(object_count);
    measure_reopening();
  }

  void measure_trips(uint64_t chunks_per_trip) {
    const uint64_t chunk_count = chunks_per_trip * kTripCount;
    measure_operation("append", chunk_count, [&](uint64_t number) {
      const uint64_t trip = (number + (hash_number(number / kTripCount) % kTripCount)) * 7919 % kTripCount;
      const uint64_t offset = number / kTripCount * kChunkSize;
      return [this, number, offset, key = make_key(trip), object = make_object(trip, offset + kChunkSize)] {
        const std::optional<pb::ObjectInfo> previous = index_->find_object(key).value();
        ZS_CHECK((previous ? previous->size() : 0) == offset);
        index_->put_chunk(key, {object.version(), 0}, offset, make_location(number, kChunkSize));
        previous ? index_->update_object(key, object) : index_->put_object(key, object);
      };
    });
    report_memory(chunk_count);
    measure_reads(kTripCount);
    measure_operation("gc_copy", chunk_count, [&](uint64_t number) {
      const uint64_t trip = number / chunks_per_trip;
      return [this, number, trip, offset = number % chunks_per_trip * kChunkSize, key = make_key(trip)] {
        ZS_CHECK(index_->find_chunk(key, {trip + 1, 0}, offset).value().has_value());
        index_->put_chunk(key, {trip + 1, 0}, offset, make_location(number + (uint64_t{1} << 40), kChunkSize));
      };
    });
    report_memory(chunk_count);
    measure_reopening();
    measure_operation("delete", kTripCount, [&](uint64_t trip) {
      return [this, trip, key = make_key(trip)] {
        index_->remove_object(key, std::nullopt);
        index_->drop_stream(key, {trip + 1, 0});
      };
    });
    ZS_CHECK(index_->get_statistics().memory_bytes == 0);
  }

 private:
  // Both forms have 50 bytes. The structured form has a date, a vehicle and a random id.
  std::string make_key(uint64_t number) const {
    const auto hash = [&](uint64_t seed) { return hash_number(number, seed); };
    return make_index_key(1, has_random_keys_
                                 ? fmt::format("{:016x}{:016x}{:016x}{:02x}", hash(1), hash(2), hash(3), hash(4) % 256)
                                 : fmt::format("2027-01-{:02}/vehicle-{:07}/ev-{:016x}.bin", 1 + (hash(1) % 28),
                                               hash(2) % 2'000'000, hash(3)));
  }

  static pb::ObjectInfo make_object(uint64_t number, uint64_t size) {
    pb::ObjectInfo object;
    object.set_version(number + 1);
    object.set_size(size);
    object.set_modified_ms(static_cast<int64_t>(1'800'000'000'000 + (number * 250)));
    object.set_md5(fmt::format("{:016x}", hash_number(number)));
    object.mutable_checksum()->set_algorithm(pb::CHECKSUM_CRC32);
    object.mutable_checksum()->set_value(object.md5().substr(0, 4));
    object.set_attributes("content-type: application/octet-stream");
    return object;
  }

  static RecordLocation make_location(uint64_t number, uint32_t length) {
    return {.segment_id = hash_number(0) + (number / kRecordsPerSegment),
            .record_number = static_cast<uint32_t>(number % kRecordsPerSegment),
            .length = length};
  }

  // `prepare_operation(number)` is not timed. It returns the function that is.
  template <typename Function>
  void measure_operation(std::string_view name, uint64_t count, Function prepare_operation) {
    double operation_us = 0;
    double background_us = 0;
    store_.written_bytes = 0;
    for (uint64_t number = 0; number < count; ++number) {
      const auto run_operation = prepare_operation(number);
      const double start_us = get_time_us();
      run_operation();
      const double end_us = get_time_us();
      operation_us += end_us - start_us;
      if ((number + 1) % kRecordsPerCheckpoint != 0 && number + 1 != count) continue;
      compact_index();
      background_us += get_time_us() - end_us;
    }
    const auto divisor = static_cast<double>(count);
    fmt::print("{}: operation_us={:.2f} background_us={:.2f} written_bytes={:.1f}\n", name, operation_us / divisor,
               background_us / divisor, static_cast<double>(store_.written_bytes) / divisor);
  }

  // The store shares its buffers with the index, and deletes the segments that the index no longer uses.
  void compact_index() {
    store_.records_per_segment = 1;
    index_->freeze_mutations();
    runtime_.run_steps(index_->write_checkpoint());
    while (runtime_.run_steps(index_->merge_runs())) {
      std::erase_if(store_.records, [&](const auto& record) {
        return index_->get_segment_usage(record.first.segment_id).record_count == 0;
      });
    }
  }

  void report_memory(uint64_t entry_count) const {
    const IndexStatistics statistics = index_->get_statistics();
    const auto divisor = static_cast<double>(entry_count);
    fmt::print("memory: resident_bytes={:.2f} encoded_bytes={:.2f} run_count={}\n",
               (measure_resident_bytes() - initial_bytes_) / divisor,
               static_cast<double>(statistics.memory_bytes) / divisor, statistics.run_count);
  }

  void measure_reads(uint64_t object_count) {
    measure_operation("get", kSampleCount, [&](uint64_t number) {
      return [this, key = make_key(hash_number(number) % object_count)] {
        const pb::ObjectInfo object = index_->find_object(key).value().value_or(pb::ObjectInfo());
        ZS_CHECK(!index_->list_chunks(key, object.version(), object.size() / 2, UINT64_MAX, 256).value().empty());
      };
    });
    measure_operation("scan_1000", kSampleCount / 100, [&](uint64_t number) {
      return [this, interval = make_interval(object_count == kTripCount ? "" : make_key(number), "")] {
        int visit_count = 0;
        index_->scan_objects(interval, [&](std::string_view, const pb::ObjectInfo&) { return ++visit_count < 1000; })
            .value();
      };
    });
  }

  void measure_reopening() {
    const IndexCheckpoint checkpoint = runtime_.run_steps(index_->write_checkpoint());
    const uint64_t object_count = index_->get_statistics().object_count;
    index_ = create_index();
    const double start_us = get_time_us();
    runtime_.run_steps(index_->open_runs({{.state = checkpoint.state}}));
    const double opened_us = get_time_us();
    runtime_.run_steps(index_->load_all_blocks());
    ZS_CHECK(index_->get_statistics().object_count == object_count);
    fmt::print("reopen: state_bytes={} open_ms={:.1f} load_ms={:.0f}\n", checkpoint.state.size(),
               (opened_us - start_us) / 1e3, (get_time_us() - opened_us) / 1e3);
    fmt::print("steps: p50_us={} p99_us={} p999_us={}\n", runtime_.get_step_quantile_us(0.5),
               runtime_.get_step_quantile_us(0.99), runtime_.get_step_quantile_us(0.999));
  }

  std::unique_ptr<ObjectIndex> create_index() {
    return std::make_unique<ObjectIndex>(runtime_, store_, pb::KeyInterval());
  }

  bool has_random_keys_;
  double initial_bytes_ = measure_resident_bytes();
  StepTimingRuntime runtime_;
  MemoryBlockStore store_{runtime_};
  std::unique_ptr<ObjectIndex> index_ = create_index();
};

}  // namespace
}  // namespace zonestore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a failed operation ends the benchmark.
  const std::string_view workload = argc == 3 ? argv[1] : "";
  uint64_t count = 0;
  if ((workload != "objects" && workload != "random-objects" && workload != "trips") ||
      !absl::SimpleAtoi(argv[2], &count) || count == 0) {
    fmt::print(stderr, "usage: index_benchmark (objects | random-objects) OBJECT_COUNT | trips CHUNKS_PER_TRIP\n");
    return 2;
  }
  zonestore::IndexBenchmark benchmark(workload == "random-objects");
  workload == "trips" ? benchmark.measure_trips(count) : benchmark.measure_objects(count);
  return 0;
}
