#include <sys/ioctl.h>
#include <unistd.h>

#include "admin/formatting.h"
#include "admin/pool_status.h"
#include "async/wait.h"
#include "cli/pool_command.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

struct TopArguments {
  std::string config_path;
  std::optional<Duration> interval;
  uint64_t sample_count = std::numeric_limits<uint64_t>::max();
  bool use_json = false;
};

struct HostSample {
  std::string name;
  HostStatus status;
};

struct PoolSample {
  TimePoint time;
  PoolHealth health;
  std::map<JournalId, HostSample> hosts;
};

Task<PoolSample> TakeSample(ShardRouter& router) {
  const PoolStatus status = co_await CollectPoolStatus(router);
  PoolSample sample{GetTime(), status.health};
  for (const HostSummary& host : status.hosts.value_or(std::vector<HostSummary>())) {
    if (host.status) sample.hosts[host.journal] = {host.name, *host.status};
  }
  co_return sample;
}

// Returns the hosts of `current`, the busiest first, with each total replaced by its rate per
// second.
std::vector<HostSample> ComputeRates(const PoolSample& previous, const PoolSample& current) {
  const uint64_t elapsed_ms = std::max<int64_t>((current.time - previous.time) / 1ms, 1);
  std::vector<HostSample> rates;
  for (const auto& [journal, host] : current.hosts) {
    const HostStatus& earlier =
        (previous.hosts.contains(journal) ? previous.hosts.at(journal) : host).status;
    HostStatus& rate = rates.emplace_back(host).status;
    for (const auto total :
         {&HostStatus::written_bytes, &HostStatus::read_bytes, &HostStatus::uploaded_bytes,
          &HostStatus::downloaded_bytes, &HostStatus::operation_count}) {
      rate.*total = (rate.*total - std::min(rate.*total, earlier.*total)) * 1000 / elapsed_ms;
    }
  }
  std::ranges::sort(rates, std::greater(), [](const HostSample& host) {
    return std::pair(host.status.written_bytes + host.status.read_bytes,
                     host.status.operation_count);
  });
  return rates;
}

void PrintJsonLine(PoolHealth health, const std::vector<HostSample>& rates) {
  JsonValue hosts = JsonValue::array();
  for (const auto& [name, rate] : rates) {
    hosts.push_back({{"name", name},
                     {"written_bytes_per_second", rate.written_bytes},
                     {"read_bytes_per_second", rate.read_bytes},
                     {"uploaded_bytes_per_second", rate.uploaded_bytes},
                     {"downloaded_bytes_per_second", rate.downloaded_bytes},
                     {"operations_per_second", rate.operation_count},
                     {"backlog_bytes", rate.backlog_bytes}});
  }
  fmt::print("{}\n", JsonValue{{"health", GetHealthName(health)}, {"hosts", hosts}}.dump());
}

void PrintScreen(PoolHealth health, const std::vector<HostSample>& rates) {
  std::vector<TableRow> rows{
      {"HOST", "WRITE/s", "READ/s", "UPLOAD/s", "DOWNLOAD/s", "OPERATIONS/s", "BACKLOG"}};
  HostStatus total;
  for (const auto& [name, rate] : rates) {
    rows.push_back({name, FormatSize(rate.written_bytes), FormatSize(rate.read_bytes),
                    FormatSize(rate.uploaded_bytes), FormatSize(rate.downloaded_bytes),
                    std::to_string(rate.operation_count), FormatSize(rate.backlog_bytes)});
    total.written_bytes += rate.written_bytes;
    total.read_bytes += rate.read_bytes;
  }
  constexpr size_t kOtherLineCount = 3;
  if (winsize window{};
      ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_row > kOtherLineCount) {
    rows.resize(std::min(rows.size(), window.ws_row - kOtherLineCount));
    fmt::print("\x1b[H\x1b[2J");
  }
  fmt::print("Health: {}. {} hosts write {}/s and read {}/s.\n\n{}", GetHealthName(health),
             rates.size(), FormatSize(total.written_bytes), FormatSize(total.read_bytes),
             FormatTable(rows));
}

Task<Status> ShowLoad(ShardRouter& router, const TopArguments& arguments) {
  PoolSample previous = co_await TakeSample(router);
  for (uint64_t index = 0; index < arguments.sample_count; ++index) {
    co_await SleepFor(arguments.interval.value_or(2s));
    PoolSample current = co_await TakeSample(router);
    (arguments.use_json ? PrintJsonLine : PrintScreen)(current.health,
                                                       ComputeRates(previous, current));
    if (std::fflush(stdout) != 0) break;
    previous = std::move(current);
  }
  co_return Status();
}

void AddTopCommand(CLI::App& program) {
  CLI::App& command =
      AddCommand(program, "top", "Show the live load of each host", "--interval 1s");
  TopArguments& arguments = SetPoolAction(command, ShowLoad);
  AddDurationOption(command, "--interval", arguments.interval, "Time between samples (default 2s)");
  command.add_option("--count", arguments.sample_count, "Exit after this many samples");
  AddJsonFlag(command, arguments.use_json);
}

const CommandRegistration kTopRegistration(AddTopCommand);

}  // namespace
}  // namespace hivefs
