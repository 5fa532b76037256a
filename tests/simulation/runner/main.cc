// The whole-system simulator (docs/development/testing.md). Seeds run in child processes, so a
// crash or an endless loop fails one seed alone.

#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <thread>

#include "base/codec.h"
#include "io/posix_file.h"
#include "simulation/runner/seed_run.h"

namespace hivefs {
namespace {

// Ends a seed that loops without advancing the simulated time. A sanitized build needs over ten
// times the CPU time for the same seed.
constexpr time_t kCpuSecondsPerSeed = __has_feature(address_sanitizer) ? 600 : 120;
// Seeds that share a process reuse its heap, and so avoid most page faults.
constexpr uint64_t kMaxBatchSize = 50;

struct RunnerOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 20;
  SeedOptions seed;
  bool check_determinism = false;
  bool print_counters = false;
};

class SeedRunner {
 public:
  explicit SeedRunner(const RunnerOptions& options) : options_(options) {}

  // Returns the exit code.
  int RunSeeds() {
    const uint64_t end_seed = options_.first_seed + options_.seed_count;
    for (uint64_t seed = options_.first_seed; seed < end_seed;) {
      while (children_.size() == options_.job_count) CollectChild();
      if (failure_count_ >= options_.max_failure_count) break;
      const uint64_t batch_size =
          std::min(kMaxBatchSize, 1 + (end_seed - seed) / (4 * options_.job_count));
      StartChild(seed, seed + batch_size);
      seed += batch_size;
    }
    while (!children_.empty()) CollectChild();
    if (options_.print_counters) {
      for (const auto& [name, count] : event_counts_) fmt::print("{:>12} {}\n", count, name);
    }
    if (failure_count_ > 0) fmt::print("Replay one: SPDLOG_LEVEL=debug simulator --seed SEED\n");
    fmt::print("simulator: {} passed, {} failed\n", success_count_, failure_count_);
    return failure_count_ == 0 ? 0 : 1;
  }

 private:
  // Runs [first_seed, end_seed), and keeps the outcomes so far in `outcome_file`.
  struct Child {
    uint64_t first_seed = 0;
    uint64_t end_seed = 0;
    FileDescriptor outcome_file;
  };

  void StartChild(uint64_t first_seed, uint64_t end_seed) {
    Child child{first_seed, end_seed, FileDescriptor(memfd_create("outcomes", 0))};
    std::fflush(stdout);
    const pid_t pid = fork();
    HIVEFS_CHECK(pid >= 0 && child.outcome_file.get() >= 0, "{}", std::strerror(errno));
    if (pid == 0) {
      RunBatch(child);
      std::exit(0);
    }
    children_.emplace(pid, std::move(child));
  }

  void RunBatch(const Child& child) const {
    std::vector<SeedOutcome> outcomes;
    for (uint64_t seed = child.first_seed; seed < child.end_seed; ++seed) {
      const itimerval cpu_timeout{.it_value = {.tv_sec = kCpuSecondsPerSeed}};
      setitimer(ITIMER_VIRTUAL, &cpu_timeout, nullptr);
      SeedOutcome& outcome = outcomes.emplace_back(RunSeed(seed, options_.seed));
      if (options_.check_determinism &&
          RunSeed(seed, options_.seed).trace_hash != outcome.trace_hash) {
        outcome.violation = "determinism: two runs of the seed differ";
      }
      const std::string bytes = EncodeToString(outcomes);
      HIVEFS_CHECK(pwrite(child.outcome_file.get(), bytes.data(), bytes.size(), 0) ==
                   std::ssize(bytes));
      // The parent reports it at once, and decides whether the batch continues.
      if (!outcome.violation.empty()) break;
    }
  }

  void CollectChild() {
    int wait_status = 0;
    const Child child = std::move(children_.extract(wait(&wait_status)).mapped());
    const Buffer bytes = Buffer::FromString(
        *ReadFileContents(fmt::format("/proc/self/fd/{}", child.outcome_file.get())));
    uint64_t seed = child.first_seed;
    if (const auto outcomes = Decode<std::vector<SeedOutcome>>(bytes); outcomes.ok()) {
      for (const SeedOutcome& outcome : *outcomes) RecordOutcome(seed++, outcome);
    }
    if (wait_status != 0) {
      // LeakSanitizer reports at the exit, after the last seed.
      RecordOutcome(std::min(seed++, child.end_seed - 1),
                    {WIFSIGNALED(wait_status)
                         ? fmt::format("crash: {}", strsignal(WTERMSIG(wait_status)))
                         : fmt::format("crash: exit code {}", WEXITSTATUS(wait_status))});
    }
    if (seed < child.end_seed && failure_count_ < options_.max_failure_count) {
      StartChild(seed, child.end_seed);
    }
  }

  void RecordOutcome(uint64_t seed, const SeedOutcome& outcome) {
    for (const auto& [name, count] : outcome.event_counts) event_counts_[name] += count;
    ++(outcome.violation.empty() ? success_count_ : failure_count_);
    if (!outcome.violation.empty()) fmt::print("seed {}: {}\n", seed, outcome.violation);
  }

  const RunnerOptions options_;
  std::map<pid_t, Child> children_;
  EventCounts event_counts_;
  uint64_t success_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace
}  // namespace hivefs

int main(int argument_count, char** arguments) {
  hivefs::RunnerOptions options;
  CLI::App program("Runs hivefs nodes and hosts under seeded workloads and faults");
  program.option_defaults()->always_capture_default();
  program.add_option("--seed", options.first_seed, "The first seed");
  program.add_option("--count", options.seed_count, "The number of consecutive seeds");
  program.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  program.add_option("--max-failures", options.max_failure_count, "Stop after this many failures");
  const std::map<std::string, hivefs::SeedKind> kinds{
      {"general", hivefs::SeedKind::kGeneral},
      {"kernel", hivefs::SeedKind::kKernel},
      {"journal-faults", hivefs::SeedKind::kJournalFaults},
      {"full-pool", hivefs::SeedKind::kFullPool}};
  program
      .add_option_function<std::string>(
          "--kind", [&](const std::string& name) { options.seed.kind = kinds.at(name); },
          "Give all seeds this kind of workload")
      ->check(CLI::IsMember(kinds));
  program.add_flag("--erasure-coded", options.seed.is_erasure_coded,
                   "Give all pools an erasure code, some of them under load");
  program.add_flag("--check-determinism", options.check_determinism, "Run each seed twice");
  program.add_flag("--counters", options.print_counters, "Print how often each event occurred");
  CLI11_PARSE(program, argument_count, arguments);
  return hivefs::SeedRunner(options).RunSeeds();
}
