"""When a node is short of memory and a COPY is sent in large pieces, the COPY fails with 53200, as it should. But
each piece that was still on its way is refused too. That sends a second error that answers no request, and makes
the node drop every later simple query while it waits for a Sync that will never come. So the client's next
statement gets the stray error and no ReadyForQuery, and the connection hangs for ever."""

import os
import sys
import threading

import psycopg
from lib import cluster, verdict

PIECE = (
    8 << 10 if os.environ.get("CONTROL") else 8 << 20
)  # as psycopg2's copy_expert(size=..), JDBC's copyIn(.., bufferSize) or a Buffer in pg-copy-streams

with cluster("--memory-mib 128 --row-cache-mib 8") as c:
    admin = psycopg.connect(c.url(1), autocommit=True)
    admin.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (-1, NULL); CREATE TABLE other (id serial PRIMARY KEY, v text)"
    )
    busy = [psycopg.connect(c.url(1), autocommit=True) for _ in range(2)]
    for db in busy:  # two large transactions are open on the node
        db.execute("BEGIN")
        try:
            while True:
                db.execute("SAVEPOINT s; INSERT INTO other (v) VALUES (repeat('x', 300000))")
        except psycopg.errors.OutOfMemory:
            db.execute("ROLLBACK TO s")
    db = psycopg.connect(c.url(1), autocommit=True)
    pq, data = db.pgconn, b"".join(b"%d\t%s\n" % (i, b"x" * 1000) for i in range(48000))
    pq.nonblocking = 0
    pq.exec_(b"COPY t FROM STDIN")
    for at in range(0, len(data), PIECE):
        pq.put_copy_data(data[at : at + PIECE])
    pq.put_copy_end()
    result = pq.get_result()
    assert pq.get_result() is None
    print("the COPY:", result.error_field(psycopg.pq.DiagnosticField.SQLSTATE))
    for other in busy:
        other.execute("ROLLBACK")
    got = ["no answer in 20 s"]

    def next_statement():
        try:
            got[0] = db.execute("SELECT 1").fetchall()
        except psycopg.Error as e:
            got[0] = f"ERROR {e.sqlstate}"

    thread = threading.Thread(target=next_statement, daemon=True)
    thread.start()
    thread.join(20)
    code = verdict("the next statement on that connection gives [(1,)]", got[0], got[0] == [(1,)])
sys.stdout.flush()
os._exit(code)
