#pragma once

// The files that an administrator creates and then copies to each machine:
//
//   admin.toml, admin.pem, authority.pem
//   config/NAME/node.toml, node.pem, pool.map
//   config/NAME/host.toml, host.pem, last-node-id
//   revocations/NAME

#include <string>

#include "config/config.h"
#include "io/network.h"
#include "protocol/shard_map.h"

namespace hivefs {

std::string GetAdminConfigPath(const std::string& pool_directory);
// The directory for the files of one node or host.
std::string GetMemberDirectory(const Config& admin, const std::string& name);

PoolId GeneratePoolId();
// Splits "[NAME=]HOST:PORT[@RACK]", with no validation. The default name is node-N, for id N + 1.
NodeInfo ParseNodeSpecification(std::string_view text, NodeId id);

// Creates the authority and the administrator's credential, and returns the administrator's
// configuration. The caller saves that last, because its presence marks a complete pool.
Result<Config> CreateAdminCredentials(const std::string& pool_directory, const ShardMap& map);

// The optional keys that `init`, `node add` and `host add` write.
Config CreateDefaultNodeSettings(std::vector<std::string> data_directories);
Config CreateDefaultHostSettings(const std::string& name);

// These write a new credential and a configuration file. `settings` supplies the optional keys,
// and for a node its data directories, in which "{name}" stands for its name. For `root_directory`,
// see SaveConfig.
Result<Config> WriteNodeFiles(const Config& admin, const ShardMap& map, NodeId node,
                              Config settings, const std::string& root_directory = {});
Result<Config> WriteHostFiles(const Config& admin, const std::string& name, Role role,
                              Config settings, const std::string& root_directory = {});

// Reads the file that WriteHostFiles writes beside a host's configuration. The result is empty if
// there is none.
Result<std::map<PoolId, NodeId>> LoadLastNodeIds(const Config& host);

// Returns the map with the highest last_node_id that `init` or `node add` has written for a node of
// the pool directory.
std::optional<ShardMap> FindLatestSeedMap(const Config& admin);
// Returns the name of a node in the pool directory whose id `map` has not issued, as after a
// restore.
std::optional<std::string> FindLaterNode(const Config& admin, const ShardMap& map);

// Returns the PEM text of the pool's authority.
Result<std::string> ReadAuthority(const Config& admin);

// The pool directory's copy of ShardMap::revocation_times[host_name], from which WriteCredential
// takes a forgotten host's generation without the pool. It is {} if none is saved, and never falls.
Result<Timestamp> LoadHostRevocation(const Config& admin, const std::string& host_name);
Status SaveHostRevocation(const Config& admin, const std::string& host_name, Timestamp time);

// Replaces the file at `path` by a new credential from the authority of `admin`. It follows the
// credential of that name at `path`, if there is one, and a host's saved revocation.
Status WriteCredential(const Config& admin, Role role, const std::string& name,
                       const std::string& path);
// Paths inside `root_directory` become relative. The default is the file's own directory, which is
// all that the operator copies to another machine.
Status SaveConfig(const Config& config, const std::string& root_directory = {});
std::vector<std::string> ListNodeAddresses(const ShardMap& map);

}  // namespace hivefs
