#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>

#include "cli/settings.h"

namespace zonestore {
namespace {

std::string format_key(std::string_view table, std::string_view key) {
  return fmt::format("{}{}{}", table, table.empty() ? "" : ".", key);
}

Result<std::string> get_scalar_text(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  return make_error(ErrorCode::kInvalidArgument, "expected a quoted string or an integer");
}

Result<void> assign_node(const SettingDefinition& definition, const toml::node& node) {
  std::vector<std::string> values;
  if (const toml::array* array = node.as_array();
      array != nullptr && definition.kind == SettingDefinition::Kind::kList) {
    for (const toml::node& element : *array) {
      ZS_ASSIGN(values.emplace_back(), get_scalar_text(element));
    }
  } else {
    ZS_ASSIGN(values.emplace_back(), get_scalar_text(node));
  }
  Result<void> result = definition.assign_values(values);
  if (result || definition.kind == SettingDefinition::Kind::kSecret) return result;
  return make_error(ErrorCode::kInvalidArgument, "{}, but found \"{}\"", result.error().message,
                    fmt::join(values, ", "));
}

Result<void> load_table(const std::string& path, const std::vector<SettingDefinition>& definitions,
                        std::string_view table_name, const toml::table& table) {
  for (const auto& [key, node] : table) {
    const auto fail = [&](std::string_view problem) {
      return make_error(ErrorCode::kInvalidArgument, "{}: line {}: {}: {}", path, key.source().begin.line,
                        format_key(table_name, key.str()), problem);
    };
    if (node.is_table() && table_name.empty()) {
      if (std::ranges::count(definitions, key.str(), &SettingDefinition::table) == 0)
        return fail("unknown table; expected gateway, target or controller");
      ZS_TRY(load_table(path, definitions, key.str(), *node.as_table()));
      continue;
    }
    std::vector<std::string_view> valid_keys;
    const SettingDefinition* match = nullptr;
    for (const SettingDefinition& definition : definitions) {
      if (definition.table != table_name) continue;
      valid_keys.push_back(definition.key);
      if (definition.key == key.str()) match = &definition;
    }
    if (match == nullptr) return fail(fmt::format("unknown key; the keys here are {}", fmt::join(valid_keys, ", ")));
    if (const Result<void> result = assign_node(*match, node); !result) return fail(result.error().message);
  }
  return {};
}

Result<void> load_file(const std::string& path, const std::vector<SettingDefinition>& definitions) {
  if (std::filesystem::is_directory(path)) {
    return make_error(ErrorCode::kInvalidArgument, "{}: expected a TOML file, but found a directory", path);
  }
  try {
    return load_table(path, definitions, "", toml::parse_file(path));
  } catch (const toml::parse_error& error) {
    if (!error.source().begin) return make_error(ErrorCode::kNotFound, "{}: {}", path, error.description());
    return make_error(ErrorCode::kInvalidArgument, "{}: line {}: {}", path, error.source().begin.line,
                      error.description());
  }
}

}  // namespace

Result<void> load_settings_file(const std::string& path, Settings& settings) {
  return load_file(path, define_settings(settings));
}

Result<std::string> describe_settings_file(const std::string& path, Settings& settings) {
  std::string description;
  std::vector<SettingDefinition> definitions = define_settings(settings);
  for (SettingDefinition& definition : definitions) {
    definition.assign_values = [&description, original = definition](const std::vector<std::string>& values) {
      const bool is_secret = original.kind == SettingDefinition::Kind::kSecret;
      description += fmt::format("{} = {}\n", format_key(original.table, original.key),
                                 is_secret ? "(secret)" : fmt::format("{}", fmt::join(values, ", ")));
      return original.assign_values(values);
    };
  }
  ZS_TRY(load_file(path, definitions));
  return description;
}

}  // namespace zonestore
