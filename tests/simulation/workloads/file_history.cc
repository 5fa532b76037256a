#include "simulation/workloads/file_history.h"

#include <spdlog/spdlog.h>

namespace hivefs {

void FileHistory::BeginChange(const SimulatedHost& host, Change change) {
  pending_changes_[host.name()] = std::move(change);
}

void FileHistory::CompleteChange(const SimulatedHost& host) {
  if (writer_ != nullptr && writer_ != &host) {
    context_.ReportViolation("exclusive writes", fmt::format("{} wrote {} while {} was writing it",
                                                             host.name(), path_, writer_->name()));
  }
  if (versions_.back().host != &host) committed_index_ = durable_index_ = versions_.size() - 1;
  writer_ = &host;
  AddVersion(host, ApplyToLastVersion(pending_changes_.extract(host.name()).mapped()));
}

void FileHistory::CompleteTruncatingOpen(const SimulatedHost& host, const ReadStart& start) {
  const bool has_other_truncation = std::ranges::any_of(pending_changes_, [&](const auto& entry) {
    return entry.first != host.name() && ApplyToLastVersion(entry.second).contains("");
  });
  if (!has_other_truncation && FindVersion("", start.committed_index) == versions_.size()) {
    CompleteChange(host);
    return;
  }
  pending_changes_.erase(host.name());
  if (writer_ == nullptr) versions_.back().contents.insert("");
}

void FileHistory::ConfirmDurable(const SimulatedHost& host) {
  if (IsWriter(host)) durable_index_ = versions_.size() - 1;
}

void FileHistory::EndSession(const SimulatedHost& host) {
  pending_changes_.erase(host.name());
  if (IsWriter(host)) writer_ = nullptr;
}

void FileHistory::RecordCrash(const SimulatedHost& host) {
  const auto pending = pending_changes_.find(host.name());
  Contents contents;
  if (pending != pending_changes_.end()) contents = ApplyToLastVersion(pending->second);
  if (IsWriter(host)) {
    for (size_t index = durable_index_; index < versions_.size(); ++index) {
      contents.insert(versions_[index].contents.begin(), versions_[index].contents.end());
    }
    AddVersion(host, std::move(contents));
    durable_index_ = versions_.size() - 1;
  } else if (writer_ == nullptr && !contents.empty()) {
    // The host may have been waiting for the previous owner, whose writes may be uncommitted.
    versions_.back().contents.merge(contents);
  }
  EndSession(host);
}

FileHistory::ReadStart FileHistory::BeginRead() const {
  return {context_.GetElapsedTime(), committed_index_, durable_index_, versions_.size() - 1};
}

void FileHistory::CheckRead(const SimulatedHost* reader, const ReadStart& start,
                            const std::string& content) {
  size_t required_index = start.committed_index;
  std::string_view checker = "monotonic reads";
  const Version& durable = versions_[start.durable_index];
  if (reader == nullptr || versions_[start.last_index].host == reader) {
    required_index = start.last_index;
    checker = "durability";
  } else if (durable.host != nullptr &&
             context_.IsVisibilityPromised(*durable.host, durable.time, start.time)) {
    required_index = start.durable_index;
    checker = "visibility";
  }
  const size_t index = FindVersion(content, required_index);
  spdlog::debug("read {}: {}, version {}", path_, DescribeContent(content), index);
  const bool matches_pending_change = std::ranges::any_of(pending_changes_, [&](const auto& entry) {
    return ApplyToLastVersion(entry.second).contains(content);
  });
  if (matches_pending_change) return;
  if (index == versions_.size()) {
    const size_t old_index = FindVersion(content, 0);
    context_.ReportViolation(
        old_index == versions_.size() ? "integrity" : checker,
        fmt::format("{} reads as {} (version {}); expected a version from {} to {}", path_,
                    DescribeContent(content), old_index, required_index, versions_.size() - 1));
    return;
  }
  if (index < start.durable_index) context_.CountEvent("branch.read_while_owner_is_silent");
  // Equal contents make `index` a lower bound, which may stand for the reader's own later write.
  const auto is_own_version = [reader](const Version& version) { return version.host == reader; };
  if (std::none_of(versions_.begin() + index, versions_.end(), is_own_version)) {
    committed_index_ = std::max(committed_index_, index);
    durable_index_ = std::max(durable_index_, index);
  }
}

void FileHistory::CheckWriterRead(const std::string& content) {
  if (!versions_.back().contents.contains(content)) {
    context_.ReportViolation("durability",
                             fmt::format("the writer of {} reads {}; expected version {}", path_,
                                         DescribeContent(content), versions_.size() - 1));
  }
  versions_.back().contents = {content};
}

FileHistory::Contents FileHistory::ApplyToLastVersion(const Change& change) const {
  Contents contents;
  for (std::string content : versions_.back().contents) {
    change(content);
    contents.insert(std::move(content));
  }
  return contents;
}

void FileHistory::AddVersion(const SimulatedHost& host, Contents contents) {
  for (const std::string& content : contents) {
    spdlog::debug("{} version {}: {}", path_, versions_.size(), DescribeContent(content));
  }
  versions_.push_back({std::move(contents), &host, context_.GetElapsedTime()});
}

size_t FileHistory::FindVersion(const std::string& content, size_t first_index) const {
  size_t index = first_index;
  while (index < versions_.size() && !versions_[index].contents.contains(content)) ++index;
  return index;
}

}  // namespace hivefs
