"""asyncpg: binary values by described types, array parameters, COPY, portals and its pool."""

import asyncio
import datetime as dt
from decimal import Decimal

import asyncpg
import pytest


def test_values_arrays_copy_and_cursors(url):
    async def main():
        db = await asyncpg.connect(url)
        await db.execute("CREATE TABLE asyncpg_rows (id bigint PRIMARY KEY, price numeric(8,2), at timestamptz)")
        at = dt.datetime(2027, 1, 5, tzinfo=dt.UTC)
        await db.copy_records_to_table("asyncpg_rows", records=[(n, Decimal(n) / 4, at) for n in range(300)])
        await db.executemany("UPDATE asyncpg_rows SET at = at + $2 WHERE id = $1", [(3, dt.timedelta(hours=1))])
        rows = await db.fetch("SELECT * FROM asyncpg_rows WHERE id = ANY($1) ORDER BY id", [3, 999, 1])
        assert list(map(tuple, rows)) == [(1, Decimal("0.25"), at), (3, Decimal("0.75"), at.replace(hour=1))]
        assert await db.fetchval("SELECT $1::date[]", [at.date(), None]) == [at.date(), None]
        async with db.transaction(isolation="repeatable_read", readonly=True):
            ids = [row["id"] async for row in db.cursor("SELECT id FROM asyncpg_rows ORDER BY id", prefetch=64)]
        assert ids == list(range(300))
        chunks = []

        async def keep(chunk):
            chunks.append(bytes(chunk))

        await db.copy_from_query(
            "SELECT id, price FROM asyncpg_rows WHERE id = 2", output=keep, format="csv", header=True
        )
        assert b"".join(chunks) == b"id,price\n2,0.50\n"
        with pytest.raises(asyncpg.UniqueViolationError):
            await db.execute("INSERT INTO asyncpg_rows (id) VALUES ($1)", 1)
        await db.close()

    asyncio.run(main())


def test_leases_through_a_pool_lose_no_update(url):
    async def increment(pool):
        acquire = "SELECT lease_acquire('asyncpg_counter', $1, attach => false, ttl => '60s', wait => '60s')"
        token = await pool.fetchval(acquire, 1)
        count = await pool.fetchval("SELECT n FROM asyncpg_counter WHERE id = 1")
        async with pool.acquire() as db, db.transaction():
            await db.execute("SELECT lease_use('asyncpg_counter', $1, $2)", 1, token)
            await db.execute("UPDATE asyncpg_counter SET n = $1 WHERE id = 1", count + 1)
        assert await pool.fetchval("SELECT lease_release('asyncpg_counter', $1, $2)", 1, token)

    async def main():
        async with asyncpg.create_pool(url, min_size=10, max_size=10) as pool:
            await pool.execute("CREATE TABLE asyncpg_counter (id int PRIMARY KEY, n int)")
            await pool.execute("INSERT INTO asyncpg_counter VALUES (1, 0)")
            for _ in range(5):
                await asyncio.gather(*(increment(pool) for _ in range(8)))
            assert await pool.fetchval("SELECT n FROM asyncpg_counter") == 40

    asyncio.run(main())


def test_every_catalog_and_type_can_be_read(url):
    async def main():
        db = await asyncpg.connect(url)
        await db.execute(
            "CREATE TABLE asyncpg_index (k int PRIMARY KEY, v text); CREATE INDEX ON asyncpg_index (v DESC)"
        )
        for (name,) in await db.fetch("SELECT relname FROM pg_class WHERE relnamespace = 11"):
            await db.fetch(f"SELECT * FROM pg_catalog.{name}")
        types = "SELECT typname FROM pg_type WHERE typnamespace = 11 AND typtype = 'b' AND typname !~ '^_reg'"
        for (name,) in await db.fetch(types):
            assert await db.fetchval(f'SELECT NULL::pg_catalog."{name}"') is None
        index = "SELECT indkey, indoption, indclass FROM pg_index WHERE indexrelid = 'asyncpg_index_v_idx'::regclass"
        assert tuple(await db.fetchrow(index)) == ([2], [3], [3126])
        others = "SELECT 'pg_class'::regclass, 'int'::regtype, 'r'::\"char\", 'n'::name, 7::oid, pg_sleep(0)"
        assert tuple(await db.fetchrow(others)) == ("pg_class", "integer", b"r", "n", 7, None)
        await db.execute("DROP TABLE asyncpg_index")
        await db.close()

    asyncio.run(main())
