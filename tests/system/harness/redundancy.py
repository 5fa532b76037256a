"""How a pool stores each chunk, for the tests that run with replicas and with an erasure code."""

from typing import NamedTuple

MIN_CODED_SIZE = 2048


class Redundancy(NamedTuple):
    """A large chunk has `record_count` copies or fragments, and a read needs `data_count`."""

    erasure_code: str | None
    data_count: int
    record_count: int

    @classmethod
    def from_erasure_code(cls, erasure_code):
        """None means three replicas."""
        data_count, parity_count = map(int, (erasure_code or "1+2").split("+"))
        return cls(erasure_code, data_count, data_count + parity_count)

    @property
    def parity_count(self):
        return self.record_count - self.data_count

    def count_expected_records(self, records):
        """`records` are what `hivefs info` lists for one chunk of a settled pool."""
        is_small = all(
            "fragment_index" not in record and record["stored_size"] < MIN_CODED_SIZE
            for record in records
        )
        return self.parity_count + 1 if is_small else self.record_count
