#include "controller/recovery_problems.h"

#include <algorithm>
#include <map>
#include <set>

#include "controller/load_model.h"
#include "controller/status_problem.h"
#include "controller/target_map.h"
#include "format/record_limits.h"

namespace zonestore {
namespace {

// A replica without a drive id stands for its whole target.
bool is_absent(const ClusterState& state, const pb::Replica& replica) {
  if (!state.nodes.contains(replica.target_id())) return false;
  return replica.drive_id() == 0 ? !is_target_reporting(state, replica.target_id())
                                 : !is_drive_serving(state, replica.target_id(), replica.drive_id());
}

}  // namespace

bool can_commit_records(const ClusterState& state) {
  std::set<std::string_view> domains;
  for (const auto& [node_id, node] : state.nodes) {
    const auto is_writable = [&](const pb::DriveReport& drive) {
      return node.is_drive_writable(drive) && !drive.is_stalled();
    };
    if (std::ranges::any_of(node.drives, is_writable) && get_target_state(state, node_id) == pb::TARGET_STATE_UP)
      domains.insert(node.failure_domain);
    if (domains.size() == kReplicaCount) return true;
  }
  return false;
}

bool awaits_absent_replicas(const ClusterState& state, const RangeEntry& range) {
  const auto& replicas = range.report.awaited_replicas();
  // This owner still serves reads, and the next one could not commit the pending records either.
  const bool serves_reads = range.report.state() == pb::RANGE_STATE_SERVING || range.report.is_read_only();
  if (range.has_report() && serves_reads && replicas.empty()) {
    const Member* owner = state.find_owner(range);
    return range.report.stalled_ms() > 0 && !can_commit_records(state) && owner != nullptr &&
           !state.has_unreachable_target(*owner);
  }
  return range.has_report() && !replicas.empty() &&
         std::ranges::all_of(replicas, [&](const pb::Replica& replica) { return is_absent(state, replica); });
}

std::vector<pb::ClusterStatus::Problem> describe_awaited_targets(const ClusterState& state) {
  // By target name and drive id, which is 0 if the whole target is absent.
  std::map<std::pair<std::string, uint64_t>, std::set<uint64_t>> range_ids;
  for (const auto& [range_id, range] : state.ranges) {
    // Every recovery waits briefly for its first answers.
    if (!range.has_report() || range.report.stalled_ms() * 1ms < state.config.partitioned_stall_timeout) continue;
    for (const pb::Replica& replica : range.report.awaited_replicas()) {
      if (!is_absent(state, replica)) continue;
      const uint64_t drive_id = is_target_reporting(state, replica.target_id()) ? replica.drive_id() : 0;
      range_ids[{state.nodes.at(replica.target_id()).record.name(), drive_id}].insert(range_id);
    }
  }
  std::vector<const decltype(range_ids)::value_type*> entries;
  entries.reserve(range_ids.size());
  for (const auto& entry : range_ids) entries.push_back(&entry);
  std::ranges::sort(entries, std::greater(), [](const auto* entry) { return entry->second.size(); });

  std::vector<pb::ClusterStatus::Problem> problems;
  for (const auto* entry : entries) {
    const auto& [name, drive_id] = entry->first;
    problems.push_back(make_problem(
        "target_awaited",
        fmt::format("{} ranges wait for {}target {}, which may hold acknowledged writes that the other replicas lack",
                    entry->second.size(), drive_id == 0 ? "" : fmt::format("drive_id={:016x} of ", drive_id), name),
        fmt::format(
            "Start it with its original drives. If its data will not return, run `zonestore declare-lost {}{}`.", name,
            drive_id == 0 ? "" : fmt::format(" --drive {:016x}", drive_id))));
  }
  return problems;
}

std::vector<pb::ClusterStatus::Problem> describe_discarded_writes(const ClusterState& state) {
  std::vector<pb::ClusterStatus::Problem> problems;
  for (const auto& [range_id, range] : state.ranges) {
    for (const pb::ExcusedReplica& excused : range.report.discarded_writes()) {
      const NodeEntry* node = find_value(state.nodes, excused.replica().target_id());
      if (node == nullptr) continue;
      problems.push_back(make_problem(
          "writes_discarded",
          fmt::format(
              "range_id={:016x} was recovered without at least {} committed records, which replica_id={:016x} on "
              "drive_id={:016x} of target {} holds",
              range_id, excused.committed_lsn() - excused.last_lsn(), excused.replica().replica_id(),
              excused.replica().drive_id(), node->record.name()),
          fmt::format("Have clients repeat their last writes, or copy the drive. Its zone is kept until you run "
                      "`zonestore drain {}`; undrain it once this problem is gone, because writes may need it.",
                      node->record.name())));
    }
  }
  return problems;
}

std::vector<pb::ClusterStatus::Problem> describe_index_memory(const ClusterState& state) {
  constexpr double kBytesPerMebibyte = 1 << 20;
  double index_bytes = 0;
  for (const auto& [range_id, range] : state.ranges) index_bytes += get_range_usage(range).index_bytes;
  std::map<uint32_t, double> gateway_bytes;
  for (const auto& [id, member] : state.members) {
    if (can_own_ranges(state, member))
      gateway_bytes[id.node_id] += get_assignable_thread_bytes(state.nodes.at(id.node_id));
  }
  if (gateway_bytes.empty()) return {};
  const bool can_fail_over = gateway_bytes.size() > 1;
  if (can_fail_over)
    gateway_bytes.erase(std::ranges::max_element(gateway_bytes, {}, [](const auto& entry) { return entry.second; }));
  double available_bytes = 0;
  for (const auto& [node_id, byte_count] : gateway_bytes) available_bytes += byte_count;
  if (index_bytes <= available_bytes) return {};
  return {make_problem(
      "index_memory_missing",
      fmt::format("the indexes need {:.0f} MiB, and the gateways that are up can take {:.0f} MiB{}",
                  index_bytes / kBytesPerMebibyte, available_bytes / kBytesPerMebibyte,
                  can_fail_over ? " after the loss of one" : ""),
      "Start or add gateways, or raise index_memory_limit. Ranges that do not fit wait for absent gateways, unless you "
      "remove those.")};
}

}  // namespace zonestore
