#pragma once

#include "metadata/leader/audit_source.h"
#include "metadata/leader/commit_splitter.h"
#include "metadata/leader/cut_service.h"
#include "metadata/leader/executor.h"
#include "metadata/leader/mirror_service.h"
#include "metadata/leader/presence_monitor.h"
#include "metadata/leader/project_service.h"
#include "metadata/leader/read_service.h"
#include "metadata/leader/reaper.h"
#include "metadata/leader/rechunker.h"
#include "metadata/leader/sealed_run.h"
#include "metadata/state/file_locks.h"
#include "protocol/upgrade.h"
#include "rpc/rate_limiter.h"

namespace hivefs::metadata {

// Everything that exists only while a replica leads. Destroying it cancels its work.
class Leader {
 public:
  Leader(const ShardContext& context, SealedRun& sealed_run);

  LeaseTable& leases() { return leases_; }

  template <typename Request>
  Task<Result<typename Request::Reply>> Handle(const Identity& caller, Request request) {
    while (!is_started_) co_await started_.Wait();
    if (context_.tables.mirror()) HIVEFS_CO_TRY(AdmitToMirror<Request>(caller.role));
    HIVEFS_CO_TRY(AdmitCaller(caller, GetClaimedJournal(request)));
    if constexpr (std::is_same_v<Request, ExecuteRequest>) {
      if (caller.role == Role::kReadOnlyHost) HIVEFS_CO_TRY(CheckReadOnlyRequest(request));
    }
    if constexpr (requires { reads_.Handle(request); }) {
      co_return co_await reads_.Handle(std::move(request));
    } else if constexpr (requires { executor_.Handle(request); }) {
      co_return co_await executor_.Handle(std::move(request));
    } else if constexpr (requires { reaper_.Handle(request); }) {
      HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
      co_return co_await reaper_.Handle(std::move(request));
    } else if constexpr (requires { projects_.Handle(request); }) {
      co_return co_await projects_.Handle(std::move(request));
    } else if constexpr (requires { presence_.Handle(request); }) {
      co_return co_await presence_.Handle(request);
    } else if constexpr (requires { sealed_run_.Handle(request); }) {
      co_return co_await sealed_run_.Handle(std::move(request));
    } else if constexpr (requires { rechunker_.Handle(request); }) {
      co_return co_await rechunker_.Handle(std::move(request));
    } else if constexpr (requires { audit_source_.Handle(request); }) {
      co_return co_await audit_source_.Handle(std::move(request));
    } else if constexpr (requires { cuts_.Handle(request); }) {
      co_return co_await cuts_.Handle(std::move(request));
    } else if constexpr (requires { mirror_.Handle(request); }) {
      co_return co_await mirror_.Handle(std::move(request));
    } else if constexpr (std::is_same_v<Request, RegisterRequest>) {
      co_return co_await RegisterMount({request, caller});
    } else if constexpr (std::is_same_v<Request, ListOtherMountsRequest>) {
      co_return co_await RecheckOtherJournals(caller.name, request);
    } else if constexpr (std::is_same_v<Request, EvictJournalRequest>) {
      co_return co_await EvictJournal(request.journal);
    } else if constexpr (std::is_same_v<Request, GetLoggedLevelsRequest>) {
      co_return context_.tables.levels();
    } else if constexpr (std::is_same_v<Request, CommitRequest>) {
      while (std::optional<CommitRequest> part = SplitCommit(context_.tables, request))
        HIVEFS_CO_TRY(co_await context_.Propose(*std::move(part)));
      CommitReply reply = HIVEFS_CO_TRY(co_await context_.Propose(std::move(request)));
      reply.is_metadata_full = space_.IsExhausted();
      co_return reply;
    } else {
      co_return co_await context_.Propose(std::move(request));
    }
  }

 private:
  template <typename Request>
  static JournalId GetClaimedJournal(const Request& request) {
    if constexpr (requires { request.mount; }) return request.mount.journal;
    if constexpr (requires { request.header; }) return request.header.mount.journal;
    if constexpr (requires { request.journal; }) return request.journal;
    return {};
  }

  Task<> StartTerm();
  // Logs the levels of the shard map, unless the shard has them.
  Task<Status> LogMapLevels();
  Task<> FollowMapLevels();
  Task<Result<RegisterReply>> RegisterMount(RegisterCommand command);
  Task<Result<ListOtherMountsReply>> RecheckOtherJournals(std::string host_name,
                                                          ListOtherMountsRequest request);
  Task<Result<EmptyReply>> EvictJournal(JournalId journal);
  // A host acts only under the journal ids that it registered.
  Status AdmitCaller(const Identity& caller, JournalId journal);

  const ShardContext& context_;
  bool is_started_ = false;
  Notifier started_;
  RateLimiter ordinary_mounts_{100ms, 10};
  LeaseTable leases_;
  HostCaller hosts_;
  ReadService reads_;
  MetadataSpace space_{context_};
  Executor executor_;
  ProjectService projects_{context_, executor_};
  Reaper reaper_;
  PresenceMonitor presence_;
  SealedRun& sealed_run_;
  Rechunker rechunker_;
  AuditSource audit_source_;
  CutService cuts_{context_, executor_.coordinator()};
  MirrorService mirror_{context_};
  TaskScope scope_;
};

}  // namespace hivefs::metadata
