"""Small differences in PL/pgSQL: `RAISE` keeps one of `COLUMN` and `CONSTRAINT`, and leaving an outer loop keeps `FOUND`."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


def raised(options):
    try:
        db.execute(f"DO $$ BEGIN RAISE 'invalid' USING ERRCODE = '23514', {options}; END $$")
    except psycopg.Error as error:
        return error.sqlstate, error.diag.column_name, error.diag.constraint_name


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(f"""CREATE FUNCTION looped() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        <<search>> LOOP FOR i IN 1..3 LOOP EXIT {"" if CONTROL else "search"}; END LOOP; EXIT; END LOOP;
        RETURN FOUND;
    END $$""")
    expected = {"CONSTRAINT = 'k'": ("23514", None, "k")}
    if not CONTROL:
        expected |= {"COLUMN = 'c'": ("23514", "c", None), "COLUMN = 'c', CONSTRAINT = 'k'": ("23514", "c", "k")}
    got = {options: raised(options) for options in expected}
    expected["FOUND"], got["FOUND"] = True, db.execute("SELECT looped()").fetchone()[0]
sys.exit(verdict(expected, got, got == expected))
