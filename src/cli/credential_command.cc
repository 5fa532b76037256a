#include <fmt/chrono.h>

#include <CLI/CLI.hpp>

#include "admin/formatting.h"
#include "admin/pool_directory.h"
#include "cli/command.h"
#include "cli/options.h"
#include "config/paths.h"
#include "io/credentials.h"

namespace hivefs {
namespace {

struct CredentialArguments {
  std::string config_path;
  std::vector<std::string> paths;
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
                    {"expiry", expiry},
                    {"path", EscapeName(path)}});
    rows.push_back({role, info.identity.name, expiry, EscapeName(path)});
  }
  fmt::print("{}", arguments.use_json ? FormatJson({{"credentials", json}}) : FormatTable(rows));
  return {};
}

Status RenewCredentials(const CredentialArguments& arguments) {
  const Config admin = HIVEFS_TRY(LoadConfig(arguments.config_path));
  for (const std::string& path : arguments.paths) {
    const Identity identity = HIVEFS_TRY(InspectCredentialFile(path)).identity;
    HIVEFS_TRY(WriteCredential(admin, identity.role, identity.name, GetAbsolutePath(path)));
  }
  return PrintCredentials(arguments);
}

void AddCredentialCommand(CLI::App& program) {
  const auto arguments = std::make_shared<CredentialArguments>();
  CLI::App& credential =
      AddCommand(program, "credential", "Show and renew credentials", "show host.pem");
  credential.require_subcommand(1);
  CLI::App& show = AddCommand(credential, "show", "Show each credential's identity and expiry",
                              "/etc/hivefs/host.pem");
  CLI::App& renew =
      AddCommand(credential, "renew", "Replace each credential by a new key and certificate",
                 "pool/config/*/*.pem");
  for (CLI::App* command : {&show, &renew}) {
    command->add_option("FILE", arguments->paths, "A credential file")->required();
    AddJsonFlag(*command, arguments->use_json);
  }
  AddConfigOption(renew, arguments->config_path);
  SetAction(show, [arguments] { return PrintCredentials(*arguments); });
  SetAction(renew, [arguments] { return RenewCredentials(*arguments); });
}

const CommandRegistration kRegistration(AddCredentialCommand);

}  // namespace
}  // namespace hivefs
