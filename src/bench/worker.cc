#include "bench/worker.h"

#include <future>

namespace zonestore::bench {

struct Worker::State {
  explicit State(const WorkerOptions& options)
      : pool(options.workload->common_block_bytes, options.workload->max_block_bytes),
        recorder(options.workload->primary_operation, options.timeline_interval, options.history),
        s3(loop, *options.client, pool, recorder),
        context{.runtime = loop,
                .recorder = recorder,
                .s3 = s3,
                .client = {s3, recorder},
                .partition = options.partition,
                .seed = options.seed,
                .random = Random(options.seed),
                .closed_loop_concurrency = options.closed_loop_concurrency},
        workload(options.workload->create_workload(context)) {}

  EventLoop loop;
  ContentPool pool;
  Recorder recorder;
  S3Client s3;
  WorkerContext context;
  std::unique_ptr<Workload> workload;
  TaskScope scope;
};

Worker::Worker(WorkerOptions options) : options_(std::move(options)) {
  std::promise<State*> promise;
  std::future<State*> future = promise.get_future();
  thread_ = std::jthread([this, promise = std::move(promise)]() mutable {
    State state(options_);
    promise.set_value(&state);
    state.loop.run();
  });
  state_ = future.get();
}

Worker::~Worker() { state_->loop.stop(); }

void Worker::start_phase(Phase phase, TimePoint start) {
  state_->loop.post([this, phase = std::move(phase), start] {
    state_->context.is_interrupted = false;
    state_->recorder.start_phase(start);
    state_->scope.spawn([this, phase]() -> Task<> {
      co_await phase(*state_->workload, state_->context);
      options_.results->send_message(state_->recorder.take_statistics());
    });
  });
}

void Worker::interrupt_phase() {
  state_->loop.post([this] { state_->context.is_interrupted = true; });
}

TimelineInterval Worker::take_progress() {
  std::packaged_task task([this] { return state_->recorder.take_progress(); });
  std::future<TimelineInterval> progress = task.get_future();
  state_->loop.post(std::move(task));
  return progress.get();
}

}  // namespace zonestore::bench
