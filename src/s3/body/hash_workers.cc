#include "s3/body/hash_workers.h"

#include <vector>

#include "runtime/computation.h"

namespace zonestore {

HashWorkers::HashWorkers(Runtime& runtime) : loop_(dynamic_cast<EventLoop*>(&runtime)), md5_batcher_(runtime) {}

Task<> HashWorkers::add_md5_bytes(Md5& md5, BufferChain bytes) {
  const auto job = md5_jobs_.emplace_back(std::make_shared<Md5Job>(Md5Batcher::Input{md5, std::move(bytes)}));
  if (Semaphore::Permit worker = md5_workers_.try_acquire()) scope_.spawn(run_md5_jobs(std::move(worker)));
  co_await job->ended.wait();
  md5 = job->input.md5;
}

Task<> HashWorkers::run_md5_jobs(Semaphore::Permit /*worker*/) {
  while (!md5_jobs_.empty()) {
    const size_t count = md5_jobs_.size() < kMinMd5LaneCount ? 1 : std::min(md5_jobs_.size(), kMd5LaneCount);
    std::vector<std::shared_ptr<Md5Job>> jobs;
    const auto inputs = std::make_shared<std::vector<Md5Batcher::Input>>();
    for (; jobs.size() < count; md5_jobs_.pop_front())
      inputs->push_back(std::move(jobs.emplace_back(md5_jobs_.front())->input));
    co_await run_computation(*loop_, [inputs] { Md5Batcher::hash_inputs(*inputs); });
    for (size_t index = 0; index < count; ++index) {
      jobs[index]->input.md5 = (*inputs)[index].md5;
      jobs[index]->ended.notify_all();
    }
  }
}

Task<> HashWorkers::run_function(std::move_only_function<void()> function) {
  const Semaphore::Permit worker = co_await other_workers_.acquire();
  co_await run_computation(*loop_, std::move(function));
}

}  // namespace zonestore
