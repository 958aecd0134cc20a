//! Runs the sqllogictest files in `tests/sql`. Their answers are PostgreSQL's, except where a comment says not.

use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};
use tokio_postgres::{Client, Error, SimpleQueryMessage};

use crate::common::Cluster;

struct Connection(Client);

/// The driver's own error does not display the server's message.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.as_db_error().map_or_else(|| .0.to_string(), ToString::to_string))]
struct Failure(#[from] Error);

#[async_trait::async_trait]
impl AsyncDB for Connection {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let (mut columns, mut rows, mut count) = (None, Vec::new(), 0);
        for message in self.0.simple_query(sql).await? {
            match message {
                SimpleQueryMessage::RowDescription(described) => columns = Some(described.len()),
                SimpleQueryMessage::Row(row) => {
                    rows.push((0..row.len()).map(|at| row.get(at).unwrap_or("NULL").into()).collect())
                }
                SimpleQueryMessage::CommandComplete(affected) => count = affected,
                _ => {}
            }
        }
        Ok(match columns {
            Some(columns) => DBOutput::Rows { types: vec![DefaultColumnType::Any; columns], rows },
            None => DBOutput::StatementComplete(count),
        })
    }

    async fn shutdown(&mut self) {}

    fn error_sql_state(error: &Failure) -> Option<String> {
        error.0.code().map(|state| state.code().into())
    }
}

#[tokio::test]
async fn every_file_gives_its_answers() {
    let cluster = Cluster::start();
    let files: Vec<_> = std::fs::read_dir("tests/sql").unwrap().map(|file| file.unwrap().path()).collect();
    let mut failures = Vec::new();
    for (file, node) in files.iter().zip((1..=8).cycle()) {
        let mut runner = Runner::new(|| async { Ok(Connection(cluster.connect(node).await)) });
        for record in sqllogictest::parse_file(file).unwrap() {
            failures.extend(
                runner.run_async(record).await.err().map(|failure| failure.display(false).to_string()),
            );
        }
    }
    assert!(!files.is_empty() && failures.is_empty(), "{}", failures.join("\n"));
}
