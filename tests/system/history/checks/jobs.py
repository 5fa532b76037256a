"""The call of a killed job takes effect before its process ends, or never."""

import math

from history.checks.report import group_by_path

RUN_KINDS = ("prepare_job", "kill_job", "rerun_job")


def find_effect_deadline(run, timeline):
    """A mount that fails releases its callers, although the hive may still execute a request."""
    if timeline.failures[run.host].overlaps(run.begin, run.end):
        return timeline.find_commit_deadline(run.host, run.end)
    return run.end


def has_other_run(rerun, end, runs, history):
    """Returns whether another of `runs` may take effect between the begin of `rerun` and `end`."""
    return any(
        run is not rerun
        and run.begin < end + history.clock_error
        and rerun.begin < find_effect_deadline(run, history.timeline) + history.clock_error
        for run in runs
    )


def has_lost_own_directory(rerun, runs, timeline):
    """An eviction can discard a job's new directory, or the entries that its creator has added.

    The first of `runs` creates it, and so does the one that follows an rmdir.
    """
    is_missing = rerun.details["conflict"] == "ENOENT"
    is_discardable = rerun is runs[0] or (runs[0].host, runs[0].confirmed) == (rerun.host, math.inf)
    is_discardable |= runs[runs.index(rerun) - 1].details.get("call") == "rmdir"
    return is_missing and is_discardable and timeline.is_evicted(rerun.host, rerun.end)


def check_killed_jobs(history, report):
    runs = group_by_path(each for each in history.operations if each.kind in RUN_KINDS)
    scans = group_by_path(history.list_successes("scan_job"))
    for rerun in history.list_successes("rerun_job"):
        job_runs = runs[rerun.path]
        if "conflict" in rerun.details:
            has_cause = has_other_run(rerun, rerun.end, job_runs, history)
            has_cause |= has_lost_own_directory(rerun, job_runs, history.timeline)
            report.require(has_cause, "killed callers", "a conflict with no live job", *job_runs)
            continue
        for scan in scans[rerun.path]:
            is_last_run = not has_other_run(rerun, scan.end, job_runs, history)
            if is_last_run and history.timeline.find_promise(rerun, scan):
                is_intact = scan.details.get("state") == rerun.details["state"]
                description = "the output of a job changes after all its runs have ended"
                report.require(is_intact, "killed callers", description, *job_runs, scan)
