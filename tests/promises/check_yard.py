"""Checks each bay as a register, and that its large updates neither undo nor repeat a small one."""

from check_loads import check_register
from record import Op, Record, Violations
from yard import CLEARED, KEPT, SLOTS


def check(record: Record) -> Violations:
    start = Op("restack", 0, 0, "ok", data={"state": 1, "size": SLOTS}, commit_sent=0)
    for bay in (KEPT, CLEARED):
        writes, looks = ([op for op in ops if op["bay"] == bay] for ops in (record.of("restack"), record.ok("patrol")))
        yield from check_register([start, *writes], looks)
    touches = record.of("touch")
    for look in record.ok("patrol"):
        if look["bay"] == KEPT and "touches" in look.data:
            if look["touches"] < (least := sum(op.ok and op.end < look.start for op in touches)):
                yield "lost-write", f"{look} came after {least} acknowledged touches"
            if look["touches"] > (most := sum(op.may_be_saved and op.start < look.end for op in touches)):
                yield "write-applied-twice", f"{look} came after at most {most} touches"
