#include "controller/cluster_state.h"

#include <algorithm>
#include <cmath>

#include "cluster/coordinator_keys.h"
#include "cluster/failure_domain.h"
#include "protocol/keys.h"
#include "runtime/socket_address.h"

namespace zonestore {
namespace {

constexpr double kBytesPerLoadUnit = 64 * 1024;
constexpr double kLoadTimeConstantSeconds = 2;
constexpr double kAscendingLoadTimeConstantSeconds = 0.5;
constexpr float kMinAscendingKeyShare = 0.1F;
constexpr Duration kMinMeasuredTime = 300ms;
constexpr size_t kRootsPerStep = 64;

void remove_members(ClusterState& state, uint32_t node_id) {
  for (const Member* member : state.list_members(node_id)) {
    const MemberId id = member->id;
    if (state.find_member(member->address) == member) state.member_ids.erase(member->address);
    state.member_index.erase({node_id, id.thread_index});
    state.members.erase(id);
  }
  state.assignment_needed.notify_all();
}

std::vector<uint64_t> find_overlapping_ranges(const ClusterState& state, const pb::KeyInterval& interval) {
  std::vector<uint64_t> range_ids;
  auto entry = state.range_ids.upper_bound(interval.start());
  if (entry != state.range_ids.begin()) --entry;
  for (; entry != state.range_ids.end() && is_before_end(entry->first, interval.end()); ++entry) {
    if (has_overlap(state.ranges.at(entry->second).root.interval(), interval)) range_ids.push_back(entry->second);
  }
  return range_ids;
}

std::string get_thread_endpoint(const pb::NodeRecord& record, uint32_t thread_index) {
  const std::string& endpoint = record.endpoint();
  // A controller of 0.3.0 keeps the port of an earlier boot.
  if (record.first_thread_port() == 0 || record.software_boot_id() != record.boot_id()) return endpoint;
  const Result<HostPort> address = parse_host_port(endpoint);
  return address ? format_host_port({address->host, static_cast<uint16_t>(record.first_thread_port() + thread_index)})
                 : endpoint;
}

pb::MapEntry make_route(const ClusterState& state, const pb::RangeRoot& root) {
  pb::MapEntry entry;
  pb::MapEntry::Route& route = *entry.mutable_route();
  route.set_range_id(root.range_id());
  route.set_epoch(root.epoch());
  *route.mutable_interval() = root.interval();
  route.set_owner_address(root.owner().address());
  if (const NodeEntry* node = find_value(state.nodes, root.owner().node_id())) {
    route.set_owner_name(node->record.name());
    route.set_owner_endpoint(get_thread_endpoint(node->record, root.owner().thread_index()));
    route.set_owner_host_id(node->record.host_id());
  }
  return entry;
}

}  // namespace

bool NodeEntry::is_drive_draining(uint64_t drive_id) const {
  return record.is_draining() || std::ranges::count(record.draining_drive_ids(), drive_id) > 0 ||
         is_drive_removed(drive_id);
}

bool NodeEntry::is_drive_removed(uint64_t drive_id) const {
  return std::ranges::count(record.removed_drive_ids(), drive_id) > 0;
}

bool NodeEntry::is_drive_writable(const pb::DriveReport& drive) const {
  return drive.state() == pb::DRIVE_STATE_HEALTHY && !is_drive_draining(drive.drive_id());
}

void NodeEntry::advance_watermark(const pb::DriveReport& drive) {
  if (drive.state() != pb::DRIVE_STATE_HEALTHY) return;
  pb::DriveReport& watermark = drive_watermarks[drive.drive_id()];
  watermark.set_drive_id(drive.drive_id());
  if (std::pair(drive.generation(), drive.write_count()) > std::pair(watermark.generation(), watermark.write_count())) {
    watermark = drive;
    has_unsaved_watermarks = true;
  }
}

void LoadMeter::add_report(const pb::RangeReport& report, TimePoint now) {
  const double work =
      static_cast<double>(report.request_count()) + (static_cast<double>(report.written_bytes()) / kBytesPerLoadUnit);
  if (report_time_) {
    const Duration elapsed = now - *report_time_;
    has_ascending_keys_ = report.higher_key_share() >= kMinAscendingKeyShare;
    const double time_constant = has_ascending_keys_ ? kAscendingLoadTimeConstantSeconds : kLoadTimeConstantSeconds;
    const double decay = std::exp(-to_seconds(elapsed) / time_constant);
    weighted_work_ = (weighted_work_ * decay) + std::max(0.0, work - total_work_);
    weighted_seconds_ = (weighted_seconds_ * decay) + to_seconds(elapsed);
    measured_time_ += elapsed;
  }
  total_work_ = work;
  report_time_ = now;
}

double LoadMeter::get_load() const {
  return measured_time_ < kMinMeasuredTime ? estimate_ : weighted_work_ / weighted_seconds_;
}

void ClusterState::install_node(uint32_t node_id, pb::NodeRecord record, int64_t revision) {
  NodeEntry& node = nodes[node_id];
  if (revision <= node.revision) return;
  const Member* previous_boot = node.is_target() ? find_value(members, {.node_id = node_id}) : nullptr;
  const Duration down_duration = previous_boot == nullptr ? Duration() : previous_boot->down_duration;
  if (record.boot_id() != node.record.boot_id()) {
    remove_members(*this, node_id);
    node.boot_time = uptime;
  }
  const bool has_unsaved_watermarks = node.has_unsaved_watermarks;
  for (const pb::DriveReport& drive : record.drives()) node.advance_watermark(drive);
  node.has_unsaved_watermarks = has_unsaved_watermarks;
  for (MemberId id{.node_id = node_id}; const std::string& address : record.addresses()) {
    if (!address.empty()) {
      const Member member{.id = id,
                          .role = record.role(),
                          .boot_id = record.boot_id(),
                          .address = address,
                          .down_duration = down_duration};
      member_index[{node_id, id.thread_index}] = &members.try_emplace(id, member).first->second;
    }
    ++id.thread_index;
  }
  node.failure_domain = normalize_failure_domain(record.failure_domain());
  node.record = std::move(record);
  node.revision = revision;
}

void ClusterState::remove_node(uint32_t node_id) {
  const auto node = nodes.extract(node_id);
  if (node && node.mapped().is_target()) map.remove_target(node_id);
  remove_members(*this, node_id);
}

// The roots of one transaction or snapshot cover the ranges that they replace, so installing all of them leaves no gap.
void ClusterState::install_root(pb::RangeRoot root, int64_t revision) {
  const std::vector<uint64_t> overlapping_ids = find_overlapping_ranges(*this, root.interval());
  if (std::ranges::any_of(overlapping_ids, [&](uint64_t id) { return ranges.at(id).revision >= revision; })) return;
  for (const uint64_t range_id : overlapping_ids) {
    if (range_id == root.range_id()) continue;
    range_ids.erase(ranges.at(range_id).root.interval().start());
    ranges.erase(range_id);
    map.remove_route(range_id);
  }
  range_ids[root.interval().start()] = root.range_id();
  // A closed range gets its next owner within milliseconds. Until then the previous one answers kNotOwner.
  if (root.has_owner() || !ranges.contains(root.range_id())) map.publish_entry(make_route(*this, root));

  RangeEntry& range = ranges[root.range_id()];
  const bool has_same_owner = range.root.epoch() == root.epoch() && range.root.has_owner() == root.has_owner();
  range.root = std::move(root);
  range.revision = revision;
  if (range.report.index_bytes() == 0) range.report.set_index_bytes(range.root.index_bytes());
  if (has_same_owner) return;
  const Member* owner = find_owner(range);
  range.confirmation_time = uptime;
  range.confirmation_report_count = owner == nullptr ? 0 : owner->report_count;
  range.excused_stall = {};
  range.last_warm_time = uptime;
  range.meter = LoadMeter(range.meter.get_load());
}

Task<Result<void>> ClusterState::load_roots() {
  ZS_CO_ASSIGN(const auto entries, co_await environment.coordinator.read_prefix(kRootKeyPrefix));
  const bool is_first_load = ranges.empty();  // No other task can then see a part of the snapshot.
  for (size_t count = 0; const CoordinatorEntry& entry : entries) {
    if (is_first_load && ++count % kRootsPerStep == 0) co_await environment.runtime.yield();
    ZS_CO_ASSIGN(pb::RangeRoot root, parse_entry<pb::RangeRoot>(entry));
    install_root(std::move(root), entry.revision);
  }
  co_return {};
}

const Member* ClusterState::find_owner(const RangeEntry& range) const {
  const pb::RangeOwner& owner = range.root.owner();
  const auto entry = member_index.find({owner.node_id(), owner.thread_index()});
  return entry != member_index.end() && entry->second->boot_id == owner.boot_id() ? entry->second : nullptr;
}

const Member* ClusterState::find_member(const std::string& address) const {
  const MemberId* id = find_value(member_ids, address);
  return id == nullptr ? nullptr : find_value(members, *id);
}

std::vector<Member*> ClusterState::list_members(uint32_t node_id) {
  std::vector<Member*> node_members;
  for (auto entry = members.lower_bound({node_id, 0}); entry != members.end() && entry->first.node_id == node_id;
       ++entry) {
    node_members.push_back(&entry->second);
  }
  return node_members;
}

bool ClusterState::is_serving(const RangeEntry& range) const {
  const Member* owner = find_owner(range);
  return owner != nullptr && owner->liveness == Liveness::kUp && range.has_report() &&
         range.report.state() == pb::RANGE_STATE_SERVING && range.confirmation_report_count == owner->report_count;
}

Duration ClusterState::get_base_interval(pb::NodeRole role) const {
  return role == pb::NODE_ROLE_TARGET ? config.target_heartbeat_interval : config.gateway_heartbeat_interval;
}

Duration ClusterState::get_interval_extension(pb::NodeRole role) const {
  return std::chrono::round<Duration>(get_base_interval(role) * (get_interval_factor(role) - 1));
}

bool ClusterState::is_overdue(const Member& member, Duration tolerance) const {
  const Duration interval = get_base_interval(member.role) + member.interval_extension;
  return !member.heartbeat_time || uptime - *member.heartbeat_time > interval + kTickInterval * 3 / 2 + tolerance;
}

bool ClusterState::is_responsive(const Member& member) const {
  return member.liveness == Liveness::kUp && !is_overdue(member, /*tolerance=*/400ms);
}

size_t ClusterState::count_overdue_nodes() const {
  return count_nodes([&](const Member& member) { return member.liveness != Liveness::kDown && is_overdue(member); });
}

size_t ClusterState::count_unreachable_targets(const Member& member) const {
  return std::ranges::count_if(member.unresponsive_addresses, [&](const std::string& address) {
    const Member* peer = find_member(address);
    return peer != nullptr && peer->role == pb::NODE_ROLE_TARGET && !peer->is_excluded && !is_overdue(*peer);
  });
}

}  // namespace zonestore
