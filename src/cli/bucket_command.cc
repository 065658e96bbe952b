#include "cli/bucket_command.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cluster/cluster_record.h"
#include "s3/s3_request.h"

namespace zonestore {

namespace {

// The carriage return, the line and paragraph separators, and Unicode's Default_Ignorable_Code_Point, except for the
// joiners, variation selectors and tags that scripts and emoji need. UTF-8 has the order of the code points.
bool has_invisible_character(std::string_view text) {
  using Range = std::pair<std::string_view, std::string_view>;
  // NOLINTBEGIN(misc-misleading-bidirectional): the source has only escapes.
  constexpr std::array kRanges = {
      Range{"\r", "\r"},         Range{"\u00ad", "\u00ad"},         Range{"\u061c", "\u061c"},
      Range{"\u115f", "\u1160"}, Range{"\u17b4", "\u17b5"},         Range{"\u200b", "\u200b"},
      Range{"\u200e", "\u200f"}, Range{"\u2028", "\u202e"},         Range{"\u2060", "\u206f"},
      Range{"\u3164", "\u3164"}, Range{"\ufeff", "\ufeff"},         Range{"\uffa0", "\uffa0"},
      Range{"\ufff0", "\ufffb"}, Range{"\U0001d173", "\U0001d17a"}, Range{"\U000e0000", "\U000e001f"}};
  // NOLINTEND(misc-misleading-bidirectional)
  for (; !text.empty(); text.remove_prefix(1)) {
    for (const auto& [first, last] : kRanges) {
      const std::string_view character = text.substr(0, first.size());
      if (first <= character && character <= last) return true;
    }
  }
  return false;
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
