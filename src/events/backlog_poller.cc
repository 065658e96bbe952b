#include "events/backlog_poller.h"

#include "protocol/keys.h"
#include "protocol/webhook_methods.h"

namespace zonestore {
namespace {

constexpr Duration kPollTimeout = 1s;

}  // namespace

Task<bool> BacklogPoller::may_have_backlog(uint64_t bucket_id, std::string webhook) const {
  pb::PollBacklogRequest request;
  request.set_key(make_index_key(bucket_id, ""));
  request.set_webhook(std::move(webhook));
  const std::string end_key = get_prefix_end(request.key());
  while (true) {
    const RangeRoute* route = view_.find_route(request.key());
    if (route == nullptr || route->owner_address.empty()) co_return true;
    const auto reply = co_await call_rpc(transport_, route->owner_address, kPollBacklog, request, kPollTimeout);
    if (!reply || reply->message.has_backlog()) co_return true;
    if (reply->message.end_key().empty() || !is_before_end(reply->message.end_key(), end_key)) co_return false;
    request.set_key(reply->message.end_key());
  }
}

}  // namespace zonestore
