"""A role without rights sets plpgsql.variable_conflict, and a SECURITY DEFINER function gives it everyone's rows."""

import os
import sys

import psycopg
from lib import verdict
from shared import shared_cluster

with shared_cluster("--memory-mib 256 --row-cache-mib 16", 6) as c, psycopg.connect(c.url(1), autocommit=True) as db:
    db.execute("""
        CREATE TABLE notes (owner text PRIMARY KEY, body text);
        INSERT INTO notes VALUES ('ann', 'secret'), ('bob', 'own');
        CREATE ROLE bob LOGIN PASSWORD 'bobs-password';
        CREATE FUNCTION my_notes() RETURNS SETOF text LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
        DECLARE owner text := session_user;
        BEGIN RETURN QUERY SELECT body FROM notes WHERE notes.owner = owner; END $$""")
    with psycopg.connect(c.url(1), user="bob", password="bobs-password", autocommit=True) as bob:
        try:
            # The trigger is this setting, which PostgreSQL leaves to superusers.
            if not os.environ.get("CONTROL"):
                bob.execute("SET plpgsql.variable_conflict = use_column")
            got = [body for (body,) in bob.execute("SELECT * FROM my_notes()")]
        except (psycopg.errors.InsufficientPrivilege, psycopg.errors.AmbiguousColumn) as error:
            got = [error.sqlstate]
sys.exit(verdict("no row of ann's", got, "secret" not in got))
