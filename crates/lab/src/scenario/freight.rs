//! A table made to be heavy on the network and light on the processor: 1 kB of random text a row.

use std::io::Write;

use anyhow::{Result, ensure};
use bytes::Bytes;
use lg_client::Client;
use lg_types::SqlState;

use crate::cluster::Cluster;

pub const ROW_BYTES: u64 = 1000;
const ROWS_A_PIECE: u64 = 64;
/// One COPY is one transaction, so a large load takes several.
const ROWS_A_COPY: u64 = 100_000;

/// Row `id` is paired with row `rows - 1 - id`, so a join on the pairs has a known answer.
pub async fn load(cluster: &Cluster, rows: u64) -> Result<()> {
    let create =
        "CREATE TABLE lab_freight (id bigint PRIMARY KEY, pair bigint NOT NULL, cargo text NOT NULL)";
    cluster.connect(1).await?.run(create).await?;
    let loaders = (0..4).map(|loader| {
        let cluster = cluster.clone();
        tokio::spawn(async move {
            let (mut client, end) = (cluster.connect(1).await?, rows * (loader + 1) / 4);
            for first in (rows * loader / 4..end).step_by(ROWS_A_COPY as usize) {
                let pieces = pieces(first..end.min(first + ROWS_A_COPY), rows);
                while let Err(error) = client.copy_in("COPY lab_freight FROM STDIN", pieces.clone()).await {
                    ensure!(error.state == SqlState::SERIALIZATION_FAILURE, error);
                }
            }
            anyhow::Ok(())
        })
    });
    futures::future::try_join_all(loaders).await?.into_iter().collect()
}

pub fn pieces(ids: std::ops::Range<u64>, rows: u64) -> impl Iterator<Item = lg_types::Result<Bytes>> + Clone {
    let firsts = ids.clone().step_by(ROWS_A_PIECE as usize);
    firsts.map(move |first| Ok(piece(first..ids.end.min(first + ROWS_A_PIECE), rows)))
}

pub fn piece(ids: std::ops::Range<u64>, rows: u64) -> Bytes {
    const LETTERS: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    let (mut text, mut cargo) = (Vec::new(), [0; ROW_BYTES as usize - 16]);
    for id in ids {
        fastrand::Rng::with_seed(id).fill(&mut cargo);
        write!(text, "{id}\t{}\t", rows - 1 - id).expect("a vector takes any write");
        text.extend(cargo.iter().map(|byte| LETTERS[usize::from(byte % 64)]));
        text.push(b'\n');
    }
    text.into()
}

pub async fn analyst(cluster: &Cluster, node: u16) -> Result<Client> {
    let mut client = cluster.connect(node).await?;
    client.run("SET leasegrid.workers = 64").await?;
    Ok(client)
}

/// Compares each row's cargo with its pair's, so both sides are shuffled whole. Says if the answer is right.
pub async fn join(client: &mut Client, rows: u64) -> Result<bool> {
    let sql = "SELECT count(*), sum(CASE WHEN a.cargo < b.cargo THEN 1 ELSE 0 END)
        FROM lab_freight a JOIN lab_freight b ON a.pair = b.id";
    let answer = client.run(sql).await?;
    Ok((answer.only_row()?.get(0)?, answer.only_row()?.get(1)?) == (rows, rows / 2))
}
