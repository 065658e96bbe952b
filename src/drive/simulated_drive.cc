#include "drive/simulated_drive.h"

#include <algorithm>
#include <cstring>

#include "drive/emulated_drive.h"

namespace zonestore {
namespace {

using Write = SimulatedMedia::Write;

constexpr char kFillerByte = '\xa5';
constexpr Duration kPausePollInterval = 50ms;

uint64_t get_end(const Write& write) { return write.offset + write.data.size(); }

// Returns the first write that ends above `offset`.
auto find_write(auto& writes, uint64_t offset) { return std::ranges::upper_bound(writes, offset, {}, get_end); }

Buffer make_filled_buffer(size_t size, char value) {
  Buffer buffer = Buffer::allocate(size);
  std::fill_n(buffer.mutable_data(), size, value);
  return buffer;
}

// Copies the writes up to `max_sequence` into `output`, which starts at `offset` in the zone.
void overlay_writes(const std::vector<Write>& writes, uint64_t offset, Buffer& output,
                    uint64_t max_sequence = UINT64_MAX) {
  const uint64_t end = offset + output.size();
  for (auto write = find_write(writes, offset); write != writes.end() && write->offset < end; ++write) {
    if (write->sequence > max_sequence) continue;
    const uint64_t start = std::max(offset, write->offset);
    std::memcpy(output.mutable_data() + (start - offset), write->data.data() + (start - write->offset),
                std::min(end, get_end(*write)) - start);
  }
}

}  // namespace

class SimulatedMedia::Drive final : public EmulatedDrive {
 public:
  Drive(SimulatedMedia& media, Runtime& runtime)
      : EmulatedDrive(media.name_), media_(media), state_(media.state_), faults_(media.faults_), runtime_(runtime) {}

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    // The delay before the offset is assigned reorders placement, and the one after it reorders completion.
    ZS_CO_TRY(co_await delay_command(draw_latency() / 2));
    ZS_CO_ASSIGN(const uint64_t offset, state_.table.reserve_append(zone_id, data.size()));
    std::vector<Write>& writes = state_.zones[zone_id].writes;
    writes.push_back({.offset = offset, .data = data.flatten(), .sequence = kInFlightSequence});
    const bool fails = media_.draw_event(faults_.append_failure_probability);
    if (fails) media_.tear_write(writes.back());

    co_await runtime_.sleep_for(draw_latency() / 2);
    if (const auto write = find_write(writes, offset); write != writes.end()) {
      write->sequence = ++state_.completed_sequence;
    }
    if (fails) co_return make_injected_error("append");
    co_return offset;
  }

  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) override {
    const Duration transfer_time = faults_.read_time_per_mebibyte * static_cast<int64_t>(length) / (1 << 20);
    ZS_CO_TRY(co_await delay_command(draw_latency() + transfer_time));
    ZS_CO_TRY(state_.table.check_read(zone_id, offset, length));
    if (media_.draw_event(faults_.read_failure_probability)) co_return make_injected_error("read");
    if (faults_.unreadable_offsets.lower_bound({zone_id, offset}) !=
        faults_.unreadable_offsets.lower_bound({zone_id, offset + length}))
      co_return make_injected_error("read");
    const Zone& zone = state_.zones[zone_id];
    const auto write = find_write(zone.writes, offset);
    if (write != zone.writes.end() && write->offset <= offset && offset + length <= get_end(*write)) {
      co_return write->data.slice(offset - write->offset, length);
    }
    Buffer output = make_filled_buffer(length, kFillerByte);
    overlay_writes(zone.stale_writes, offset, output);
    if (offset == 0) std::fill_n(output.mutable_data(), get_geometry().block_size, kFillerByte);
    overlay_writes(zone.writes, offset, output);
    co_return output;
  }

  bool has_volatile_write_cache() const override { return true; }

  Task<Result<void>> flush_writes() override {
    const uint64_t sequence = state_.completed_sequence;
    ZS_CO_TRY(co_await delay_command(draw_latency()));
    if (media_.draw_event(faults_.flush_failure_probability)) co_return make_injected_error("flush");
    state_.flushed_sequence = std::max(state_.flushed_sequence, sequence);
    if (media_.flush_observer_) media_.flush_observer_();
    co_return {};
  }

  Task<Result<void>> finish_zone(ZoneId zone_id) override {
    ZS_CO_TRY(state_.table.check_writable(zone_id));
    const auto fill_percent =
        static_cast<int64_t>(100 * get_zone_info(zone_id).write_pointer / get_geometry().zone_capacity_bytes);
    ZS_CO_TRY(co_await delay_command(draw_latency() + faults_.max_finish_latency * (100 - fill_percent) / 100));
    if (get_zone_info(zone_id).is_active()) state_.zones[zone_id].finish_sequence = ++state_.completed_sequence;
    co_return state_.table.finish_zone(zone_id);
  }

  Task<Result<void>> reset_zone(ZoneId zone_id) override {
    ZS_CO_TRY(co_await delay_command(draw_latency()));
    ZS_CO_TRY(state_.table.check_writable(zone_id));
    const ZoneInfo previous{get_zone_info(zone_id).state, state_.table.get_written_bytes(zone_id)};
    if (previous.state == ZoneState::kEmpty) co_return {};
    if (media_.reset_observer_) media_.reset_observer_(zone_id);
    Zone& zone = state_.zones[zone_id];
    zone = {
        .stale_writes = std::move(zone.writes), .stale_info = previous, .reset_sequence = ++state_.completed_sequence};
    co_return state_.table.reset_zone(zone_id);
  }

 private:
  const ZoneTable& get_zone_table() const override { return state_.table; }

  Duration draw_latency() {
    const Duration spread = std::max(faults_.max_latency - faults_.min_latency, Duration(1));
    return faults_.min_latency + Duration(media_.draw_below(spread.count()));
  }

  Task<Result<void>> delay_command(Duration latency) {
    co_await runtime_.sleep_for(latency);
    while (faults_.is_paused) co_await runtime_.sleep_for(kPausePollInterval);
    if (faults_.is_failed) co_return make_injected_error("command");
    co_return {};
  }

  std::unexpected<Error> make_injected_error(std::string_view command) const {
    return make_error(ErrorCode::kIoError, "injected {} failure on drive={}", command, get_name());
  }

  SimulatedMedia& media_;
  Snapshot& state_;
  const DriveFaults& faults_;
  Runtime& runtime_;
};

SimulatedMedia::SimulatedMedia(std::string name, const DriveGeometry& geometry, uint64_t seed)
    : name_(std::move(name)), state_{.table = ZoneTable(geometry)}, random_(seed) {
  wipe_content();
}

std::unique_ptr<ZonedDrive> SimulatedMedia::open_drive(Runtime& runtime) {
  // The device has completed the appends that the previous process left in flight.
  for (Zone& zone : state_.zones) {
    for (Write& write : zone.writes) {
      if (write.sequence == kInFlightSequence) write.sequence = ++state_.completed_sequence;
    }
  }
  return std::make_unique<Drive>(*this, runtime);
}

void SimulatedMedia::wipe_content() {
  const DriveGeometry geometry = state_.table.get_geometry();
  state_ = {.table = ZoneTable(geometry), .zones = std::vector<Zone>(geometry.zone_count)};
}

void SimulatedMedia::inject_power_loss() {
  uint32_t active_zone_count = 0;
  for (ZoneId zone_id = 0; zone_id < state_.zones.size(); ++zone_id) {
    drop_unflushed_state(zone_id);
    if (!state_.table.get_zone_info(zone_id).is_active()) continue;
    const bool is_finished = ++active_zone_count > state_.table.get_geometry().max_active_zone_count ||
                             draw_event(faults_.finish_on_power_loss_probability);
    force_zone_state(zone_id, is_finished ? ZoneState::kFull : ZoneState::kClosed);
  }
  state_.flushed_sequence = state_.completed_sequence;
}

void SimulatedMedia::drop_unflushed_state(ZoneId zone_id) {
  Zone& zone = state_.zones[zone_id];
  const auto is_undone = [&](uint64_t sequence) {
    return sequence > state_.flushed_sequence && state_.table.check_writable(zone_id) && draw_event(0.5);
  };
  if (zone.writes.empty() && is_undone(zone.reset_sequence)) {
    zone.writes = std::exchange(zone.stale_writes, {});
    state_.table.set_zone(zone_id, zone.stale_info);
  }
  if (is_undone(zone.finish_sequence)) force_zone_state(zone_id, ZoneState::kClosed);
  while (!zone.writes.empty() && is_undone(zone.writes.back().sequence)) {
    const uint64_t write_pointer = zone.writes.back().offset;
    state_.table.set_zone(zone_id, {write_pointer == 0 ? ZoneState::kEmpty : ZoneState::kClosed, write_pointer});
    zone.writes.pop_back();
  }
  for (Write& write : zone.writes) {
    if (write.sequence <= state_.flushed_sequence) continue;
    tear_write(write);
    write.sequence = state_.flushed_sequence;
  }
}

// Loses none, about half, or all of the blocks.
void SimulatedMedia::tear_write(Write& write) {
  const double loss_probability = static_cast<double>(draw_below(3)) / 2;
  const uint32_t block_size = state_.table.get_geometry().block_size;
  write.data = Buffer::copy_from(write.data.view());
  for (size_t offset = 0; offset < write.data.size(); offset += block_size) {
    if (draw_event(loss_probability)) std::fill_n(write.data.mutable_data() + offset, block_size, kFillerByte);
  }
}

bool SimulatedMedia::inject_bit_rot(ZoneId zone_id) {
  const uint64_t written_bytes = state_.table.get_written_bytes(zone_id);
  return written_bytes > 0 && corrupt_byte(zone_id, draw_below(written_bytes));
}

bool SimulatedMedia::corrupt_byte(ZoneId zone_id, uint64_t offset) {
  std::vector<Write>& writes = state_.zones.at(zone_id).writes;
  const auto write = find_write(writes, offset);
  if (write == writes.end() || write->offset > offset) return false;
  write->data = Buffer::copy_from(write->data.view());
  char& byte = write->data.mutable_data()[offset - write->offset];
  byte = static_cast<char>(byte ^ (1 << draw_below(8)));
  return true;
}

void SimulatedMedia::force_zone_state(ZoneId zone_id, ZoneState state) {
  state_.table.set_zone(zone_id, {state, state_.table.get_written_bytes(zone_id)});
}

Buffer SimulatedMedia::read_durable_bytes(ZoneId zone_id) const {
  Buffer output = make_filled_buffer(state_.table.get_written_bytes(zone_id), '\0');
  overlay_writes(state_.zones.at(zone_id).writes, 0, output, state_.flushed_sequence);
  return output;
}

bool SimulatedMedia::draw_event(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

}  // namespace zonestore
