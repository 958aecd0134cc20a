"""`CREATE TABLE AS` in a function does not see its variables. It takes them for columns, which are missing or are others.

A refusal with 0A000 would do too, as for `$1`.
"""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

CONTROL = bool(os.environ.get("CONTROL"))


def function(name, parameter, directive, handler):
    query = f"SELECT * FROM orders o WHERE o.customer = {parameter}"
    fill = f"(LIKE orders); INSERT INTO {name}_rows {query}" if CONTROL else f"AS {query}"
    db.execute(f"""CREATE FUNCTION {name}({parameter} int) RETURNS bigint LANGUAGE plpgsql AS $$ {directive}
        BEGIN
            CREATE TEMP TABLE {name}_rows {fill};
            RETURN (SELECT count(*) FROM {name}_rows);
        {handler} END $$""")
    return db.execute(f"SELECT {name}(5)").fetchone()[0]


def outcome(*how):
    try:
        return function(*how)
    except psycopg.Error as error:
        return 1 if error.sqlstate == "0A000" else error.sqlstate


with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute(
        "CREATE TABLE orders (id int PRIMARY KEY, customer int); INSERT INTO orders VALUES (1, 5), (2, 7), (3, 8)"
    )
    got = {
        "plain": outcome("plain", "wanted", "", ""),
        "with a handler": outcome("handled", "wanted", "", "EXCEPTION WHEN OTHERS THEN RETURN 0;"),
        "named as a column": outcome("alike", "customer", "#variable_conflict use_variable", ""),
    }
sys.exit(verdict("1 order for each", got, set(got.values()) == {1}))
