#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cerrno>
#include <csignal>
#include <exception>
#include <vector>

#include "cli/command.h"

namespace hivefs {
namespace {

std::vector<void (*)(CLI::App&)>& GetCommands() {
  static std::vector<void (*)(CLI::App&)> commands;
  return commands;
}

// fmt::print throws if it cannot write, and no caller catches exceptions.
[[noreturn]] void HandleUncaughtException() {
  if (std::ferror(stdout) == 0 && std::ferror(stderr) == 0)
    __gnu_cxx::__verbose_terminate_handler();
  if (errno != EPIPE) std::perror("hivefs: cannot write the output");
  std::_Exit(1);
}

}  // namespace

CommandRegistration::CommandRegistration(void (*add_command)(CLI::App&)) noexcept {
  GetCommands().push_back(add_command);
}

CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     const std::string& example_arguments) {
  CLI::App* command = parent.add_subcommand(name, description);
  std::string example = example_arguments;
  for (const CLI::App* level = command; level != nullptr; level = level->get_parent()) {
    example.insert(0, level->get_name() + " ");
  }
  return *command->footer("Example:\n  " + example);
}

void SetAction(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status = action();
    if (status.ok() && std::fflush(stdout) != 0 && errno != EPIPE) {
      status = Status::FromErrno(errno, "cannot write the output");
    }
    if (status.ok()) return;
    fmt::print(stderr, "hivefs: {}\n", status.message());
    throw CLI::RuntimeError(1);
  });
}

}  // namespace hivefs

int main(int argc, char** argv) {
  // A crash logs its stack. SIGTERM, which the handler also covers, is no crash.
  absl::InitializeSymbolizer(argv[0]);
  absl::InstallFailureSignalHandler({});
  std::ignore = std::signal(SIGTERM, SIG_DFL);
  std::set_terminate(hivefs::HandleUncaughtException);

  spdlog::set_default_logger(spdlog::stderr_logger_mt("hivefs"));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
  spdlog::cfg::load_env_levels();

  CLI::App program("A shared, deduplicating, replicated filesystem", "hivefs");
  program.set_version_flag("--version", HIVEFS_VERSION);
  program.footer("Example:\n  hivefs cluster up /tmp/hive");
  program.failure_message([](const CLI::App* app, const CLI::Error& error) {
    // A mistyped word is the cause, even if it also makes a required one appear to be missing.
    const std::vector<std::string> unknown_words = app->remaining(true);
    if (unknown_words.empty()) return CLI::FailureMessage::simple(app, error);
    return CLI::FailureMessage::simple(app, CLI::ExtrasError(std::vector{unknown_words.front()}));
  });
  program.require_subcommand(1);
  for (const auto add_command : hivefs::GetCommands()) add_command(program);
  CLI11_PARSE(program, argc, argv);
  return 0;
}
