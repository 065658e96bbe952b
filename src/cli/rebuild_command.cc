#include "cli/rebuild_command.h"

#include <fmt/ranges.h>

namespace zonestore {

Task<Result<void>> run_rebuild(NodeEnvironment environment, RebuildOptions options) {
  if (options.target_count == 0)
    co_return make_error(ErrorCode::kInvalidArgument, "--targets is required with --config");
  ZS_CO_ASSIGN(const RebuildReport report, co_await rebuild_coordinator(environment, options));
  fmt::print("Rebuilt cluster_id={:016x} with range_count={} from segment_count={}.\n", report.cluster_id,
             report.range_count, report.segment_count);
  fmt::print("Buckets: {}\n", fmt::join(report.bucket_names, " "));
  if (!report.incomplete_domains.empty()) {
    fmt::print("Missing or incomplete targets: {}\n", fmt::join(report.incomplete_domains, "; "));
  }
  if (report.undecodable_segment_count > 0) {
    fmt::print(
        "Warning: {} coded segments have too few members to be decoded. Their chunks on the missing drives are "
        "unreadable until those drives return.\n",
        report.undecodable_segment_count);
  }
  fmt::print(
      "All access keys are disabled. Start the gateways, and run `zonestore key enable ACCESS_KEY_ID` for each key.\n"
      "Revoked credentials and removed keys stay invalid, unless etcd was lost under version 0.1.0.\n");
  co_return {};
}

}  // namespace zonestore
