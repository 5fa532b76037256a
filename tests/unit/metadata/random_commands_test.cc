// No sequence of decodable commands may end a replica, and a refused command changes nothing.

#include "simulation/environment/random.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

constexpr int kCommandCount = 3000;
constexpr uint64_t kSerialCount = 8;

// Fills every field by reflection, so it also covers commands and fields that are added later.
// Values come from small sets, so that commands refer to each other's objects.
class ValueGenerator {
 public:
  explicit ValueGenerator(SeededRandom& random) : random_(random) {}

  template <typename T>
  T Generate() {
    T value{};
    Fill(value);
    return value;
  }

 private:
  template <typename T>
  void Fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = random_.GenerateBool();
    } else if constexpr (std::is_enum_v<T>) {
      do {
        value = static_cast<T>(random_.GenerateBelow(4));
      } while (!Decode<T>(EncodeToString(value)).ok());
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(random_.GenerateBool(0.7)
                                 ? random_.GenerateBelow(4)
                                 : random_.PickValue<uint64_t>(
                                       {S_IFREG, S_IFDIR, kMaxFileSize, INT64_MAX, UINT64_MAX}));
    } else {
      VisitFields(value, [this](auto&... fields) { (this->Fill(fields), ...); });
    }
  }
  template <typename T>
  void Fill(std::vector<T>& elements) {
    elements.resize(random_.PickValue({0, 1, 1, 2, 3}));
    for (T& element : elements) Fill(element);
  }
  template <typename Key, typename Value>
  void Fill(std::map<Key, Value>& elements) {
    for (auto& element : Generate<std::vector<std::pair<Key, Value>>>()) elements.insert(element);
  }
  template <typename First, typename Second>
  void Fill(std::pair<First, Second>& pair) {
    pair = {Generate<First>(), Generate<Second>()};
  }
  template <typename T>
  void Fill(Extension<T>& value) {
    Fill(static_cast<std::optional<T>&>(value));
  }
  template <typename T>
  void Fill(std::optional<T>& value) {
    if (random_.GenerateBool()) value = Generate<T>();
  }
  template <typename... Alternatives>
  void Fill(std::variant<Alternatives...>& value) {
    uint64_t index = random_.GenerateBelow(sizeof...(Alternatives));
    ((index-- == 0 ? Fill(value.template emplace<Alternatives>()) : void()), ...);
  }
  void Fill(std::string& name) { name = random_.PickValue({"", "a", "a", "b", "c"}); }
  void Fill(InodeId& id) {
    id = random_.GenerateBool(0.2)
             ? InodeId{}
             : MakeInodeId(random_.GenerateBelow(kSerialCount), GetSlot(kRootInode));
  }
  void Fill(JournalId& id) {
    id = random_.PickValue({kMountA.journal, kMountB.journal, JournalId{}});
  }
  void Fill(MountId& mount) {
    mount = random_.GenerateBool(0.9) ? random_.PickValue({kMountA, kMountA, kMountB})
                                      : MountId{Generate<JournalId>(), Generate<uint64_t>()};
  }
  void Fill(ChunkHash& hash) { hash = MakeHash(random_.GenerateBelow(4)); }
  void Fill(Status& status) {
    if (random_.GenerateBool()) status = Status::FromErrno(EEXIST);
  }

  SeededRandom& random_;
};

class RandomCommandsTest : public ShardStateTest, public testing::WithParamInterface<int> {
 protected:
  // Most arbitrary commands fail their first check, so these pass it.
  Command GeneratePlausibleCommand() {
    auto operation = generator_.Generate<Operation>();
    if (random_.GenerateBool(0.1)) {
      operation = MakeWrite(generator_.Generate<InodeId>(), random_.GenerateBelow(500),
                            random_.GenerateBelow(200), 3, 0);
    }
    const Result<Plan> plan = MakePlan(operation);
    const Steps steps =
        plan.ok() && random_.GenerateBool() ? plan->steps : generator_.Generate<Steps>();
    const auto mount = generator_.Generate<MountId>();
    const auto inode = generator_.Generate<InodeId>();
    switch (random_.GenerateBelow(7)) {
      case 0:
        return MakeCommit(operation);
      case 1:
        return ExecuteCommand{MakeRequestKey(mount), steps};
      case 2:
        return VoteRequest{AddTransaction(), mount, steps};
      case 3:
        return BeginCommand{AddTransaction().coordinator, {MakeRequestKey(mount)}, steps};
      case 4:
        return ResolveRequest{random_.PickElement(transactions_), Decision::kCommit};
      case 5:
        return DecideCommand{random_.PickElement(transactions_), Decision::kCommit};
      default:
        return ReapCommand{{{inode, {}}}};
    }
  }

  TransactionId AddTransaction() {
    TransactionId& transaction = random_.PickElement(transactions_);
    TakeValue(Apply(ResolveRequest{transaction, Decision::kCommit}));
    return transaction = {ShardId{7}, tables_.log_index() + 1};
  }

  // A fenced mount ends most of the coverage, so it does not come early.
  Command GenerateCommand(bool may_fence) {
    const auto command = generator_.Generate<Command>();
    const bool fences = std::holds_alternative<RegisterCommand>(command) ||
                        std::holds_alternative<EvictCommand>(command);
    return random_.GenerateBool() || (fences && !may_fence) ? GeneratePlausibleCommand() : command;
  }

  // Omits JournalState::outbox_row, a hint that each commit sets.
  auto ReadRows() {
    auto rows = store_.values();
    for (auto& [key, value] : rows) {
      if (key.front() != kJournalTag && key.front() != kDepartedTag) continue;
      JournalState journal = *Decode<JournalState>(value);
      journal.outbox_row = 0;
      value = EncodeToString(journal);
    }
    return rows;
  }

  // The progress that a command may make before it fails: whole records, and a host's return.
  auto GetProgress() {
    std::vector<std::pair<Sequence, JournalPresence>> progress;
    for (const MountId mount : {kMountA, kMountB}) {
      const JournalState& journal = tables_.GetJournal(mount.journal);
      progress.emplace_back(journal.watermark, journal.presence);
    }
    return progress;
  }

  SeededRandom random_{static_cast<uint64_t>(GetParam())};
  ValueGenerator generator_{random_};
  std::array<TransactionId, 16> transactions_;
};

TEST_P(RandomCommandsTest, RefusedCommandChangesNothing) {
  const InodeId directory = CreateInode("a", S_IFDIR);
  CreateInode("a", S_IFDIR, directory);
  CreateInode("b", S_IFREG, directory);
  CreateInode("b");
  for (int index = 0; index < kCommandCount; ++index) {
    const Command command = GenerateCommand(index > kCommandCount * (GetParam() % 10) / 10);
    const auto rows = ReadRows();
    const auto progress = GetProgress();
    const Status status =
        std::visit([this](const auto& typed) { return Apply(typed).status(); }, command);
    if (status.ok() || progress != GetProgress()) continue;
    ASSERT_TRUE(rows == ReadRows()) << "command " << command.index() << ": " << status.message();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCommandsTest, testing::Range(0, 60));

}  // namespace
}  // namespace hivefs::metadata
