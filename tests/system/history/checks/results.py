"""The promises that need no order of operations."""

from collections import defaultdict

from history.content import compute_page_checksums

(ZERO_PAGE_CHECKSUM,) = compute_page_checksums(b"\0")


def check_pages(history, report):
    """A read that mixes versions of a file still takes each page from one of them."""
    first_write_times = defaultdict(dict)
    for operation in history.operations:
        for page in () if operation.is_refused else operation.details.get("new_pages", ()):
            first_write_times[operation.path].setdefault(tuple(page), operation.begin)
    for read in history.list_successes("read_pages"):
        end = read.end + history.clock_error
        indexes = [
            index
            for index, checksum in enumerate(read.details.get("read_pages", ()))
            if checksum != ZERO_PAGE_CHECKSUM
            and first_write_times[read.path].get((index, checksum), end) >= end
        ]
        report.require(not indexes, "integrity", f"pages {indexes} were never written", read)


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


def check_inode_numbers(history, report):
    first_reads = {}
    for read in history.list_successes("read_name"):
        if "inode" in read.details:
            first_read = first_reads.setdefault(read.details["inode"], read)
            is_same = list(first_read.reads.values()) == list(read.reads.values())
            report.require(is_same, "inode numbers", "an inode number is reused", first_read, read)
