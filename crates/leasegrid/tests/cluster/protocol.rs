//! The PostgreSQL protocol, message by message: pipelines, suspended portals, and clients that misbehave.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::BytesMut;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use postgres_protocol::message::frontend;
use tokio_postgres::types::Type;

use crate::common::Cluster;

struct Raw {
    socket: TcpStream,
    /// The body of BackendKeyData.
    key: Vec<u8>,
}

fn dial(cluster: &Cluster, node: u16) -> TcpStream {
    let config: tokio_postgres::Config = cluster.url(node).parse().unwrap();
    let socket = TcpStream::connect(("127.0.0.1", config.get_ports()[0])).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket
}

fn message(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&[tag][..], &(body.len() as u32 + 4).to_be_bytes(), &body].concat()
}

fn query(sql: &str) -> Vec<u8> {
    message(b'Q', &[sql.as_bytes(), b"\0"])
}

/// Parses and binds the portal `p`.
fn bound(sql: &str) -> Vec<u8> {
    [message(b'P', &[b"\0", sql.as_bytes(), &[0; 3]]), message(b'B', &[b"p\0", &[0; 7]])].concat()
}

fn execute(max_rows: u32) -> Vec<u8> {
    message(b'E', &[b"p\0", &max_rows.to_be_bytes()])
}

fn whole(sql: &str) -> Vec<u8> {
    [bound(sql), execute(0), message(b'C', &[b"Pp\0"])].concat()
}

fn sync() -> Vec<u8> {
    message(b'S', &[])
}

impl Raw {
    fn log_in(cluster: &Cluster, node: u16) -> Raw {
        let config: tokio_postgres::Config = cluster.url(node).parse().unwrap();
        let (mut raw, mut out) = (Raw { socket: dial(cluster, node), key: Vec::new() }, BytesMut::new());
        let mut scram = ScramSha256::new(config.get_password().unwrap(), ChannelBinding::unsupported());
        frontend::startup_message([("user", config.get_user().unwrap())], &mut out).unwrap();
        frontend::sasl_initial_response("SCRAM-SHA-256", scram.message(), &mut out).unwrap();
        raw.socket.write_all(&out).unwrap();
        raw.next().unwrap();
        scram.update(&raw.next().unwrap().1[4..]).unwrap();
        raw.socket.write_all(&message(b'p', &[scram.message()])).unwrap();
        scram.finish(&raw.next().unwrap().1[4..]).unwrap();
        raw.until_ready();
        raw
    }

    fn next(&mut self) -> Option<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        self.socket.read_exact(&mut header).ok()?;
        let mut body = vec![0; u32::from_be_bytes(*header.last_chunk()?) as usize - 4];
        self.socket.read_exact(&mut body).ok().map(|()| (header[0], body))
    }

    /// The replies in short: a row's first value, a tag, a SQLSTATE, or else the message's letter.
    fn until_ready(&mut self) -> String {
        let mut replies = Vec::new();
        while let Some((tag, body)) = self.next() {
            let text = String::from_utf8_lossy(&body).into_owned();
            match tag {
                b'D' => replies.push(String::from_utf8_lossy(body.get(6..).unwrap_or_default()).into()),
                b'C' => replies.push(format!("[{}]", text.trim_end_matches('\0'))),
                b'E' => replies
                    .extend(text.split('\0').find_map(|field| field.strip_prefix('C')).map(String::from)),
                b'K' => self.key = body,
                b'Z' => return format!("{} Z{text}", replies.join(" ")),
                b'1' | b'2' | b'3' | b'T' | b'S' | b'R' => {}
                other => replies.push(char::from(other).into()),
            }
        }
        replies.join(" ") + " closed"
    }

    fn ask(&mut self, messages: &[Vec<u8>]) -> String {
        self.socket.write_all(&messages.concat()).unwrap();
        self.until_ready()
    }
}

/// As drivers send each statement of a batch: unnamed, with parameters in text.
fn step(sql: &str, params: &[&str]) -> Vec<u8> {
    let value = |param: &&str| [&(param.len() as u32).to_be_bytes(), param.as_bytes()].concat();
    let values: Vec<_> = params.iter().flat_map(value).collect();
    let bind = message(b'B', &[&[0; 4], &(params.len() as u16).to_be_bytes(), &values, &[0; 2]]);
    [message(b'P', &[b"\0", sql.as_bytes(), &[0; 3]]), bind, message(b'E', &[&[0; 5]])].concat()
}

#[test]
fn writes_that_run_together_answer_as_if_one_by_one() {
    let cluster = Cluster::start();
    let (mut client, mut other) = (Raw::log_in(&cluster, 1), Raw::log_in(&cluster, 2));
    let table =
        "CREATE TABLE t (id serial PRIMARY KEY, code text UNIQUE CHECK (code <> ''), n int DEFAULT 0)";
    client.ask(&[query(table)]);
    client.ask(&[query("CREATE INDEX ON t (n)")]);
    let insert = |code| step("INSERT INTO t (code) VALUES ($1) RETURNING id", &[code]);
    let done = |ids: &[u32]| ids.iter().map(|id| format!("{id} [INSERT 0 1] ")).collect::<String>();
    assert_eq!(client.ask(&[insert("a"), insert("b"), insert("c"), sync()]), done(&[1, 2, 3]) + "ZI");
    assert_eq!(other.ask(&[insert("d"), sync()]), done(&[4]) + "ZI");

    // The first error wins, whether a row clashes with a saved one, with an earlier one, or with a constraint.
    let (before, rows) = ("SELECT setval('t_id_seq', 10)", "SELECT count(*) FROM t WHERE n = 0");
    for (codes, answer) in [
        (["x", "y", "a", ""], done(&[11, 12]) + "23505"),
        (["x", "x", "y", "z"], done(&[11]) + "23505"),
        (["x", "y", "", "a"], done(&[11, 12]) + "23514"),
        (["a", "x", "y", "z"], "23505".into()),
    ] {
        client.ask(&[query(before)]);
        assert_eq!(client.ask(&[codes.map(insert).concat(), sync()]), answer.clone() + " ZI");
        client.ask(&[query(&format!("BEGIN; INSERT INTO t VALUES (5, 'own'); {before}; SAVEPOINT s"))]);
        assert_eq!(client.ask(&[codes.map(insert).concat(), sync()]), answer + " ZE");
        assert_eq!(
            client.ask(&[query(&format!("ROLLBACK TO s; {rows}; ROLLBACK"))]),
            "[ROLLBACK] 5 [SELECT 1] [ROLLBACK] ZI"
        );
    }

    // A later statement sees the rows, and they are leased once they have been answered.
    client.ask(&[query(&format!("{before}; BEGIN"))]);
    let replies = client.ask(&[insert("e"), insert("f"), step(rows, &[]), insert("g"), insert("h"), sync()]);
    assert_eq!(replies, done(&[11, 12]) + "6 [SELECT 1] " + &done(&[13, 14]) + "ZT");
    other.ask(&[query("SET lock_timeout = 100")]);
    assert_eq!(other.ask(&[insert("h"), insert("i"), sync()]), "55P03 ZI");
    assert_eq!(other.ask(&[insert("h"), sync()]), "55P03 ZI");
    assert_eq!(client.ask(&[query("COMMIT")]), "[COMMIT] ZI");
    assert_eq!(other.ask(&[insert("h"), sync()]), "23505 ZI");
    assert_eq!(other.ask(&[query(rows)]), "8 [SELECT 1] ZI");

    // Each write by key sees the last, and frees or takes a unique value in its turn.
    let rename = |id, code| step("UPDATE t SET code = $2, n = n + 1 WHERE id = $1 RETURNING n", &[id, code]);
    let replies =
        client.ask(&[rename("2", "t"), rename("1", "b"), rename("7", "u"), rename("2", "a"), sync()]);
    assert_eq!(replies, "1 [UPDATE 1] 1 [UPDATE 1] [UPDATE 0] 2 [UPDATE 1] ZI");
    assert_eq!(
        client.ask(&[rename("3", "v"), rename("1", "a"), rename("2", "w"), sync()]),
        "1 [UPDATE 1] 23505 ZI"
    );
    let upsert = "INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n";
    let upserts = |rows: [[&str; 2]; 3]| rows.map(|row| step(upsert, &row)).concat();
    assert_eq!(client.ask(&[upserts([["8", "k"], ["2", "l"], ["8", "m"]]), sync()]), done(&[0, 3, 1]) + "ZI");
    assert_eq!(client.ask(&[upserts([["8", "k"], ["9", "a"], ["6", "n"]]), sync()]), done(&[2]) + "23505 ZI");
    let indexed = "SELECT code FROM t WHERE n IN (1, 2, 3) ORDER BY n, id";
    assert_eq!(other.ask(&[query(indexed)]), "b k a [SELECT 3] ZI");
}

#[test]
fn pipelines_portals_and_copy_follow_the_protocol() {
    let cluster = Cluster::start();
    let mut client = Raw::log_in(&cluster, 1);
    assert_eq!(client.ask(&[query("CREATE TABLE t (id int PRIMARY KEY)")]), "[CREATE TABLE] ZI");
    assert_eq!(client.ask(&[query(";"), whole(""), sync()]) + &client.until_ready(), "I ZII ZI");

    // All before a Sync is one transaction, and what follows an error is dropped.
    let insert = |id| whole(&format!("INSERT INTO t VALUES ({id})"));
    assert_eq!(client.ask(&[insert(1), insert(1), insert(2), sync()]), "[INSERT 0 1] 23505 ZI");
    assert_eq!(client.ask(&[insert(1), insert(2), sync()]), "[INSERT 0 1] [INSERT 0 1] ZI");

    // A portal pauses, survives a Sync inside a block, and ends with its transaction.
    let select = bound("SELECT id FROM t ORDER BY id");
    assert_eq!(client.ask(&[whole("BEGIN"), select, execute(1), sync()]), "[BEGIN] 1 s ZT");
    assert_eq!(client.ask(&[execute(5), sync()]), "2 [SELECT 1] ZT");
    assert_eq!(
        client.ask(&[query("COMMIT"), execute(1), sync()]) + &client.until_ready(),
        "[COMMIT] ZI34000 ZI"
    );

    // COPY data may be cut anywhere. A failed COPY loads nothing, and its remaining data is dropped.
    let (copy, data) = (query("COPY t FROM STDIN"), |text: &str| message(b'd', &[text.as_bytes()]));
    let done = message(b'c', &[]);
    assert_eq!(client.ask(&[copy.clone(), data("3\nx\n"), data("4\n"), done.clone()]), "G 22P02 ZI");
    assert_eq!(client.ask(&[copy, data("3\n"), message(b'f', &[b"no\0"])]), "G 57014 ZI");
    let extended = [bound("COPY t FROM STDIN"), execute(0), sync(), data("3\n4"), data("0"), done, sync()];
    assert_eq!(client.ask(&extended), "G [COPY 2] ZI");
    assert_eq!(client.ask(&[query("SELECT id FROM t")]), "1 2 3 40 [SELECT 4] ZI");

    assert_eq!(
        client.ask(&[query("SELECT 'one '\n'string' FROM ONLY t LIMIT 1")]),
        "one string [SELECT 1] ZI"
    );

    // A result far larger than any buffer waits for its reader, and is cancelled through another node.
    client.socket.write_all(&query("SELECT n FROM generate_series(1, 100000000000) n")).unwrap();
    assert_eq!([client.next().unwrap().0, client.next().unwrap().0], *b"TD");
    let cancel = |key: &[u8]| {
        let mut socket = dial(&cluster, 2);
        socket.write_all(&message(0, &[&80877102_u32.to_be_bytes(), key])[1..]).unwrap();
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    };
    cancel(&client.key);
    assert!(client.until_ready().ends_with(" 57014 ZI"));

    // A cancel between statements does nothing.
    cancel(&client.key);
    assert_eq!(client.ask(&[query("SELECT pg_sleep(0.01)")]), " [SELECT 1] ZI");
}

#[test]
fn bad_input_gets_an_error_and_the_node_stays_up() {
    let cluster = Cluster::start();
    let mut client = Raw::log_in(&cluster, 1);
    client.ask(&[query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")]);

    let mut stranger = Raw { socket: dial(&cluster, 1), key: Vec::new() };
    assert_eq!(stranger.ask(&[b"GET ".to_vec()]), "08P01 closed");
    assert_eq!(Raw::log_in(&cluster, 1).ask(&[message(b'?', &[])]), "08P01 closed");
    assert_eq!(Raw::log_in(&cluster, 1).ask(&[b"Q\x7f\xff\xff\xff".to_vec()]), "54000 closed");
    assert_eq!(client.ask(&[message(b'B', &[b"\0\0\x7f"]), sync()]), "08P01 ZI");
    assert_eq!(client.ask(&[message(b'Q', &[b"SELECT '\xff'\0"])]), "22021 ZI");
    assert_eq!(client.ask(&[bound("SELECT $1::int"), sync()]), "08P01 ZI");
    assert_eq!(client.ask(&[bound("SELECT $99999999999"), sync()]), "54000 ZI");

    let deep = [
        ("(", "1", ")"),
        ("abs(", "1", ")"),
        ("(SELECT ", "1", ")"),
        ("NOT ", "true", ""),
        ("", "1", " + 1"),
        ("", "1", "::int"),
    ];
    for (open, core, close) in
        deep.into_iter().chain([("", "1", " UNION SELECT 1"), ("CASE WHEN true THEN ", "1", " END")])
    {
        for (depth, tail) in [
            (30, ""),
            (150, ""),
            (450, " FROM t"),
            (2400, " FROM t WHERE id = 1"),
            (2400, " FROM t GROUP BY id"),
            (100_000, ""),
        ] {
            let answer = client.ask(&[query(&format!(
                "SELECT {}{core}{}{tail}",
                open.repeat(depth),
                close.repeat(depth)
            ))]);
            let expected = (depth < 100_000 && answer.ends_with(" [SELECT 1] ZI"))
                || (depth > 30 && answer == "54001 ZI");
            assert!(expected, "{depth} of {open}{close}: {answer}");
        }
    }
    let alternatives = Vec::from_iter((1..=1000).map(|id| format!("id = {id}"))).join(" OR ");
    assert_eq!(client.ask(&[query(&format!("UPDATE t SET id = id WHERE {alternatives}"))]), "[UPDATE 1] ZI");

    // Each statement, with each of its words left out or doubled. Any answer will do but an internal error.
    let sources = [include_str!("../stories/writes.story"), include_str!("../stories/definitions.story")];
    for statement in
        sources.iter().flat_map(|story| story.lines()).filter_map(|line| line.get(1..)?.strip_prefix("> "))
    {
        let words: Vec<_> = statement.split(' ').collect();
        for at in (0..words.len())
            .filter(|_| !statement.contains("repeat") && !statement.contains("generate_series"))
        {
            for damaged in [[&words[..at], &words[at + 1..]].concat(), [&words[..=at], &words[at..]].concat()]
            {
                let damaged = damaged.join(" ").replace("COMMIT", "ROLLBACK");
                let answer =
                    client.ask(&[query(&format!("BEGIN; {damaged}"))]) + &client.ask(&[query("ROLLBACK")]);
                assert!(answer.ends_with("ZI") && !answer.contains("XX000"), "{damaged}: {answer}");
            }
        }
    }
    assert!(cluster.is_running(1) && !cluster.log(1).contains("panicked"));
}

#[tokio::test]
async fn lease_arguments_may_be_parameters_typed_or_not() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    client
        .batch_execute("CREATE TABLE events (shipment bigint, kind text, PRIMARY KEY (shipment, kind))")
        .await
        .unwrap();

    let acquire = client
        .prepare("SELECT lease_acquire('events', ROW($1, $2), mode => $3, ttl => '1 min')")
        .await
        .unwrap();
    assert_eq!(acquire.params(), [Type::INT8, Type::TEXT, Type::TEXT]);
    let token: i64 = client.query_one(&acquire, &[&42_i64, &"scan", &"exclusive"]).await.unwrap().get(0);

    // As JDBC declares strings, and psycopg small integers.
    let types = [Type::VARCHAR, Type::INT2, Type::VARCHAR, Type::VARCHAR];
    let other = cluster.connect(2).await;
    let again =
        other.prepare_typed("SELECT lease_try_acquire($1, ROW($2, $3), ttl => $4)", &types).await.unwrap();
    assert_eq!(
        other
            .query_one(&again, &[&"events", &42_i16, &"scan", &"5s"])
            .await
            .unwrap()
            .get::<_, Option<i64>>(0),
        None
    );

    let release = other
        .query_one("SELECT lease_release($1, ROW($2, $3), $4)", &[&"events", &"42", &"scan", &token])
        .await;
    assert!(release.unwrap().get::<_, bool>(0));

    let batch = "SELECT lease_acquire('events', id) FROM unnest($1::bigint[]) AS id";
    let tokens = other.query(batch, &[&vec![42_i64, 7]]).await.unwrap();
    assert!(tokens.len() == 2 && tokens[0].get::<_, i64>(0) > token);
}

#[test]
fn parallel_loads_of_an_empty_table_all_succeed() {
    const ROWS: usize = 120_000;
    let cluster = Cluster::start();
    let mut client = Raw::log_in(&cluster, 1);
    client.ask(&[query("CREATE TABLE t (id int PRIMARY KEY)")]);
    let mut loaders = [1, 2, 3].map(|node| Raw::log_in(&cluster, node));
    // Each has its plan before any has sent a row.
    for loader in &mut loaders {
        loader.socket.write_all(&query("COPY t FROM STDIN")).unwrap();
        assert_eq!(loader.next().unwrap().0, b'G');
    }
    std::thread::scope(|scope| {
        for (part, loader) in loaders.iter_mut().enumerate() {
            let rows = String::from_iter((part * ROWS..(part + 1) * ROWS).map(|id| format!("{id}\n")));
            let messages = [message(b'd', &[rows.as_bytes()]), message(b'c', &[])];
            scope.spawn(move || assert_eq!(loader.ask(&messages), format!("[COPY {ROWS}] ZI")));
        }
    });
    assert_eq!(
        client.ask(&[query("SELECT count(DISTINCT id) FROM t")]),
        format!("{} [SELECT 1] ZI", 3 * ROWS)
    );
}

#[test]
fn only_a_sync_commits_and_a_finished_portal_writes_no_more() {
    let cluster = Cluster::start();
    let mut client = Raw::log_in(&cluster, 1);
    client.ask(&[query("CREATE TABLE t (id int PRIMARY KEY)")]);
    let (data, done) = (message(b'd', &[b"1\n"]), message(b'c', &[]));
    let copy =
        [bound("COPY t FROM STDIN"), execute(0), sync(), data, done, message(b'C', &[b"Pp\0"])].concat();
    assert_eq!(client.ask(&[copy, whole("SELECT 1 / 0"), sync()]), "G [COPY 1] 22012 ZI");
    let twice = |sql| [bound(sql), execute(0), execute(0), sync()];
    assert_eq!(client.ask(&twice("INSERT INTO t VALUES (2)")), "[INSERT 0 1] 55000 ZI");
    assert_eq!(client.ask(&twice("INSERT INTO t VALUES (3) RETURNING id")), "3 [INSERT 0 1] [INSERT 0 0] ZI");
    assert_eq!(client.ask(&[query("SELECT id FROM t")]), "3 [SELECT 1] ZI");
}

#[test]
fn a_write_that_has_committed_is_not_reported_as_failed() {
    let cluster = Cluster::start();
    let (mut client, mut admin) = (Raw::log_in(&cluster, 1), Raw::log_in(&cluster, 2));
    admin.ask(&[query("CREATE TABLE t AS SELECT n AS id, 0 AS n FROM generate_series(1, 3000) n")]);
    let pid = u32::from_be_bytes(*client.key.first_chunk().unwrap());
    // The rows are far more than the sockets hold, and the client takes them only after the interruption.
    let update = "UPDATE t SET n = n + 1 RETURNING n, repeat('x', 20000)";
    let copy = format!("COPY ({update}) TO STDOUT");
    for (sql, interruption, end) in [
        (update, "pg_cancel_backend", " [UPDATE 3000] ZI"),
        (&copy, "pg_cancel_backend", " [COPY 3000] ZI"),
        (update, "pg_terminate_backend", " 40003 "),
    ] {
        client.socket.write_all(&query(sql)).unwrap();
        client.next().unwrap();
        assert_eq!(admin.ask(&[query(&format!("SELECT {interruption}({pid})"))]), "t [SELECT 1] ZI");
        let replies = client.until_ready();
        assert!(replies.contains(end), "{}", &replies[replies.len() - 60..]);
    }
    assert_eq!(admin.ask(&[query("SELECT min(n) FROM t")]), "3 [SELECT 1] ZI");
}

#[tokio::test]
async fn a_portal_locks_the_rows_that_it_has_given_but_acquires_all_together() {
    let cluster = Cluster::start();
    let (mut client, other) = (cluster.connect(1).await, cluster.connect(2).await);
    let count = async |sql| other.query_one(sql, &[]).await.unwrap().get::<_, i64>(0);
    let table = "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 5)";
    client.batch_execute(table).await.unwrap();
    let transaction = client.transaction().await.unwrap();

    let locking = transaction.bind("SELECT id FROM jobs ORDER BY id FOR UPDATE", &[]).await.unwrap();
    for free in [3, 1] {
        assert_eq!(transaction.query_portal(&locking, 2).await.unwrap().len(), 2);
        assert_eq!(count("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) free").await, free);
    }

    let batch = "SELECT lease_acquire('jobs', id, ttl => '1h') FROM generate_series(11, 15) id";
    let acquiring = transaction.bind(batch, &[]).await.unwrap();
    assert_eq!(transaction.query_portal(&acquiring, 2).await.unwrap().len(), 2);
    assert_eq!(count("SELECT count(lease_try_acquire('jobs', id)) FROM generate_series(11, 16) id").await, 1);
}

#[test]
fn a_write_that_was_sent_behind_a_failed_acquire_is_refused() {
    let cluster = Cluster::start();
    let (mut client, mut other) = (Raw::log_in(&cluster, 1), Raw::log_in(&cluster, 2));
    client.ask(&[query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")]);
    other.ask(&[query("SELECT lease_acquire('t', 1, ttl => '1 hour')")]);
    let write = |id| step("UPDATE t SET n = n + 1 WHERE id = $1 RETURNING n", &[id]);
    let releasing = step("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING lease_release()", &[]);
    for (terms, failure) in [("wait => '0s'", "55P03 ZI"), ("ttl => '-1s'", "22023 ZI")] {
        let acquire = step(&format!("SELECT lease_acquire('t', 1, {terms})"), &[]);
        let pipeline =
            [acquire, releasing.clone(), write("1"), write("2")].map(|step| [step, sync()].concat());
        assert_eq!(client.ask(&pipeline), failure);
        assert_eq!([client.until_ready(), client.until_ready()], ["55L01 ZI", "55L01 ZI"]);
        assert!(client.until_ready().ends_with("[UPDATE 1] ZI"));
    }
    // Once the client can have seen the error, it may write without a lease.
    other.ask(&[query("SELECT lease_release()")]);
    assert_eq!(client.ask(&[write("1"), sync()]), "1 [UPDATE 1] ZI");
}

#[test]
fn so_is_a_write_behind_an_acquire_that_never_got_to_its_key() {
    let cluster = Cluster::start();
    let (mut client, mut other) = (Raw::log_in(&cluster, 1), Raw::log_in(&cluster, 2));
    client.ask(&[query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)")]);
    client.ask(&[query("PREPARE take (int) AS SELECT lease_acquire('t', $1)")]);
    other.ask(&[query("SELECT lease_acquire('t', 3, ttl => '1 hour')")]);
    let synced = |sql: &str, params: &[&str]| [step(sql, params), sync()].concat();
    let writes = [
        synced("UPDATE t SET n = n + 1 WHERE id = 1", &[]),
        query("DELETE FROM t WHERE n = 0"),
        query("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1"),
        query("ROLLBACK; INSERT INTO t VALUES (4, 0)"),
        query("SELECT count(*) FROM t WHERE id = 2"),
        query("SELECT lease_acquire('t', 2) > 0; UPDATE t SET n = 0 WHERE id = 2 RETURNING lease_release()"),
    ];
    let answers = [
        "55L01 ZI",
        "55L01 ZI",
        "[BEGIN] 55L01 ZE",
        "[ROLLBACK] 55L01 ZI",
        "1 [SELECT 1] ZI",
        "t [SELECT 1] 1 [UPDATE 1] ZI",
    ];
    for (acquire, failure) in [
        (synced("SELECT lease_acquire('t', 1, wait => 'soon')", &[]), "22007"),
        (synced("SELECT lease_acquire('t', 1, wait => $1)", &["soon"]), "22007"),
        (synced("SELECT lease_acquire('t', 1 / $1)", &["0"]), "22012"),
        (synced("SELECT LEASE_ACQUIRE('tt', 1)", &[]), "42P01"),
        ([step("SELECT 1 / 0", &[]), synced("SELECT lease_acquire('t', 1)", &[])].concat(), "22012"),
        (query("SELECT 1 / 0; SELECT lease_acquire_range('t', 1, 2)"), "22012"),
        (query("SELEC lease_acquire('t', 1)"), "42601"),
        (query("EXECUTE take (1 / 0)"), "22012"),
        (query("SELECT lease_acquire('t', 3, wait => '0s'), lease_acquire('t', 1)"), "55P03"),
        (
            query("SELECT lease_acquire('t', id, wait => '0s'), pg_sleep(0) FROM (VALUES (3), (1)) v (id)"),
            "55P03",
        ),
    ] {
        assert_eq!(client.ask(&[acquire, writes.concat()]), format!("{failure} ZI"));
        assert_eq!(answers.map(|_| client.until_ready()), answers, "after {failure}");
    }

    // A try that gives NULL keeps out only writes of its key.
    let insert = |id| synced("INSERT INTO t VALUES ($1, 0)", &[id]);
    let attempt = query("SELECT lease_try_acquire('t', 3) IS NULL; SELECT count(*) FROM t WHERE id = 3");
    assert_eq!(client.ask(&[attempt, insert("3"), insert("5")]), "t [SELECT 1] 0 [SELECT 1] ZI");
    assert_eq!([client.until_ready(), client.until_ready()], ["55L01 ZI", "[INSERT 0 1] ZI"]);

    // A write that releases counts on the lease, however late it arrives.
    let releasing = [query("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING lease_release()")];
    assert_eq!(client.ask(&[query("SELECT lease_acquire('t', 1, ttl => '-1s')")]), "22023 ZI");
    assert_eq!(client.ask(&releasing), "55L01 ZI");
    client.ask(&[query("SELECT lease_release()")]);
    assert_eq!(client.ask(&releasing), "0 [UPDATE 1] ZI");

    // Other errors keep out nothing, even after an acquire.
    let script = query("SELECT lease_acquire('t', 2) > 0; SELECT 1 / 0");
    assert_eq!(client.ask(&[script, insert("6")]), "t [SELECT 1] 22012 ZI");
    assert_eq!(client.until_ready(), "[INSERT 0 1] ZI");
}
