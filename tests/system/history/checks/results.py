"""The promises that need no order of operations."""

from history.checks.report import group_by_path


def check_contents(history, report):
    """Covers the reads of files whose bytes follow from their names and offsets."""
    for read in history.operations:
        if "difference" in read.details:
            report.require(not read.details["difference"], "integrity", "wrong content", read)


def check_published_files(history, report):
    promises = {"read_published": "atomic publication", "read_retained": "open after unlink"}
    for kind, promise in promises.items():
        for read in history.list_successes(kind):
            is_whole = len(read.details["ids"]) == 1 and not read.details["remainder"]
            report.require(is_whole, promise, "a published file is not one whole record", read)
            if "clone-" in str(read.details):
                report.require(is_whole, "clones", "a clone differs from its source", read)


def check_listings(history, report):
    for read in history.list_successes("read_listing"):
        description = "a permanent entry is missing or repeated"
        report.require(not read.details["wrong_counts"], "listings", description, read)
    for read in history.list_successes("read_directory"):
        report.require(not read.details["repeated_names"], "listings", "a repeated entry", read)


def check_directory_moves(history, report):
    for scan in (scan for scan in history.by_kind["scan_moves"] if scan.details):
        is_complete = scan.details["names"] == scan.details["expected_names"]
        report.require(is_complete, "directory moves", "a directory is lost or repeated", scan)


def check_name_order(history, report):
    """Only a loss of the writer's journal during a job can separate the job from its marker."""
    changes_by_job = group_by_path(history.by_kind["change_sequence"])
    for read in history.list_successes("read_sequence"):
        first_change, last_change = changes_by_job[read.path][0], changes_by_job[read.path][-1]
        has_loss = any(
            loss.host == first_change.host
            and loss.begin - history.clock_error < last_change.end
            and first_change.begin < loss.end + history.clock_error
            for loss in history.by_kind["journal_loss"]
        )
        is_complete = read.details["names"] == read.details["expected_names"]
        description = "a marker precedes an earlier change of names"
        report.require(is_complete or has_loss, "name order", description, last_change, read)


def check_inode_numbers(history, report):
    first_reads = {}
    for read in history.list_successes("read_name"):
        if "inode" in read.details:
            first_read = first_reads.setdefault(read.details["inode"], read)
            is_same = list(first_read.reads.values()) == list(read.reads.values())
            report.require(is_same, "inode numbers", "an inode number is reused", first_read, read)
