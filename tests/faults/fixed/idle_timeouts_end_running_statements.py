"""The idle timeouts also run while a statement does. A COPY FROM STDIN whose producer pauses is ended with 25P03
and loads nothing, and a client that is steadily reading one large value, without any pause, is cut off by
idle_session_timeout before the end of its result. PostgreSQL counts only the time between statements, and finishes
both."""

import contextlib
import os
import socket
import sys
import threading
import time

import psycopg
from lib import PORT, cluster, verdict

LIMIT = 0 if os.environ.get("CONTROL") else 1000


def slow_link(listener, target):
    """Passes replies on at a steady 8 MB/s or less."""
    client, server = listener.accept()[0], socket.create_connection(target)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)

    def pump(source, sink, pause):
        with contextlib.suppress(OSError):
            while data := source.recv(80_000):
                sink.sendall(data)
                time.sleep(pause)
            sink.shutdown(socket.SHUT_WR)

    threading.Thread(target=pump, args=(client, server, 0), daemon=True).start()
    pump(server, client, 0.01)


def attempt(work):
    try:
        return work()
    except psycopg.Error as e:
        return f"ERROR {e.sqlstate} {str(e).splitlines()[0]}"


with cluster("--memory-mib 512 --row-cache-mib 16") as c:
    db = psycopg.connect(c.url(1), autocommit=True, options=f"-c idle_in_transaction_session_timeout={LIMIT}")
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")

    def load():
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("1\n")
            time.sleep(2)  # the source is slow
            copy.write("2\n")
        return db.execute("SELECT count(*) FROM t").fetchone()[0]

    got = attempt(load)
    bad = verdict("a COPY that pauses for 2 s loads 2 rows", got, got == 2)

    listener = socket.create_server(("127.0.0.1", PORT + 95))
    threading.Thread(target=slow_link, args=(listener, c.addr(1)), daemon=True).start()
    db = psycopg.connect(c.url(1), port=PORT + 95, autocommit=True, options=f"-c idle_session_timeout={LIMIT}")
    got = attempt(lambda: len(db.execute("SELECT repeat('x', 20000000)").fetchone()[0]))
    sys.exit(bad | verdict("a value of 20000000 bytes over a steady link", got, got == 20000000))
