// The whole-system simulator (docs/testing.md). Each seed runs in a child process, so a crash or an
// endless loop fails that seed alone.

#include <sys/mman.h>
#include <sys/resource.h>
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

constexpr rlim_t kCpuSecondsPerSeed = 120;

struct RunnerOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 20;
  bool check_determinism = false;
  bool print_counters = false;
};

class SeedRunner {
 public:
  explicit SeedRunner(const RunnerOptions& options) : options_(options) {}

  // Returns the exit code.
  int RunSeeds() {
    for (uint64_t index = 0; index < options_.seed_count; ++index) {
      if (children_.size() == options_.job_count) CollectChild();
      if (failure_count_ >= options_.max_failure_count) break;
      StartChild(options_.first_seed + index);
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
  struct Child {
    uint64_t seed = 0;
    FileDescriptor outcome_file;
  };

  void StartChild(uint64_t seed) {
    FileDescriptor outcome_file(memfd_create("outcome", 0));
    std::fflush(stdout);
    const pid_t pid = fork();
    HIVEFS_CHECK(pid >= 0 && outcome_file.get() >= 0, "{}", std::strerror(errno));
    if (pid == 0) RunChild(seed, outcome_file.get());
    children_.emplace(pid, Child{seed, std::move(outcome_file)});
  }

  [[noreturn]] void RunChild(uint64_t seed, int outcome_descriptor) const {
    const rlimit cpu_limit{kCpuSecondsPerSeed, kCpuSecondsPerSeed + 1};
    setrlimit(RLIMIT_CPU, &cpu_limit);
    SeedOutcome outcome = RunSeed(seed);
    if (options_.check_determinism && RunSeed(seed).trace_hash != outcome.trace_hash) {
      outcome.violation = "determinism: two runs of the seed differ";
    }
    const std::string bytes = EncodeToString(outcome);
    HIVEFS_CHECK(write(outcome_descriptor, bytes.data(), bytes.size()) == std::ssize(bytes));
    std::exit(0);
  }

  void CollectChild() {
    int wait_status = 0;
    const Child child = std::move(children_.extract(wait(&wait_status)).mapped());
    SeedOutcome outcome;
    if (wait_status == 0) {
      const std::string path = fmt::format("/proc/self/fd/{}", child.outcome_file.get());
      outcome = *Decode<SeedOutcome>(Buffer::FromString(*ReadFileContents(path)));
    } else if (WIFSIGNALED(wait_status)) {
      outcome.violation = fmt::format("crash: {}", strsignal(WTERMSIG(wait_status)));
    } else {
      outcome.violation = fmt::format("crash: exit code {}", WEXITSTATUS(wait_status));
    }
    for (const auto& [name, count] : outcome.event_counts) event_counts_[name] += count;
    ++(outcome.violation.empty() ? success_count_ : failure_count_);
    if (!outcome.violation.empty()) fmt::print("seed {}: {}\n", child.seed, outcome.violation);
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
  program.add_flag("--check-determinism", options.check_determinism, "Run each seed twice");
  program.add_flag("--counters", options.print_counters, "Print how often each event occurred");
  CLI11_PARSE(program, argument_count, arguments);
  return hivefs::SeedRunner(options).RunSeeds();
}
