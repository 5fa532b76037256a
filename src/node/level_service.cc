#include "node/level_service.h"

#include "protocol/upgrade.h"

namespace hivefs {
namespace {

Task<Result<NodeLevelsReply>> HandleLevelRequest(NodeComponents& components,
                                                 GetNodeLevelsRequest /*request*/) {
  co_return NodeLevelsReply{.node = components.options.id,
                            .supported_level = kNewestLevel,
                            .stamped_level = components.directories.stamped_level(),
                            .enforced_levels = components.router->GetShardMap()->GetLevels(),
                            .mount_levels = components.endpoint->ListMountLevels()};
}

Task<Result<EmptyReply>> HandleLevelRequest(NodeComponents& components, StampLevelRequest request) {
  if (request.node != components.options.id) {
    co_return MakeError(ErrorCode::kFailedPrecondition, "its address leads to another node, {}",
                        components.router->GetShardMap()->GetNodeName(components.options.id));
  }
  HIVEFS_CO_TRY(co_await components.directories.StampLevel(request.level));
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> HandleLevelRequest(NodeComponents& components,
                                            CheckpointRequest /*request*/) {
  HIVEFS_CO_TRY(co_await components.raft->CompactLog());
  co_return EmptyReply{};
}

}  // namespace

std::vector<std::unique_ptr<HandlerRegistration>> ServeLevelRequests(NodeComponents& components) {
  const auto handler = [&components](const Identity& /*caller*/, auto request) {
    return HandleLevelRequest(components, request);
  };
  std::vector<std::unique_ptr<HandlerRegistration>> registrations;
  registrations.push_back(components.endpoint->Serve<GetNodeLevelsRequest>(ShardId{}, handler));
  registrations.push_back(components.endpoint->Serve<StampLevelRequest>(ShardId{}, handler));
  registrations.push_back(components.endpoint->Serve<CheckpointRequest>(ShardId{}, handler));
  return registrations;
}

}  // namespace hivefs
