#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/result.h"
#include "runtime/ready_or_task.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"
#include "s3/read_pacer.h"

namespace zonestore {

// Each limit applies to one gateway thread.
struct AdmissionLimits {
  // Requests that wait for their client do not count.
  uint64_t max_active_requests = 4096;
  // A follower keeps its connection for hours, so followers must leave connections to other requests.
  uint64_t max_follower_count = UINT32_MAX;
  // Bodies up to `max_small_body_size` have their own budget, so large transfers cannot displace appends.
  uint64_t max_small_body_size = uint64_t{256} << 10;
  uint64_t small_body_budget_bytes = uint64_t{256} << 20;
  uint64_t large_body_budget_bytes = uint64_t{1} << 30;
  // The memory that one streamed body is charged, whatever its size.
  uint64_t stream_window_bytes = uint64_t{4} << 20;
  // When a budget is exhausted, requests whose clients transferred less than `min_progress_bytes` in the last
  // `progress_interval` are evicted in favor of new ones.
  uint64_t min_progress_bytes = uint64_t{256} << 10;
  Duration progress_interval = 1s;
};

class AdmissionController;
struct BodyBudget;

// Usage by credential. Credentials whose hashes collide share an element.
using CredentialUsage = std::array<uint64_t, 1024>;

// One request's share of the limits, which destruction returns.
class AdmissionTicket : public ListHook {
  struct ClientWaitBase {
    virtual ~ClientWaitBase() = default;
    virtual void cancel_task() = 0;
    Waiter waiter;
  };

  template <typename Awaitable>
  struct [[nodiscard]] ClientWait final : ClientWaitBase {
    ClientWait(AdmissionTicket& owner, Awaitable client_task) : ticket(owner), task(std::move(client_task)) {}
    ~ClientWait() override { ticket.set_client_wait(nullptr); }
    void cancel_task() override { task.reset(); }

    bool await_ready() const { return task && task->await_ready(); }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> handle) {
      waiter.callback = Callback(handle);
      ticket.set_client_wait(this);
      return task ? task->await_suspend(handle) : handle;
    }
    auto await_resume() -> decltype(std::declval<Awaitable>().await_resume()) {
      if (task) return task->await_resume();
      return make_error(ErrorCode::kOverloaded, "the gateway is short of buffer memory and the client is too slow");
    }

    AdmissionTicket& ticket;
    std::optional<Awaitable> task;
  };

 public:
  explicit AdmissionTicket(AdmissionController& controller);
  AdmissionTicket(const AdmissionTicket&) = delete;
  AdmissionTicket& operator=(const AdmissionTicket&) = delete;
  ~AdmissionTicket();

  // Mutations leave an eighth of every limit to reads, because each is held for seconds while no write can commit.
  void mark_mutation() { is_mutation_ = true; }
  // Errors: kOverloaded.
  Result<void> check_request_limit() const;
  // Charges the request and its later reservations to the authenticated credential. Errors: kOverloaded.
  Result<void> set_credential(std::string_view access_key_id);
  uint64_t get_credential_hash() const { return credential_hash_.value_or(0); }
  // Replaces the ticket's reservation by one for a request or response body. Errors: kOverloaded.
  Result<void> reserve_body(uint64_t body_size);
  // Counts the request as a follower until its end. Errors: kOverloaded.
  Result<void> admit_follower();
  // Waits until few other DeleteObjects of the credential are executing. One refused key fails such a request, so an
  // excess must wait, or be refused, as whole requests. Errors: kOverloaded.
  Task<Result<Semaphore::Permit>> admit_batch();

  // Awaits `task`, which reads from or writes to the client. An eviction cancels it and returns kOverloaded.
  template <typename Awaitable>
  ClientWait<Awaitable> wait_for_client(Awaitable task) {
    return {*this, std::move(task)};
  }
  void record_progress(uint64_t byte_count);

  // Call it before each read of a response body, of which `offset` bytes have been read. It pays the ReadPacer for
  // reading ahead. If it fails, the caller must not read ahead, and must await wait_for_read_turn().
  bool try_admit_read_ahead(uint64_t offset, uint64_t body_size);
  Task<> wait_for_read_turn(uint64_t offset);
  // For a body without a reservation: pays the ReadPacer, for which the request is a stream until end_bulk_read().
  Task<> admit_bulk_read(uint64_t byte_count);
  void end_bulk_read();
  // Ends the request's wait for the cluster.
  void start_response();
  // Call it after the response to a successful append.
  void record_append();

 private:
  friend class AdmissionController;

  void set_client_wait(ClientWaitBase* client_wait);
  void restart_progress_interval();
  void release_reservation();
  uint64_t get_read_reserve(uint64_t limit) const { return is_mutation_ ? limit / 8 : 0; }
  uint64_t& get_usage(CredentialUsage& usage) const { return usage[get_credential_hash() % usage.size()]; }

  AdmissionController& controller_;
  BodyBudget* budget_ = nullptr;
  ClientWaitBase* client_wait_ = nullptr;
  uint64_t reserved_bytes_ = 0;
  uint64_t progress_bytes_ = 0;
  uint64_t admitted_read_bytes_ = 0;
  bool is_bulk_read_ = false;
  bool is_mutation_ = false;
  bool is_follower_ = false;
  TimePoint progress_time_;
  std::optional<uint64_t> credential_hash_;
  uint64_t* credential_bytes_ = nullptr;
  TimePoint client_wait_end_time_;
  Duration cluster_wait_{};  // From the last wait for the client to the start of the response.
};

struct BodyBudget {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = total_bytes;
  CredentialUsage reserved_bytes{};
  IntrusiveList<AdmissionTicket> tickets{};  // By the time of their last progress.
};

// Bounds the requests and the body memory of one thread. Only admit_batch() queues.
// One credential cannot use up a limit.
class AdmissionController {
 public:
  AdmissionController(Runtime& runtime, const AdmissionLimits& limits);

 private:
  friend class AdmissionTicket;

  void evict_stalled_requests(BodyBudget& budget, uint64_t required_bytes);

  Runtime& runtime_;
  AdmissionLimits limits_;
  uint64_t active_request_count_ = 0;
  BodyBudget small_bodies_;
  BodyBudget large_bodies_;
  CredentialUsage request_counts_{};
  uint64_t follower_count_ = 0;
  CredentialUsage follower_counts_{};
  std::array<std::unique_ptr<Semaphore>, std::tuple_size_v<CredentialUsage>> batch_limits_;
  ReadPacer read_pacer_{runtime_};
};

}  // namespace zonestore
