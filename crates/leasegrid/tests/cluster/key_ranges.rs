//! How many rows and index entries a statement reads. None of these may cost more as its table grows.

use tokio_postgres::Client;
use tokio_postgres::types::{ToSql, Type};

use crate::common::Cluster;

const TABLES: &str = r"
    CREATE TABLE jobs (id int PRIMARY KEY, queue int NOT NULL, priority int, due int NOT NULL, state text,
        mail varchar(30), phone text, error text);
    INSERT INTO jobs SELECT n, n % 4, n % 3, n, CASE WHEN n > 19990 THEN 'new' ELSE 'done' END, 'Mail_' || n,
        'tel' || n, CASE WHEN n = 7 THEN 'lost' END FROM generate_series(1, 20000) n;
    CREATE INDEX ON jobs (priority DESC, due);
    CREATE INDEX ON jobs (queue, due DESC) INCLUDE (phone);
    CREATE INDEX ON jobs (id) WHERE state = 'new';
    CREATE UNIQUE INDEX ON jobs (lower(mail));
    CREATE INDEX ON jobs (mail DESC NULLS LAST);
    CREATE UNIQUE INDEX ON jobs (phone) INCLUDE (state) WHERE phone IS NOT NULL;
    CREATE INDEX ON jobs (error);
    CREATE INDEX ON jobs ((queue % 2));
    CREATE TABLE stock (shop int, item int, count int, PRIMARY KEY (shop, item));
    INSERT INTO stock SELECT n % 2, n, n FROM generate_series(1, 20000) n;
    CREATE INDEX ON stock ((item % 8), count);
    CREATE TABLE lines (ord int, line int, count int, PRIMARY KEY (ord, line));
    INSERT INTO lines SELECT n / 2, n % 2, n / 2 % 5 FROM generate_series(1, 20000) n";

/// Each line has the rows that a statement gives, the most that it may read, and the statement.
const CASES: &str = r"
    20   20 SELECT * FROM stock WHERE (shop, item) > (0, 19000) ORDER BY shop, item LIMIT 20
    20   20 SELECT * FROM stock WHERE (shop, item) <= (1, 9) ORDER BY shop DESC, item DESC LIMIT 20
    20   30 SELECT * FROM stock WHERE shop >= 0 AND (shop > 0 OR item > 19000) ORDER BY shop, item LIMIT 20
     8    8 DELETE FROM stock WHERE (shop, item) > (0, 19990) AND (shop, item) < (1, 7)
     3    3 SELECT * FROM stock WHERE (shop, item) IN ((0, 2), (1, 3), (0, 3), (0, 4))
    17   17 SELECT * FROM stock WHERE shop IN (0, 1) AND item IN (1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17)
     3    3 UPDATE stock SET count = 0 WHERE shop = ANY ($2) AND item = ANY ($2 || 3)
     4    4 SELECT * FROM jobs WHERE id NOT BETWEEN 3 AND 19998
     2    2 SELECT * FROM jobs WHERE NOT (id > 3 OR id = 2)
     1    1 SELECT * FROM jobs WHERE (id = 7) IS TRUE
     1    1 SELECT * FROM jobs WHERE id::bigint IS NOT DISTINCT FROM length($1)
     2    3 SELECT * FROM jobs WHERE id < 2.5
     1    1 SELECT * FROM jobs WHERE id = coalesce(length($1), id)
     1    1 SELECT * FROM jobs WHERE CASE WHEN $1 IS NULL THEN true ELSE id = 3 END
     3    3 SELECT * FROM jobs ORDER BY CASE WHEN $1 = 'old' THEN id END, CASE WHEN $1 = 'new' THEN id END DESC LIMIT 3
     1    2 SELECT * FROM jobs WHERE error IS NOT NULL
    11   22 SELECT * FROM jobs WHERE mail LIKE 'Mail\_1234%'
    11   22 SELECT * FROM jobs WHERE mail ~ '^Mail_1234'
    11   22 SELECT * FROM jobs WHERE starts_with(lower(mail::text), 'mail_1234')
    10   20 SELECT * FROM jobs WHERE mail = 'Mail_1' OR phone = 'tel2' OR mail = 'Mail_3' OR phone = 'tel4' \
            OR mail = 'Mail_5' OR phone = 'tel6' OR mail = 'Mail_7' OR phone = 'tel8' OR mail = 'Mail_9' OR id = 10
     1    2 SELECT min(mail), max(mail) FROM jobs
     1    1 SELECT id, state FROM jobs WHERE phone = 'tel' || length($1)
     5    5 SELECT id, phone FROM jobs WHERE queue = 1 ORDER BY due DESC LIMIT 5
     5   10 SELECT * FROM jobs ORDER BY lower(mail) DESC LIMIT 5
     5   10 SELECT * FROM jobs ORDER BY priority, due DESC LIMIT 5
     5   10 SELECT * FROM jobs WHERE priority < 1 OR priority = 1 AND due > 19000 ORDER BY priority DESC, due LIMIT 5
     5   15 SELECT id FROM jobs WHERE queue = ANY ($2) AND due < 9000 ORDER BY due DESC LIMIT 5
     5   10 SELECT id FROM jobs WHERE queue = 1 OR queue = 2 ORDER BY due LIMIT 5
    10   10 SELECT id FROM jobs WHERE state = $1
     1   64 SELECT id FROM jobs ORDER BY priority DESC, due LIMIT 1 FOR UPDATE SKIP LOCKED
     1   64 SELECT id FROM jobs WHERE queue = 1 AND id > 5 ORDER BY due DESC LIMIT 1 FOR UPDATE SKIP LOCKED
     1   10 SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
     1  250 SELECT id FROM jobs WHERE state = $1 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
    10  600 SELECT ord FROM lines GROUP BY 1 HAVING sum(count) = 2 ORDER BY 1 LIMIT 10
    10  150 SELECT DISTINCT ord FROM lines LIMIT 10
    10  150 SELECT DISTINCT ON (ord) * FROM lines ORDER BY ord, line DESC LIMIT 10
     5   10 SELECT * FROM jobs WHERE (queue % 2, id) > (0, 19000) ORDER BY queue % 2, id LIMIT 5
     1    2 SELECT * FROM jobs WHERE 'tel7' IN (mail, phone)
     3    5 SELECT * FROM jobs WHERE id = 1 OR state = 'done' AND (mail = 'Mail_2' OR phone = 'tel3')
     5    5 SELECT * FROM (SELECT * FROM jobs ORDER BY due) j ORDER BY id LIMIT 5
     5   10 SELECT lead(due, 2) OVER w, sum(due) OVER w FROM jobs WINDOW w AS (ORDER BY id) ORDER BY id LIMIT 5
     5   11 SELECT * FROM (SELECT rank() OVER (ORDER BY id DESC) n FROM jobs) j WHERE n BETWEEN 6 AND 10
     5  600 SELECT * FROM stock ORDER BY shop, item DESC LIMIT 5
     3  900 SELECT * FROM stock WHERE count > 19997
     5  900 SELECT * FROM stock ORDER BY count DESC LIMIT 5
     1  600 SELECT * FROM stock WHERE item = 7
     5  600 SELECT * FROM stock ORDER BY item DESC LIMIT 5
     4  600 SELECT DISTINCT queue FROM jobs
     4  600 SELECT queue, max(due) FROM jobs GROUP BY queue
     4  600 SELECT DISTINCT ON (queue) * FROM jobs ORDER BY queue, due DESC
    12  600 SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY queue ORDER BY due) n FROM jobs) j WHERE n <= 3";

/// The rows that it gives and reads, unless the engine scans for it. `$1` is `'new'` and `$2` is `{0,1,2}`.
async fn counts(client: &mut Client, statement: &str) -> Result<[usize; 2], String> {
    let (transaction, explain) =
        (client.transaction().await.unwrap(), format!("EXPLAIN ANALYZE {statement}"));
    let params: [(&(dyn ToSql + Sync), _); 2] = [(&"new", Type::TEXT), (&vec![0, 1, 2], Type::INT4_ARRAY)];
    let lines = transaction.query_typed(&explain, &params).await.unwrap();
    let plan = Vec::from_iter(lines.iter().map(|line| line.get::<_, &str>(0))).join("\n");
    let number_after = |label| plan.split_once(label)?.1.split(' ').next()?.parse().ok();
    let counts = number_after(" ms, ").zip(number_after("Read by lookups: "));
    counts.filter(|_| !plan.to_lowercase().contains("scan")).map(Into::into).ok_or(plan)
}

#[tokio::test]
async fn statements_read_little_more_than_they_give() {
    let cluster = Cluster::start();
    let (mut client, mut failures) = (cluster.connect(1).await, Vec::new());
    client.batch_execute(TABLES).await.unwrap();
    for case in CASES.trim().replace("\\\n", "").lines() {
        let words = Vec::from_iter(case.split_whitespace());
        let ([rows, most], statement) =
            ([0, 1].map(|at| words[at].parse::<usize>().unwrap()), words[2..].join(" "));
        // A page that a tablet's end cuts short is followed by one four times as long.
        let most = most * if statement.contains("LIMIT") { 5 } else { 1 };
        // A lookup that meets a tablet as it moves may start again.
        let best = counts(&mut client, &statement).await.min(counts(&mut client, &statement).await);
        if !matches!(best, Ok([given, read]) if given == rows && (rows..=most).contains(&read)) {
            failures.push(format!("{case}\n{best:?}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
