"""A statement that only reads guesses its snapshot. Its STABLE function sees whole transfers, and all that are acknowledged."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from lib import verdict
from shared import shared_cluster

SETUP = """CREATE TABLE given (id int PRIMARY KEY, n int); INSERT INTO given VALUES (1, 0);
    CREATE TABLE taken (id int PRIMARY KEY, n int); INSERT INTO taken VALUES (1, 0);
    CREATE FUNCTION sides(OUT a int, OUT b int) STABLE LANGUAGE plpgsql AS $$ BEGIN
        SELECT n INTO a FROM given WHERE id = 1;
        SELECT n INTO b FROM taken WHERE id = 1;
    END $$"""
TRANSFER = """WITH g AS (UPDATE given SET n = n + 1 WHERE id = 1)
    UPDATE taken SET n = n + 1 WHERE id = 1 RETURNING n"""
TRANSFERS = 300
acknowledged, done = [0], threading.Event()


def transfer():
    try:
        for _ in range(TRANSFERS):
            acknowledged[0] = writer.execute(TRANSFER).fetchone()[0]
    finally:
        done.set()


def wrong_answers(node):
    wrong, is_last = [], False
    with psycopg.connect(c.url(node), autocommit=True) as reader:
        while not is_last:
            is_last, least = done.is_set(), acknowledged[0]
            a, b = reader.execute("SELECT a, b FROM sides()").fetchone()
            if not a == b >= least:
                wrong.append((a, b, least))
    return wrong


with shared_cluster() as c, psycopg.connect(c.url(1), autocommit=True) as writer, ThreadPoolExecutor(3) as pool:
    writer.execute(SETUP)
    transfers = pool.submit(transfer)
    got = [answer for own in pool.map(wrong_answers, [2, 3]) for answer in own]
    transfers.result()
sys.exit(verdict([], got, got == []))
