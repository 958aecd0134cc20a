"""An order service's queries, whichever indexes there are and whichever way to the rows wins."""

from ..scenario import Scenario, Statement

QUERIES = 150

TABLES = """
    CREATE TABLE lk_buyer (id int PRIMARY KEY, name text, boss int);
    CREATE TABLE lk_order (id bigint PRIMARY KEY, buyer int, state text, day int NOT NULL, code varchar(9),
        paid bool, total numeric(8,2), at timestamp, due date);
    CREATE TABLE lk_line (ord bigint, no int, item int, note text, PRIMARY KEY (ord, no));
    INSERT INTO lk_buyer SELECT g, nullif('b' || g, 'b7'), nullif(g / 3, 0) FROM generate_series(1, 40) g;
    INSERT INTO lk_order SELECT g, CASE WHEN g % 3 = 0 THEN 1 ELSE nullif(g * 7 % 44, 5) END,
        CASE WHEN g % 50 = 0 THEN 'new' WHEN g % 31 = 0 THEN NULL WHEN g % 7 = 0 THEN 'held' ELSE 'done' END,
        g * 11 % 60, CASE WHEN g % 9 > 0 THEN 'c' || g END, CASE WHEN g % 13 > 0 THEN g % 20 > 0 END,
        nullif(g % 17, 3) / 4.0, timestamp '2027-03-10' + nullif(g % 200, 9) * interval '50 min',
        date '2027-03-12' + g % 5
        FROM generate_series(1, {rows}) g;
    INSERT INTO lk_line SELECT o, n, nullif((o + n) % 25, 4), 'n' || o % 5
        FROM generate_series(1, {rows}, 2) o, generate_series(1, 3) n WHERE (o + n) % 5 > 0;
"""
INDEXES = [
    "UNIQUE INDEX ON lk_buyer (name)",
    "INDEX ON lk_buyer (boss)",
    "UNIQUE INDEX ON lk_order (code)",
    "UNIQUE INDEX ON lk_order (buyer, code)",
    "INDEX ON lk_order (buyer)",
    "INDEX ON lk_order (buyer, day)",
    "INDEX ON lk_order (buyer, at, id)",
    "INDEX ON lk_order (state)",
    "INDEX ON lk_order (state, day, total)",
    "INDEX ON lk_order (day)",
    "INDEX ON lk_order (at)",
    "INDEX ON lk_order (due)",
    "INDEX ON lk_order (paid, total)",
    "INDEX ON lk_order (total)",
    "INDEX ON lk_line (item)",
    "INDEX ON lk_line (note, no)",
]
OWN_WRITES = """
    UPDATE lk_order SET buyer = buyer + 1, day = 59 - day, state = 'new' WHERE id BETWEEN 20 AND 60;
    DELETE FROM lk_order WHERE id BETWEEN 1 AND 90 AND id % 4 = 1;
    INSERT INTO lk_order VALUES (0, 2, 'new', 0, 'c0', true, 0, NULL), (99999, 3, 'held', 60, NULL, NULL, 9, NULL);
    DELETE FROM lk_line WHERE ord < 30 AND no = 2;
"""


class Queries:
    """Each has one right answer, whose order counts if it ends in ORDER BY."""

    def __init__(self, rng):
        self.rng = rng

    def pick(self, *choices):
        return self.rng.choice(choices)

    def value(self, column):
        number = self.rng.randrange(62)
        values = {
            "state": self.pick("'new'", "'held'", "'done'", "'none'"),
            "code": f"'c{number}'",
            "total": f"{number % 17 / 4}",
            "at": f"{self.pick('timestamp', 'timestamptz')} '2027-03-1{number % 7} {number % 24}:20'",
            "buyer": self.pick(1, number % 44, number % 44),
        }
        return "NULL" if self.rng.random() < 0.03 else values.get(column, number)

    def test(self):
        column = self.pick("id", "buyer", "buyer", "state", "day", "code", "total", "at")
        a, b = self.value(column), self.value(column)
        return self.pick(
            *[f"o.{column} = {a}"] * 5,
            f"o.{column} IN ({a}, {b}, {a})",
            f"o.{column} {self.pick('<', '<=', '>', '>=', '<>')} {a}",
            f"o.{column} BETWEEN {a} AND {b}",
            f"o.{column} IS {self.pick('', 'NOT ')}NULL",
            self.pick("o.paid", "NOT o.paid", "o.paid IS FALSE", "o.paid IS NOT TRUE", "o.code::text = 'c8'"),
            f"({a} IS NULL OR o.{column} = {a})",
            self.pick("1 = 0", "2 > 1", "o.buyer = current_setting('lk.buyer')::int"),
            f"o.at {self.pick('=', '<', '>=')} timestamptz '2027-03-14 {self.pick(1, 3, 4)}:{self.pick(10, 20, 50)}'",
            f"o.due {self.pick('=', '<', '>')} timestamp{self.pick('', 'tz')} '2027-03-14 {self.pick(0, 9)}:00'",
            f"o.code LIKE '{self.pick('c1%', 'c2_', 'c33', '%4', 'c1%1', '')}'",
            f"(o.day, o.id) {self.pick('<', '>=')} ({self.value('day')}, {self.value('id')})",
        )

    def where(self):
        a, b, c = self.test(), self.test(), self.test()
        return self.pick(a, a, f"{a} AND {b}", f"{a} AND {b} AND {c}", f"({a} OR {b})", f"{a} AND ({b} OR {c})")

    def keys(self):
        columns = self.pick(["day"], ["at"], ["total"], ["code"], ["buyer", "day"], ["day", "total"], ["id"], ["state"])
        way = self.pick("", " DESC")
        odd = [way] * 6 + ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        return [f"o.{column}{self.pick(*odd)}" for column in [*columns, "id"]]

    def limit(self):
        return f"LIMIT {self.pick(0, 1, 1, 3, 20, 300)}{self.pick('', '', ' OFFSET 2')}"

    def first(self, *ties):
        return f"ORDER BY {', '.join([*self.keys(), *ties])} {self.limit()}"

    def buyers(self):
        number = self.rng.randrange(42)
        return self.pick(f"b.id = {number}", f"b.name = 'b{number}'", f"b.id < {number}", f"b.boss = {number // 3}")

    def of_buyer(self):
        return f"o.buyer {self.pick('=', '=', '=', '= 1 +', '<')} b.id{self.pick('', f' AND {self.test()}')}"

    def query(self):
        where, buyers, maybe = self.where(), self.buyers(), self.pick("", "NOT ")
        join, item = self.pick("JOIN", "LEFT JOIN", "RIGHT JOIN"), f"l.item = {self.rng.randrange(26)}"
        column = self.pick("id", "day", "at", "total", "code")
        orders, keys = f"FROM lk_order o WHERE {where}", self.keys()[:-1]
        own = f"FROM lk_order o WHERE {self.of_buyer()}"
        return self.pick(
            f"SELECT * {orders}",
            f"SELECT * {orders} {self.first()}",
            f"SELECT o.id {orders} {self.first()} FOR UPDATE {self.pick('', 'SKIP LOCKED')}",
            f"SELECT {', '.join(key.split()[0] for key in keys)} {orders} ORDER BY {', '.join(keys)} {self.limit()}",
            f"SELECT count(*) FROM (SELECT 1 {orders} {self.limit()}) s",
            f"SELECT {self.pick('min', 'max')}({column}) {self.pick(orders, 'FROM lk_order')}",
            f"SELECT min({column}), max(day) {orders}",
            f"SELECT count(*), count(DISTINCT day), avg(total), sum(id) FILTER (WHERE paid) {orders}",
            f"SELECT state, max(at), string_agg(code, ',' ORDER BY id) {orders} GROUP BY 1 HAVING count(*) > 1",
            f"SELECT state, paid, count(*) {orders} GROUP BY ROLLUP (state, paid)",
            f"SELECT DISTINCT {column}, buyer {orders} ORDER BY 1 {self.pick('', 'DESC')}, 2 {self.limit()}",
            f"SELECT o.id, count(l.no) FROM lk_order o LEFT JOIN lk_line l ON l.ord = o.id WHERE {where}"
            f" GROUP BY o.id {self.pick('', '', 'HAVING count(*) > 2')} {self.first()}",
            f"SELECT * FROM (SELECT id, day {orders} UNION {self.pick('', 'ALL')} SELECT ord, item FROM lk_line) u"
            f" ORDER BY {self.pick('id, day', 'day DESC, id')} {self.limit()}",
            f"SELECT o.id, l.no FROM lk_order o JOIN lk_line l ON l.ord = o.id WHERE {where}"
            f" {self.first('l.no')} FOR UPDATE OF o {self.pick('', 'SKIP LOCKED')}",
            f"SELECT DISTINCT ON (buyer) buyer, id, count(*) OVER () {orders} ORDER BY buyer, day, id",
            f"SELECT EXISTS (SELECT {orders}), (SELECT id {orders})",
            f"SELECT o.id, l.* FROM lk_order o {join} lk_line l ON l.ord = o.id WHERE {self.pick(where, item)}",
            f"SELECT o.id, l.no FROM lk_order o {join} lk_line l ON l.ord = o.id AND {item} WHERE {where}"
            f" {self.first('l.ord', 'l.no')}",
            f"SELECT b.name, o.id FROM lk_buyer b {join} lk_order o ON {self.of_buyer()} WHERE {buyers}"
            f" {self.first('b.id')}",
            f"SELECT b.id, o.id, l.no FROM lk_buyer b {join} lk_order o ON o.buyer = b.id"
            f" {self.pick('JOIN', 'LEFT JOIN')} lk_line l ON l.ord = o.id WHERE {self.pick(buyers, where, item)}",
            f"SELECT b.id, s.* FROM lk_buyer b {self.pick('', 'LEFT')} JOIN LATERAL"
            f" (SELECT o.id, b.id + o.day, 1 {own} {self.first()}) s ON true WHERE {buyers}",
            f"SELECT b.id, (SELECT max({column}) {own}), (SELECT count(*) {own}),"
            f" ARRAY(SELECT o.id {own} {self.first()}) FROM lk_buyer b WHERE {buyers}",
            f"SELECT b.id FROM lk_buyer b WHERE {maybe}EXISTS (SELECT {own} AND {where})"
            f" AND {self.pick('true', buyers)}",
            f"SELECT b.id FROM lk_buyer b WHERE b.boss {maybe}IN (SELECT buyer {orders} {self.pick('', self.first())})",
            f"SELECT o.id FROM lk_order o WHERE id IN (SELECT ord FROM lk_line l WHERE {item}) {self.first()}",
            f"SELECT o.id FROM lk_order o WHERE buyer = (SELECT id FROM lk_buyer b WHERE {buyers}) {self.first()}",
            f"SELECT b.id, s.n FROM lk_buyer b {join} (SELECT buyer, count(*) n {orders} GROUP BY 1) s"
            f" ON s.buyer = b.id WHERE {buyers}",
            f"SELECT id {orders} {self.pick('UNION', 'UNION ALL', 'EXCEPT')} SELECT ord FROM lk_line l WHERE {item}",
            f"SELECT v, n, o.id FROM unnest(ARRAY[2, NULL, 9, 2]) WITH ORDINALITY u (v, n) {join} lk_order o"
            f" ON o.{self.pick('id', 'buyer', 'day')} = v WHERE {self.pick('n > 0', where)}",
            f"WITH RECURSIVE t (id) AS (SELECT id FROM lk_buyer b WHERE {buyers} {self.pick('UNION', 'UNION ALL')}"
            f" SELECT b.id FROM lk_buyer b JOIN t ON b.boss = t.id) SELECT * FROM t",
            f"UPDATE lk_order o SET day = (day + 1) % 60 WHERE {where} AND id % 8 = 0 RETURNING id, day",
            f"WITH w AS (SELECT id {orders} {self.first()} FOR UPDATE SKIP LOCKED)"
            " UPDATE lk_order o SET paid = NOT paid FROM w WHERE o.id = w.id RETURNING o.id",
            f"UPDATE lk_line l SET item = item + 1 FROM lk_order o WHERE o.id = l.ord AND {item} AND {where}"
            " RETURNING l.*",
        )


def scenario(rng, round):
    share, rows = [(0.6, 700), (0.3, 6000), (1, 150), (0, 150)][round % 4]
    return Scenario(
        "TABLE lk_buyer, lk_order, lk_line",
        TABLES.format(rows=rows),
        tuple(Statement(Queries(rng).query(), unsaved=OWN_WRITES * (number % 3 == 0)) for number in range(QUERIES)),
        indexes=tuple(f"CREATE {index}" for index in INDEXES if rng.random() < share),
        settings=("lk.buyer = 6", "TimeZone = 'America/New_York'"),
        contents=(
            "SELECT day, paid, count(*), sum(id) FROM lk_order GROUP BY 1, 2",
            "SELECT item, count(*), sum(ord * no) FROM lk_line GROUP BY 1",
        ),
        lockable="SELECT id FROM lk_order WHERE id + 0 < 200",
    )
