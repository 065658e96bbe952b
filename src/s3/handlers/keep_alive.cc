#include "s3/handlers/keep_alive.h"

#include <utility>

#include "s3/user_agent.h"

namespace zonestore::s3_handlers {

Task<Result<void>> send_keep_alive(S3Request& request, XmlWriter& xml) {
  constexpr size_t kWhitespaceSize = 16;
  request.generation = 0;  // The response's head precedes the commit, which changes it.
  xml.get_output().append(kWhitespaceSize, ' ');
  return request.send_listing_part(std::exchange(xml.get_output(), {}));
}

Task<> send_keep_alives(S3Request& request, XmlWriter& xml) {
  // A failure would look like a success to these clients. A body of HTTP/1.0 always ends with its connection.
  if (is_http_1_0_client(request) || ignores_closed_connection(request)) co_return;
  do {
    co_await request.context.runtime.sleep_for(kKeepAliveInterval);
  } while (co_await send_keep_alive(request, xml));
}

}  // namespace zonestore::s3_handlers
