"""A type's name is a table's with an underscore before it. pg_type must list one type of that name."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    table = "others" if CONTROL else "status"
    db.execute(f"CREATE TYPE _status AS ENUM ('new', 'done'); CREATE TABLE {table} (id int PRIMARY KEY, state _status)")
    try:
        labels = "SELECT enumlabel FROM pg_enum WHERE enumtypid = (SELECT oid FROM pg_type WHERE typname = '_status')"
        got = sorted(label for (label,) in db.execute(labels))
    except psycopg.errors.CardinalityViolation as error:
        got = error.diag.message_primary
sys.exit(verdict(["done", "new"], got, got == ["done", "new"]))
