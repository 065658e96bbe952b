#include "unit/controller/fake_nodes.h"

#include <boost/range/iterator_range.hpp>
#include <random>

#include "cluster/coordinator_keys.h"
#include "protocol/target_methods.h"

namespace zonestore {
namespace {

constexpr int kSampleSize = 256;

auto get_keys(const FakeWorkload& workload, const pb::KeyInterval& interval) {
  return boost::make_iterator_range(
      workload.keys.lower_bound(interval.start()),
      interval.end().empty() ? workload.keys.end() : workload.keys.lower_bound(interval.end()));
}

}  // namespace

FakeNode::FakeNode(NodeEnvironment environment, MembershipConfig config)
    : environment_(environment), membership_(environment, std::move(config)), dispatcher_(environment.transport) {
  membership_.register_handlers(dispatcher_);
  scope_.spawn([this]() -> Task<> {
    const auto identity = co_await membership_.register_node();
    if (identity) {
      membership_.start_heartbeats([this] { return make_report(); });
    } else {
      registration_error = identity.error();
    }
  });
}

FakeTarget::FakeTarget(NodeEnvironment environment, MembershipConfig config)
    : FakeNode(environment, std::move(config)) {
  dispatcher_.register_handler(kStoreTargetList,
                               [](pb::StoreTargetListRequest) -> Task<Result<pb::StoreTargetListResponse>> {
                                 co_return pb::StoreTargetListResponse();
                               });
}

FakeGateway::FakeGateway(NodeEnvironment environment, MembershipConfig config, const FakeWorkload& workload)
    : FakeNode(environment, std::move(config)), workload_(workload) {
  dispatcher_.register_handler(kOpenRange,
                               [this](pb::OpenRangeRequest request) { return open_range(std::move(request)); });
  dispatcher_.register_handler(kCloseRange,
                               [this](pb::CloseRangeRequest request) { return close_range(std::move(request)); });
  dispatcher_.register_handler(kSampleKeys,
                               [this](pb::SampleKeysRequest request) { return sample_keys(std::move(request)); });
}

Duration FakeGateway::get_delay(const std::map<std::string, Duration>& delays) const {
  const auto entry = delays.find(environment_.transport.get_address());
  return entry == delays.end() ? Duration() : entry->second;
}

pb::NodeReport FakeGateway::make_report() {
  pb::NodeReport report;
  for (auto& [range_id, range] : ranges) *report.add_ranges() = make_range_report(range);
  *report.mutable_gc() = workload_.gc;
  report.set_queue_delay_us(get_delay(workload_.queue_delays) / 1us);
  report.set_utilization(workload_.utilization);
  report.set_has_spare_cpu(workload_.has_spare_cpu);
  report.mutable_gc()->set_has_space_backlog(workload_.has_space_backlog);
  if (workload_.topology_version) report.set_topology_version(*workload_.topology_version);
  return report;
}

pb::RangeReport FakeGateway::make_range_report(Range& range) {
  const TimePoint now = environment_.runtime.get_time();
  const double elapsed_seconds = to_seconds(now - std::exchange(range.report_time, now));
  const auto keys = get_keys(workload_, range.root.interval());
  pb::RangeReport report;
  double expected_count = 0;
  for (const auto& [name, key] : keys) {
    expected_count += key.request_rate * elapsed_seconds;
    report.set_index_bytes(report.index_bytes() + key.index_bytes);
  }
  if (expected_count > 0) {
    if (range.highest_initial_key.empty()) range.highest_initial_key = keys.back().first;
    double higher_count = 0;
    for (auto key = keys.end(); key != keys.begin() && (--key)->first > range.highest_initial_key;) {
      higher_count += key->second.request_rate * elapsed_seconds;
    }
    report.set_higher_key_share(static_cast<float>(higher_count / expected_count));
  }
  std::minstd_rand random(environment_.runtime.generate_random());
  if (expected_count > 0) range.request_count += std::poisson_distribution<int>(expected_count)(random);
  if (!keys.empty()) report.set_median_key(std::next(keys.begin(), std::distance(keys.begin(), keys.end()) / 2)->first);
  report.set_range_id(range.root.range_id());
  report.set_epoch(range.root.epoch());
  report.set_state(range.state);
  report.set_request_count(static_cast<uint64_t>(range.request_count));
  report.set_is_index_loaded(true);
  report.set_live_bytes(report.index_bytes());
  report.set_missing_bytes(workload_.missing_bytes);
  report.set_under_replicated_segments(workload_.under_replicated_segments);
  report.set_single_copy_segments(workload_.single_copy_segments);
  report.set_lacks_repair_zones(workload_.lacks_repair_zones);
  report.set_no_intact_copy_segments(workload_.no_intact_copy_segments);
  report.set_scrub_id(membership_.get_directives().scrub_id());
  report.set_draining_segments(workload_.draining_segments);
  if (stall_start_time) {
    report.set_stalled_ms((now - std::max(*stall_start_time, range.open_time)) / 1ms);
    report.set_stall_reason("no replica answers");
    report.set_awaits_zones(awaits_zones);
  }
  return report;
}

Task<Result<pb::OpenRangeResponse>> FakeGateway::open_range(pb::OpenRangeRequest request) {
  const TimePoint now = environment_.runtime.get_time();
  Range& range = ranges[request.root().range_id()];
  if (request.root().epoch() > range.root.epoch()) {
    range = {.root = request.root(), .revision = request.revision(), .open_time = now, .report_time = now};
    scope_.spawn(update_root(std::move(request)));
    membership_.request_report();
  }
  co_return pb::OpenRangeResponse();
}

Task<> FakeGateway::update_root(pb::OpenRangeRequest request) {
  Runtime& runtime = environment_.runtime;
  const pb::RangeRoot& root = request.root();
  for (Result<int64_t> revision = request.revision(); revision && ranges.contains(root.range_id());) {
    ranges[root.range_id()].revision = *revision;
    co_await runtime.sleep_for(Duration(runtime.generate_random() % (2 * workload_.root_update_interval.count())));
    revision = co_await environment_.coordinator.compare_and_swap(make_root_key(root.range_id()), *revision,
                                                                  root.SerializeAsString());
  }
}

Task<Result<pb::CloseRangeResponse>> FakeGateway::close_range(pb::CloseRangeRequest request) {
  if (request.added_range_count() > 0 && !workload_.has_zones_for_more_ranges)
    co_return make_error(ErrorCode::kNoSpace, "no free zones");
  if (const Duration delay = get_delay(workload_.close_delays); delay > 0s)
    co_await environment_.runtime.sleep_for(delay);
  const auto range = ranges.extract(request.range_id());
  if (!range) co_return make_error(ErrorCode::kNotOwner, "range_id={} is not open", request.range_id());
  pb::CloseRangeResponse response;
  *response.mutable_root() = range.mapped().root;
  response.mutable_root()->clear_owner();
  ZS_CO_ASSIGN(const int64_t revision,
               co_await environment_.coordinator.compare_and_swap(
                   make_root_key(request.range_id()), range.mapped().revision, response.root().SerializeAsString()));
  response.set_revision(revision);
  co_return response;
}

Task<Result<pb::SampleKeysResponse>> FakeGateway::sample_keys(pb::SampleKeysRequest request) {
  std::map<double, std::string> names;  // By cumulative request rate.
  double total_rate = 0;
  for (const auto& [name, key] : get_keys(workload_, ranges.at(request.range_id()).root.interval())) {
    if (key.request_rate > 0) names[total_rate += key.request_rate] = name;
  }
  pb::SampleKeysResponse response;
  std::minstd_rand random(environment_.runtime.generate_random());
  while (!names.empty() && response.keys_size() < kSampleSize) {
    response.add_keys(names.lower_bound(std::uniform_real_distribution(0.0, total_rate)(random))->second);
  }
  if (workload_.is_ascending) std::sort(response.mutable_keys()->begin(), response.mutable_keys()->end());
  co_return response;
}

}  // namespace zonestore
