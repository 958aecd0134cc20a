"""The actions of foreign keys come in PostgreSQL's order, and for the same changes."""

import os
import random

from generated.paths import Case, Comparison, simpler
from generated.search import Search, seeds
from generated.topics import cascades
from twins import assert_alike, scripts


def test_generated_statements(cluster, shrunk_cluster, postgres_url):
    clusters = {"usual": cluster.urls, "shrunk": shrunk_cluster.urls}
    search = Search(
        lambda seed: Case(cascades.scenario(random.Random(seed))),
        lambda: Comparison(postgres_url, clusters, os.getpid()),
        simpler,
    )
    counts = search.run(seeds(8), at_once=8)
    assert counts["cascades", "errors"] < counts["cascades", "statements"] / 2


@scripts("""
two keys of one child
CREATE TABLE p (id int PRIMARY KEY) ¦ INSERT INTO p VALUES (1), (2), (3), (4)
CREATE TABLE c (a int REFERENCES p ON DELETE CASCADE, b int REFERENCES p ON DELETE RESTRICT)
CREATE TABLE d (a int REFERENCES p ON DELETE RESTRICT, b int REFERENCES p ON DELETE CASCADE)
INSERT INTO c VALUES (2, 1) ¦ INSERT INTO d VALUES (4, 3)
DELETE FROM p WHERE id < 3 ¦ DELETE FROM p WHERE id > 2 ¦ TABLE c ¦ TABLE d

a freed key is taken
CREATE TABLE p (id int PRIMARY KEY) ¦ INSERT INTO p VALUES (1), (2), (3)
CREATE TABLE c (id int, p int REFERENCES p ON UPDATE CASCADE ON DELETE SET NULL)
CREATE TABLE d (p int REFERENCES p ON UPDATE CASCADE ON DELETE RESTRICT)
INSERT INTO c SELECT id, id FROM p ¦ INSERT INTO d VALUES (3)
WITH a AS (UPDATE p SET id = 10 WHERE id = 1 RETURNING 2), b AS (DELETE FROM p WHERE id = (TABLE a) RETURNING 3)
  UPDATE p SET id = 2 WHERE id = (TABLE b)
TABLE c ORDER BY id ¦ TABLE d

a row is changed and then deleted
CREATE TABLE p (id int PRIMARY KEY) ¦ INSERT INTO p VALUES (1), (2)
CREATE TABLE c (b int REFERENCES p ON DELETE CASCADE, a int UNIQUE REFERENCES p ON DELETE SET NULL)
CREATE TABLE g (a int REFERENCES c (a) ON UPDATE CASCADE ON DELETE CASCADE)
INSERT INTO c VALUES (2, 1) ¦ INSERT INTO g VALUES (1) ¦ DELETE FROM p ¦ TABLE c ¦ TABLE g

two cascades change one key
CREATE TABLE p (id int PRIMARY KEY) ¦ INSERT INTO p VALUES (1), (2), (3)
CREATE TABLE c (a int PRIMARY KEY REFERENCES p ON UPDATE CASCADE, b int REFERENCES p ON UPDATE CASCADE)
INSERT INTO c VALUES (2, 1), (3, 3) ¦ UPDATE p SET id = id - 1 ¦ TABLE c ORDER BY a

a key is respelled and then deleted
CREATE TABLE p (id numeric PRIMARY KEY) ¦ INSERT INTO p VALUES (1), (2)
CREATE TABLE c (a numeric UNIQUE REFERENCES p ON UPDATE CASCADE, b numeric REFERENCES p ON DELETE CASCADE)
CREATE TABLE g (a numeric REFERENCES c (a) ON UPDATE CASCADE ON DELETE SET NULL)
INSERT INTO c VALUES (1, 2) ¦ INSERT INTO g VALUES (1)
WITH later AS (DELETE FROM p WHERE id = 2) UPDATE p SET id = 1.0 WHERE id = 1 ¦ TABLE g

equal values in another spelling
CREATE TABLE p (i interval PRIMARY KEY, f float8 UNIQUE) ¦ INSERT INTO p VALUES ('1 day', 0)
CREATE TABLE c (i interval REFERENCES p ON UPDATE CASCADE, f float8 REFERENCES p (f) ON UPDATE RESTRICT,
  j interval REFERENCES p)
INSERT INTO c SELECT *, i FROM p ¦ UPDATE p SET i = '24 hours' ¦ UPDATE p SET f = '-0' ¦ UPDATE p SET f = f ¦ TABLE c
""")
def test_actions_keep_their_order(script, url, postgres_url):
    assert_alike(script, url, postgres_url)


@scripts("""
dropping it
CREATE TABLE p (id int PRIMARY KEY) ¦ CREATE TABLE c (p int CONSTRAINT k REFERENCES p INITIALLY DEFERRED)
INSERT INTO p VALUES (1) ¦ INSERT INTO c VALUES (1)
BEGIN ¦ DELETE FROM p ¦ ALTER TABLE c DROP CONSTRAINT k ¦ COMMIT ¦ TABLE p
BEGIN ¦ DELETE FROM p ¦ ALTER TABLE c DROP p ¦ ROLLBACK ¦ BEGIN ¦ DELETE FROM p ¦ DROP TABLE c ¦ COMMIT
""")
def test_a_key_has_checks_waiting(script, url, postgres_url):
    assert_alike(script, url, postgres_url)
