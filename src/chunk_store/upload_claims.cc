#include "chunk_store/upload_claims.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// From the Offer's reply to the arrival of the Upload.
constexpr Duration kClaimTimeout = 1s;

}  // namespace

std::shared_ptr<UploadClaim> UploadClaims::AddClaim(uint64_t id, std::vector<ChunkHash> hashes) {
  auto claim = std::make_shared<UploadClaim>(UploadClaim{.id = id, .hashes = std::move(hashes)});
  for (const ChunkHash& hash : claim->hashes) claims_[hash] = claim;
  return claim;
}

std::shared_ptr<UploadClaim> UploadClaims::FindClaim(const ChunkHash& hash) const {
  const auto claim = claims_.find(hash);
  return claim != claims_.end() ? claim->second : nullptr;
}

void UploadClaims::Release(UploadClaim& claim) {
  claim.credit.reset();
  claim.released.NotifyAll();
  for (const ChunkHash& hash : std::exchange(claim.hashes, {})) {
    const auto position = claims_.find(hash);
    if (position != claims_.end() && position->second.get() == &claim) claims_.erase(position);
  }
}

void UploadClaims::ReleaseAfterTimeout(const std::shared_ptr<UploadClaim>& claim) {
  deadlines_.emplace_back(GetTime() + kClaimTimeout, claim);
  if (scope_.size() == 0) scope_.Spawn(ExpireClaims());
}

void UploadClaims::ReleaseAnnouncedClaims() {
  for (const auto& [deadline, weak_claim] : deadlines_) {
    if (const auto claim = weak_claim.lock()) Release(*claim);
  }
}

Task<> UploadClaims::WaitForRelease(const std::vector<ChunkHash>& hashes, uint64_t own_id) const {
  const TimePoint deadline = GetTime() + kClaimTimeout;
  for (const ChunkHash& hash : hashes) {
    for (auto claim = FindClaim(hash); claim && claim->id != own_id; claim = FindClaim(hash)) {
      if (!co_await AwaitUntil(deadline, claim->released.Wait())) co_return;
    }
  }
}

Task<> UploadClaims::ExpireClaims() {
  for (; !deadlines_.empty(); deadlines_.pop_front()) {
    if (!deadlines_.front().second.expired()) co_await SleepUntil(deadlines_.front().first);
    if (const auto claim = deadlines_.front().second.lock()) Release(*claim);
  }
}

}  // namespace hivefs
