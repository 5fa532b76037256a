"""Compares a history with the promises."""

from history.checks import availability, exclusion, jobs, logs, pages, pool, registers
from history.checks import results, salvage, trees
from history.checks.report import History, Report

CHECKS = (
    registers.check_registers,
    logs.check_logs,
    trees.check_trees,
    exclusion.check_holders,
    exclusion.check_exclusive_creation,
    jobs.check_killed_jobs,
    pages.check_pages,
    results.check_contents,
    results.check_published_files,
    results.check_listings,
    results.check_directory_moves,
    results.check_name_order,
    results.check_inode_numbers,
    salvage.check_salvages,
    availability.check_errors,
    availability.check_evictions,
    availability.check_durations,
    availability.check_offline_syncs,
    pool.check_pool_states,
)


def check_history(operations, clock_error=0):
    history, report = History(operations, clock_error), Report()
    for check in CHECKS:
        check(history, report)
    return report
