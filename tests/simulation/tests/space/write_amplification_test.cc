#include "base/metrics.h"
#include "range/read_leases.h"
#include "simulation/tests/high_fill_fixture.h"

namespace zonestore::simulation {
namespace {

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

  static double get_copied_bytes() {
    const auto get_value = [](const char* source) {
      return get_counter("zonestore_gc_copied_bytes_total", "Bytes that GC has asked targets to write.",
                         {{"source", source}})
          .Value();
    };
    return get_value("local") + get_value("remote");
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

}  // namespace
}  // namespace zonestore::simulation
