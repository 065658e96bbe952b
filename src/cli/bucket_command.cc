#include "cli/bucket_command.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cluster/cluster_record.h"
#include "s3/s3_request.h"

namespace zonestore {

namespace {

// The carriage return, the zero-width space, marks of direction, the word joiner, and the byte order mark. Scripts
// need the other joiners.
bool has_invisible_character(std::string_view text) {
  constexpr std::array kCharacters = {"\r", "\u200b", "\u200e", "\u200f", "\u2060", "\ufeff"};
  return std::ranges::any_of(kCharacters, [&](const char* character) { return text.contains(character); });
}

bool has_outer_space(std::string_view text) {
  return std::ranges::any_of(std::array{" ", "\t", "\n", "\u00a0"},
                             [&](const char* space) { return text.starts_with(space) || text.ends_with(space); });
}

}  // namespace

std::string quote_text(const std::string& text) {
  using Json = nlohmann::json;
  const std::string quoted = Json(text).dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
  const bool has_c1_control = std::ranges::adjacent_find(quoted, [](uint8_t first, uint8_t second) {
                                return first == 0xc2 && second < 0xa0;
                              }) != quoted.end();
  return has_c1_control || has_invisible_character(quoted) ? Json::parse(quoted).dump(-1, ' ', /*ensure_ascii=*/true)
                                                           : quoted;
}

Result<void> check_new_prefix(const std::string& bucket, const std::string& prefix) {
  if (has_invisible_character(prefix) || has_outer_space(prefix)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--prefix {}: it has an invisible character, or starts or ends with a space. If it is from a "
                      "file, remove that file's byte order mark, carriage returns and padding",
                      quote_text(prefix));
  }
  for (const std::string& start : {std::string("/"), std::string("s3://"), bucket + "/"}) {
    if (prefix.starts_with(start))
      log_warning("--prefix {} covers only keys that start with {} themselves", quote_text(prefix), quote_text(start));
  }
  return {};
}

Task<Result<void>> check_bucket_command(NodeEnvironment environment, const std::string& bucket, Feature feature) {
  if (!is_valid_bucket_name(bucket))
    co_return make_error(ErrorCode::kInvalidArgument, "bucket={} is not a valid bucket name", quote_text(bucket));
  co_return co_await check_cluster_feature(environment.coordinator, feature);
}

}  // namespace zonestore
