"""Raising a varchar's limit, or dropping it, must leave the table in its storage. Lowering it must still check the rows."""

import asyncio
import sys

from lib import ask, verdict
from shared import shared_cluster


async def main():
    with shared_cluster() as c:
        create = """CREATE TABLE scans (id varchar(2) PRIMARY KEY); INSERT INTO scans VALUES ('a');
            ALTER TABLE scans ADD code varchar(3) DEFAULT 'old'; CREATE UNIQUE INDEX ON scans (code)"""
        assert await ask(c, 1, create) == []
        storage = "SELECT split_part(leasegrid_storage('scans'), ' ', 1)"
        steps = [
            ("ALTER TABLE scans ALTER code TYPE varchar(5), ALTER id TYPE text", []),
            (storage, await ask(c, 1, storage)),
            ("INSERT INTO scans VALUES ('longer', 'newer')", []),
            ("INSERT INTO scans VALUES ('b', 'newest')", "22001"),
            ("SELECT * FROM scans WHERE code IN ('old', 'newer') ORDER BY id", [["a", "old"], ["longer", "newer"]]),
            ("ALTER TABLE scans ALTER code TYPE varchar(4)", "22001"),
            ("ALTER TABLE scans ALTER code TYPE text USING code::varchar(1)", []),
            ("SELECT code FROM scans ORDER BY id", [["o"], ["n"]]),
        ]
        assert isinstance(steps[1][1], list), steps[1]
        answers = [await ask(c, 1, statement) for statement, _ in steps]
        got, expected = [own[6:11] if isinstance(own, str) else own for own in answers], [own for _, own in steps]
        return verdict(expected, got, got == expected)


sys.exit(asyncio.run(main()))
