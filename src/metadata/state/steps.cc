#include "metadata/state/steps.h"

#include "base/overloaded.h"

namespace hivefs::metadata {
namespace {

template <typename... Types>
bool HoldsAny(const Step& step) {
  return (std::holds_alternative<Types>(step) || ...);
}

// Both steps have the same subject.
bool IsExcludedBy(const Step& step, const Step& other) {
  if (const auto* link = std::get_if<LinkStep>(&other)) {
    return HoldsAny<LinkStep, AcquireOperation>(step) ||
           (link->delta < 0 && HoldsAny<EntryStep>(step));
  }
  if (const auto* other_entry = std::get_if<EntryStep>(&other)) {
    if (HoldsAny<AcquireOperation>(step)) return true;
    const auto* entry = std::get_if<EntryStep>(&step);
    return entry != nullptr && GetEntryCookie(entry->name) == GetEntryCookie(other_entry->name);
  }
  return HoldsAny<RenameLockStep>(step) && HoldsAny<RenameLockStep>(other);
}

}  // namespace

InodeId GetSubject(const Step& step) {
  return std::visit(Overloaded{[](const EntryStep& entry) { return entry.directory; },
                               [](const auto& other) { return other.inode; }},
                    step);
}

bool IsVisibleChange(const Step& step) {
  return HoldsAny<EntryStep, LinkStep, SetAttributesOperation, WriteOperation, AcquireOperation>(
      step);
}

bool NeedsExclusiveAccess(const Step& step) {
  const auto* link = std::get_if<LinkStep>(&step);
  return link != nullptr ? link->delta != 0 : IsVisibleChange(step);
}

bool AreConflicting(const Step& left, const Step& right) {
  return GetSubject(left) == GetSubject(right) &&
         (IsExcludedBy(left, right) || IsExcludedBy(right, left));
}

}  // namespace hivefs::metadata
