"""A volatile column has one value for each row of the FROM item that has it, however many outer rows that row matches.

The answers only count values. PostgreSQL may draw again if it scans the item again, so its own is materialized.
No item has a cast that can fail, which leaves out the open bug volatile_view_computes_rejected_rows.
"""

from ..scenario import Scenario, Statement

DRAW = "SELECT id, id % 5 AS grp, gen_random_uuid() AS tag, random() AS r FROM vo_item"
TABLES = f"""
    CREATE TABLE vo_item (id int PRIMARY KEY); INSERT INTO vo_item SELECT generate_series(1, 20);
    CREATE TABLE vo_outer (id int PRIMARY KEY, k int);
    INSERT INTO vo_outer SELECT g, nullif(g % 23, 7) FROM generate_series(1, {{rows}}) g;
    CREATE VIEW vo_drawn AS {DRAW}; CREATE VIEW vo_again AS SELECT * FROM vo_drawn WHERE id > 0
"""


def statement(rng):
    def pick(*choices):
        return rng.choice(choices)

    outer = pick("true", "true", "o.id % 2 = 0", "o.k < 12", "o.id BETWEEN 3 AND 60")
    on = pick("d.id = o.k", "o.k = d.id", "d.id + 0 = o.k", "d.id = o.k + 1") + pick("", "", " AND d.grp > 0")
    matched = pick(
        f"JOIN {{item}} d ON {on}",
        f"LEFT JOIN {{item}} d ON {on}",
        f", LATERAL (SELECT d.* FROM {{item}} d WHERE {on}) d",
        f"LEFT JOIN LATERAL (SELECT d.tag, d.r FROM {{item}} d WHERE {on}) d ON true",
        f", LATERAL (SELECT d.* FROM vo_item i JOIN {{item}} d USING (id) WHERE {on}) d",
    )
    half = pick("(SELECT * FROM {item} x WHERE r < 0.5) d", "(SELECT * FROM {item} x ORDER BY r LIMIT 10) d")
    chosen = pick(
        f"{pick('', 'NOT ')}EXISTS (SELECT FROM {half} WHERE {on})",
        f"o.k {pick('', 'NOT ')}IN (SELECT id FROM {half})",
        f"(o.id < 0 OR EXISTS (SELECT FROM {half} WHERE {on}))",
    )
    sql = pick(
        f"SELECT count(*), count(DISTINCT d.tag), count(DISTINCT d.r) FROM vo_outer o {matched} WHERE {outer}",
        f"SELECT o.k, count(DISTINCT d.tag) FROM vo_outer o {matched} WHERE {outer} GROUP BY 1",
        # The rows of one key are chosen all or none.
        f"SELECT k FROM vo_outer o WHERE {outer} AND {chosen} GROUP BY k"
        f" EXCEPT SELECT k FROM vo_outer o WHERE {outer} GROUP BY k".replace("SELECT k", "SELECT k, count(*)"),
        # The other way about, a subquery that draws for itself does so for each row.
        "SELECT count(DISTINCT (SELECT random() FROM vo_item i WHERE i.id = o.k)) FROM vo_outer o WHERE id < 12",
    )
    item = pick("vo_drawn", "vo_again", f"({DRAW})")
    return Statement(sql.format(item=item), reference=f"WITH once AS MATERIALIZED ({DRAW}) {sql.format(item='once')}")


def scenario(rng, round):
    return Scenario(
        "VIEW vo_again, vo_drawn; TABLE vo_outer, vo_item",
        TABLES.format(rows=[70, 400][round % 2]),
        tuple(statement(rng) for _ in range(30)),
        indexes=("CREATE INDEX ON vo_outer (k)",) * (round // 2 % 2),
    )
