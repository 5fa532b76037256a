#include "admin/pool_directory.h"
#include "admin/status_output.h"
#include "admin/upgrade.h"
#include "cli/pool_command.h"
#include "config/paths.h"
#include "io/credential_generation.h"
#include "io/credentials.h"

namespace hivefs {
namespace {

constexpr uint32_t kDefaultPathCount = 16;

struct HostArguments {
  std::string config_path;
  std::string name;
  std::string journal;
  uint32_t max_path_count = kDefaultPathCount;
  bool is_read_only = false;
  bool force = false;
  bool accept_data_loss = false;
  bool use_json = false;
};

Status AddHost(const HostArguments& arguments) {
  const Config admin = HIVEFS_TRY(LoadConfig(arguments.config_path));
  HIVEFS_TRY(ValidateIdentityName(arguments.name));
  const std::string directory = GetMemberDirectory(admin, arguments.name);
  if (PathExists(directory + "/host.pem")) {
    return MakeError(
        ErrorCode::kAlreadyExists,
        "host {} already has a credential in {}; `hivefs credential renew` replaces it",
        arguments.name, directory);
  }
  const Role role = arguments.is_read_only ? Role::kReadOnlyHost : Role::kHost;
  HIVEFS_TRY(
      WriteHostFiles(admin, arguments.name, role, CreateDefaultHostSettings(arguments.name)));
  fmt::print(
      "Added {}. Copy the files of {} to /etc/hivefs on it, and run: hivefs mount /mnt/hive\n",
      arguments.name, directory);
  return {};
}

Task<Status> PrintHosts(ShardRouter& router, const HostArguments& arguments) {
  const auto hosts = HIVEFS_CO_TRY(
      co_await ListHosts(router, arguments.max_path_count, GetTime() + kCommandTimeout));
  fmt::print("{}", arguments.use_json ? FormatJson({{"hosts", ConvertHostsToJson(hosts)}})
                                      : FormatHostTable(hosts));
  co_return Status();
}

Task<Result<std::vector<HostSummary>>> SelectJournals(ShardRouter& router,
                                                      const HostArguments& arguments) {
  auto hosts =
      HIVEFS_CO_TRY(co_await ListHosts(router, kDefaultPathCount, GetTime() + kCommandTimeout));
  std::erase_if(hosts, [&](const HostSummary& host) {
    return host.name != arguments.name ||
           (!arguments.journal.empty() && FormatJournalId(host.journal) != arguments.journal);
  });
  co_return hosts;
}

Status MakeUnknownHostError(const HostArguments& arguments) {
  return MakeError(ErrorCode::kNotFound,
                   "the pool knows no such journal of host {:?}; `hivefs host list` shows them",
                   arguments.name);
}

Task<Status> EvictHost(ShardRouter& router, const HostArguments& arguments) {
  auto hosts = HIVEFS_CO_TRY(co_await SelectJournals(router, arguments));
  if (hosts.empty()) co_return MakeUnknownHostError(arguments);
  // A host that returned with a blank journal keeps working while its earlier journal is evicted.
  if (!arguments.force) {
    std::erase_if(hosts,
                  [](const HostSummary& host) { return host.IsConnected() && !host.is_evicted; });
  }
  if (hosts.empty()) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "{} is connected; close its files or unmount it, or pass --force",
                        arguments.name);
  }
  for (const HostSummary& host : hosts) {
    HIVEFS_CO_TRY(
        co_await EvictJournalOnAllShards(router, host.journal, GetTime() + kCommandTimeout));
  }
  fmt::print(
      "{}Evicted {}. When it is connected again, its uncommitted writes appear in lost+found.\n",
      FormatHostTable(hosts), arguments.name);
  co_return Status();
}

// The pool directory may know a later generation than a restored pool. Below node level 1, it and
// this machine's clock are also the only evidence of an issuer whose clock was ahead.
Task<Status> RevokeCredentials(ShardRouter& router, Config admin, std::string name) {
  Timestamp time = ChooseIssueTime(HIVEFS_CO_TRY(LoadHostRevocation(admin, name)),
                                   std::chrono::system_clock::now().time_since_epoch());
  const auto info = InspectCredentialFile(GetMemberDirectory(admin, name) + "/host.pem");
  if (info.ok())
    time = std::max(time, ConvertSerialToTime(ConvertTimeToSerial(info->identity.issue_time) + 1));
  // Levels only rise, so a check before the request can give a needless notice, but omit none.
  const Status level = co_await RequireNodeLevel(router, kLevel1, "Revoking such a credential");
  const RevokeCredentialsRequest request{name, time, /*includes_present=*/true};
  ShardMap map =
      HIVEFS_CO_TRY(co_await router.Call(kControlShard, request, GetTime() + kCommandTimeout));
  if (!level.ok()) {
    fmt::print(
        "A credential of {} from another machine whose clock was ahead may stay valid, so repeat "
        "this command after the upgrade.\n{}\n",
        name, level.message());
  }
  // An administrator without the authority issues nothing, and may have no writable directory.
  if (admin.authority_path.empty()) co_return Status();
  co_return SaveHostRevocation(admin, name, map.revocation_times[name]);
}

Task<Status> ReadmitHost(ShardRouter& router, const HostArguments& arguments) {
  const Config admin = HIVEFS_CO_TRY(LoadConfig(arguments.config_path));
  HIVEFS_CO_TRY(ValidateIdentityName(arguments.name));
  // The cached map may be that of a node which lags.
  const CheckPlacementReply placement = HIVEFS_CO_TRY(
      co_await router.Call(kControlShard, CheckPlacementRequest{}, GetTime() + kCommandTimeout));
  const auto entry = placement.map.revocation_times.find(arguments.name);
  if (entry == placement.map.revocation_times.end()) {
    co_return MakeError(ErrorCode::kNotFound, "the pool has revoked no credential of host {}",
                        arguments.name);
  }
  HIVEFS_CO_TRY(SaveHostRevocation(admin, arguments.name, entry->second));
  fmt::print(
      "The credentials that this machine issues for {} from now on are valid. Run `hivefs "
      "credential renew` or `hivefs host add`.\n",
      arguments.name);
  co_return Status();
}

Task<Status> ForgetHost(ShardRouter& router, const HostArguments& arguments) {
  HIVEFS_CO_TRY(ValidateIdentityName(arguments.name));
  const Config admin = HIVEFS_CO_TRY(LoadConfig(arguments.config_path));
  const std::string credential_path = GetMemberDirectory(admin, arguments.name) + "/host.pem";
  const auto hosts = HIVEFS_CO_TRY(co_await SelectJournals(router, arguments));
  const bool is_whole_host = arguments.journal.empty();
  if (hosts.empty() && !(is_whole_host && (arguments.force || PathExists(credential_path)))) {
    co_return MakeUnknownHostError(arguments);
  }
  if (!arguments.accept_data_loss &&
      std::ranges::any_of(hosts, &HostSummary::MayHoldUncommittedData)) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "{} may hold uncommitted data:\n{}Mount it and run `hivefs drain`, or pass "
                        "--accept-data-loss",
                        arguments.name, FormatHostTable(hosts));
  }
  if (!arguments.accept_data_loss &&
      std::ranges::count(hosts, "connected", &HostSummary::GetStateName) != 0) {
    co_return MakeError(
        ErrorCode::kFailedPrecondition,
        "{} is mounted, and may confirm writes at any time; unmount it, or pass --accept-data-loss",
        arguments.name);
  }
  if (is_whole_host) HIVEFS_CO_TRY(co_await RevokeCredentials(router, admin, arguments.name));
  for (const HostSummary& host : hosts) {
    HIVEFS_CO_TRY(
        co_await ForgetJournalOnAllShards(router, host.journal, GetTime() + kCommandTimeout));
  }
  fmt::print("Forgot {} journals of {}{}.\n", hosts.size(), arguments.name,
             is_whole_host ? ", and revoked its credentials" : "");
  co_return Status();
}

HostArguments& SetJournalAction(CLI::App& command,
                                Task<Status> (*action)(ShardRouter&, const HostArguments&)) {
  HostArguments& arguments = SetPoolAction(command, action);
  command.add_option("NAME", arguments.name, "The host")->required();
  command.add_option("--journal", arguments.journal, "Only this journal id from `host list`")
      ->check([](const std::string& id) { return id.empty() ? "the journal id is empty" : ""; });
  return arguments;
}

void AddHostCommand(CLI::App& program) {
  CLI::App& host = AddCommand(program, "host", "Manage the hosts that mount the pool", "list");
  host.require_subcommand(1);

  CLI::App& add =
      AddCommand(host, "add", "Write a host's configuration and credential", "render-17");
  const auto add_arguments = std::make_shared<HostArguments>();
  AddConfigOption(add, add_arguments->config_path);
  add.add_option("NAME", add_arguments->name, "The host")->required();
  add.add_flag("--read-only", add_arguments->is_read_only, "The credential permits no writes");
  SetAction(add, [add_arguments] { return AddHost(*add_arguments); });

  CLI::App& list = AddCommand(host, "list", "Show each host's backlog and owned paths", "--json");
  HostArguments& list_arguments = SetPoolAction(list, PrintHosts);
  list.add_option("--max-paths", list_arguments.max_path_count, "Owned paths to show for each host")
      ->check(CLI::Range(0, 100'000))
      ->capture_default_str();
  AddJsonFlag(list, list_arguments.use_json);

  CLI::App& evict = AddCommand(host, "evict", "End a dead host's ownership of files", "render-17");
  evict.add_flag("--force", SetJournalAction(evict, EvictHost).force, "Also if it is connected");

  CLI::App& forget = AddCommand(host, "forget",
                                "Revoke a host's credentials and drop its references", "render-17");
  HostArguments& forget_arguments = SetJournalAction(forget, ForgetHost);
  forget.add_flag("--accept-data-loss", forget_arguments.accept_data_loss,
                  "Also if it may hold uncommitted data");
  forget.add_flag("--force", forget_arguments.force, "Also if the name is unknown");

  CLI::App& readmit = AddCommand(
      host, "readmit", "Let this machine issue credentials for a host that another has forgotten",
      "render-17");
  readmit.add_option("NAME", SetPoolAction(readmit, ReadmitHost).name, "The host")->required();
}

const CommandRegistration kHostRegistration(AddHostCommand);

}  // namespace
}  // namespace hivefs
