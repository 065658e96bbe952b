#include "quota/range_survey.h"

#include <ranges>
#include <set>

#include "protocol/quota_methods.h"
#include "quota/prefix_map.h"

namespace zonestore {
namespace {

using Answer = pb::PollQuotaRangesResponse::Range;

constexpr Duration kSurveyTimeout = 5s;
constexpr Duration kPollTimeout = 2s;
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 250ms;
constexpr uint64_t kMaxConcurrentPolls = 64;

// Disjoint answers, by their first keys.
class AnswerSet {
 public:
  // Replaces the answers that it overlaps.
  void add_answer(Answer answer) {
    auto entry = seek_answer(answer.interval().start());
    while (entry != answers_.end() && has_overlap(entry->second.interval(), answer.interval()))
      entry = answers_.erase(entry);
    const std::string start = answer.interval().start();
    answers_.emplace(start, std::move(answer));
  }

  // Returns the owners of the keys that no answer covers. An empty address stands for keys without an owner.
  std::set<std::string> list_missing_owners(const ClusterView& view, const pb::KeyInterval& keys) const {
    std::set<std::string> addresses;
    for (std::string key = keys.start(); is_before_end(key, keys.end());) {
      if (const auto next = seek_answer(key); next != answers_.end() && next->first <= key) {
        key = next->second.interval().end();
      } else {
        const RangeRoute* route = view.find_route(key);
        addresses.insert(route == nullptr ? "" : route->owner_address);
        key = route == nullptr ? "" : route->interval.end();
      }
      if (key.empty()) break;
    }
    return addresses;
  }

  std::vector<Answer> take_answers() {
    std::vector<Answer> answers;
    for (Answer& answer : std::views::values(answers_)) answers.push_back(std::move(answer));
    return answers;
  }

 private:
  using Answers = std::map<std::string, Answer, std::less<>>;

  Answers::const_iterator seek_answer(const std::string& key) const {
    return seek_covering_entry(answers_, key,
                               [&](const auto& entry) { return contains_key(entry.second.interval(), key); });
  }

  Answers answers_;
};

}  // namespace

Task<Result<std::vector<Answer>>> survey_ranges(NodeEnvironment environment, ClusterView& view,
                                                pb::PollQuotaRangesRequest request) {
  Runtime& runtime = environment.runtime;
  const TimePoint deadline = runtime.get_time() + kSurveyTimeout;
  const pb::KeyInterval keys = get_prefix_interval(request.index_prefix());
  AnswerSet answers;
  bool is_counting = false;
  Semaphore slots(kMaxConcurrentPolls);
  const auto poll_owner = [&](std::string address) -> Task<> {
    const Semaphore::Permit slot = co_await slots.acquire();
    auto reply = co_await call_rpc(environment.transport, address, kPollQuotaRanges, request, kPollTimeout);
    if (!reply) co_return;
    is_counting |= reply->message.is_counting();
    for (Answer& answer : *reply->message.mutable_ranges()) answers.add_answer(std::move(answer));
  };
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    is_counting = false;
    TaskScope scope;
    for (const std::string& address : answers.list_missing_owners(view, keys)) {
      if (!address.empty()) scope.spawn(poll_owner(address));
    }
    co_await scope.join_tasks();
    if (answers.list_missing_owners(view, keys).empty()) co_return answers.take_answers();
    if (runtime.get_time() >= deadline) break;
    if (!is_counting) view.request_refresh();
    co_await runtime.sleep_for(delay);
  }
  co_return std::unexpected(Error{.code = ErrorCode::kUnavailable,
                                  .message = "a range of these keys is not serving or is loading its index; see "
                                             "`zonestore status`",
                                  .detail = is_counting ? kCountingDetail : 0});
}

}  // namespace zonestore
