#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace zonestore {

// 2027-01-08T05:37:48.000Z. Like S3, it drops the milliseconds, so that it equals the Last-Modified header.
void append_iso_time(std::string& output, int64_t unix_time_ms);
// Fri, 08 Jan 2027 05:37:48 GMT
std::string format_http_time(int64_t unix_time_s);
// 20270108T053748Z
std::string format_amz_time(int64_t unix_time_s);

// These return seconds since the Unix epoch.
std::optional<int64_t> parse_iso_time(std::string_view text);
std::optional<int64_t> parse_http_time(std::string_view text);
std::optional<int64_t> parse_amz_time(std::string_view text);

}  // namespace zonestore
