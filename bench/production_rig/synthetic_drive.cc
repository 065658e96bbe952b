#include "production_rig/synthetic_drive.h"

#include <fstream>
#include <map>

#include "base/io_buffer_pool.h"
#include "base/log.h"
#include "drive/emulated_drive.h"
#include "format/binary_layout.h"
#include "production_rig/aged_zone.h"
#include "production_rig/zone_file.h"
#include "runtime/loop_thread.h"
#include "target/drive_store.h"

namespace zonestore::bench {
namespace {

namespace fs = std::filesystem;

// Approximately those of a Western Digital ZN540.
constexpr Duration kReadLatency = 80us;
constexpr Duration kAppendLatency = 20us;
constexpr Duration kResetLatency = 16ms;
constexpr double kReadBytesPerSecond = 3e9;
constexpr double kWriteBytesPerSecond = 1.2e9;  // Finish also takes as long as writing the rest of the zone.

constexpr size_t kBufferPoolBytes = size_t{32} << 20;  // As in the ZNS backend.

// Zone 0 has the first superblock.
constexpr ZoneId kFirstAgedZoneId = 1;
// The file exists once the drive is aged, and holds its pb::DriveIdentity.
constexpr const char* kIdentityFileName = "identity";

Duration get_transfer_time(uint64_t size, double bytes_per_second) {
  return std::chrono::round<Duration>(1s * (static_cast<double>(size) / bytes_per_second));
}

// The state that the drives of one target share.
struct Enclosure {
  AgedDataset dataset;
  uint32_t target_index = 0;
  ContentPool pool{AgedDataset::kChunkBytes, AgedDataset::kChunkBytes, dataset.get_options().has_zero_content};
  ContentCompressor compressor{pool};
  LoopThread thread{"synthetic-drive"};
  LoopThread generator_thread{"synthetic-aged"};  // Generating a footer takes long, and must not delay appends.
};

// The contents of one drive. A zone with a file, even an empty one, is no longer aged. Appends to an aged zone
// that is still active go to a tail file, whose id is above those of the zones.
class Media {
 public:
  Media(const Enclosure& enclosure, fs::path directory, uint32_t drive_index)
      : enclosure_(enclosure), directory_(std::move(directory)), drive_index_(drive_index) {
    fs::create_directories(directory_);
    std::ifstream file(directory_ / kIdentityFileName);
    ZS_CHECK(identity_.ParseFromString(std::string(std::istreambuf_iterator(file), {})));
  }

  ZoneTable load_zone_table() {
    for (const fs::path& path : fs::directory_iterator(directory_)) {
      if (path.filename() != kIdentityFileName) get_file(std::stoul(path.filename()));
    }
    ZoneTable table(options_.geometry);
    for (ZoneId zone_id = 0; zone_id < options_.geometry.zone_count; ++zone_id) {
      const auto file = files_.find(get_file_id(zone_id));
      const uint64_t size = get_aged_size(zone_id) + (file == files_.end() ? 0 : file->second->get_written_bytes());
      const bool is_full =
          size == options_.geometry.zone_capacity_bytes || (file != files_.end() && file->second->is_finished());
      if (size > 0) table.set_zone(zone_id, {is_full ? ZoneState::kFull : ZoneState::kClosed, size});
    }
    return table;
  }

  // Empty `bytes` finish the zone.
  void append_bytes(ZoneId zone_id, std::string_view bytes) { get_file(get_file_id(zone_id)).append_bytes(bytes); }

  void reset_zone(ZoneId zone_id) {
    files_.erase(zone_id);
    fs::remove(directory_ / std::to_string(zone_id));  // The generator's thread may still read it.
    ZS_CHECK(std::ofstream(directory_ / std::to_string(zone_id), std::ios::trunc).good());
    get_file(zone_id);
  }

  Buffer read_bytes(ZoneId zone_id, uint64_t offset, size_t length) {
    const uint64_t aged_size = get_aged_size(zone_id);
    BufferChain bytes;
    if (offset < aged_size)
      bytes = make_aged_zone(zone_id).generate_bytes(offset, std::min(length, aged_size - offset));
    if (bytes.size() < length)
      bytes.append(get_file(get_file_id(zone_id)).read_bytes(offset + bytes.size() - aged_size, length - bytes.size()));
    return bytes.flatten();
  }

  std::vector<bool> list_full_aged_zones() const {
    std::vector<bool> flags(options_.geometry.zone_count);
    for (ZoneId zone_id = 0; zone_id < flags.size(); ++zone_id)
      flags[zone_id] = get_aged_size(zone_id) == options_.geometry.zone_capacity_bytes;
    return flags;
  }

  // By zone id. Any thread may read them, because they no longer change.
  std::map<ZoneId, std::shared_ptr<const ZoneFile>> list_finished_files() const {
    std::map<ZoneId, std::shared_ptr<const ZoneFile>> files;
    for (const auto& [file_id, file] : files_) {
      if (file_id < options_.geometry.zone_count && file->is_finished()) files[file_id] = file;
    }
    return files;
  }

  AgedZone make_aged_zone(ZoneId zone_id) const {
    const uint64_t segment_index =
        enclosure_.dataset.get_segment_index(enclosure_.target_index, drive_index_, zone_id - kFirstAgedZoneId);
    return {enclosure_.dataset, enclosure_.pool, identity_, segment_index, enclosure_.target_index};
  }

  // It takes effect when the drive is next opened.
  void add_aged_zones(const pb::DriveIdentity& identity) const {
    std::ofstream file(directory_ / kIdentityFileName);
    ZS_CHECK((file << identity.SerializeAsString()).flush().good());
  }

 private:
  uint64_t get_aged_size(ZoneId zone_id) const {
    if (identity_.drive_id() == 0 || zone_id - kFirstAgedZoneId >= options_.aged_zone_count || files_.contains(zone_id))
      return 0;
    const uint64_t capacity = options_.geometry.zone_capacity_bytes;
    const uint64_t remaining_count = kFirstAgedZoneId + options_.aged_zone_count - zone_id;
    return std::min(capacity, align_down(capacity * remaining_count / (options_.active_zone_count + 1),
                                         options_.geometry.block_size));
  }

  uint32_t get_file_id(ZoneId zone_id) const {
    return zone_id + (get_aged_size(zone_id) > 0 ? options_.geometry.zone_count : 0);
  }

  ZoneFile& get_file(uint32_t file_id) {
    if (const auto file = files_.find(file_id); file != files_.end()) return *file->second;
    return *(files_[file_id] = std::make_shared<ZoneFile>(directory_ / std::to_string(file_id), enclosure_.compressor));
  }

  const Enclosure& enclosure_;
  const AgedDatasetOptions& options_ = enclosure_.dataset.get_options();
  const fs::path directory_;
  const uint32_t drive_index_;
  pb::DriveIdentity identity_;
  std::map<uint32_t, std::shared_ptr<ZoneFile>> files_;  // For the enclosure's thread, once the drive is open.
};

class SyntheticDrive final : public EmulatedDrive {
 public:
  SyntheticDrive(EventLoop& loop, std::shared_ptr<Enclosure> enclosure, const fs::path& directory, uint32_t drive_index)
      : EmulatedDrive(directory),
        loop_(loop),
        enclosure_(std::move(enclosure)),
        media_(std::make_shared<Media>(*enclosure_, directory, drive_index)),
        table_(media_->load_zone_table()) {}

  const Media& get_media() const { return *media_; }

  Buffer allocate_append_buffer(ZoneId /*zone_id*/, uint64_t /*expected_offset*/, size_t size) override {
    return buffer_pool_.allocate_pages(size).slice(0, size);
  }

  Task<Result<uint64_t>> append_to_zone(ZoneId zone_id, BufferChain data) override {
    ZS_CO_ASSIGN(const uint64_t offset, table_.reserve_append(zone_id, data.size()));
    const TimePoint end_time = reserve_transfer(data.size(), kWriteBytesPerSecond) + kAppendLatency;
    co_await run_command(end_time, [zone_id, owned = std::move(data)](Media& media) {
      media.append_bytes(zone_id, owned.flatten().view());
      return Buffer();
    });
    co_return offset;
  }

  Task<Result<Buffer>> read_from_zone(ZoneId zone_id, uint64_t offset, size_t length) override {
    ZS_CO_TRY(table_.check_read(zone_id, offset, length));
    const TimePoint end_time = reserve_transfer(length, kReadBytesPerSecond) + kReadLatency;
    const auto generate_bytes = [=](const Media& media) {
      return media.make_aged_zone(zone_id).generate_bytes(offset, length);
    };
    if (is_full_aged_zone_[zone_id])
      co_return co_await run_command(end_time, generate_bytes, &Enclosure::generator_thread);
    if (const auto entry = finished_files_.find(zone_id); entry != finished_files_.end()) {
      const auto read_file = [=, file = entry->second](const Media&) { return file->read_bytes(offset, length); };
      co_return co_await run_command(end_time, read_file, &Enclosure::generator_thread);
    }
    co_return co_await run_command(end_time, [=](Media& media) { return media.read_bytes(zone_id, offset, length); });
  }

  bool has_volatile_write_cache() const override { return false; }
  Task<Result<void>> flush_writes() override { co_return {}; }

  Task<Result<void>> finish_zone(ZoneId zone_id) override {
    const uint64_t unwritten_bytes = get_geometry().zone_capacity_bytes - get_zone_info(zone_id).write_pointer;
    co_await run_command(loop_.get_time() + get_transfer_time(unwritten_bytes, kWriteBytesPerSecond),
                         [=](Media& media) {
                           media.append_bytes(zone_id, {});
                           return Buffer();
                         });
    co_return table_.finish_zone(zone_id);
  }

  Task<Result<void>> reset_zone(ZoneId zone_id) override {
    is_full_aged_zone_[zone_id] = false;
    finished_files_.erase(zone_id);
    co_await run_command(loop_.get_time() + kResetLatency, [=](Media& media) {
      media.reset_zone(zone_id);
      return Buffer();
    });
    co_return table_.reset_zone(zone_id);
  }

 private:
  struct Completion {
    Buffer bytes;
    Condition completed;
  };

  const ZoneTable& get_zone_table() const override { return table_; }

  // Returns when the transfer ends. Transfers do not overlap.
  TimePoint reserve_transfer(size_t size, double bytes_per_second) {
    return idle_time_ = std::max(idle_time_, loop_.get_time()) + get_transfer_time(size, bytes_per_second);
  }

  template <typename Command>
  Task<Buffer> run_command(TimePoint end_time, Command command, LoopThread Enclosure::* thread = &Enclosure::thread) {
    const auto completion = std::make_shared<Completion>();
    ((*enclosure_).*thread)
        .spawn_task([end_time, completion, media = media_, owned = std::move(command),
                     queue = loop_.get_post_queue()](EventLoop& device_loop) -> Task<> {
          Buffer bytes = owned(*media);
          if (end_time > std::chrono::steady_clock::now()) co_await device_loop.sleep_until(end_time);
          queue->post([completion, result = std::move(bytes)] {
            completion->bytes = result;
            completion->completed.notify_all();
          });
        });
    co_await completion->completed.wait();
    co_return std::move(completion->bytes);
  }

  EventLoop& loop_;
  const std::shared_ptr<Enclosure> enclosure_;
  const std::shared_ptr<Media> media_;
  ZoneTable table_;
  std::vector<bool> is_full_aged_zone_ = media_->list_full_aged_zones();
  // Like aged data, what an earlier process has coded is read without delaying appends.
  std::map<ZoneId, std::shared_ptr<const ZoneFile>> finished_files_ = media_->list_finished_files();
  IoBufferPool buffer_pool_ = IoBufferPool::create(kBufferPoolBytes).value();
  TimePoint idle_time_;
};

}  // namespace

std::vector<std::unique_ptr<ZonedDrive>> open_synthetic_drives(EventLoop& loop, const fs::path& directory,
                                                               const AgedDataset& dataset, uint32_t target_index) {
  const auto enclosure = std::make_shared<Enclosure>(dataset, target_index);
  std::vector<std::unique_ptr<ZonedDrive>> drives(dataset.get_options().drive_count);
  for (uint32_t index = 0; index < drives.size(); ++index)
    drives[index] =
        std::make_unique<SyntheticDrive>(loop, enclosure, directory / fmt::format("drive-{}", index), index);
  return drives;
}

Task<Result<void>> age_synthetic_drives(EventLoop& loop, fs::path directory, AgedDataset dataset,
                                        uint32_t target_index) {
  const AgedDatasetOptions& options = dataset.get_options();
  TargetContext context{.runtime = loop};
  for (const auto& drive : open_synthetic_drives(loop, directory, dataset, target_index)) {
    const Media& media = dynamic_cast<SyntheticDrive&>(*drive).get_media();
    DriveStore store(context, *drive);
    ZS_CO_ASSIGN(const DriveInventory inventory, co_await read_drive_inventory(store.get_scheduler()));
    if (inventory.superblock_zone_id != 0 || !inventory.replica_zones.empty())
      co_return make_error(ErrorCode::kInvalidArgument, "drive={} is not newly formatted", drive->get_name());
    SuperblockLog& log = store.get_superblock_log();
    log.load_inventory(inventory);
    const uint32_t offset = media.make_aged_zone(kFirstAgedZoneId).get_footer().get_last_part_offset();
    for (ZoneId index = 0; options.zone_format_version > 1 && index < options.aged_zone_count; ++index)
      log.get_footer_hints().set_offset(kFirstAgedZoneId + index, offset);
    while (log.get_footer_hints().has_unstored_slices()) ZS_CO_TRY(co_await log.write_superblock());
    media.add_aged_zones(log.get_identity());
  }
  co_return {};
}

}  // namespace zonestore::bench
