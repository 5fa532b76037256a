"""Compares the structs and enums that the program encodes with those of each release.

The rules are in docs/development/formats/evolution.md. At a release, add its schemas with:
    python3 tests/system/test_format_schemas.py > tests/fixtures/schemas-VERSION.txt
"""

import re

import pytest

from harness.commands import HIVEFS, REPOSITORY

RELEASE_PATHS = sorted(REPOSITORY.glob("tests/fixtures/schemas-*.txt"))
# See src/base/schema.h.
SIGNATURE = re.compile(rb"GetSignature\(\) \[T = (.*?), FieldTypes = (.*?), kMembers = <(.*?)>\]\0")
TYPE_ABBREVIATIONS = [
    (r"hivefs::|std::|\(anonymous namespace\)::|const | \*", ""),
    (r"basic_string<char>", "string"),
    (r"Id<(\w+)Tag(, [\w ]+)?>", r"\1"),
    (r"unsigned long", "uint64"),
    (r"unsigned int", "uint32"),
    (r"unsigned short", "uint16"),
    (r"unsigned char", "uint8"),
    (r"\blong\b", "int64"),
]
# Types in these encodings never outlast a connection.
SENT_ROOT = re.compile(
    r"(Request|Reply|Statistics|Status|Report|Findings|ChunkSpace|DirectorySummary|FoundEntry"
    r"|SnapshotRows)$"
)
# Stored types that are also part of messages. Any type that no message contains counts as stored.
STORED_ROOTS = {"ChunkIndexEntry", "Inode", "ReferenceDelta"}


def split_arguments(text):
    """Splits `text` at the commas that are outside angle brackets."""
    arguments, depth, start = [], 0, 0
    for index, character in enumerate(text + ","):
        depth += (character == "<") - (character == ">")
        if character == "," and depth == 0 and index > start:
            arguments.append(text[start:index].strip())
            start = index + 1
    return arguments


def read_program_schemas():
    """Returns the members of each type: "name: type" for a field, "name = value" in an enum."""
    schemas = {}
    for match in SIGNATURE.finditer(HIVEFS.read_bytes()):
        text = b"\0".join(match.groups()).decode()
        for pattern, replacement in TYPE_ABBREVIATIONS:
            text = re.sub(pattern, replacement, text)
        name, field_types, members = text.split("\0")
        names = [re.split(r"[.:]", member)[-1] for member in split_arguments(members)]
        if field_types == "void":
            schema = [f"{item} = {value}" for value, item in enumerate(names) if ")" not in item]
        elif name.startswith("variant<"):
            types = split_arguments(name.removeprefix("variant<")[:-1])
            name = f"variant<{types[0]}, ...>"
            schema = [f"{item} = {index}" for index, item in enumerate(types)]
        else:
            types = split_arguments(field_types.removeprefix("tuple<")[:-1])
            schema = [f"{item}: {item_type}" for item, item_type in zip(names, types, strict=True)]
        assert schemas.setdefault(name, schema) == schema, f"two encoded types are named {name}"
    return schemas


def read_wire_version():
    return re.search(r"kWireVersion = (\d+)", (REPOSITORY / "src/rpc/frame.h").read_text())[1]


def find_contained_types(schemas, roots):
    found, pending = set(), list(roots)
    while pending:
        if (name := pending.pop()) in schemas and name not in found:
            found.add(name)
            pending += re.findall(r"[\w:]*\w", " ".join(schemas[name]))
    return found


def format_schemas(schemas):
    sent = find_contained_types(schemas, filter(SENT_ROOT.search, schemas))
    stored = find_contained_types(schemas, (set(schemas) - sent) | STORED_ROOTS)
    lines = [f"wire version {read_wire_version()}"]
    for name, members in sorted(schemas.items()):
        lines.append(f"{'stored' if name in stored else 'sent'} {name}")
        lines += [f"  {member}" for member in members]
    return "\n".join(lines)


def is_same_member(released, current):
    """A variant may have gained alternatives at its end."""
    (released_head, _, released_rest), (head, _, rest) = (
        member.partition("<") for member in (released, current)
    )
    released_arguments, arguments = split_arguments(released_rest[:-1]), split_arguments(rest[:-1])
    if head.endswith("variant"):
        arguments = arguments[: len(released_arguments)]
    return (
        head == released_head
        and len(arguments) == len(released_arguments)
        and all(map(is_same_member, released_arguments, arguments))
    )


def list_incompatibilities(release_text, schemas, wire_version):
    header, *blocks = re.split(r"\n(?=\S)", release_text.strip())
    can_connect = header == f"wire version {wire_version}"
    errors = []
    for block in blocks:
        title, *released = block.split("\n  ")
        usage, name = title.split(" ", 1)
        if usage == "sent" and not can_connect:
            continue
        current = schemas.get(name)
        if current is None or len(current) < len(released):
            errors.append(f"{name} or some of its members are gone")
            continue
        errors += [
            f"{name}: `{old}` has become `{new}`"
            for old, new in zip(released, current)
            if not is_same_member(old, new)
        ]
        errors += [
            f"{name}: the new field `{new}` must be an Extension"
            for new in current[len(released) :]
            if can_connect and not re.search(r": Extension<| = ", new)
        ]
    return errors


@pytest.mark.parametrize("release_path", RELEASE_PATHS, ids=lambda path: path.name)
def test_encodings_are_compatible_with_each_release(release_path):
    schemas = read_program_schemas()
    assert list_incompatibilities(release_path.read_text(), schemas, read_wire_version()) == []


@pytest.mark.parametrize(
    "name, change, is_compatible",
    [
        ("Extent", lambda members: members, True),
        ("Extent", lambda members: [*members[:3], members[4], members[3]], False),
        ("Extent", lambda members: members[:-1], False),
        ("LockType", lambda members: [members[0], "kExclusive = 1", "kShared = 2"], False),
        ("LookupRequest", lambda members: [*members, "limit: uint64"], False),
        ("LookupRequest", lambda members: [*members, "limit: Extension<uint64>"], True),
    ],
    ids=["none", "swap", "removal", "enumerators", "plain field", "extension"],
)
def test_comparison_classifies_a_planted_change(name, change, is_compatible):
    schemas = read_program_schemas()
    changed = {**schemas, name: change(schemas[name])}
    errors = list_incompatibilities(format_schemas(schemas), changed, read_wire_version())
    assert (errors == []) == is_compatible


if __name__ == "__main__":
    print(format_schemas(read_program_schemas()))
