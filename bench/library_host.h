#pragma once

// For load generators that link the production client and skip FUSE.

#include "client/filesystem.h"
#include "config/config.h"
#include "io/linux_environment.h"

namespace hivefs {

using HostMain = std::function<Task<Status>(Environment&, FilesystemOptions)>;

// Runs `main` with the credential and the options of a host's configuration file. A non-empty
// `journal_path` overrides mount.journal.
inline Status RunAsHost(const std::string& config_path, const std::string& journal_path,
                        const HostMain& main) {
  const Config config = HIVEFS_TRY(LoadConfig(config_path));
  FilesystemOptions options{.node_addresses = config.node_addresses, .connect_timeout = 60s};
  options.journal_path = journal_path.empty() ? config.mount.journal_path : journal_path;
  options.journal_size = config.mount.journal_bytes.value_or(options.journal_size);
  const auto environment =
      HIVEFS_TRY(LinuxEnvironment::Create({.credential_path = config.credential_path}));
  return environment->Run(main(*environment, options));
}

}  // namespace hivefs
