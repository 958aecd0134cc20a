"""LISTEN accepts a name of 70 bytes, and then misses what is sent to its first 63. PostgreSQL cuts the name to those.

With CONTROL=1 it listens to the first 63 bytes."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

NAME = "orders_" * 10

with (
    shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c,
    psycopg.connect(c.url(1), autocommit=True) as listener,
    psycopg.connect(c.url(2), autocommit=True) as sender,
):
    try:
        listener.execute(f"LISTEN {NAME[:63] if os.environ.get('CONTROL') == '1' else NAME}")
        sender.execute(f"NOTIFY {NAME[:63]}, 'paid'")
        got = [own.payload for own in listener.notifies(timeout=3, stop_after=1)]
    except psycopg.Error as error:  # Refusing the name loses nothing.
        got = error.sqlstate
sys.exit(verdict(["paid"], got, got != []))
