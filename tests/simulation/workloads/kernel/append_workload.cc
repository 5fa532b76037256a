// Processes on all hosts append records to one log with O_APPEND, and read it. Each record is there
// once, whole, and after those whose writes had returned before its own began.

#include <fcntl.h>

#include "simulation/workloads/kernel/process_workload.h"
#include "simulation/workloads/kernel/register_history.h"

namespace hivefs::kernel_model {
namespace {

class AppendWorkload final : public ProcessWorkload {
 public:
  using ProcessWorkload::ProcessWorkload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    return CreatePublicFile(mount, path_);
  }
  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    const std::string bytes = HIVEFS_CO_TRY(co_await mount.ReadFile(path_));
    CheckLog({}, bytes);
    co_return Status();
  }

 private:
  struct Word {
    uint32_t record_number = 0;  // From 1.
    uint32_t index = 0;
  };

  enum Presence : uint8_t { kAbsent, kPresent };

  struct Record {
    uint32_t word_count = 0;
    std::shared_ptr<Change> change;
    // A kill, a crash or a concurrent read can cut a record short.
    RegisterHistory first_word;
    RegisterHistory last_word;
  };

  Task<> RunRandomProcess(size_t host_index) override {
    const bool appends = random_.GenerateBool(0.6);
    return RunProcess(
        host_index, appends ? "append_records" : "read_log",
        std::bind_front(appends ? &AppendWorkload::AppendRecords : &AppendWorkload::ReadLog, this));
  }

  Task<Status> AppendRecords(Job job) {
    File* file = HIVEFS_CO_TRY(
        co_await job.process.Open(path_, random_.PickValue({O_WRONLY, O_RDWR}) | O_APPEND));
    std::vector<std::shared_ptr<Change>> changes;
    for (uint64_t count = random_.GenerateBetween(1, 3); count > 0; --count) {
      co_await SleepBriefly();
      const auto change = changes.emplace_back(std::make_shared<Change>(context_, job.host));
      const std::string bytes = AddRecord(change);
      const Status status = CheckWriteCount(
          co_await job.process.Call(fmt::format("append record {}", records_.size()), WriteFile,
                                    *file, 0, bytes),
          bytes.size());
      change->RecordResult(context_, status, /*is_durable=*/false);
      HIVEFS_CO_TRY(status);
    }
    HIVEFS_CO_TRY(co_await job.process.Close(file));
    for (const auto& change : changes) change->durable_time = context_.GenerateUniqueTime();
    co_return Status();
  }

  // Returns the record's bytes.
  std::string AddRecord(const std::shared_ptr<Change>& change) {
    const uint32_t number = records_.size() + 1;
    const std::string name = fmt::format("record {} of {}", number, path_);
    Record& record = records_.emplace_back(random_.GenerateBetween(1, max_word_count_), change,
                                           RegisterHistory(context_, "the start of " + name),
                                           RegisterHistory(context_, "the end of " + name));
    record.first_word.AddWrite(change, kPresent);
    record.last_word.AddWrite(change, kPresent);
    std::string bytes;
    for (uint32_t index = 0; index < record.word_count; ++index)
      bytes += EncodeStruct(Word{number, index});
    return bytes;
  }

  Task<Status> ReadLog(Job job) {
    const Reader reader{&job.host, context_.GenerateUniqueTime()};
    File* file = HIVEFS_CO_TRY(co_await job.process.Open(path_, O_RDONLY));
    std::string bytes;
    // Like `tail -f`, it reads on after the end. A thread pool makes each call in a new thread.
    const bool has_thread_pool = random_.GenerateBool();
    // Only a call that starts below the size takes the last page, and so can sleep with it.
    const size_t max_overlap = random_.PickValue<size_t>({0, sizeof(Word), 6000});
    const bool splices = !has_thread_pool && random_.GenerateBool(0.3);
    for (uint64_t end_count = random_.GenerateBetween(1, 12); end_count > 0;) {
      const size_t offset = bytes.size() - std::min(bytes.size(), max_overlap);
      const auto result = std::make_shared<std::string>();
      // A splice does not ask for the size, so the last call is a read.
      const auto function = splices && end_count > 1 ? SendFile : ReadFile;
      const auto read = [file, result, offset, function](UserProcess& thread) -> Task<Status> {
        *result = HIVEFS_CO_TRY(co_await thread.Call(fmt::format("read at {}", offset), function,
                                                     *file, offset, 64 * kKiB));
        co_return Status();
      };
      if (has_thread_pool) {
        HIVEFS_CO_TRY(co_await job.process.StartThread(*file, read));
      } else {
        HIVEFS_CO_TRY(co_await read(job.process));
      }
      const size_t overlap = std::min(result->size(), bytes.size() - offset);
      if (bytes.compare(offset, overlap, *result, 0, overlap) != 0) {
        context_.ReportViolation(
            "appends", fmt::format("two reads of {} from offset {} on differ", path_, offset));
      }
      bytes += result->substr(overlap);
      if (result->size() == overlap) --end_count;
      co_await SleepBriefly();
    }
    CheckLog(reader, bytes);
    co_return co_await job.process.Close(file);
  }

  void CheckLog(const Reader& reader, std::string_view bytes) {
    std::vector<uint32_t> word_counts(records_.size());
    Word previous;
    Duration last_begin_time{};
    for (size_t offset = 0; offset < bytes.size(); offset += sizeof(Word)) {
      const auto word =
          offset + sizeof(Word) <= bytes.size() ? DecodeStruct<Word>(bytes, offset) : Word{};
      const size_t index = word.record_number - size_t{1};
      if (index >= records_.size() || word.index != word_counts[index]++ ||
          (word.index > 0 && word.record_number != previous.record_number) ||
          records_[index].change->end_time < last_begin_time) {
        context_.ReportViolation(
            "appends",
            fmt::format("at offset {}, {} has word {} of record {} after word {} of record {}",
                        offset, path_, word.index, word.record_number, previous.index,
                        previous.record_number));
        return;
      }
      last_begin_time = std::max(last_begin_time, records_[index].change->begin_time);
      previous = word;
    }
    for (size_t index = 0; index < records_.size(); ++index) {
      Record& record = records_[index];
      record.first_word.CheckValue(reader, word_counts[index] > 0 ? kPresent : kAbsent);
      record.last_word.CheckValue(reader,
                                  word_counts[index] == record.word_count ? kPresent : kAbsent);
    }
  }

  const std::string path_ = directory_ + "/log";
  const uint64_t max_word_count_ = random_.PickValue<uint64_t>({60, 700});
  std::deque<Record> records_;
};

}  // namespace

std::unique_ptr<Workload> CreateAppendWorkload(std::shared_ptr<Scenario> scenario,
                                               std::string directory) {
  return std::make_unique<AppendWorkload>(std::move(scenario), std::move(directory));
}

}  // namespace hivefs::kernel_model
