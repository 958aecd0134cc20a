// Kysely migrates, runs MERGE and nested JSON, and reads the catalogs. It takes the URL of an empty database.
import assert from "node:assert";
import pg from "pg";
import { Kysely, Migrator, NO_MIGRATIONS, PostgresDialect } from "kysely";
import { jsonArrayFrom } from "kysely/helpers/postgres";
const db = new Kysely({ dialect: new PostgresDialect({ pool: new pg.Pool({ connectionString: process.argv[2] }) }) });
const one = {
  async up({ schema }) {
    await schema
      .createTable("customers")
      .addColumn("id", "serial", (c) => c.primaryKey())
      .addColumn("email", "text", (c) => c.unique())
      .execute();
    await schema
      .createTable("orders")
      .addColumn("customer", "integer", (c) => c.references("customers.id"))
      .addColumn("total", "integer")
      .execute();
  },
  down: ({ schema }) => schema.dropTable("customers").cascade().execute(),
};
const migrator = new Migrator({
  db,
  migrationTableSchema: "history",
  provider: { getMigrations: async () => ({ one }) },
});
assert.ifError((await migrator.migrateToLatest()).error);
await db
  .with("new", (q) =>
    q
      .insertInto("customers")
      .values([{ email: "a" }, { email: "b" }])
      .returning("id"),
  )
  .insertInto("orders")
  .columns(["customer"])
  .expression((q) => q.selectFrom("new").select("id").where("id", "=", 1))
  .execute();
const merged = await db
  .mergeInto("orders")
  .using("customers", "customers.id", "orders.customer")
  .whenMatched()
  .thenUpdateSet({ total: 5 })
  .whenNotMatched()
  .thenInsertValues(({ ref }) => ({ customer: ref("customers.id"), total: 0 }))
  .executeTakeFirst();
assert.equal(merged.numChangedRows, 2n);
const nested = db
  .selectFrom("customers")
  .select((q) => jsonArrayFrom(q.selectFrom("orders").select("total").whereRef("customer", "=", "id")).as("orders"));
assert.deepEqual(await nested.orderBy("id").execute(), [{ orders: [{ total: 5 }] }, { orders: [{ total: 0 }] }]);
const tables = await db.introspection.getTables();
assert.deepEqual(
  tables.map((table) => [table.name, table.columns[0].isAutoIncrementing]),
  [
    ["customers", true],
    ["orders", false],
  ],
);
assert.ifError((await migrator.migrateTo(NO_MIGRATIONS)).error);
await db.destroy();
