#pragma once

#include <string>
#include <utility>

#include "drive/zone_table.h"

namespace zonestore {

// The base of drives whose zone state is a ZoneTable.
class EmulatedDrive : public ZonedDrive {
 public:
  explicit EmulatedDrive(std::string name) : name_(std::move(name)) {}

  const std::string& get_name() const final { return name_; }
  const DriveGeometry& get_geometry() const final { return get_zone_table().get_geometry(); }
  ZoneInfo get_zone_info(ZoneId zone_id) const final { return get_zone_table().get_zone_info(zone_id); }

 private:
  virtual const ZoneTable& get_zone_table() const = 0;

  std::string name_;
};

}  // namespace zonestore
