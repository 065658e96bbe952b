#include "bench/workloads/small_objects.h"

#include <algorithm>
#include <set>

namespace zonestore::bench {
namespace {

constexpr uint64_t kObjectsPerPrefix = 1000;

// The live objects are those with indexes in [deleted_count_, created_count_), so they need no memory.
class SmallObjectWorkload final : public Workload {
 public:
  SmallObjectWorkload(WorkerContext& context, Method method, const SmallObjectOptions& options)
      : context_(context), method_(method), options_(options) {}

  Task<> fill_store() override {
    return context_.run_batch(context_.partition.get_share(options_.object_count),
                              [this](uint64_t, TimePoint time) { return put_next_object(time); });
  }

  Task<> apply_load(Schedule schedule) override {
    const uint64_t max_count = method_ == Method::kDelete ? created_count_ - deleted_count_ : UINT64_MAX;
    return context_.run_operations(
        schedule, [this](uint64_t, TimePoint time) { return run_operation(time); },
        [max_count](uint64_t started_count) { return started_count == max_count; });
  }

  Task<> audit_objects() override {
    return context_.run_batch(created_count_, [this](uint64_t index, TimePoint) { return read_object(index, {}); });
  }

  Task<> delete_objects() override {
    return context_.run_batch(created_count_ - deleted_count_,
                              [this](uint64_t, TimePoint time) { return delete_next_object(time); });
  }

 private:
  TrackedObject get_object(uint64_t index) const {
    return {.key = fmt::format("{:016x}/object-{:012}", derive_id(~context_.seed, index / kObjectsPerPrefix), index),
            .content = {.id = derive_id(context_.seed, index), .block_bytes = options_.object_bytes},
            .is_indeterminate = indeterminate_indexes_.contains(index),
            .delete_state = index < deleted_count_ ? DeleteState::kAcknowledged : DeleteState::kNotSent,
            .acknowledged_size = options_.object_bytes,
            .sent_size = options_.object_bytes};
  }

  Task<> run_operation(TimePoint scheduled_time) {
    if (method_ == Method::kPut) return put_next_object(scheduled_time);
    if (method_ == Method::kDelete) return delete_next_object(scheduled_time);
    if (method_ == Method::kList) return list_prefix(scheduled_time);
    return read_object(context_.random.draw_zipf_index(created_count_, options_.zipf_exponent),
                       {.method = method_, .scheduled_time = scheduled_time});
  }

  Task<> put_next_object(TimePoint scheduled_time) {
    return mutate_object(created_count_++, &VerifyingClient::put_object, scheduled_time);
  }

  Task<> delete_next_object(TimePoint scheduled_time) {
    return mutate_object(deleted_count_++, &VerifyingClient::delete_object, scheduled_time);
  }

  Task<> mutate_object(uint64_t index, decltype(&VerifyingClient::put_object) mutation, TimePoint scheduled_time) {
    TrackedObject object = get_object(index);
    co_await (context_.client.*mutation)(&object, {.scheduled_time = scheduled_time});
    if (object.has_abandoned_attempt) indeterminate_indexes_.insert(index);
  }

  Task<> read_object(uint64_t index, Request request) {
    TrackedObject object = get_object(index);
    co_await context_.client.read_object(&object, request);
  }

  Task<> list_prefix(TimePoint scheduled_time) {
    const uint64_t count = std::min(created_count_, kObjectsPerPrefix);
    const uint64_t first_index = context_.random.draw_index(created_count_ / count) * count;
    std::vector<TrackedObject> objects(count);
    std::vector<const TrackedObject*> pointers(count);
    for (uint64_t index = 0; index < count; ++index) {
      objects[index] = get_object(first_index + index);
      pointers[index] = &objects[index];
    }
    co_await context_.client.list_objects(pointers, {.scheduled_time = scheduled_time});
  }

  WorkerContext& context_;
  const Method method_;
  const SmallObjectOptions options_;
  uint64_t created_count_ = 0;
  uint64_t deleted_count_ = 0;
  std::set<uint64_t> indeterminate_indexes_;
};

}  // namespace

WorkloadDefinition define_small_object_workload(const std::string& name, Method method, SmallObjectOptions options) {
  if (method == Method::kPut) options.object_count = 0;
  return {.name = name,
          .primary_operation = name,
          .common_block_bytes = options.object_bytes,
          .max_partition_count = method == Method::kPut ? UINT64_MAX : options.object_count,
          .create_workload = [method, options](WorkerContext& context) {
            return std::make_unique<SmallObjectWorkload>(context, method, options);
          }};
}

}  // namespace zonestore::bench
