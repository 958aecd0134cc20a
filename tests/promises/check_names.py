"""Checks that a unique index is unique, agrees with its table, and holds only what was saved."""

from record import Record, Violations


def check(record: Record) -> Violations:
    possible = {(op["id"], op["name"]) for op in record.of("claim", "rename") if op.may_be_saved}
    for op in record.ok("roll"):
        rows = sorted(tuple(row) for row in op["rows"])
        if len({name for _, name in rows}) < len(rows):
            yield "unique-index", f"a name is there twice in {op}"
        if rows != sorted(tuple(row) for row in op["indexed"]):
            yield "unique-index", f"the index and the table differ in {op}"
        if strays := set(rows) - possible:
            yield "refused-write-saved", f"{strays} in {op}"

    left = {row_id for row_id, _ in record.final("names")}
    frees = record.of("free")
    maybe_freed = {op["id"] for op in frees if (op["found"] if op.ok else op.may_be_saved)}
    for op in record.ok("claim"):
        if op["id"] not in left and op["id"] not in maybe_freed:
            yield "lost-write", str(op)
    for op in frees:
        if op.ok and op["found"] and op["id"] in left:
            yield "lost-write", str(op)
