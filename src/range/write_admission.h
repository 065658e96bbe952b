#pragma once

#include <cstdint>
#include <memory>

#include "base/result.h"
#include "range/event_limits.h"
#include "range/keep_policy.h"
#include "runtime/ready_or_task.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace zonestore {

struct WriteSize {
  uint64_t payload_bytes = 0;
  uint64_t metadata_bytes = 0;  // Of one record.
};

// The zones that one range has reserved for new data.
class ReservedSpace {
 public:
  virtual ~ReservedSpace() = default;

  virtual uint64_t get_unclaimed_bytes() const = 0;
  // Returns a claim on enough reserved bytes for the write, or null if it would have to wait.
  virtual Semaphore::Permit try_claim_space(WriteSize size) = 0;
  // Waits for further reservations, in arrival order. Errors at `deadline`: kNoSpace; kUnavailable for other causes.
  virtual Task<Result<Semaphore::Permit>> claim_space(WriteSize size, TimePoint deadline) = 0;
};

// One attempt of a request that adds data.
struct PendingWrite {
  uint64_t id = 0;  // See get_write_id().
  uint64_t credential_hash = 0;
  WriteSize size;
  bool is_staged = false;
  bool may_be_shed = false;  // See RequestOrigin.
  bool is_copy = false;      // The targets copy its bytes, so they need zones, but no part of the window.
};

// Limits the payload bytes of the writes in progress.
class WriteWindow {
  struct Releaser {
    void operator()(WriteWindow* window) const { window->release_bytes(byte_count); }
    uint64_t byte_count;
  };

 public:
  // A write's part of the window, until it is destroyed or reset.
  using Turn = std::unique_ptr<WriteWindow, Releaser>;

  virtual ~WriteWindow() = default;

 private:
  virtual void release_bytes(uint64_t byte_count) = 0;
};

// Admits the writes that add data. An LSN is never abandoned, so a write can be refused only before it has one.
class WriteAdmission {
 public:
  virtual ~WriteAdmission() = default;

  // Waits for at most a second for the write's turn, which it stores in `turn`, and returns a claim on `space`.
  // Errors: kNoSpace (the cluster is full), kOverloaded, kUnavailable (see also kNoTurnDetail).
  virtual ReadyOrTask<Result<Semaphore::Permit>> admit_write(const PendingWrite& write, ReservedSpace& space,
                                                             WriteWindow::Turn& turn) = 0;
  // For a bucket without a setting.
  virtual KeepPolicy get_default_keep_policy() = 0;
  // The reference stays valid, and shows later changes.
  virtual const EventLimits& get_event_limits() const = 0;
};

}  // namespace zonestore
