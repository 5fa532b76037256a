#include "admin/erasure_code.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "protocol/chunk_layout.h"

namespace hivefs {
namespace {

struct PoolSetArguments {
  std::string config_path;
  std::string erasure_code;
  bool returns_at_start = false;
  std::optional<Duration> timeout;
};

Task<Status> ConvertPool(ShardRouter& router, const PoolSetArguments& arguments) {
  const ErasureCode code = HIVEFS_CO_TRY(ParseErasureCode(arguments.erasure_code));
  HIVEFS_CO_TRY(co_await RunWithProgress(
      router, arguments.timeout, [&](StepCallback report_step) -> Task<Status> {
        HIVEFS_CO_TRY(co_await StartConversion(router, code, report_step));
        if (arguments.returns_at_start) co_return Status();
        co_return co_await WaitForConversion(router, report_step);
      }));
  fmt::print("The pool has the erasure code {}. {}\n", FormatErasureCode(code),
             arguments.returns_at_start
                 ? "`hivefs status` shows the conversion of its chunks."
                 : "Compaction frees the old copies; `hivefs gc --wait` does that now.");
  co_return Status();
}

void AddPoolCommand(CLI::App& program) {
  CLI::App& pool =
      AddCommand(program, "pool", "Change how the pool stores data", "set --erasure-code 4+2");
  pool.require_subcommand(1);
  CLI::App& set =
      AddCommand(pool, "set", "Convert a running replicated pool to an erasure code, permanently",
                 "--erasure-code 4+2");
  PoolSetArguments& arguments = SetPoolAction(set, ConvertPool);
  set.add_option("--erasure-code", arguments.erasure_code,
                 "Store each chunk as K data and M parity fragments on K+M nodes")
      ->type_name("K+M")
      ->required();
  set.add_flag("--no-wait", arguments.returns_at_start, "Return once the conversion has begun");
  AddDurationOption(set, "--timeout", arguments.timeout,
                    "Stop waiting after this time; a conversion that has begun continues");
}

const CommandRegistration kPoolRegistration(AddPoolCommand);

}  // namespace
}  // namespace hivefs
