#include "s3/user_agent.h"

#include <string_view>

namespace zonestore {
namespace {

bool has_user_agent(const S3Request& request, std::string_view token) {
  return request.find_header("user-agent").value_or("").contains(token);
}

// True for `aws s3`, but not for `aws s3api`.
bool is_from_aws_s3_command(const S3Request& request) { return has_user_agent(request, "md/command#s3."); }

}  // namespace

bool is_part_of_move(const S3Request& request) {
  return has_user_agent(request, "md/command#s3.mv") || has_user_agent(request, " command/s3.mv");  // An older CLI.
}

bool may_append_by_overwrite(const S3Request& request) { return has_user_agent(request, "aiobotocore/"); }

bool ignores_failed_precondition(const S3Request& request) {
  return (request.http.method == "PUT" || request.http.method == "POST") && !request.find_header("if-none-match") &&
         is_from_aws_s3_command(request);
}

bool ignores_closed_connection(const S3Request& request) { return is_from_aws_s3_command(request); }

bool ignores_upload_response(const S3Request& request) { return has_user_agent(request, "Lavf/"); }

// Any client may send Via, which can only withhold a streamed response from that client.
bool is_http_1_0_client(const S3Request& request) {
  for (auto [name, proxies] : request.get_headers()) {
    while (name == "via" && !proxies.empty()) {
      const std::string_view proxy = trim_whitespace(take_token(proxies, ','));
      if (proxy.starts_with("1.0 ") || proxy.starts_with("HTTP/1.0 ")) return true;
    }
  }
  return request.http.is_http_1_0;
}

bool expects_size_of_etag(const S3Request& request) { return is_from_aws_s3_command(request); }

bool accepts_earlier_etag(const S3Request& request, uint64_t start_offset) {
  // s3fs takes the size from a listing that it caches without an expiry, and only a 412 tells it that the object has
  // grown. A later range may continue a download that began before the append.
  if (start_offset == 0 && has_user_agent(request, "aiobotocore/")) return false;
  return !is_part_of_move(request);  // A move would delete the bytes that it has not read.
}

}  // namespace zonestore
