//! Text that is easy to misread, as a client sends it. `crates/syntax/tests` has the grammar itself.

use tokio_postgres::error::{ErrorPosition, SqlState};

use crate::common::Cluster;
use crate::queries::lines;

#[tokio::test]
async fn tokens_and_operators_mean_what_they_do_in_postgresql() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 12), (2, 5)";
    client.batch_execute(setup).await.unwrap();
    for (outputs, row) in [
        ("n>-1, n<>-12, n*-2, '[7,8]'::jsonb->-1", "t|t|-24|8"),
        ("n & 0b110, 0x10, 0o10, 1_000", "4|16|8|1000"),
        ("n ISNULL, n NOTNULL", "f|t"),
        ("~ n + 1, @ -n + 2, -n ^ 2", "-14|10|144"),
        ("'one'\n'two', E'\\x41\\u00e9', U&'!0042' UESCAPE '!'", "onetwo|Aé|B"),
        (r#"'{"a":{"b":3}}'::jsonb->'a'->>'b' || '!'"#, "3!"),
    ] {
        // The first is a lookup.
        for filter in ["id = 1", "n > 9"] {
            let sql = format!("SELECT {outputs} FROM t WHERE {filter}");
            assert_eq!(lines(&client, &sql).await.unwrap(), [row], "{sql}");
        }
    }
    let by_position = "SELECT n FROM t WHERE id IN (1, 2) ORDER BY (1)";
    assert_eq!(lines(&client, by_position).await.unwrap(), ["5", "12"]);
}

#[tokio::test]
async fn a_mistake_has_its_position_in_what_the_client_sent() {
    let cluster = Cluster::start();
    let client = cluster.connect(1).await;
    for (failure, position) in [
        (client.batch_execute("/* é */ SELECT 'a' 'b'").await.err(), 20),
        (client.batch_execute("SELECT 'é'; SELECT 1 2").await.err(), 22),
        (client.prepare("  SELECT $1 FORM t").await.err(), 18),
    ] {
        let error = failure.as_ref().and_then(|failure| failure.as_db_error()).unwrap();
        assert_eq!(error.code(), &SqlState::SYNTAX_ERROR);
        assert_eq!(error.position(), Some(&ErrorPosition::Original(position)));
    }
}
