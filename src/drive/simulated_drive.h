#pragma once

#include <functional>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "drive/zone_table.h"
#include "runtime/runtime.h"

namespace zonestore {

// The fault and timing model. It may be changed at any time.
struct DriveFaults {
  // Each command takes a uniformly random time in this interval, which also reorders concurrent commands.
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  Duration max_finish_latency = 20ms;     // Added for an empty zone; proportional to the unwritten part.
  Duration read_time_per_mebibyte{};      // Added to each read, in proportion to its length.
  bool is_paused = false;                 // Commands wait until this is false.
  bool is_failed = false;                 // Every command fails with kIoError.
  double append_failure_probability = 0;  // A failed append consumes its space, and writes none, part or all of it.
  double read_failure_probability = 0;
  double flush_failure_probability = 0;
  std::set<std::pair<ZoneId, uint64_t>> unreadable_offsets;  // A read that includes one of these bytes fails.
  double finish_on_power_loss_probability = 0.1;             // Per active zone. It hides the write pointer.
};

// The media of a simulated drive. It outlives the simulated process, and stores only what was written.
class SimulatedMedia {
 public:
  struct Write {
    uint64_t offset = 0;
    Buffer data;
    uint64_t sequence = 0;  // In completion order.
  };
  struct Zone {
    std::vector<Write> writes;  // Ordered by offset.
    uint64_t finish_sequence = 0;
    // The zone before its last reset. Unwritten blocks expose it, and power loss may restore it.
    std::vector<Write> stale_writes;
    ZoneInfo stale_info;
    uint64_t reset_sequence = 0;
  };
  // Copies share the written bytes.
  struct Snapshot {
    ZoneTable table;
    std::vector<Zone> zones;
    uint64_t completed_sequence = 0;
    uint64_t flushed_sequence = 0;
  };

  SimulatedMedia(std::string name, const DriveGeometry& geometry, uint64_t seed);

  // Returns a drive for one run of a process. Destroying it models SIGKILL: completed writes stay, flushed or not.
  // The media and `runtime` must outlive it.
  std::unique_ptr<ZonedDrive> open_drive(Runtime& runtime);

  DriveFaults& get_faults() { return faults_; }
  const ZoneTable& get_zone_table() const { return state_.table; }

  // The next three require that no drive is open.
  // Keeps, drops or tears each unflushed append, may undo unflushed finishes and resets, and makes each active zone
  // Closed or Full.
  void inject_power_loss();
  void restore_snapshot(Snapshot snapshot) { state_ = std::move(snapshot); }
  void wipe_content();

  const Snapshot& get_state() const { return state_; }
  Snapshot take_snapshot() const { return state_; }
  // Flips one random written bit of the zone. Returns false if it has none.
  bool inject_bit_rot(ZoneId zone_id);
  // Flips one bit of the byte at `offset`. Returns false if that byte is unwritten.
  bool corrupt_byte(ZoneId zone_id, uint64_t offset);
  // `state` is kOffline, kReadOnly, or kFull for a Finish by the drive's controller.
  void force_zone_state(ZoneId zone_id, ZoneState state);

  // For checkers: the flushed bytes of a zone from offset 0, with zeroes in holes. See format/zone_scanner.h.
  Buffer read_durable_bytes(ZoneId zone_id) const;
  // For checkers: `observer` is called just before a reset takes effect.
  void set_reset_observer(std::function<void(ZoneId)> observer) { reset_observer_ = std::move(observer); }
  // For checkers: `observer` is called just after a flush takes effect.
  void set_flush_observer(std::function<void()> observer) { flush_observer_ = std::move(observer); }

 private:
  class Drive;
  static constexpr uint64_t kInFlightSequence = UINT64_MAX;

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  bool draw_event(double probability);
  void tear_write(Write& write);
  void drop_unflushed_state(ZoneId zone_id);

  std::string name_;
  Snapshot state_;
  DriveFaults faults_;
  std::mt19937_64 random_;
  std::function<void(ZoneId)> reset_observer_;
  std::function<void()> flush_observer_;
};

}  // namespace zonestore
