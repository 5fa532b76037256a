#include "admin/pool_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <random>

#include "config/paths.h"
#include "io/credential_generation.h"
#include "io/credentials.h"
#include "io/posix_file.h"
#include "node/node_files.h"

namespace hivefs {
namespace {

constexpr const char* kLastNodeIdName = "/last-node-id";

Result<Config> WriteMemberFiles(const Config& admin, const std::string& name, Role role,
                                Config config, const std::string& root_directory) {
  const std::string directory = GetMemberDirectory(admin, name);
  const std::string path_stem = directory + (role == Role::kNode ? "/node" : "/host");
  config.path = path_stem + ".toml";
  config.credential_path = path_stem + ".pem";
  HIVEFS_TRY(WriteCredential(admin, role, name, config.credential_path));
  HIVEFS_TRY(SaveConfig(config, root_directory));
  return config;
}

Result<std::string> ComputeAuthorityDigest(const std::string& authority) {
  const std::string probe = HIVEFS_TRY(IssueCredential(authority, Role::kAdmin, "admin"));
  return HIVEFS_TRY(InspectCredential(probe)).authority_digest;
}

std::string GetHostRevocationPath(const Config& admin, const std::string& host_name) {
  return GetParentPath(admin.path) + "/revocations/" + host_name;
}

Result<Timestamp> FindMinIssueTime(const Config& admin, const Identity& identity,
                                   const std::string& path, const std::string& authority) {
  Timestamp time;
  if (identity.IsHost()) time = HIVEFS_TRY(LoadHostRevocation(admin, identity.name));
  const Result<CredentialInfo> replaced = InspectCredentialFile(path);
  if (!replaced.ok() || replaced->identity.GetRevocationKey() != identity.GetRevocationKey())
    return time;
  // The generation of another pool's credential could be above this pool's next revocation.
  if (replaced->authority_digest != HIVEFS_TRY(ComputeAuthorityDigest(authority))) return time;
  return std::max(time,
                  ConvertSerialToTime(ConvertTimeToSerial(replaced->identity.issue_time) + 1));
}

}  // namespace

std::string GetAdminConfigPath(const std::string& pool_directory) {
  return GetAbsolutePath(pool_directory + "/admin.toml");
}

std::string GetMemberDirectory(const Config& admin, const std::string& name) {
  return GetParentPath(admin.path) + "/config/" + name;
}

PoolId GeneratePoolId() {
  std::random_device device;
  return {std::uniform_int_distribution<uint64_t>(1)(device)};
}

NodeInfo ParseNodeSpecification(std::string_view text, NodeId id) {
  NodeInfo node{.id = id, .name = fmt::format("node-{}", id.value - 1)};
  if (const size_t offset = text.find('='); offset != std::string_view::npos) {
    node.name = text.substr(0, offset);
    text.remove_prefix(offset + 1);
  }
  const size_t rack_offset = text.find('@');
  if (rack_offset != std::string_view::npos) node.rack = text.substr(rack_offset + 1);
  node.address = text.substr(0, rack_offset);
  return node;
}

Result<Config> CreateAdminCredentials(const std::string& pool_directory, const ShardMap& map) {
  const std::string directory = GetAbsolutePath(pool_directory);
  Config admin{.path = GetAdminConfigPath(directory),
               .node_addresses = ListNodeAddresses(map),
               .credential_path = directory + "/admin.pem",
               .authority_path = directory + "/authority.pem"};
  for (const std::string& path : {admin.path, admin.authority_path}) {
    if (!PathExists(path)) continue;
    return MakeError(ErrorCode::kAlreadyExists,
                     "{} belongs to an existing pool; choose another directory", path);
  }
  HIVEFS_TRY(CreateLocalDirectories(directory));
  const std::string authority = CreateCertificateAuthority();
  const std::string credential = HIVEFS_TRY(IssueCredential(authority, Role::kAdmin, "admin"));
  HIVEFS_TRY(ReplaceFileContents(admin.authority_path, authority));
  HIVEFS_TRY(ReplaceFileContents(admin.credential_path, credential));
  return admin;
}

Config CreateDefaultNodeSettings(std::vector<std::string> data_directories) {
  return {.http_address = "127.0.0.1:7480",
          .node = NodeConfig{.data_directories = std::move(data_directories)}};
}

Config CreateDefaultHostSettings(const std::string& name) {
  return {.http_address = "127.0.0.1:7481",
          .mount = {.journal_path = "/var/lib/hivefs/" + name + ".journal"}};
}

Result<Config> WriteNodeFiles(const Config& admin, const ShardMap& map, NodeId node,
                              Config settings, const std::string& root_directory) {
  HIVEFS_CHECK(settings.node.has_value());
  const std::string& name = map.FindNode(node)->name;
  const std::string map_path = GetMemberDirectory(admin, name) + "/pool.map";
  settings.node_addresses = ListNodeAddresses(map);
  settings.node->id = node;
  settings.node->shard_map_path = map_path;
  for (std::string& path : settings.node->data_directories) {
    path = GetAbsolutePath(absl::StrReplaceAll(path, {{"{name}", name}}));
  }
  HIVEFS_TRY(CreateLocalDirectories(GetParentPath(map_path)));
  HIVEFS_TRY(ReplaceFileContents(map_path, EncodeShardMapFile(map)));
  return WriteMemberFiles(admin, name, Role::kNode, std::move(settings), root_directory);
}

Result<Config> WriteHostFiles(const Config& admin, const std::string& name, Role role,
                              Config settings, const std::string& root_directory) {
  settings.node_addresses = admin.node_addresses;
  // It is no key of host.toml, because a level 0 mount refuses an unknown key.
  if (const std::optional<ShardMap> seed = FindLatestSeedMap(admin)) {
    const std::string directory = GetMemberDirectory(admin, name);
    HIVEFS_TRY(CreateLocalDirectories(directory));
    HIVEFS_TRY(ReplaceFileContents(
        directory + kLastNodeIdName,
        fmt::format("{:016x} {}\n", seed->pool.value, seed->last_node_id), 0644));
  }
  return WriteMemberFiles(admin, name, role, std::move(settings), root_directory);
}

Result<std::map<PoolId, NodeId>> LoadLastNodeIds(const Config& host) {
  const std::string path = GetParentPath(host.path) + kLastNodeIdName;
  if (!PathExists(path)) return std::map<PoolId, NodeId>();
  const std::string content = HIVEFS_TRY(ReadFileContents(path));
  const std::pair<std::string, std::string> words = absl::StrSplit(content, ' ');
  PoolId pool;
  NodeId id;
  if (!absl::SimpleHexAtoi(words.first, &pool.value) ||
      !absl::SimpleAtoi(words.second, &id.value)) {
    return MakeError(ErrorCode::kCorruption,
                     "{} does not contain a pool id and a node id; copy it again from the pool "
                     "directory, or remove it",
                     path);
  }
  return std::map<PoolId, NodeId>{{pool, id}};
}

std::optional<ShardMap> FindLatestSeedMap(const Config& admin) {
  std::optional<ShardMap> latest;
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(GetMemberDirectory(admin, ""), error)) {
    const Result<std::string> content = ReadFileContents(entry.path() / "pool.map");
    Result<ShardMap> seed = content.ok() ? DecodeShardMapFile(*content) : content.status();
    if (seed.ok() && (!latest || seed->last_node_id > latest->last_node_id))
      latest = *std::move(seed);
  }
  return latest;
}

std::optional<std::string> FindLaterNode(const Config& admin, const ShardMap& map) {
  const std::optional<ShardMap> seed = FindLatestSeedMap(admin);
  if (!seed || seed->pool != map.pool || seed->last_node_id <= map.last_node_id)
    return std::nullopt;
  return seed->GetNodeName(seed->last_node_id);
}

Result<std::string> ReadAuthority(const Config& admin) {
  if (admin.authority_path.empty()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "{} has no `authority` key, so it cannot issue credentials; use the "
                     "admin.toml that `hivefs init` wrote",
                     admin.path);
  }
  std::string authority = HIVEFS_TRY(ReadFileContents(admin.authority_path));
  const Result<CredentialInfo> current = InspectCredentialFile(admin.credential_path);
  // `credential issue` must be able to replace a missing or expired admin credential.
  if (!current.ok()) return authority;
  if (HIVEFS_TRY(ComputeAuthorityDigest(authority)) == current->authority_digest) return authority;
  return MakeError(ErrorCode::kPermissionDenied,
                   "authority {} belongs to another pool than {}; restore this pool's authority, "
                   "or remove the credential if that is the wrong file",
                   admin.authority_path, admin.credential_path);
}

Result<Timestamp> LoadHostRevocation(const Config& admin, const std::string& host_name) {
  HIVEFS_TRY(ValidateIdentityName(host_name));
  const std::string path = GetHostRevocationPath(admin, host_name);
  uint64_t serial = 0;
  if (PathExists(path) && !absl::SimpleAtoi(HIVEFS_TRY(ReadFileContents(path)), &serial)) {
    return MakeError(ErrorCode::kCorruption,
                     "{} does not contain a number; remove it, and run `hivefs host readmit {}`",
                     path, host_name);
  }
  return ConvertSerialToTime(serial);
}

Status SaveHostRevocation(const Config& admin, const std::string& host_name, Timestamp time) {
  if (time <= HIVEFS_TRY(LoadHostRevocation(admin, host_name))) return {};
  const std::string path = GetHostRevocationPath(admin, host_name);
  HIVEFS_TRY(CreateLocalDirectories(GetParentPath(path)));
  return ReplaceFileContents(path, fmt::format("{}\n", ConvertTimeToSerial(time)), 0644);
}

Status WriteCredential(const Config& admin, Role role, const std::string& name,
                       const std::string& path) {
  const std::string authority = HIVEFS_TRY(ReadAuthority(admin));
  if (std::error_code error; std::filesystem::equivalent(path, admin.authority_path, error)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is the pool's authority; name another file",
                     path);
  }
  const Timestamp min_issue_time =
      HIVEFS_TRY(FindMinIssueTime(admin, {role, name}, path, authority));
  const std::string credential = HIVEFS_TRY(
      IssueCredential(authority, role, name, kDefaultCredentialLifetime, min_issue_time));
  HIVEFS_TRY(CreateLocalDirectories(GetParentPath(path)));
  return ReplaceFileContents(path, credential);
}

Status SaveConfig(const Config& config, const std::string& root_directory) {
  const std::string root = root_directory.empty() ? GetParentPath(config.path) : root_directory;
  return ReplaceFileContents(config.path, FormatConfig(config, root), 0644);
}

std::vector<std::string> ListNodeAddresses(const ShardMap& map) {
  std::vector<std::string> addresses;
  addresses.reserve(map.nodes.size());
  for (const NodeInfo& node : map.nodes) addresses.push_back(node.address);
  return addresses;
}

}  // namespace hivefs
