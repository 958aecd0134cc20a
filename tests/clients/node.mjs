// node-postgres: untyped text parameters, named statements, cursors, and leases through a pool.

import assert from "node:assert/strict";
import pg from "pg";
import Cursor from "pg-cursor";

const pool = new pg.Pool({
  connectionString: process.argv[2],
  statement_timeout: 60_000,
  lock_timeout: 60_000,
  idle_in_transaction_session_timeout: 60_000,
});

await pool.query("CREATE TABLE node_rows (id bigint PRIMARY KEY, n int, at timestamptz, doc jsonb, raw bytea, tags text[])");
const row = { id: "1", n: 0, at: new Date(1799150400123), doc: { a: [1] }, raw: Buffer.from([0, 255]), tags: ["a b", '"'] };
const inserted = await pool.query("INSERT INTO node_rows VALUES ($1, $2, $3, $4, $5, $6) RETURNING *", Object.values(row));
assert.deepEqual(inserted.rows, [row]);
await assert.rejects(pool.query("INSERT INTO node_rows (id) VALUES ($1)", [1]), { code: "23505" });
await pool.query("INSERT INTO node_rows (id) SELECT * FROM unnest($1::bigint[])", [[2, 3, 4, 5]]);

const reader = await pool.connect();
const cursor = reader.query(new Cursor("SELECT id FROM node_rows WHERE id > $1 ORDER BY id", [1]));
assert.deepEqual(await cursor.read(3), [{ id: "2" }, { id: "3" }, { id: "4" }]);
assert.deepEqual(await cursor.read(3), [{ id: "5" }]);
await cursor.close();
reader.release();

async function increment() {
  const acquire = "SELECT lease_acquire($1, $2, attach => false, ttl => $3, wait => $3) AS token";
  const [{ token }] = (await pool.query(acquire, ["node_rows", 1, "60s"])).rows;
  const [{ n }] = (await pool.query({ name: "read", text: "SELECT n FROM node_rows WHERE id = $1", values: [1] })).rows;
  const writer = await pool.connect();
  await writer.query("BEGIN");
  await writer.query("SELECT lease_use($1, $2, $3)", ["node_rows", 1, token]);
  await writer.query("UPDATE node_rows SET n = $1 WHERE id = $2", [n + 1, 1]);
  await writer.query("COMMIT");
  writer.release();
  await pool.query("SELECT lease_release($1, $2, $3)", ["node_rows", 1, token]);
}

for (let round = 0; round < 5; round++) await Promise.all(Array.from({ length: 8 }, increment));
assert.deepEqual((await pool.query("SELECT sum(n), count(*) FROM node_rows")).rows, [{ sum: "40", count: "5" }]);
await pool.end();
console.log("ok");
