#include "cli/command_line.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <regex>
#include <span>

#include "cli/admin_commands.h"
#include "cli/bench_command.h"
#include "cli/certificates.h"
#include "cli/cluster_connection.h"
#include "cli/deleted_commands.h"
#include "cli/key_commands.h"
#include "cli/local/launcher.h"
#include "cli/node_commands.h"
#include "cli/node_process.h"
#include "cli/quota_commands.h"
#include "cli/rebuild_command.h"
#include "cli/settings_check.h"
#include "cli/webhook_commands.h"
#include "controller/cluster_creation.h"
#include "protocol/events.h"

namespace zonestore {
namespace {

void throw_on_error(const Result<void>& result) {
  if (!result) throw std::runtime_error(result.error().message);
}

std::string make_flag_name(std::string_view key) { return "--" + absl::StrReplaceAll(std::string(key), {{"_", "-"}}); }

// Returns the value of an option, or an empty string if it was not given.
std::string get_text(const CLI::App& command, const std::string& name) {
  return command[name]->empty() ? "" : command[name]->results().back();
}

bool prints_json(const CLI::App& command) { return command.count("--json") > 0; }

Result<void> apply_flags(const CLI::App& command, Settings& settings) {
  for (const SettingDefinition& definition : define_settings(settings)) {
    if (!definition.table.empty() && definition.table != command.get_name()) continue;
    const CLI::Option* flag = command.get_option_no_throw(make_flag_name(definition.key));
    if (flag == nullptr || flag->empty()) continue;
    if (const Result<void> result = definition.assign_values(flag->results()); !result) {
      return make_error(ErrorCode::kInvalidArgument, "{} {}: {}", flag->get_name(), flag->results().back(),
                        result.error().message);
    }
  }
  return {};
}

void add_node_command(CLI::App& app, const std::string& role, Result<void> (*run_node)(Settings)) {
  CLI::App* command = app.add_subcommand(role, fmt::format("Run a {} of a deployment", role));
  command->add_option("--config", "A TOML file. Flags override it")->type_name("FILE");
  command->footer(
      "Secrets come from the file, or from ZONESTORE_CLUSTER_SECRET, ZONESTORE_PREVIOUS_CLUSTER_SECRET, "
      "ZONESTORE_ACCESS_KEY_ID, "
      "ZONESTORE_SECRET_ACCESS_KEY and ZONESTORE_STATUS_PASSWORD.");
  Settings defaults;
  for (const SettingDefinition& definition : define_settings(defaults)) {
    if (definition.kind == SettingDefinition::Kind::kSecret || (!definition.table.empty() && definition.table != role))
      continue;
    CLI::Option* flag = command->add_option(make_flag_name(definition.key))
                            ->description(std::string(definition.help))
                            ->type_name("VALUE");
    if (definition.kind == SettingDefinition::Kind::kList) flag->delimiter(',')->take_all()->type_name("A,B,...");
  }
  command->callback([command, run_node] {
    Settings settings;
    if (command->count("--config") > 0) throw_on_error(load_settings_file(get_text(*command, "--config"), settings));
    throw_on_error(load_environment_secrets(settings));
    throw_on_error(apply_flags(*command, settings));
    throw_on_error(check_encryption(settings, command->get_name()));
    throw_on_error(run_node(settings));
  });
}

void add_check_config_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("check-config", "Validate a configuration file and print the keys that it sets");
  command->add_option("file")->required();
  const std::vector<std::string> all_roles = {"controller", "gateway", "target"};
  command->add_option("--role", "Check the files and addresses of only this role")->check(CLI::IsMember(all_roles));
  command->callback([command, all_roles] {
    Settings settings;
    const std::string path = get_text(*command, "file");
    const Result<std::string> description = describe_settings_file(path, settings);
    if (!description) throw std::runtime_error(description.error().message);
    const std::vector<std::string> roles = command->count("--role") > 0 ? (*command)["--role"]->results() : all_roles;
    for (const std::string& role : roles) {
      const Result<void> checked = check_settings(settings, role);
      if (!checked) throw std::runtime_error(fmt::format("{}: {}", path, checked.error().message));
    }
    fmt::print("{}", *description);
    std::fflush(stdout);  // The warnings follow the keys.
    for (const std::string& role : roles) {
      if (const auto keys = list_missing_keys(settings, role); !keys.empty()) {
        fmt::print(stderr, "warning: a {} does not start unless a flag or a variable sets {}\n", role,
                   fmt::join(keys, ", "));
      }
    }
  });
}

void add_certificate_command(CLI::App& app) {
  CLI::App* create =
      app.add_subcommand("certificate", "Create TLS certificates")
          ->require_subcommand()
          ->add_subcommand("create", "Write a certificate for nodes and etcd, and its authority if there is none");
  const auto request = std::make_shared<CertificateRequest>();
  create->add_option("hosts", request->hosts, "DNS names, such as *.example.com, and IP addresses")
      ->required()
      ->delimiter(',');
  create->add_option("--dir", request->directory, "Holds the authority, and receives the files")->required();
  create->add_option("--name", request->name, "The files are NAME.crt and NAME.key")->capture_default_str();
  create->add_option("--days", request->lifetime_days, "The lifetime")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str();
  create->callback([request] {
    throw_on_error(create_certificate(*request));
    fmt::print(
        "Copy ca.crt, {0}.crt and {0}.key from {1} to the hosts. Keep ca.key off them: it signs further "
        "certificates.\n",
        request->name, request->directory.string());
  });
}

using AdminAction = std::function<Task<Result<void>>(NodeEnvironment, const Settings&, const CLI::App&)>;

Result<void> run_admin_action(const CLI::App& command, const AdminAction& action) {
  Settings settings;
  if (command.count("--dir") > 0) {
    ZS_TRY(load_settings_file(get_text(command, "--dir") + "/cluster.toml", settings));
  } else if (command.count("--config") > 0) {
    ZS_TRY(load_settings_file(get_text(command, "--config"), settings));
    ZS_TRY(load_environment_secrets(settings));
  } else {
    return make_error(ErrorCode::kInvalidArgument, "--dir or --config is required");
  }
  EventLoop loop;
  ZS_ASSIGN(const ClusterConnection connection, ClusterConnection::create(loop, settings));
  return loop.run_task(action(connection.get_environment(), settings, command));
}

CLI::App* add_admin_command(CLI::App& parent, const std::string& name, const std::string& help, AdminAction action) {
  CLI::App* command = parent.add_subcommand(name, help);
  CLI::Option* directory = command->add_option("--dir", "The directory of a local cluster")->type_name("DIR");
  command->add_option("--config", "The configuration file of a deployment")->type_name("FILE")->excludes(directory);
  command->callback([command, action = std::move(action)] { throw_on_error(run_admin_action(*command, action)); });
  return command;
}

void add_inspection_commands(CLI::App& app) {
  add_admin_command(app, "status", "Show the cluster's health, and what to do about problems",
                    [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                      return print_status(environment, prints_json(command));
                    })
      ->add_flag("--json")
      ->description("Print JSON");

  CLI::App* locate = add_admin_command(app, "locate", "Show an object's owner and replicas",
                                       [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                                         return print_placement(environment, get_text(command, "bucket"),
                                                                get_text(command, "key"), prints_json(command));
                                       });
  locate->add_option("bucket")->required();
  locate->add_option("key")->required();
  locate->add_flag("--json")->description("Print JSON");
}

void add_membership_command(CLI::App& app, const std::string& name, const std::string& help, pb::AdminAction action) {
  CLI::App* added = add_admin_command(
      app, name, help,
      [action](NodeEnvironment environment, const Settings&, const CLI::App& command) -> Task<Result<void>> {
        const std::string node_name = get_text(command, "node");
        ZS_CO_TRY(co_await administer_node(environment, action, node_name, get_text(command, "--drive")));
        if (action != pb::ADMIN_ACTION_REMOVE || command.count("--drive") > 0 || command.count("--dir") == 0)
          co_return {};
        co_return remove_cluster_node(get_text(command, "--dir"), node_name);
      });
  added->add_option("node", "The name of a gateway or target")->required();
  added->add_option("--drive", "Only this drive of the target")->type_name("ID");
}

void add_init_command(CLI::App& app) {
  add_admin_command(app, "init", "Create a new cluster in an empty etcd. After a loss of etcd, use `rebuild` instead",
                    [](NodeEnvironment environment, const Settings&, const CLI::App&) -> Task<Result<void>> {
                      ZS_CO_ASSIGN(const uint64_t cluster_id,
                                   co_await create_cluster(environment.runtime, environment.coordinator));
                      fmt::print("Created cluster_id={:016x}.\n", cluster_id);
                      co_return {};
                    });
}

void add_upgrade_command(CLI::App& app) {
  add_admin_command(
      *app.add_subcommand("upgrade", "Complete an upgrade of the nodes")->require_subcommand(), "finalize",
      "Enable the features of the release that every node runs. A downgrade is then impossible",
      [](NodeEnvironment environment, const Settings&, const CLI::App&) { return finalize_upgrade(environment); });
}

void add_coding_command(CLI::App& app) {
  add_admin_command(app, "coding", "Set the erasure code of stored data",
                    [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                      return switch_coding(environment, get_text(command, "code"));
                    })
      ->add_option("code", "K+M for K data and M parity members, such as 9+3, or `off` for three replicas")
      ->required();
}

void add_rebuild_command(CLI::App& app) {
  const auto options = std::make_shared<RebuildOptions>();
  CLI::App* rebuild = add_admin_command(
      app, "rebuild", "Reconstruct a lost or restored etcd from the drives",
      [options](NodeEnvironment environment, const Settings&, const CLI::App& command) -> Task<Result<void>> {
        if (options->target_count == 0 && command.count("--dir") > 0) {
          ZS_CO_ASSIGN(auto directory,
                       ClusterDirectory::open_directory(get_text(command, "--dir"), /*may_create=*/false));
          options->target_count = directory.list_nodes("target").size();
        }
        co_return co_await run_rebuild(environment, *options);
      });
  rebuild->add_option("--targets", options->target_count, "How many targets the cluster had. Required with --config")
      ->check(CLI::Range(3, 100'000));
  rebuild->add_flag("--halt", options->halts_cluster,
                    "Halt the cluster if it serves. Use it after restoring a snapshot");
  rebuild->add_flag("--declare-lost", options->declares_loss,
                    "Continue without targets or drives that will not return, in at most two failure domains");
  rebuild->add_flag("--ignore-missing-targets", options->ignores_missing_targets,
                    "Continue with three or more incomplete failure domains. This may lose acknowledged writes");
  rebuild->add_flag("--accept-old-drives", options->accepts_old_drives,
                    "Continue with drives that missed a rebuild or a change of the targets. Never use it for copies");
}

void add_key_commands(CLI::App& app) {
  CLI::App& key = *app.add_subcommand("key", "Manage access keys")->require_subcommand();
  add_admin_command(key, "add", "Create an access key",
                    [](NodeEnvironment environment, const Settings& settings, const CLI::App& command) {
                      return add_access_key(environment, settings, prints_json(command));
                    })
      ->add_flag("--json")
      ->description("Print JSON");
  add_admin_command(key, "list", "List the valid access keys",
                    [](NodeEnvironment environment, const Settings& settings, const CLI::App&) {
                      return list_access_keys(environment, settings);
                    });
  const auto options = std::make_shared<EnableKeyOptions>();
  CLI::App* enable =
      add_admin_command(key, "enable", "Make a key valid again after a rebuild",
                        [options](NodeEnvironment environment, const Settings& settings, const CLI::App& command) {
                          return enable_access_key(environment, settings, get_text(command, "access_key_id"), *options);
                        });
  enable->add_option("access_key_id")->required();
  enable->add_flag("--derive-secret", options->derives_secret,
                   "For a key of `key add` that the drives lack, such as one of version 0.1.0");
  enable->add_flag("--not-removed", options->is_confirmed_unremoved,
                   "Confirm that the key was never removed, after a rebuild that has lost removals");
  add_admin_command(key, "remove", "Invalidate a key and the credentials derived from it",
                    [](NodeEnvironment environment, const Settings& settings, const CLI::App& command) {
                      return remove_access_key(environment, settings, get_text(command, "access_key_id"));
                    })
      ->add_option("access_key_id")
      ->required();
}

void add_credential_commands(CLI::App& app) {
  CLI::App& credential =
      *app.add_subcommand("credential", "Manage expiring credentials for a key prefix")->require_subcommand();
  const auto request = std::make_shared<CredentialRequest>();
  CLI::App* issue =
      add_admin_command(credential, "issue", "Derive a credential from an access key",
                        [request](NodeEnvironment environment, const Settings& settings, const CLI::App& command) {
                          return issue_credential(environment, settings, *request, prints_json(command));
                        });
  issue->add_flag("--json")->description("Print JSON");
  issue->add_option("--bucket", request->bucket)->required();
  issue->add_option("--prefix", request->prefix, "Ends in /. With --prefix '', the whole bucket")->required();
  issue->add_option("--actions", request->actions, "Some of read,list,append,write,delete,hold")->required();
  issue->add_option("--expires-in", request->lifetime, "Such as 90s, 30m, 12h or 7d")
      ->type_name("DURATION")
      ->capture_default_str();
  issue->add_option("--parent-key", request->parent_key_id,
                    "The access key to derive it from (default: the configured one)");
  add_admin_command(credential, "list-revoked", "List the revoked credentials and the removed keys",
                    [](NodeEnvironment environment, const Settings& settings, const CLI::App&) {
                      return list_revocations(environment, settings);
                    });
  CLI::App* revoke =
      add_admin_command(credential, "revoke", "Invalidate one credential, or those of a session name",
                        [](NodeEnvironment environment, const Settings& settings, const CLI::App& command) {
                          if (command.count("--session-name") > 0)
                            return revoke_session(environment, settings, get_text(command, "--session-name"));
                          return revoke_credential(environment, settings, get_text(command, "access_key_id"));
                        });
  CLI::App* revoked = revoke->add_option_group("What to revoke")->require_option(1);
  revoked->add_option("access_key_id");
  revoked->add_option("--session-name", "All credentials that AssumeRole has issued under this name so far");
}

void add_deleted_commands(CLI::App& app) {
  CLI::App& deleted = *app.add_subcommand("deleted", "Recover deleted or replaced objects")->require_subcommand();
  CLI::App* list = add_admin_command(deleted, "list", "List the objects that can be restored",
                                     [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                                       return print_kept_objects(
                                           environment, {get_text(command, "bucket"), get_text(command, "--prefix")},
                                           prints_json(command));
                                     });
  CLI::App* restore =
      add_admin_command(deleted, "restore", "Restore the object of a key that was deleted last",
                        [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                          return restore_kept_object(environment, get_text(command, "bucket"), get_text(command, "key"),
                                                     get_text(command, "--id"), command["--replace"]->as<bool>());
                        });
  CLI::App* purge = add_admin_command(
      deleted, "purge", "Give up the deleted objects of a key. This cannot be undone",
      [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
        const bool is_single_key = command.count("--prefix") == 0;
        if (is_single_key && command.count("key") == 0) throw CLI::RequiredError("key or --prefix");
        return purge_kept_objects(environment, {get_text(command, "bucket"),
                                                get_text(command, is_single_key ? "key" : "--prefix"), is_single_key});
      });
  for (CLI::App* command : {list, restore, purge}) command->add_option("bucket")->required();
  list->add_option("--prefix", "Only the keys that start with it");
  list->add_flag("--json")->description("Print JSON");
  restore->add_option("key")->required();
  restore->add_option("--id", "Restore the object with this id of `deleted list` instead");
  restore->add_flag("--replace")->description("Replace the key's current object, which is then kept");
  purge->add_option("--prefix", "Instead of one key, all that start with it. With --prefix '', the whole bucket")
      ->excludes(purge->add_option("key"));
}

void add_bucket_command(CLI::App& app) {
  CLI::App& bucket =
      *app.add_subcommand("bucket", "Manage bucket settings that S3 has no API for")->require_subcommand();
  const auto options = std::make_shared<BucketOptions>();
  CLI::App* set = add_admin_command(
      bucket, "set", "Change settings of a bucket",
      [options](NodeEnvironment environment, const Settings&, const CLI::App&) {
        if (options->keep_deleted.empty() && options->close_after.empty() && options->max_event_backlog.empty())
          throw CLI::RequiredError("--keep-deleted, --close-after or --max-event-backlog");
        return set_bucket_options(environment, *options);
      });
  set->add_option("bucket", options->bucket)->required();
  set->add_option("--keep-deleted", options->keep_deleted,
                  "Keep every deleted or replaced object this long, such as 7d. 0s turns it off")
      ->type_name("DURATION");
  set->add_option("--close-after", options->close_after,
                  "Close each trip that has had no append for this long, such as 1h. 0s turns it off")
      ->type_name("DURATION");
  set->add_option(
         "--max-event-backlog", options->max_event_backlog,
         fmt::format("Keep up to this many undelivered events per webhook (default: {})", kDefaultMaxBacklogCount))
      ->type_name("COUNT");
}

void add_webhook_commands(CLI::App& app) {
  CLI::App& webhook = *app.add_subcommand("webhook", "Manage the destinations of events")->require_subcommand();
  const auto options = std::make_shared<WebhookOptions>();
  CLI::App* add = add_admin_command(webhook, "add", "Name a URL for the events of buckets, and print its secret",
                                    [options](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                                      return add_webhook(environment, *options, prints_json(command));
                                    });
  add->add_option("name", options->name)->required();
  add->add_option("url", options->url)->required();
  add->add_option("--ca-file", options->ca_file, "The authorities that verify the server (default: the system's)")
      ->type_name("FILE");
  add->add_flag("--system-ca", options->uses_system_ca, "With --replace: forget the earlier --ca-file")
      ->excludes("--ca-file");
  add->add_option("--secret-file", options->secret_file, "Holds the secret, whsec_BASE64 (default: a random one)")
      ->type_name("FILE");
  add->add_flag("--replace", options->replaces_webhook,
                "Change an existing webhook. It keeps its backlog, and by default its secret and authorities");
  CLI::App* list = add_admin_command(webhook, "list", "List the webhooks",
                                     [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                                       return print_webhooks(environment, prints_json(command));
                                     });
  for (CLI::App* command : {add, list}) command->add_flag("--json")->description("Print JSON");
  add_admin_command(webhook, "remove", "Remove a webhook that no bucket uses, and discard its undelivered events",
                    [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                      return remove_webhook(environment, get_text(command, "name"));
                    })
      ->add_option("name")
      ->required();
}

void add_quota_commands(CLI::App& app) {
  CLI::App& quota = *app.add_subcommand("quota", "Limit the bytes under key prefixes")->require_subcommand();
  CLI::App* set = add_admin_command(quota, "set", "Create or change the quota of a prefix",
                                    [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                                      return set_quota(environment, get_text(command, "bucket"),
                                                       get_text(command, "--prefix"), get_text(command, "--max-bytes"));
                                    });
  CLI::App* remove =
      add_admin_command(quota, "remove", "Remove the quota of a prefix",
                        [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                          return remove_quota(environment, get_text(command, "bucket"), get_text(command, "--prefix"));
                        });
  CLI::App* list =
      add_admin_command(quota, "list", "List the quotas, and how much of each is used",
                        [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                          return print_quotas(environment, get_text(command, "bucket"), prints_json(command));
                        });
  CLI::App* usage =
      add_admin_command(app, "usage", "Show the bytes and objects of a bucket, or of a prefix with a quota",
                        [](NodeEnvironment environment, const Settings&, const CLI::App& command) {
                          return print_usage(environment, get_text(command, "bucket"), get_text(command, "--prefix"),
                                             prints_json(command));
                        });
  for (CLI::App* command : {set, remove, usage}) command->add_option("bucket")->required();
  for (CLI::App* command : {set, remove})
    command->add_option("--prefix", "Such as customer-1/. With --prefix '', the whole bucket")->required();
  set->add_option("--max-bytes", "Such as 500GB or 2TiB")->type_name("SIZE")->required();
  list->add_option("bucket", "Default: all buckets");
  usage->add_option("--prefix", "A prefix of `quota list`");
  for (CLI::App* command : {list, usage}) command->add_flag("--json")->description("Print JSON");
}

void add_cluster_up_options(CLI::App& up, ClusterShape& shape) {
  const CLI::Validator size_value(
      [](std::string& text) {
        const Result<uint64_t> size = parse_size(text);
        if (!size) return fmt::format("{}, but found {}", size.error().message, text);
        if (*size == 0) return fmt::format("expected at least 1 byte, but found {}", text);
        text = std::to_string(*size);
        return std::string();
      },
      "SIZE");
  up.option_defaults()->always_capture_default()->take_last();
  up.add_option("--gateways", shape.gateways)->check(CLI::Range(1, 1000));
  up.add_option("--targets", shape.targets)->check(CLI::Range(3, 1000));
  up.add_option("--failure-domains", shape.failure_domains, "Default: one per target")
      ->check(CLI::Range(3, 1000))
      ->default_str("");
  up.add_option("--drives", shape.drives, "Per target")->check(CLI::Range(1, 64));
  up.add_option("--drive-size", shape.drive_size)->transform(size_value);
  up.add_option("--zone-size", shape.zone_size, "Default: 4MiB, or about 2MiB or 1MiB for a small cluster")
      ->transform(size_value)
      ->default_str("");
  up.add_option("--block-size", shape.block_size, "512 or 4096")->transform(size_value);
  up.add_option("--backend", shape.backend)->check(CLI::IsMember({"file", "memory"}));
  up.add_option("--replication", shape.replication, "Sets [gateway] replication, also in an existing cluster")
      ->check(CLI::IsMember({"direct", "relay"}));
  up.add_option("--coordinators", shape.coordinators, "etcd members, each with a controller")->check(CLI::Range(1, 7));
  up.add_option("--threads", shape.threads, "Per gateway")->check(CLI::Range(1, 256));
  up.add_option("--base-port", shape.base_port, "The first of the consecutive ports that the nodes use")
      ->check(CLI::Range(1, 65535));
  up.add_flag("--tls", shape.tls, "Serve S3 over TLS, with generated certificates");
  up.add_flag("--cluster-tls", shape.cluster_tls, "Use TLS between nodes and to etcd");
}

void add_cluster_commands(CLI::App& app) {
  CLI::App* cluster = app.add_subcommand("cluster", "Run a whole cluster on this machine")->require_subcommand();
  CLI::App* up =
      cluster->add_subcommand("up", "Create or resume a cluster. Higher counts add gateways, targets or drives");
  CLI::App* start = cluster->add_subcommand("start", "Start one stopped node again");
  CLI::App* down = cluster->add_subcommand("down", "Stop the processes and keep the data");
  for (CLI::App* command : {up, start, down})
    command->add_option("--dir", "Holds the configuration, logs and data")->type_name("DIR")->required();

  const auto shape = std::make_shared<ClusterShape>();
  add_cluster_up_options(*up, *shape);
  up->add_flag("--empty-etcd")->description("Stop every node and erase etcd first. `zonestore rebuild` must follow");
  up->callback([up, shape] {
    if (up->count("--empty-etcd") > 0) {
      throw_on_error(restart_with_empty_etcd(get_text(*up, "--dir")));
      return;
    }
    std::vector<std::string> given_fields;
    for (const CLI::Option* option : up->parse_order())
      given_fields.push_back(absl::StrReplaceAll(option->get_single_name(), {{"-", "_"}}));
    throw_on_error(start_cluster(get_text(*up, "--dir"), *shape, given_fields));
  });
  start->add_option("node", "A name from cluster.json")->required();
  start->callback([start] { throw_on_error(start_cluster_node(get_text(*start, "--dir"), get_text(*start, "node"))); });
  down->callback([down] { throw_on_error(stop_cluster(get_text(*down, "--dir"))); });
}

// An empty value, as from an unset shell variable, must not mean that the option is absent.
// Only the empty --prefix has a documented meaning, and a node's empty flag clears the key of its file.
void refuse_empty_values(CLI::App& command) {
  if (command.check_name("gateway") || command.check_name("target") || command.check_name("controller")) return;
  for (CLI::Option* option : command.get_options()) {
    if (option->check_lname("prefix")) continue;
    option->check([](const std::string& value) { return value.empty() ? "expected a non-empty value" : ""; });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) refuse_empty_values(*subcommand);
}

// CLI11 reads a number with a leading zero as octal.
void parse_numbers_as_decimal(CLI::App& command) {
  static const std::regex kNumericType("^(U?INT|SIZE)");
  static const std::regex kLeadingZeros(R"(^(\s*[+-]?)0+(?=\d))");
  for (CLI::Option* option : command.get_options()) {
    if (!std::regex_search(option->get_type_name(), kNumericType)) continue;
    option->transform([](const std::string& value) { return std::regex_replace(value, kLeadingZeros, "$1"); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) parse_numbers_as_decimal(*subcommand);
}

// For `--NAME=`, CLI11 takes the next argument as the value, or sets the flag.
void check_attached_values(std::span<char*> arguments) {
  for (const std::string_view argument : arguments) {
    if (argument == "--") return;
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1)
      throw CLI::ValidationError(std::string(argument), "expected a value after '='");
  }
}

}  // namespace

int run_command_line(int argument_count, char** arguments) {
  initialize_process();
  CLI::App app("An S3-compatible object store with APPEND, on zoned drives", "zonestore");
  app.set_version_flag("--version", "zonestore " ZONESTORE_VERSION);
  app.require_subcommand(1);
  add_cluster_commands(app);
  add_init_command(app);
  add_inspection_commands(app);
  add_membership_command(app, "drain", "Move a node's ranges or replicas away", pb::ADMIN_ACTION_DRAIN);
  add_membership_command(app, "undrain", "Use a drained node or drive again", pb::ADMIN_ACTION_UNDRAIN);
  add_membership_command(app, "remove", "Forget a node or drive that is drained or lost", pb::ADMIN_ACTION_REMOVE);
  add_membership_command(app, "declare-lost", "Stop waiting for a target or drive that will not return",
                         pb::ADMIN_ACTION_DECLARE_LOST);
  add_membership_command(app, "admit", "Let a target use drives that replace its previous ones",
                         pb::ADMIN_ACTION_ADMIT);
  add_upgrade_command(app);
  add_coding_command(app);
  add_rebuild_command(app);
  add_key_commands(app);
  add_credential_commands(app);
  add_bucket_command(app);
  add_webhook_commands(app);
  add_deleted_commands(app);
  add_quota_commands(app);
  add_node_command(app, "gateway", run_gateway);
  add_node_command(app, "target", run_target);
  add_node_command(app, "controller", run_controller);
  add_check_config_command(app);
  add_certificate_command(app);
  add_bench_command(app);
  refuse_empty_values(app);
  parse_numbers_as_decimal(app);
  try {
    check_attached_values(std::span(arguments, argument_count));
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "zonestore: {}\n", error.what());
    return 1;
  }
  return 0;
}

}  // namespace zonestore
