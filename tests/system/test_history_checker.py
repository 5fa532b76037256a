"""The checker accepts a correct history, and rejects a planted violation of each promise."""

import errno

import pytest

from history.checker import FINAL_READER, FSCK_PROMISES, Checker
from history.content import BLOCK_SIZE, NEVER_WRITTEN, decode_records, encode_record
from history.events import Event

CLEAN_REPORT = dict.fromkeys(FSCK_PROMISES, 0)


def create_correct_history():
    return {
        "first write": Event("write", "a", "register", "1", 0, 1),
        "second write": Event("write", "a", "register", "2", 2, 3),
        "prompt read": Event("read", "b", "register", "2", 4, 5),
        "late read": Event("read", "b", "register", "2", 20, 21),
        "third write": Event("write", "a", "register", "3", 22, 23),
        "power cut": Event("fault", "a", "power_cut", True, 24, 50),
        "crash error": Event("error", "a", "read", errno.EIO, 24, 25),
        "read while down": Event("read", "b", "register", "2", 40, 41),
        "busy error": Event("error", "b", "write", errno.EBUSY, 42, 43),
        "first append": Event("append", "a", "log", "a/0", 60, 61),
        "second append": Event("append", "a", "log", "a/1", 62, 63),
        "third append": Event("append", "b", "log", "b/0", 62, 66),
        "log read": Event("read_log", "c", "log", ["a/0", "a/1"], 64, 65),
        "final read": Event("read", FINAL_READER, "register", "3", 70, 71),
        "final log": Event("read_log", FINAL_READER, "log", ["a/0", "a/1", "b/0"], 72, 73),
        "fsck": Event("fsck", FINAL_READER, None, CLEAN_REPORT, 74, 75),
    }


def find_broken_promises(history):
    return {violation.promise for violation in Checker(history.values()).find_violations()}


def test_accepts_a_correct_history():
    assert find_broken_promises(create_correct_history()) == set()


@pytest.mark.parametrize(
    "event_name, planted_value, promise",
    [
        ("final read", "2", "durability"),
        ("final log", ["a/0", "a/1"], "durability"),
        ("final log", ["a/0", "a/1", "b/0?"], "durability"),
        ("read while down", NEVER_WRITTEN, "integrity"),
        ("prompt read", "3", "integrity"),
        ("log read", ["a/1", "a/0"], "integrity"),
        ("final log", ["a/0", "a/1", "b/0", "b/0"], "integrity"),
        ("final log", ["a/0", "b/0", "a/1"], "exclusive writes"),
        ("late read", "1", "visibility"),
        ("prompt read", "1", "close-to-open"),
        ("log read", ["a/0"], "close-to-open"),
        ("busy error", errno.EIO, "availability"),
        ("fsck", CLEAN_REPORT | {"reference_count_mismatches": 1}, "exact counts"),
        ("fsck", CLEAN_REPORT | {"over_replicated_chunks": 1}, "exact replicas"),
    ],
)
def test_rejects_a_planted_violation(event_name, planted_value, promise):
    history = create_correct_history()
    history[event_name].value = planted_value
    assert promise in find_broken_promises(history)


def test_records_reveal_truncation_and_damage():
    record_id = max(map(str, range(20)), key=lambda candidate: len(encode_record(candidate)))
    record = encode_record(record_id)
    assert decode_records(record[:-BLOCK_SIZE] + record) == [record_id + "?", record_id]
    assert NEVER_WRITTEN in decode_records(record[:-1] + bytes([record[-1] ^ 1]))
