#include "s3/body/hash_workers.h"

#include <algorithm>
#include <list>
#include <mutex>

#include "runtime/computation.h"
#include "runtime/mailbox.h"

namespace zonestore {
namespace {

// Hashes the MD5 jobs of the process with as few workers as have a lane for each, because the lanes together cost
// about as much as one or two separate streams. Jobs join and leave the lanes after each slice. Thread-safe.
class Md5Queue {
 public:
  struct Job {
    Md5 md5;
    BufferChain bytes;
    std::weak_ptr<Mailbox<Md5>> result;  // It expires if the job is cancelled.
  };

  void add_job(Job job) {
    std::unique_lock lock(mutex_);
    waiting_jobs_.push_back(std::move(job));
    ++job_count_;
    start_workers(lock);
  }

 private:
  static constexpr size_t kSliceBytes = size_t{128} << 10;

  size_t get_jobs_per_worker() const { return job_count_ < kMinMd5LaneCount ? 1 : kMd5LaneCount; }
  size_t get_required_worker_count() const { return (job_count_ + get_jobs_per_worker() - 1) / get_jobs_per_worker(); }

  void start_workers(std::unique_lock<std::mutex>& lock) {
    while (worker_count_ < get_required_worker_count() && !waiting_jobs_.empty()) {
      ++worker_count_;
      lock.unlock();
      start_computation([this] { run_worker(); });
      lock.lock();
    }
  }

  void run_worker() {
    std::unique_lock lock(mutex_);
    while (!waiting_jobs_.empty() && worker_count_ <= get_required_worker_count()) {
      std::list<Job> jobs;
      while (jobs.size() < get_jobs_per_worker() && !waiting_jobs_.empty())
        jobs.splice(jobs.end(), waiting_jobs_, waiting_jobs_.begin());
      start_workers(lock);
      lock.unlock();
      hash_slices(jobs);
      const size_t ended_count = jobs.remove_if(end_if_complete);
      lock.lock();
      job_count_ -= ended_count;
      waiting_jobs_.splice(waiting_jobs_.end(), jobs);
    }
    --worker_count_;
  }

  static void hash_slices(std::list<Job>& jobs) {
    std::vector<Md5Batcher::Input> inputs;
    inputs.reserve(jobs.size());
    for (Job& job : jobs) inputs.push_back({job.md5, job.bytes.take_prefix(std::min(job.bytes.size(), kSliceBytes))});
    Md5Batcher::hash_inputs(inputs);
    for (size_t index = 0; Job & job : jobs) job.md5 = inputs[index++].md5;
  }

  static bool end_if_complete(const Job& job) {
    const std::shared_ptr<Mailbox<Md5>> result = job.result.lock();
    if (result && job.bytes.empty()) result->send_message(job.md5);
    return !result || job.bytes.empty();
  }

  std::mutex mutex_;  // Guards the members below.
  std::list<Job> waiting_jobs_;
  size_t job_count_ = 0;  // Also of those that workers have.
  size_t worker_count_ = 0;
};

}  // namespace

HashWorkers::HashWorkers(Runtime& runtime) : loop_(dynamic_cast<EventLoop*>(&runtime)), md5_batcher_(runtime) {}

Task<> HashWorkers::add_md5_bytes(Md5& md5, BufferChain bytes) {
  // It is never destroyed, so that the process can exit during a computation.
  static auto& queue = *new Md5Queue;  // NOLINT(bugprone-unhandled-exception-at-new)
  const auto result = std::make_shared<Mailbox<Md5>>(*loop_);
  queue.add_job({md5, std::move(bytes), result});
  md5 = (co_await result->receive_messages()).front();
}

Task<> HashWorkers::run_function(std::move_only_function<void()> function) {
  const Semaphore::Permit worker = co_await function_workers_.acquire();
  co_await run_computation(*loop_, std::move(function));
}

}  // namespace zonestore
