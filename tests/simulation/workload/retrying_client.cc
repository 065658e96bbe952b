#include "simulation/workload/retrying_client.h"

namespace zonestore::simulation {
namespace {

constexpr Duration kRetryInterval = 200ms;
constexpr Duration kAttemptTimeout = 10s;
// After this time without an answer, or after a failure, the client may try another gateway.
constexpr Duration kHedgeDelay = 2s;

// What the attempts of one request share.
struct AttemptState {
  std::set<const Node*> busy_gateways;
  std::optional<Outcome> outcome;
  std::optional<std::string> last_error;
  Condition outcome_known;
};

Task<> run_attempt(std::shared_ptr<AttemptState> state, RetryingClient::Attempt attempt, Node& gateway) {
  const Response response = co_await attempt({.gateway = &gateway, .timeout = kAttemptTimeout});
  state->busy_gateways.erase(&gateway);
  const bool is_truncated = response.outcome == Outcome::kSucceeded && response.error;
  if (response.is_definite() && !is_truncated) {
    state->outcome = response.outcome;
    state->outcome_known.notify_all();
  } else {
    state->last_error = fmt::format("{}: {}", gateway.process.get_name(), response.error.value_or(Error()).message);
  }
}

}  // namespace

Task<Outcome> RetryingClient::execute_request(PendingRequest request, Attempt attempt) {
  request.start_time = simulator_.get_time();
  const auto pending = pending_requests_.insert(pending_requests_.end(), std::move(request));
  const absl::Cleanup remove_request = [&] { pending_requests_.erase(pending); };
  const auto state = std::make_shared<AttemptState>();
  const std::vector<Node*>& gateways = cluster_.get_nodes(Role::kGateway);
  std::vector<Node*> core_gateways = faults_.list_core_nodes(Role::kGateway);
  Node& first_gateway = *simulator_.get_random().draw_element(core_gateways);
  size_t next_index = 0;
  std::optional<Duration> completion_time = core_completion_time_;
  const auto start_attempt = [&](Node& gateway) {
    // An attempt from before the core was complete may have been sent to a machine without power.
    if (std::exchange(completion_time, core_completion_time_) != core_completion_time_) state->busy_gateways.clear();
    if (state->busy_gateways.insert(&gateway).second) attempts_.spawn(run_attempt(state, attempt, gateway));
  };
  while (!state->outcome && get_wait(*pending) < kMaxWait) {
    const bool may_be_excluded = !faults_.is_in_core(first_gateway) || faults_.has_faulty_link(first_gateway);
    const bool is_late = state->last_error || simulator_.get_time() >= pending->start_time + kHedgeDelay;
    start_attempt(may_be_excluded && is_late ? *gateways[next_index++ % gateways.size()] : first_gateway);
    co_await state->outcome_known.wait_for(cluster_.get_client_process(), kRetryInterval);
    if (state->last_error) pending->last_error = *state->last_error;
  }
  co_return state->outcome.value_or(Outcome::kUnknown);
}

Duration RetryingClient::get_wait(const PendingRequest& request) const {
  return core_completion_time_ ? simulator_.get_time() - std::max(request.start_time, *core_completion_time_) : 0s;
}

void RetryingClient::set_core_complete(bool is_complete) {
  core_completion_time_ = is_complete ? std::optional(simulator_.get_time()) : std::nullopt;
}

}  // namespace zonestore::simulation
