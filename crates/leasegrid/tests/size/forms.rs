//! The tables, and statements that touch the same few rows of them at every size.

/// `jobs` has scattered keys, and `events` rising ones.
const TABLES: &str = "
    CREATE TABLE jobs (id uuid PRIMARY KEY, no int UNIQUE, ref text UNIQUE, due int, grp int, state text, body text);
    CREATE INDEX ON jobs (due) WHERE state = 'ready';
    CREATE INDEX ON jobs (grp);
    CREATE TABLE steps (id uuid PRIMARY KEY, job uuid REFERENCES jobs ON DELETE CASCADE);
    CREATE INDEX ON steps (job);
    CREATE TABLE events (id int PRIMARY KEY, at int, body text);
    CREATE TABLE queue (id int PRIMARY KEY, body text);
    CREATE TABLE notes (id uuid PRIMARY KEY, job uuid);
    CREATE FUNCTION job_of(int) RETURNS uuid STABLE LANGUAGE sql AS 'SELECT id FROM jobs WHERE no = $1';
    CREATE FUNCTION empty(k uuid) RETURNS int LANGUAGE sql AS 'UPDATE jobs SET body = id WHERE id = k RETURNING no';
    INSERT INTO jobs SELECT md5(g::text)::uuid, g, md5('r' || g), g, g / 3, 'ready', md5('b' || g) FROM generate_series(0, #) g;
    INSERT INTO steps SELECT md5('s' || g)::uuid, md5(g::text)::uuid FROM generate_series(0, #) g;
    INSERT INTO events SELECT g, g, md5('a' || g) || md5('b' || g) FROM generate_series(0, #) g;
    INSERT INTO queue SELECT g, md5('a' || g) || md5('b' || g) FROM generate_series(0, #) g";
const ROWS: u64 = 500;

/// Conditions on `jobs`.
const FINDS: [(&str, &str); 8] = [
    ("key", "id = KEY"),
    ("keys", "id IN (KEY, md5('8')::uuid)"),
    ("absent key", "id = md5('none')::uuid"),
    ("unique", "ref = REF"),
    ("index", "grp = 2"),
    ("index range", "no BETWEEN 6 AND 8"),
    ("child", "id = (SELECT job FROM steps WHERE id = md5('s7')::uuid)"),
    ("first ready", "id IN (SELECT id FROM jobs WHERE state = 'ready' ORDER BY due LIMIT 1)"),
];

/// Each is tried with each of those conditions for its `?`.
const USES: [(&str, &str); 24] = [
    ("read", "SELECT * FROM jobs WHERE ?"),
    ("count", "SELECT count(*), max(body) FROM jobs WHERE ?"),
    ("group", "SELECT state, json_agg(j) FROM jobs j WHERE ? GROUP BY state"),
    ("sort", "SELECT DISTINCT body FROM jobs WHERE ? ORDER BY body LIMIT 2"),
    ("window", "SELECT *, count(*) OVER () FROM jobs WHERE ?"),
    ("clock", "SELECT *, clock_timestamp() FROM jobs WHERE ?"),
    ("random order", "SELECT * FROM jobs WHERE ? ORDER BY random() LIMIT 1"),
    ("join", "SELECT * FROM (SELECT * FROM jobs WHERE ?) j JOIN steps s ON s.job = j.id"),
    ("nested", "SELECT (SELECT json_agg(s) FROM steps s WHERE job = j.id) FROM jobs j WHERE ?"),
    ("union", "SELECT id FROM jobs WHERE ? UNION SELECT job FROM steps WHERE job = KEY"),
    ("lock", "SELECT * FROM jobs WHERE ? FOR UPDATE"),
    ("lock sorted", "SELECT * FROM jobs WHERE ? ORDER BY body LIMIT 1 FOR UPDATE"),
    (
        "lock unless",
        "SELECT * FROM jobs j WHERE ? AND NOT EXISTS (SELECT FROM steps WHERE job = j.id AND id = job) FOR UPDATE SKIP LOCKED",
    ),
    ("update", "UPDATE jobs SET body = '' WHERE ?"),
    ("update indexed", "UPDATE jobs SET state = 'run' WHERE ?"),
    ("update from count", "UPDATE jobs SET body = (SELECT count(*) FROM steps WHERE job = jobs.id) WHERE ?"),
    ("update if", "UPDATE jobs SET body = '' WHERE ? AND EXISTS (SELECT FROM steps WHERE job = jobs.id)"),
    (
        "update returning",
        "UPDATE jobs SET body = '' WHERE ? RETURNING (SELECT count(*) FROM steps WHERE job = jobs.id)",
    ),
    (
        "update in with",
        "WITH u AS (UPDATE jobs SET body = '' WHERE ? RETURNING id) INSERT INTO notes SELECT gen_random_uuid(), id FROM u",
    ),
    ("delete", "DELETE FROM jobs WHERE ?"),
    ("delete children", "DELETE FROM steps WHERE job IN (SELECT id FROM jobs WHERE ?)"),
    ("copy", "INSERT INTO notes SELECT id, id FROM jobs WHERE ?"),
    ("copy under new key", "INSERT INTO steps SELECT gen_random_uuid(), id FROM jobs WHERE ?"),
    (
        "merge",
        "MERGE INTO notes n USING (SELECT id FROM jobs WHERE ?) j ON n.id = j.id WHEN NOT MATCHED THEN INSERT VALUES (j.id, j.id)",
    ),
];

/// These run in a block that is rolled back. `NEXT` claims one row.
const IN_BLOCKS: [(&str, &str); 30] = [
    ("insert", "INSERT INTO jobs VALUES (md5('new')::uuid, -1, 'new', -1, -1, 'ready', '')"),
    ("insert child", "INSERT INTO steps VALUES (gen_random_uuid(), (SELECT id FROM jobs WHERE ref = REF))"),
    ("insert unless", "INSERT INTO jobs (id, ref) SELECT md5('new')::uuid, 'new' WHERE NOT EXISTS (SELECT FROM jobs WHERE ref = 'new')"),
    ("upsert", "INSERT INTO jobs (id, ref) VALUES (gen_random_uuid(), REF) ON CONFLICT (ref) DO UPDATE SET body = ''"),
    (
        "get or create",
        "WITH i AS (INSERT INTO jobs (id, ref) VALUES (md5('new')::uuid, REF) ON CONFLICT DO NOTHING RETURNING id)
         SELECT id FROM i UNION ALL SELECT id FROM jobs WHERE ref = REF",
    ),
    ("claim", "SELECT id FROM jobs WHERE no > 5 NEXT"),
    ("claim and update", "WITH c AS (SELECT id FROM jobs WHERE no > 5 NEXT) UPDATE jobs SET body = '' FROM c WHERE c.id = jobs.id"),
    (
        "claim in with",
        "WITH c AS (SELECT id FROM jobs WHERE no > 5 NEXT), u AS (UPDATE jobs SET body = '' FROM c WHERE c.id = jobs.id RETURNING no)
         SELECT * FROM u ORDER BY no",
    ),
    (
        "claim of an idle group",
        "SELECT * FROM jobs j WHERE no > 5 AND NOT EXISTS (SELECT FROM jobs o WHERE o.grp = j.grp AND o.state = 'run') NEXT",
    ),
    ("claim by advisory lock", "SELECT no FROM jobs WHERE no BETWEEN 5 AND 9 AND pg_try_advisory_xact_lock(no) ORDER BY no LIMIT 1"),
    ("claim from a drained queue", "SELECT id FROM queue ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"),
    ("first of a drained queue", "SELECT min(id) FROM queue"),
    ("update from join", "UPDATE jobs SET body = '' FROM steps s WHERE s.id = md5('s7')::uuid AND jobs.id = job"),
    ("delete using", "DELETE FROM steps USING jobs WHERE ref = REF AND job = jobs.id"),
    ("delete range", "DELETE FROM events WHERE id BETWEEN 5 AND 9"),
    ("savepoint", "SAVEPOINT s; UPDATE jobs SET due = 0 WHERE id = KEY; ROLLBACK TO s"),
    ("key range", "SELECT * FROM events WHERE id BETWEEN 5 AND 9"),
    ("page", "SELECT * FROM events WHERE id > 5 ORDER BY id LIMIT 10"),
    ("page of an index", "SELECT * FROM jobs WHERE no > 5 ORDER BY no LIMIT 3"),
    ("newest", "SELECT * FROM events ORDER BY id DESC LIMIT 10"),
    ("extremes", "SELECT min(no), max(no) FROM jobs"),
    ("recursion", "WITH RECURSIVE r AS (SELECT 1 n UNION ALL SELECT at + 1 FROM r JOIN events ON id = n WHERE n < 4) SELECT * FROM r"),
    ("cursor over keys", "DECLARE c CURSOR FOR SELECT * FROM events WHERE id BETWEEN 5 AND 9; FETCH 2 FROM c"),
    ("cursor over an index", "DECLARE c CURSOR FOR SELECT * FROM jobs WHERE grp = 2; FETCH 2 FROM c"),
    ("advisory lock", "SELECT pg_advisory_xact_lock(7)"),
    ("key from a function", "SELECT * FROM jobs WHERE id = job_of(7)"),
    ("function of a few rows", "SELECT job_of(no) FROM jobs WHERE grp = 2"),
    ("function alone", "SELECT job_of(7)"),
    ("update by a function", "UPDATE jobs SET body = '' WHERE id = job_of(7)"),
    ("function that writes", "SELECT empty(id) FROM jobs WHERE grp = 2"),
];

/// Each leaves the database as it was. A `;` starts another message.
const ALONE: [(&str, &str); 8] = [
    (
        "leased update",
        "BEGIN; SELECT * FROM jobs WHERE id = KEY FOR UPDATE; UPDATE jobs SET body = body WHERE id = KEY; COMMIT",
    ),
    (
        "explicit lease",
        "SELECT lease_acquire('events', 7); SELECT lease_renew(); UPDATE events SET at = 7 WHERE id = 7; SELECT lease_release()",
    ),
    ("range lease", "SELECT lease_acquire_range('events', 5, 9); SELECT lease_release()"),
    ("update", "UPDATE events SET at = 7 WHERE id = 7"),
    (
        "insert and delete",
        "INSERT INTO jobs VALUES (md5('new')::uuid, -1, 'new', -1, -1, 'ready', ''); DELETE FROM jobs WHERE ref = 'new'",
    ),
    (
        "transfer",
        "BEGIN; UPDATE events SET at = 7 WHERE id = 7; UPDATE jobs SET body = body WHERE id = KEY; COMMIT",
    ),
    ("serializable", "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM jobs WHERE ref = REF; COMMIT"),
    ("catalog", "SELECT attname FROM pg_attribute WHERE attrelid = 'jobs'::regclass"),
];

/// The same, but any node may have something to say, so each may get a message.
const OF_EVERY_NODE: [(&str, &str); 12] = [
    ("any row", "SELECT * FROM events LIMIT 1"),
    ("any row that passes", "SELECT * FROM events WHERE body <> '' LIMIT 1"),
    ("any row at all", "SELECT EXISTS (SELECT FROM events WHERE at >= 0)"),
    ("time range", "SELECT * FROM events WHERE at BETWEEN 5 AND 9"),
    ("plan of a join", "EXPLAIN SELECT count(*) FROM events a JOIN events b ON a.id = b.at"),
    ("cursor over a table", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM events; FETCH 2 FROM c; COMMIT"),
    ("table lock", "BEGIN; LOCK TABLE events; COMMIT"),
    ("new column", "ALTER TABLE events ADD extra int; ALTER TABLE events DROP extra"),
    ("grant column", "GRANT SELECT (at) ON events TO PUBLIC; REVOKE SELECT ON events FROM PUBLIC"),
    ("grant", "GRANT SELECT ON events TO PUBLIC; REVOKE SELECT ON events FROM PUBLIC"),
    ("health", "SELECT count(*) FROM leasegrid.health"),
    ("sessions", "SELECT count(*) FROM pg_stat_activity"),
];

/// These run last, while `events` is published.
const OF_REPLICATION: [(&str, &str); 6] = [
    ("update", "UPDATE events SET at = 7 WHERE id = 7"),
    ("insert and delete", "INSERT INTO events VALUES (-1, 0, ''); DELETE FROM events WHERE id = -1"),
    ("position", "SELECT pg_current_wal_lsn()"),
    (
        "slot",
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput'); TABLE pg_replication_slots; SELECT pg_drop_replication_slot('s')",
    ),
    ("publish a small table", "CREATE PUBLICATION q FOR TABLE notes; DROP PUBLICATION q"),
    ("publish a large table", "CREATE PUBLICATION q FOR TABLE steps; DROP PUBLICATION q"),
];

pub struct Form {
    pub name: String,
    pub messages: Vec<String>,
    pub asks_every_node: bool,
}

pub fn tables(scale: u64) -> Vec<String> {
    TABLES.replace('#', &(ROWS * scale).to_string()).split(';').map(String::from).collect()
}

/// Leaves the last tenth of `queue`.
pub fn drain(scale: u64) -> String {
    format!("DELETE FROM queue WHERE id < {}", ROWS * scale * 9 / 10)
}

fn form(frame: &str, name: &str, sql: &str, asks_every_node: bool) -> Form {
    let sql = sql.replace("KEY", "md5('7')::uuid").replace("REF", "md5('r7')");
    let sql = sql.replace("NEXT", "ORDER BY no LIMIT 1 FOR UPDATE SKIP LOCKED");
    Form {
        name: format!("{frame}/{name}"),
        messages: sql.split(';').map(String::from).collect(),
        asks_every_node,
    }
}

pub fn all() -> Vec<Form> {
    let with_each_find = |&(name, sql): &(&str, &str)| {
        FINDS.map(|(by, find)| (format!("{name}/{by}"), sql.replace('?', find)))
    };
    let generated = Vec::from_iter(USES.iter().flat_map(with_each_find));
    let mut all = Vec::new();
    for (name, sql) in generated.iter().map(|(name, sql)| (&**name, &**sql)).chain(IN_BLOCKS) {
        all.push(form("block", name, &format!("BEGIN; {sql}; ROLLBACK"), false));
        all.push(form(
            "repeatable",
            name,
            &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {sql}; ROLLBACK"),
            true,
        ));
        all.extend(sql.starts_with("SELECT").then(|| form("alone", name, sql, false)));
    }
    all.extend(ALONE.map(|(name, sql)| form("alone", name, sql, false)));
    all.extend(OF_EVERY_NODE.map(|(name, sql)| form("everywhere", name, sql, true)));
    all
}

pub fn of_replication() -> Vec<Form> {
    OF_REPLICATION.map(|(name, sql)| form("replication", name, sql, true)).into()
}
