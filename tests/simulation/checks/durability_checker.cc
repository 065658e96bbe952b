#include "simulation/checks/durability_checker.h"

#include "base/crc.h"
#include "cluster/node_id.h"
#include "format/zone_header.h"
#include "format/zone_scanner.h"
#include "protocol/log.pb.h"

namespace zonestore::simulation {
namespace {

// Beside the segments in its root, an empty range needs those of its few remaining index blocks.
constexpr size_t kMaxIndexSegmentsPerRange = 4;

// Advances `bytes` to the next record, if any. Intact ones may follow the blocks that a power loss has destroyed.
std::optional<RecordView> seek_record(std::string_view& bytes, const ZoneFormat& format) {
  for (size_t offset = 0; offset < bytes.size();
       offset = bytes.find(kEnvelopeMagic.data(), offset + 1, kEnvelopeMagic.size())) {
    const std::optional<RecordView> record = decode_record(bytes.substr(offset), format);
    if (!record || (offset > 0 && !record->has_intact_payload())) continue;
    bytes.remove_prefix(offset);
    return record;
  }
  return std::nullopt;
}

size_t count_empty_zones(const SimulatedMedia& media) {
  size_t count = 0;
  const ZoneTable& table = media.get_zone_table();
  for (ZoneId zone_id = 0; zone_id < table.get_geometry().zone_count; ++zone_id)
    count += table.get_zone_info(zone_id).state == ZoneState::kEmpty ? 1 : 0;
  return count;
}

size_t count_empty_zones(const Node& target) {
  size_t count = 0;
  for (const SimulatedMedia& media : target.drives) count += count_empty_zones(media);
  return count;
}

bool has_only_unreadable_headers(const SimulatedMedia& media) {
  const uint32_t zone_count = media.get_zone_table().get_geometry().zone_count;
  for (ZoneId zone_id = 0; zone_id < zone_count; ++zone_id) {
    if (decode_zone_header(media.read_durable_bytes(zone_id).view())) return false;
  }
  return zone_count - count_empty_zones(media) > 1;  // An interrupted format leaves one such zone.
}

}  // namespace

DurabilityChecker::DurabilityChecker(SimulatedCluster& cluster, History& history)
    : cluster_(cluster), history_(history) {
  for (Node* node : cluster.get_nodes(Role::kTarget)) {
    for (SimulatedMedia& media : node->drives) {
      Drive& drive = drives_.emplace_back(Drive{node, &media, std::vector<Zone>(media.get_state().zones.size())});
      media.set_flush_observer([this, &drive] { parse_flushed_writes(drive); });
      media.set_reset_observer([this, &drive](ZoneId zone_id) { check_reset(drive, zone_id); });
    }
  }
  history.on_write_acknowledged = std::bind_front(&DurabilityChecker::check_visible_write, this, "acknowledged");
  history.on_write_observed = std::bind_front(&DurabilityChecker::check_visible_write, this, "read");
}

DurabilityChecker::Drive& DurabilityChecker::get_drive(const SimulatedMedia& media) {
  return *std::ranges::find(drives_, &media, &Drive::media);
}

void DurabilityChecker::declare_zone_damaged(const SimulatedMedia& media, ZoneId zone_id) {
  if (Replica* replica = mark_zone_damaged(get_drive(media), zone_id)) replica->has_media_error = true;
}

DurabilityChecker::Replica* DurabilityChecker::mark_zone_damaged(Drive& drive, ZoneId zone_id) {
  parse_header(drive, zone_id);
  Replica* replica = drive.zones[zone_id].replica;
  (replica != nullptr ? replica->is_damaged : drive.has_damaged_superblock) = true;
  return replica;
}

void DurabilityChecker::replace_drive(const SimulatedMedia& media, const std::function<void()>& replace) {
  Drive& drive = get_drive(media);
  drive.had_damaged_superblock |= drive.has_damaged_superblock;
  for (ZoneId zone_id = 0; zone_id < drive.zones.size(); ++zone_id) mark_zone_damaged(drive, zone_id);
  ++replacement_count_;
  replace();
  drive.zones.assign(media.get_zone_table().get_geometry().zone_count, Zone());
  // A rollback may restore an image from after such damage.
  drive.has_damaged_superblock = drive.had_damaged_superblock && has_only_unreadable_headers(media);
  drive.reset_replica_ids.clear();
}

void DurabilityChecker::parse_header(Drive& drive, ZoneId zone_id) {
  Zone& zone = drive.zones[zone_id];
  const auto& writes = drive.media->get_state().zones[zone_id].writes;
  if (zone.parsed_write_count > 0 || writes.empty()) return;
  zone.parsed_write_count = 1;
  const Result<pb::ZoneHeader> header = decode_zone_header(writes.front().data.view());
  if (!header || !header->has_replica() || header->drive().target_name() != drive.node->process.get_name()) return;
  const uint64_t replica_id = header->replica().replica_id();
  const ZoneFormat format{header->drive().envelope_key(), replica_id,
                          drive.media->get_zone_table().get_geometry().block_size};
  const auto [entry, is_new] =
      replicas_.try_emplace(replica_id, Replica{.header = header->replica(),
                                                .format = format,
                                                .node = drive.node,
                                                .failure_domain = drive.node->failure_domain,
                                                .target_id = compute_node_id(drive.node->process.get_name())});
  zone.replica = &entry->second;
  // A power loss can undo a reset that has not completed.
  if (drive.reset_replica_ids.erase(replica_id) > 0) zone.replica->is_reset = false;
  if (!is_new) return;
  replicas_by_segment_[header->replica().segment_id()].push_back(zone.replica);
  if (cluster_.get_simulator().is_tracing(TraceLevel::kEvents)) {
    cluster_.get_simulator().write_trace(TraceLevel::kEvents, "segment_id={:x} of kind={} leaves {} free_zone_count={}",
                                         header->replica().segment_id(), pb::SegmentKind_Name(header->replica().kind()),
                                         drive.node->process.get_name(), count_empty_zones(*drive.node));
  }
}

void DurabilityChecker::parse_flushed_writes(Drive& drive) {
  const SimulatedMedia::Snapshot& state = drive.media->get_state();
  for (ZoneId zone_id = 0; zone_id < drive.zones.size(); ++zone_id) {
    Zone& zone = drive.zones[zone_id];
    const auto& writes = state.zones[zone_id].writes;
    if (writes.empty()) zone = {};  // Power loss may remove a header that declare_zone_damaged() parsed.
    for (size_t index = zone.parsed_write_count; index < writes.size(); ++index) {
      if (writes[index].sequence > state.flushed_sequence) {
        if (index == 0) break;
      } else if (index == 0) {
        parse_header(drive, zone_id);
      } else {
        if (zone.replica != nullptr) parse_records(zone, writes[index].data.view());
        if (index == zone.parsed_write_count) ++zone.parsed_write_count;
      }
    }
  }
}

void DurabilityChecker::parse_records(Zone& zone, std::string_view bytes) {
  Replica& replica = *zone.replica;
  const bool may_be_continued = bytes.size() % kGuaranteedAppendSize == 0;
  std::string joined = std::exchange(zone.partial_record, {});
  if (!decode_envelope(bytes, replica.format.envelope_key)) bytes = joined.append(bytes);
  while (const std::optional<RecordView> record = seek_record(bytes, replica.format)) {
    if (record->envelope.has_flag(RecordEnvelope::kFooterPart)) break;
    const ChunkDigest chunk{record->envelope.fields.payload_crc32c, record->envelope.fields.payload_length};
    if (replica.chunks.insert(chunk).second) replicas_by_chunk_[chunk].push_back(&replica);
    if (replica.header.has_coding() && record->has_intact_payload() &&
        replica.row_indexes.insert(record->envelope.fields.record_number).second) {
      if (auto violation = rows_.add_record(replica.header, *record))
        cluster_.get_simulator().report_violation(*std::move(violation));
    }
    bytes.remove_prefix(record->envelope.fields.get_record_size());
    if (record->envelope.has_flag(RecordEnvelope::kEndsAppend))
      bytes.remove_prefix(bytes.size() % replica.format.block_size);
  }
  if (may_be_continued) zone.partial_record = bytes;
}

void DurabilityChecker::check_visible_write(std::string_view event, const Operation& write) {
  for (const Buffer& part : write.request.body) {
    for (size_t offset = 0; offset < part.size(); offset += kMaxRecordPayloadSize) {
      const std::string_view payload = part.view().substr(offset, kMaxRecordPayloadSize);
      const ChunkDigest chunk{compute_crc32c(payload), payload.size()};
      if (write.outcome == Outcome::kSucceeded) acknowledged_chunks_[chunk] = &write;
      if (const size_t domain_count = count_domains_in_best_segment(chunk); domain_count < kReplicaCount) {
        cluster_.get_simulator().report_violation(fmt::format("{} with a chunk flushed in domain_count={}: {}", event,
                                                              domain_count, format_operation(write)));
      }
    }
  }
}

size_t DurabilityChecker::count_domains_in_best_segment(const ChunkDigest& chunk) {
  size_t best_count = 0;
  for (const Replica* holder : replicas_by_chunk_[chunk]) {
    std::set<size_t> domains;
    for (const Replica* replica : list_equal_replicas(*holder)) {
      if (replica->is_damaged || replica->chunks.contains(chunk)) domains.insert(replica->failure_domain);
    }
    best_count = std::max(best_count, domains.size());
  }
  return best_count;
}

void DurabilityChecker::check_reset(Drive& drive, ZoneId zone_id) {
  Replica* replica = std::exchange(drive.zones[zone_id], {}).replica;
  if (replica == nullptr) return;
  // A drive that lost its superblock cannot prove that it is current, so that fault destroyed all its replicas.
  replica->is_damaged |=
      drive.has_damaged_superblock && drive.node->get_reported_state(*drive.media) == pb::DRIVE_STATE_STALE;
  if (replica->is_damaged || replica->chunks.empty()) return;
  replica->is_reset = true;
  drive.reset_replica_ids.insert(replica->header.replica_id());
  Simulator& simulator = cluster_.get_simulator();
  const auto report_reset = [&](std::string_view reason) {
    simulator.report_violation(fmt::format("{} reset zone_id={} of segment_id={:x}, {}", drive.node->process.get_name(),
                                           zone_id, replica->header.segment_id(), reason));
  };
  simulator.write_trace(TraceLevel::kEvents, "reset zone_id={} of segment_id={:x}", zone_id,
                        replica->header.segment_id());
  if (checks_roots_ && list_root_replica_ids().contains(replica->header.replica_id()))
    report_reset("which a root lists");
  // A member is needed for the chunks of the other members too.
  std::set<ChunkDigest> chunks;
  for (const Replica* sibling : replicas_by_segment_[replica->header.segment_id()]) {
    if (sibling == replica || replica->header.has_coding())
      chunks.insert(sibling->chunks.begin(), sibling->chunks.end());
  }
  const auto has_row = [](const Replica& member, uint32_t row_index) {
    return !member.is_reset && (member.has_media_error || member.row_indexes.contains(row_index));
  };
  for (const ChunkDigest& chunk : chunks) {
    const auto write = acknowledged_chunks_.find(chunk);
    if (write == acknowledged_chunks_.end()) continue;
    std::set<const Replica*> holders;
    for (const Replica* other : replicas_by_chunk_[chunk]) {
      if (other->is_reset) continue;
      for (const Replica* sibling : list_equal_replicas(*other)) {
        if (sibling == other || sibling->is_damaged) holders.insert(sibling);
      }
    }
    const Redundancy redundancy = measure_redundancy(chunk, holders, has_row, /*uses_current_domains=*/false);
    if (!redundancy.is_sufficient() && history_.is_certainly_live(*write->second)) {
      report_reset(fmt::format("which leaves domain_count={} for {}", redundancy.domain_count,
                               format_operation(*write->second)));
    }
  }
}

// The requirement is the lowest among the segments that have a part of the chunk, because any may be the one in use.
DurabilityChecker::Redundancy DurabilityChecker::measure_redundancy(const ChunkDigest& chunk,
                                                                    const std::set<const Replica*>& holders,
                                                                    const RowPredicate& has_row,
                                                                    bool uses_current_domains) const {
  const auto get_domain = [&](const Replica* replica) {
    return uses_current_domains ? replica->node->failure_domain : replica->failure_domain;
  };
  std::optional<size_t> required_count;
  const auto add_requirement = [&](const pb::ReplicaHeader& header) {
    const size_t count = header.has_coding() ? header.coding().parity_count() + 1 : kReplicaCount;
    required_count = std::min(required_count.value_or(count), count);
  };
  std::set<size_t> domains;
  for (const Replica* holder : holders) {
    domains.insert(get_domain(holder));
    add_requirement(holder->header);
  }
  std::vector<RowHolders> rows;
  for (const RowChecker::RowId row_id : rows_.list_rows(chunk)) {
    RowHolders& row = rows.emplace_back();
    for (const Replica* member : replicas_by_segment_.at(row_id.segment_id)) {
      const uint32_t member_index = member->header.member_index();
      row.data_count = member->header.coding().data_count();
      if (!has_row(*member, row_id.row_index) || !(member->has_media_error || rows_.is_verified(row_id, member_index)))
        continue;
      row.members_and_domains.emplace(member_index, get_domain(member));
      add_requirement(member->header);
    }
  }
  return {count_fatal_domains(std::move(domains), rows), required_count.value_or(kReplicaCount)};
}

std::vector<const DurabilityChecker::Replica*> DurabilityChecker::list_equal_replicas(const Replica& replica) const {
  std::vector<const Replica*> replicas = replicas_by_segment_.at(replica.header.segment_id());
  std::erase_if(replicas,
                [&](const Replica* other) { return other->header.member_index() != replica.header.member_index(); });
  return replicas;
}

std::set<uint64_t> DurabilityChecker::list_root_replica_ids() const {
  std::set<uint64_t> replica_ids;
  const auto add_replicas = [&](const pb::Segment& segment) {
    for (const pb::Replica& replica : segment.replicas()) replica_ids.insert(replica.replica_id());
  };
  for (const pb::RangeRoot& root : cluster_.read_roots()) {
    for (const pb::LogSegment& log_segment : root.log_segments()) add_replicas(log_segment.segment());
    for (const pb::ManifestReference& manifest : root.manifests())
      std::ranges::for_each(manifest.segments(), add_replicas);
  }
  return replica_ids;
}

void DurabilityChecker::add_intact_records(const Drive& drive, ZoneId zone_id, Contents& contents) {
  const Replica* replica = drive.zones[zone_id].replica;
  if (drive.media->get_zone_table().get_zone_info(zone_id).state == ZoneState::kOffline) return;
  if (!replica->is_damaged) {
    for (const ChunkDigest& chunk : replica->chunks) contents.chunk_holders[chunk].insert(replica);
    for (const uint32_t row_index : replica->row_indexes) contents.rows.emplace(replica, row_index);
    return;
  }
  const auto image = scan_zone_image(drive.media->read_durable_bytes(zone_id).view(), replica->format.block_size);
  if (!image) return;
  for (const auto& [number, entry] : image->summary.records) {
    contents.chunk_holders[{entry.fields.payload_crc32c, entry.fields.payload_length}].insert(replica);
    if (replica->header.has_coding()) contents.rows.emplace(replica, number);
  }
}

DurabilityChecker::Contents DurabilityChecker::list_intact_contents(
    std::optional<SegmentId> segment_id, const std::set<const SimulatedMedia*>& unusable_drives) const {
  Contents contents;
  for (const Drive& drive : drives_) {
    if (unusable_drives.contains(drive.media)) continue;
    for (ZoneId zone_id = 0; zone_id < drive.zones.size(); ++zone_id) {
      const Replica* replica = drive.zones[zone_id].replica;
      if (replica != nullptr && (!segment_id || replica->header.segment_id() == *segment_id))
        add_intact_records(drive, zone_id, contents);
    }
  }
  return contents;
}

DurabilityChecker::Redundancy DurabilityChecker::measure_redundancy(const ChunkDigest& chunk,
                                                                    Contents& contents) const {
  const auto has_row = [&](const Replica& member, uint32_t row_index) {
    return contents.rows.contains({&member, row_index});
  };
  return measure_redundancy(chunk, contents.chunk_holders[chunk], has_row, /*uses_current_domains=*/true);
}

std::optional<std::string> DurabilityChecker::find_live_chunk_without_redundancy(
    bool ignores_media_errors, const std::set<const SimulatedMedia*>& unusable_drives) const {
  Contents contents = list_intact_contents(/*segment_id=*/std::nullopt, unusable_drives);
  for (const auto& [replica_id, replica] : replicas_) {
    if (!ignores_media_errors || !replica.has_media_error) continue;
    for (const Replica* sibling : list_equal_replicas(replica)) {
      for (const ChunkDigest& chunk : sibling->chunks) contents.chunk_holders[chunk].insert(&replica);
      for (const uint32_t row_index : sibling->row_indexes) contents.rows.emplace(&replica, row_index);
    }
  }
  for (const auto& [chunk, write] : acknowledged_chunks_) {
    const Redundancy redundancy = measure_redundancy(chunk, contents);
    if (!redundancy.is_sufficient() && history_.is_certainly_live(*write)) {
      return fmt::format("a chunk of segment_id={:x} is intact in domain_count={}: {}",
                         replicas_by_chunk_.at(chunk).back()->header.segment_id(), redundancy.domain_count,
                         format_operation(*write));
    }
  }
  return std::nullopt;
}

std::optional<std::string> DurabilityChecker::find_chunk_with_missing_copy() const {
  // Roots from a snapshot do not list the newer segments.
  return checks_roots_ ? find_live_chunk_without_redundancy(/*ignores_media_errors=*/true) : std::nullopt;
}

std::optional<std::string> DurabilityChecker::find_under_replicated_chunk(bool includes_all_records) const {
  auto problem = find_live_chunk_without_redundancy(/*ignores_media_errors=*/false);
  if (problem || !includes_all_records) return problem;
  for (const uint64_t replica_id : list_root_replica_ids()) {
    if (const auto entry = replicas_.find(replica_id); entry != replicas_.end() && entry->second.is_damaged)
      return fmt::format("a root lists a damaged replica of segment_id={:x}", entry->second.header.segment_id());
  }
  for (const auto& [segment_id, replicas] : replicas_by_segment_) {
    const auto intact = std::ranges::find_if(
        replicas, [](const Replica* replica) { return !replica->is_damaged && !replica->is_reset; });
    if (intact == replicas.end() || std::ranges::none_of(replicas, &Replica::is_damaged)) continue;
    // A duplicate in another segment, as from a hedged append, is not a replica.
    if ((*intact)->header.has_coding()) continue;  // Its only records are chunks.
    Contents contents = list_intact_contents(segment_id);
    for (const ChunkDigest& chunk : (*intact)->chunks) {
      const auto copy_count = std::ranges::count_if(replicas, [&](const Replica* replica) {
        return !replica->header.is_repair_copy() && replica->chunks.contains(chunk);
      });
      const size_t domain_count = measure_redundancy(chunk, contents).domain_count;
      if (chunk.second > 0 && copy_count >= kReplicaCount && domain_count < kReplicaCount)
        return fmt::format("a record of segment_id={:x} is intact in domain_count={}", segment_id, domain_count);
    }
  }
  return std::nullopt;
}

std::optional<std::string> DurabilityChecker::find_leaked_zone() const {
  const std::set<uint64_t> root_replica_ids = list_root_replica_ids();
  size_t index_zone_count = 0;
  for (const Drive& drive : drives_) {
    const std::string& name = drive.node->process.get_name();
    // A drive that lost every zone header looks foreign, and waits for an operator.
    const pb::DriveState state = drive.node->get_reported_state(*drive.media);
    if (state == pb::DRIVE_STATE_FOREIGN && drive.has_damaged_superblock) continue;
    size_t anonymous_zone_count = 0;
    for (ZoneId zone_id = 0; zone_id < drive.zones.size(); ++zone_id) {
      const ZoneInfo zone = drive.media->get_zone_table().get_zone_info(zone_id);
      if (!zone.is_active() && zone.state != ZoneState::kFull) continue;
      const Replica* replica = drive.zones[zone_id].replica;
      if (replica == nullptr) {
        if (++anonymous_zone_count > 1) return fmt::format("{} has two zones without a replica on a drive", name);
      } else if (!root_replica_ids.contains(replica->header.replica_id())) {
        if (replica->header.kind() != pb::SEGMENT_KIND_CHECKPOINT) {
          return fmt::format("{} keeps zone_id={} of segment_id={:x} with kind={}", name, zone_id,
                             replica->header.segment_id(), pb::SegmentKind_Name(replica->header.kind()));
        }
        ++index_zone_count;
      }
    }
  }
  if (index_zone_count <= cluster_.read_roots().size() * kMaxIndexSegmentsPerRange * kReplicaCount) return std::nullopt;
  return fmt::format("index blocks occupy zone_count={}", index_zone_count);
}

void DurabilityChecker::trace_segments() const {
  const std::set<uint64_t> root_replica_ids = list_root_replica_ids();
  std::map<std::string, std::string> zones_by_segment;
  for (const Drive& drive : drives_) {
    for (ZoneId zone_id = 0; zone_id < drive.zones.size(); ++zone_id) {
      const Replica* replica = drive.zones[zone_id].replica;
      if (replica == nullptr) continue;
      const pb::ReplicaHeader& header = replica->header;
      zones_by_segment[fmt::format("epoch={:<3} segment_id={:x} {}", header.segment_epoch(), header.segment_id(),
                                   pb::SegmentKind_Name(header.kind()))] +=
          fmt::format(" {}:{}KiB{}{}", drive.node->process.get_name(),
                      drive.media->get_zone_table().get_written_bytes(zone_id) >> 10,
                      root_replica_ids.contains(header.replica_id()) ? ",root" : "",
                      replica->is_damaged ? ",damaged" : "");
    }
  }
  for (const auto& [segment, zones] : zones_by_segment) {
    cluster_.get_simulator().write_trace(TraceLevel::kEvents, "{}{}", segment, zones);
  }
}

}  // namespace zonestore::simulation
