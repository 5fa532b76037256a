#include <fmt/chrono.h>

#include <CLI/CLI.hpp>

#include "admin/formatting.h"
#include "admin/pool_directory.h"
#include "cli/pool_command.h"
#include "config/paths.h"
#include "io/credential_generation.h"
#include "io/credentials.h"
#include "protocol/control.h"

namespace hivefs {
namespace {

struct CredentialArguments {
  std::string config_path;
  std::vector<std::string> paths;
  std::string name;
  std::string role_name;
  bool use_json = false;
};

Status PrintCredentials(const CredentialArguments& arguments) {
  JsonValue json = JsonValue::array();
  std::vector<TableRow> rows{{"ROLE", "NAME", "EXPIRY", "FILE"}};
  for (const std::string& path : arguments.paths) {
    const CredentialInfo info = HIVEFS_TRY(InspectCredentialFile(path));
    const std::string role(GetRoleName(info.identity.role));
    const std::string expiry = fmt::format("{:%FT%TZ}", fmt::gmtime(info.expiry_time.seconds));
    json.push_back({{"role", role},
                    {"name", info.identity.name},
                    {"generation", GetCredentialGeneration(info.identity.issue_time)},
                    {"expiry", expiry},
                    {"path", EscapeName(path)}});
    rows.push_back({role, info.identity.name, expiry, EscapeName(path)});
  }
  fmt::print("{}", arguments.use_json ? FormatJson({{"credentials", json}}) : FormatTable(rows));
  return {};
}

// Returns the identities of the files, if all of them belong to the pool of `admin`.
Result<std::vector<Identity>> ReadPoolIdentities(const Config& admin,
                                                 const std::vector<std::string>& paths) {
  const CredentialInfo own = HIVEFS_TRY(InspectCredentialFile(admin.credential_path));
  std::vector<Identity> identities;
  for (const std::string& path : paths) {
    const CredentialInfo info = HIVEFS_TRY(InspectCredentialFile(path));
    if (info.authority_digest != own.authority_digest) {
      return MakeError(ErrorCode::kPermissionDenied,
                       "credential {} belongs to another pool than {}", path, admin.path);
    }
    identities.push_back(info.identity);
  }
  return identities;
}

Status RenewCredentials(const CredentialArguments& arguments) {
  const Config admin = HIVEFS_TRY(LoadConfig(arguments.config_path));
  const auto identities = HIVEFS_TRY(ReadPoolIdentities(admin, arguments.paths));
  for (size_t index = 0; index < identities.size(); ++index) {
    HIVEFS_TRY(WriteCredential(admin, identities[index].role, identities[index].name,
                               GetAbsolutePath(arguments.paths[index])));
  }
  return PrintCredentials(arguments);
}

Status IssueCredentials(const CredentialArguments& arguments) {
  const Config admin = HIVEFS_TRY(LoadConfig(arguments.config_path));
  constexpr std::array kRoles{Role::kNode, Role::kHost, Role::kReadOnlyHost, Role::kAdmin};
  const auto* role = std::ranges::find(kRoles, arguments.role_name, GetRoleName);
  if (role == kRoles.end()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--role is {:?}; expected node, host, read-only-host or admin",
                     arguments.role_name);
  }
  for (const std::string& path : arguments.paths) {
    HIVEFS_TRY(WriteCredential(admin, *role, arguments.name, GetAbsolutePath(path)));
  }
  return PrintCredentials(arguments);
}

Task<Status> RevokeOlderCredentials(ShardRouter& router, const CredentialArguments& arguments) {
  const Config admin = HIVEFS_CO_TRY(LoadConfig(arguments.config_path));
  const auto identities = HIVEFS_CO_TRY(ReadPoolIdentities(admin, arguments.paths));
  for (const Identity& identity : identities) {
    const RevokeCredentialsRequest request{identity.GetRevocationKey(), identity.issue_time};
    HIVEFS_CO_TRY(co_await router.Call(kControlShard, request, GetTime() + kCommandTimeout));
    fmt::print("Revoked the credentials of {} {} that precede the given one.\n",
               GetRoleName(identity.role), identity.name);
  }
  co_return Status();
}

void AddCredentialCommand(CLI::App& program) {
  const auto arguments = std::make_shared<CredentialArguments>();
  CLI::App& credential = AddCommand(program, "credential",
                                    "Show, renew, issue and revoke credentials", "show host.pem");
  credential.require_subcommand(1);
  CLI::App& show = AddCommand(credential, "show", "Show each credential's identity and expiry",
                              "/etc/hivefs/host.pem");
  CLI::App& renew =
      AddCommand(credential, "renew", "Replace each credential by a new key and certificate",
                 "pool/config/*/*.pem");
  CLI::App& issue =
      AddCommand(credential, "issue", "Write a credential in place of a lost or expired one",
                 "--role node --name n1 node.pem");
  issue.add_option("--role", arguments->role_name, "node, host, read-only-host or admin")
      ->required();
  issue.add_option("--name", arguments->name, "The name of the node, host or person")->required();
  for (CLI::App* command : {&show, &renew, &issue}) {
    command->add_option("FILE", arguments->paths, "A credential file")->required();
    AddJsonFlag(*command, arguments->use_json);
  }
  CLI::App& revoke =
      AddCommand(credential, "revoke-older",
                 "Revoke the earlier credentials with the role and name of each FILE",
                 "pool/config/n1/node.pem");
  revoke
      .add_option("FILE", SetPoolAction(revoke, RevokeOlderCredentials).paths,
                  "A credential that stays valid")
      ->required();
  AddConfigOption(renew, arguments->config_path);
  AddConfigOption(issue, arguments->config_path);
  SetAction(issue, [arguments] { return IssueCredentials(*arguments); });
  SetAction(show, [arguments] { return PrintCredentials(*arguments); });
  SetAction(renew, [arguments] { return RenewCredentials(*arguments); });
}

const CommandRegistration kCredentialRegistration(AddCredentialCommand);

}  // namespace
}  // namespace hivefs
