"""The parity of docs/development/formats/fragments.md, computed independently of the program."""

import functools


def multiply_elements(left, right):
    """The product in GF(2^8) with the polynomial 0x11D."""
    product = 0
    for bit in range(8):
        product ^= left * (right >> bit & 1)
        left = left << 1 ^ 0x11D * (left >> 7)
    return product


@functools.cache
def make_division_table(divisor):
    inverse = next(value for value in range(256) if multiply_elements(divisor, value) == 1)
    return bytes(multiply_elements(inverse, value) for value in range(256))


def has_valid_parity(fragments, data_count):
    """`fragments` are the bytes of all fragments of one chunk, in index order."""
    for parity_index in range(data_count, len(fragments)):
        parity = 0
        for index, fragment in enumerate(fragments[:data_count]):
            parity ^= int.from_bytes(fragment.translate(make_division_table(parity_index ^ index)))
        if parity != int.from_bytes(fragments[parity_index]):
            return False
    return True
