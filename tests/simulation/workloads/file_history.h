#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/workloads/workload.h"

namespace hivefs {

// The model of one file that many hosts read and write. Writes are exclusive, so their completions
// order them. A version has several possible contents if a crash left its outcome unknown.
class FileHistory {
 public:
  using Change = std::function<void(std::string& content)>;

  // What the model knew when a reader began to open the file.
  struct ReadStart {
    Duration time{};
    size_t committed_index = 0;
    size_t durable_index = 0;
    size_t last_index = 0;
  };

  FileHistory(WorkloadContext& context, std::string path)
      : context_(context), path_(std::move(path)), versions_{{.contents = {""}}} {}

  const std::string& path() const { return path_; }
  size_t GetApproximateSize() const { return versions_.back().contents.begin()->size(); }
  bool IsUncertain() const { return versions_.back().contents.size() > 1; }
  bool IsWriter(const SimulatedHost& host) const { return writer_ == &host; }

  // A host has at most one change in progress. A completed change makes it the only writer until
  // EndSession or RecordCrash.
  void BeginChange(const SimulatedHost& host, Change change);
  void CompleteChange(const SimulatedHost& host);
  // An open with O_TRUNC may have found the file empty, and then has taken no ownership.
  void CompleteTruncatingOpen(const SimulatedHost& host, const ReadStart& start);
  void ConfirmDurable(const SimulatedHost& host);
  void EndSession(const SimulatedHost& host);
  void RecordCrash(const SimulatedHost& host);

  ReadStart BeginRead() const;
  // `reader` is null for the final verification, which must see every confirmed write.
  void CheckRead(const SimulatedHost* reader, const ReadStart& start, const std::string& content);
  // The writer must see the last version.
  void CheckWriterRead(const std::string& content);

 private:
  using Contents = std::set<std::string>;

  struct Version {
    Contents contents;
    const SimulatedHost* host = nullptr;
    Duration time{};
  };

  Contents ApplyToLastVersion(const Change& change) const;
  void AddVersion(const SimulatedHost& host, Contents contents);
  // Returns the index of the first such version, or the number of versions.
  size_t FindVersion(const std::string& content, size_t first_index) const;

  WorkloadContext& context_;
  const std::string path_;
  std::vector<Version> versions_;
  size_t committed_index_ = 0;  // The hive has this version or a later one.
  size_t durable_index_ = 0;    // No crash can undo this version.
  const SimulatedHost* writer_ = nullptr;
  std::map<std::string, Change> pending_changes_;  // By host name.
};

}  // namespace hivefs
