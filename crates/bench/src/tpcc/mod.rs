//! The tables and transactions of TPC-C, with no time to think or type. So its results are not TPC-C's.

mod data;
mod random;
mod terminal;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::future::try_join_all;
use lg_client::{Client, Url};

use crate::closed_loop::{Period, measure};
use terminal::Terminal;

/// Rises by one for each order placed or delivered, and for each cent paid.
const TALLY: &str =
    "SELECT sum(d_next_o_id + (d_ytd * 100)::bigint) + (SELECT sum(c_delivery_cnt) FROM tpcc_customer)
                     FROM tpcc_district";

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The nodes to connect to.
    #[arg(long, required = true, value_delimiter = ',', env = "LEASEGRID_URL", hide_env_values = true)]
    url: Vec<Url>,
    /// Each has about 80 MB of rows.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    warehouses: u32,
    /// It is measured with each of these numbers of connections.
    #[arg(long, value_delimiter = ',', default_value = "64,256", value_parser = clap::value_parser!(u32).range(1..))]
    clients: Vec<u32>,
    #[command(flatten)]
    period: Period,
    /// Decides the data. Random by default.
    #[arg(long)]
    seed: Option<u64>,
    /// Keep the tables of an earlier run, with their size, instead of loading fresh ones.
    #[arg(long)]
    reuse: bool,
    /// Print each measurement as a line of JSON.
    #[arg(long)]
    json: bool,
}

/// Loads, and then prints each measurement once the tables have been checked.
pub async fn run(options: Options) -> Result<()> {
    if !options.reuse {
        data::load(&options.url, options.warehouses, options.seed.map_or_else(Rng::new, Rng::with_seed))
            .await?;
    }
    let mut client = Client::connect(&options.url[0]).await?;
    let counted = client.run("SELECT count(*) FROM tpcc_warehouse HAVING count(*) > 0").await;
    let counted = counted.and_then(|answer| answer.only_row()?.get(0));
    let warehouses: u32 = counted.context("--reuse needs the tables of an earlier run")?;
    for &clients in &options.clients {
        let connects = Vec::from_iter(options.url.iter().cycle().take(clients as usize).map(Client::connect));
        let terminal = |(nth, client)| {
            let (home, district) = (nth % warehouses + 1, nth / warehouses % random::DISTRICTS + 1);
            Terminal { client, rng: Rng::new(), home, district, warehouses }
        };
        let terminals = (0..clients).zip(try_join_all(connects).await?).map(terminal).collect();
        let measured = measure("tpcc", terminals, options.period, (&mut client, Some(TALLY))).await?;
        check(&mut client).await?;
        measured.print(options.json)?;
    }
    Ok(())
}

/// Together these imply the conditions of clause 3.3.2, but for the eleventh, which any delivery ends.
/// Each query gives three columns of key, and amounts that must cancel out.
async fn check(client: &mut Client) -> Result<()> {
    for condition in include_str!("conditions.sql").split_terminator(";\n") {
        let (rule, amounts) =
            condition.trim_start_matches("-- ").split_once('\n').expect("each has a comment");
        let broken = format!(
            "SELECT count(*) FROM (SELECT FROM ({amounts}) t (a, b, c, amount) GROUP BY a, b, c HAVING sum(amount) <> 0) t"
        );
        let broken: u64 = client.run(&broken).await.context(rule)?.only_row()?.get(0)?;
        ensure!(broken == 0, "in {broken} cases it is not true that {rule}");
    }
    Ok(())
}
