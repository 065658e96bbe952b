#include "base/metrics.h"
#include "range/read_leases.h"
#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

double get_copied_bytes() {
  const auto get_value = [](const char* source) {
    return get_counter("zonestore_gc_copied_bytes_total", "Bytes that GC has asked targets to write.",
                       {{"source", source}})
        .Value();
  };
  return get_value("local") + get_value("remote");
}

// Three objects share a segment, and each is large enough for its GET to take a lease.
class WriteAmplificationTest : public HighFillTest {
 protected:
  static constexpr uint64_t kObjectSize = kSingleBatchBytes + (64 << 10);

  WriteAmplificationTest()
      : HighFillTest(make_small_config(/*target_count=*/3, {.zone_count = 384, .zone_capacity_bytes = 1 << 20},
                                       /*gateway_count=*/1)) {
    for (; object_count * kObjectSize < usable_bytes * 3 / 4; ++object_count)
      run_task(put_object(make_small_key(object_count), kObjectSize));
  }

  // Nine of ten overwrites replace one of the first tenth of the objects, so their segments are the best victims.
  // Returns the bytes that were written per byte of the three replicas.
  double measure_amplification(bool reads_first) {
    constexpr uint64_t kOverwriteCount = 400;
    const double start_bytes = get_copied_bytes();
    for (uint64_t count = 0; count < kOverwriteCount; ++count) {
      const bool is_hot = count % 10 != 0;
      const uint64_t index = simulator.get_random().draw_integer(0, (is_hot ? object_count / 10 : object_count) - 1);
      if (reads_first && is_hot) {
        const ObjectName name{kMainBucket, make_small_key(index)};
        EXPECT_FALSE(run_task(client.get_object(name, {}, {.retains_version = true})).error);
      }
      run_task(put_object(make_small_key(index), kObjectSize));
      simulator.run_for(50ms);
    }
    return 1 + ((get_copied_bytes() - start_bytes) / static_cast<double>(3 * kOverwriteCount * kObjectSize));
  }
};

TEST_F(WriteAmplificationTest, CompletedGetsDoNotRestrictTheChoiceOfVictims) {
  measure_amplification(/*reads_first=*/false);  // Reaches the steady state.
  const double without_reads = measure_amplification(/*reads_first=*/false);
  const double with_reads = measure_amplification(/*reads_first=*/true);
  fmt::print("write amplification: without_reads={:.2f} with_reads={:.2f}\n", without_reads, with_reads);
  EXPECT_GT(without_reads, 1.1);
  EXPECT_LT(with_reads, 1.25 * without_reads);
}

// A target has about as many free zones as drives. Half of the objects are small enough to fill the end of a zone.
class ManyDrivesTest : public HighFillTest {
 protected:
  static constexpr uint64_t kZoneSize = 256 << 10;

  static ClusterConfig make_config() {
    ClusterConfig config = make_small_config(
        /*target_count=*/3, {.zone_count = 24, .zone_capacity_bytes = kZoneSize}, /*gateway_count=*/1);
    config.drive_count = 12;
    return config;
  }

  ManyDrivesTest() : HighFillTest(make_config()) {
    for (uint64_t live_bytes = 0; live_bytes < usable_bytes * 7 / 10; live_bytes += get_object_size(object_count++))
      run_task(put_object(make_small_key(object_count), get_object_size(object_count)));
    overwrite_random_objects();  // Reaches the steady state.
    start_bytes = get_copied_bytes();
    simulator.on_probe = [this](Process&, std::string_view name) { ++probe_counts[name]; };
    overwrite_random_objects();
    simulator.on_probe = nullptr;
  }

  static uint64_t get_object_size(uint64_t index) { return index % 2 == 0 ? 60'000 : 1000 * (index % 40); }

  void overwrite_random_objects() {
    for (int count = 0; count < 800; ++count) {
      const uint64_t index = simulator.get_random().draw_integer(0, object_count - 1);
      run_task(put_object(make_small_key(index), get_object_size(index)));
    }
  }

  double start_bytes = 0;
  std::map<std::string_view, int> probe_counts;
};

TEST_F(ManyDrivesTest, StandbysOutlastTheRefusalsOfFullDrives) {
  EXPECT_GT(probe_counts["log.reservation_retried"], probe_counts["log.zones_reserved"] / 10);
  EXPECT_LT(probe_counts["log.reservation_failed"], probe_counts["log.zones_reserved"] / 5);
}

TEST_F(ManyDrivesTest, SmallSurvivorsFillTheEndsOfOutputs) {
  const double output_bytes = (get_copied_bytes() - start_bytes) / kReplicaCount / probe_counts["gc.survivors_copied"];
  EXPECT_GT(output_bytes / kZoneSize, 0.93);
}

}  // namespace
}  // namespace zonestore::simulation
