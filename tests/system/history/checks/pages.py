"""A read that mixes versions of a file takes each page from a version that it may still see."""

from history.checks.registers import count_begun
from history.checks.report import group_by_path


def list_readable_versions(read, writes, history):
    """`writes` have one order, because each was made under the ownership of the file."""
    versions = []
    for index in reversed(range(count_begun(writes, read.end + history.clock_error))):
        versions.append(writes[index])
        if history.timeline.find_promise(writes[index], read):
            break
    return versions


def check_pages(history, report):
    calls = [each for each in history.operations if "pages" in each.details]
    writes = group_by_path(call for call in calls if call.writes and not call.is_refused)
    for read in (each for each in calls if not each.writes):
        versions = list_readable_versions(read, writes[read.path], history)
        wrong_pages = set(enumerate(read.details["pages"]))
        for version in versions:
            wrong_pages.difference_update(enumerate(version.details["pages"]))
            # A partly copied page is valid only as long as no promise covers the whole copy.
            if not history.timeline.find_promise(version, read):
                wrong_pages.difference_update(map(tuple, version.details.get("prefix_pages", ())))
        description = f"pages {sorted(dict(wrong_pages))} belong to no current version"
        report.require(not wrong_pages, "integrity", description, *versions[3::-1], read)
        is_complete = any(read.details["size"] >= each.details["size"] for each in versions)
        report.require(is_complete, "integrity", "a read ends early", *versions[3::-1], read)
