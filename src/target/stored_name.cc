#include "target/stored_name.h"

#include <map>

#include "format/zone_header.h"
#include "runtime/task_scope.h"
#include "target/target_config.h"

namespace zonestore {
namespace {

Task<Result<std::string>> read_target_name(ZonedDrive& drive) {
  for (ZoneId zone_id = 0; zone_id < drive.get_geometry().zone_count; ++zone_id) {
    const ZoneInfo zone = drive.get_zone_info(zone_id);
    if (zone.state == ZoneState::kEmpty || zone.is_defective()) continue;
    const Result<Buffer> bytes = co_await drive.read_from_zone(zone_id, 0, kMaxZoneHeaderSize);
    if (const auto header = decode_zone_header(bytes ? bytes->view() : "")) co_return header->drive().target_name();
  }
  co_return make_error(ErrorCode::kNotFound, "drive={} has no readable zone header", drive.get_name());
}

}  // namespace

Task<std::string> find_stored_target_name(Runtime& runtime, std::span<const std::unique_ptr<ZonedDrive>> drives,
                                          std::string default_name) {
  std::vector<Task<Result<std::string>>> reads;
  for (const auto& drive : drives)
    reads.push_back(run_with_timeout(runtime, TargetConfig().drive_timeout, read_target_name(*drive)));
  std::map<std::string, int> drive_counts;
  for (const Result<std::string>& name : co_await when_all(std::move(reads))) {
    if (name) ++drive_counts[*name];
  }
  auto best = drive_counts.try_emplace(std::move(default_name)).first;
  for (auto entry = drive_counts.begin(); entry != drive_counts.end(); ++entry) {
    if (entry->second > best->second) best = entry;
  }
  co_return best->first;
}

}  // namespace zonestore
