#pragma once

// A journal that is created beneath the mount point of a late disk would hide the confirmed writes
// in the real one. So a file beside the host's configuration records that mount point.

#include <string>

#include "base/status.h"

namespace hivefs {

// Fails if the disk that last held the journal at `journal_path` is not mounted.
Status CheckJournalDisk(const std::string& config_path, const std::string& journal_path);
// Follows the check. Logs a warning if it cannot write the record.
void RecordJournalDisk(const std::string& config_path, const std::string& journal_path);

// Fails if the resolved `journal_path` is on tmpfs or ramfs, where a reboot would lose confirmed
// writes. Local clusters and benchmarks are exempt: their journals are in their pool's directory,
// or on the same filesystem as their configuration, which a reboot removes too.
Status CheckJournalPersistence(const std::string& config_path, const std::string& journal_path);

}  // namespace hivefs
