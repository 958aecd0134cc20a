"""A built-in function that can take the arguments wins over a user's function of the same name that fits them exactly."""

import os
import sys

import psycopg
from lib import cluster, verdict

CONTROL = bool(os.environ.get("CONTROL"))
SCHEMA = "public." if CONTROL else ""

with cluster("--memory-mib 256 --row-cache-mib 16") as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""CREATE TABLE users (id int PRIMARY KEY, password text);
        INSERT INTO users VALUES (1, 'secret');
        CREATE FUNCTION to_json(u users) RETURNS json LANGUAGE sql AS $$ SELECT json_build_object('id', u.id) $$;
        CREATE FUNCTION concat(a text, b text) RETURNS text LANGUAGE sql AS $$ SELECT a || ' ' || b $$""")
    got = db.execute(f"SELECT {SCHEMA}to_json(u), {SCHEMA}concat('a'::text, 'b'::text) FROM users u").fetchone()
expected = ({"id": 1}, "a b")
sys.exit(verdict(expected, got, got == expected))
