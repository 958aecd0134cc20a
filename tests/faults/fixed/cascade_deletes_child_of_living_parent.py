"""One MERGE gives 2,000 parents new codes, deletes parent 2001, and gives its code to parent 2002. The delete's cascade
also takes the child of parent 2002, which lives. The control merges only the last ten rows."""

import asyncio
import os
import sys

from lib import ask, verdict
from shared import shared_cluster

MADE = """CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE);
CREATE TABLE c (id int PRIMARY KEY, code int REFERENCES p (code) ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO p SELECT g, g FROM generate_series(1, 2002) g; INSERT INTO c SELECT * FROM p;
CREATE TABLE s (id int PRIMARY KEY, code int);
INSERT INTO s SELECT g, -g FROM generate_series(1, 2000) g; INSERT INTO s VALUES (2001, NULL), (2002, 2001)"""
TRIGGER = """MERGE INTO p USING (SELECT * FROM s WHERE id >= 1 ORDER BY id) s ON p.id = s.id
WHEN MATCHED AND s.code IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET code = s.code"""
CONTROL = """MERGE INTO p USING (SELECT * FROM s WHERE id >= 1993 ORDER BY id) s ON p.id = s.id
WHEN MATCHED AND s.code IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET code = s.code"""
CHECK = """SELECT 'child', * FROM c WHERE id > 2000 UNION ALL SELECT 'parent', * FROM p WHERE id > 2000 ORDER BY 1"""


async def main():
    with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c:
        assert await ask(c, 1, MADE) == []
        answer = await ask(c, 1, CONTROL if os.environ.get("CONTROL") else TRIGGER)
        rows = await ask(c, 2, CHECK)
        return verdict(
            "parent 2002 and its child, both with code 2001",
            (answer, rows),
            rows == [["child", "2002", "2001"], ["parent", "2002", "2001"]],
        )


sys.exit(asyncio.run(main()))
