#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "gateway/system_records.h"

namespace zonestore {

// A RecordStore in memory, for unit tests.
class MemoryRecordStore final : public RecordStore {
 public:
  explicit MemoryRecordStore(Runtime& runtime) : runtime_(runtime) {}

  Task<Result<std::vector<std::string>>> list_records(std::string prefix) override {
    ++list_counts[prefix];
    std::vector<std::string> suffixes;
    for (const std::string& name : names) {
      if (name.starts_with(prefix)) suffixes.push_back(name.substr(prefix.size()));
    }
    co_return suffixes;
  }

  Task<Result<void>> add_record(std::string name) override {
    co_await runtime_.sleep_for(write_delay);
    if (is_overloaded) co_return make_error(ErrorCode::kOverloaded, "GC has not yet freed enough zones");
    if (is_full) co_return make_error(ErrorCode::kNoSpace, "the cluster is full");
    names.insert(std::move(name));
    co_return {};
  }

  Task<Result<void>> add_records_to_reserve(std::set<std::string> new_names) override {
    if (is_full) co_return make_error(ErrorCode::kNoSpace, "the records exceed their share of the reserve");
    names.merge(new_names);
    co_return {};
  }

  Task<Result<void>> remove_record(std::string name) override {
    names.erase(name);
    co_return {};
  }

  Task<Result<RecordValue>> read_value(std::string name) override { co_return values[name]; }

  Task<Result<void>> replace_value(std::string name, uint64_t version, std::string bytes) override {
    co_await runtime_.sleep_for(write_delay);
    if (values[name].version == version) values[name] = {.version = version + 1, .bytes = bytes};
    if (values[name].bytes == bytes) co_return {};
    co_return make_error(ErrorCode::kConflict, "the record has another version");
  }

  ClusterVersion get_cluster_version() const override { return cluster_version; }

  Task<Result<void>> confirm_coordinator(CatalogDependency /*dependency*/) override {
    if (is_halted) co_return make_error(ErrorCode::kUnavailable, "the cluster is halted");
    co_return {};
  }

  bool is_owned_locally() const override { return true; }

  std::set<std::string> names;
  std::map<std::string, RecordValue> values;
  ClusterVersion cluster_version = kNewClusterVersion;
  std::map<std::string, int> list_counts;  // By prefix.
  Duration write_delay = 1ms;
  bool is_halted = false;
  bool is_full = false;  // So is the reserve.
  bool is_overloaded = false;

 private:
  Runtime& runtime_;
};

}  // namespace zonestore
