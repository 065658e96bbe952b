#include "cli/bucket_command.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/cluster_record.h"
#include "s3/s3_request.h"

namespace zonestore {

std::string quote_text(const std::string& text) {
  using Json = nlohmann::json;
  const std::string quoted = Json(text).dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
  const bool has_c1_control = std::ranges::adjacent_find(quoted, [](uint8_t first, uint8_t second) {
                                return first == 0xc2 && second < 0xa0;
                              }) != quoted.end();
  return has_c1_control ? Json::parse(quoted).dump(-1, ' ', /*ensure_ascii=*/true) : quoted;
}

Task<Result<void>> check_bucket_command(NodeEnvironment environment, const std::string& bucket, Feature feature) {
  if (!is_valid_bucket_name(bucket))
    co_return make_error(ErrorCode::kInvalidArgument, "bucket={} is not a valid bucket name", quote_text(bucket));
  co_return co_await check_cluster_feature(environment.coordinator, feature);
}

}  // namespace zonestore
