//! What an order service asks beside the main job: serial keys, indexes, small joins and a queue.
//!
//! Each kind of work runs by itself, in a closed loop. The first wrong answer ends the run.

mod data;
mod work;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use futures::future::try_join_all;
use lg_client::{Client, Url};
use tokio::sync::watch;

use crate::closed_loop::{self, Measurement, Period, Worker};
use crate::owners::Owners;
use data::Shop;
use work::{Clerk, Work};

#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// The nodes to connect to.
    #[arg(long, required = true, value_delimiter = ',', env = "LEASEGRID_URL", hide_env_values = true)]
    url: Vec<Url>,
    /// The kinds of work to measure. By default, all that PostgreSQL can do too.
    #[arg(long, value_delimiter = ',')]
    work: Vec<Work>,
    /// Each kind is measured with each of these numbers of connections, but for the queue and the batch.
    #[arg(long, value_delimiter = ',', default_value = "64,256", value_parser = clap::value_parser!(u32).range(1..))]
    clients: Vec<u32>,
    /// Connections that work on the queue.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    workers: u32,
    /// Connections that send batches.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    batchers: u32,
    #[command(flatten)]
    period: Period,
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1_000..=200_000_000))]
    orders: u64,
    /// Decides the data. Random by default.
    #[arg(long)]
    seed: Option<u64>,
    /// Keep the tables of an earlier run, with their size and seed, instead of loading fresh ones.
    #[arg(long)]
    reuse: bool,
    /// Print each measurement as a line of JSON.
    #[arg(long)]
    json: bool,
}

/// Loads, and then prints each measurement once its answers have been checked.
pub async fn run(options: Options) -> Result<()> {
    let mut client = Client::connect(&options.url[0]).await?;
    let shop = if options.reuse {
        Shop::describe(&mut client).await?
    } else {
        let shop =
            Shop { seed: options.seed.unwrap_or_else(|| fastrand::u64(..1 << 32)), orders: options.orders };
        shop.load(&mut client).await?;
        shop
    };
    let recent = Arc::new(work::recent_orders(shop));
    let portable: Vec<_> = Work::value_variants().iter().copied().filter(|work| !work.is_leased()).collect();
    let owners = watch::Sender::default();
    for &work in if options.work.is_empty() { &portable } else { &options.work } {
        let counts = match work {
            Work::Queue => vec![options.workers],
            Work::Batch => vec![options.batchers],
            _ => options.clients.clone(),
        };
        for clients in counts {
            let connect = |url: &Url| {
                let (url, recent, owners) = (url.clone(), recent.clone(), owners.subscribe());
                let nodes = if work == Work::LeaseDirect { options.url.clone() } else { Vec::new() };
                let connected = tokio::spawn(async move {
                    let to_nodes = try_join_all(nodes.iter().map(Client::connect)).await?;
                    let client = Client::connect(&url).await?;
                    anyhow::Ok(Clerk { client, to_nodes, owners, rng: Rng::new(), shop, recent, last_id: 0 })
                });
                async { connected.await? }
            };
            let connects: Vec<_> = options.url.iter().cycle().take(clients as usize).map(connect).collect();
            let clerks = try_join_all(connects).await?;
            let measured = tokio::select! {
                measured = measure(&options, &mut client, work, clerks) => measured,
                Err(error) = Owners::follow("shop_orders", &options.url, &owners), if work == Work::LeaseDirect => Err(error),
            };
            let measured = measured.with_context(|| format!("{work:?} with {clients} clients"))?;
            measured.print(options.json)?;
        }
    }
    Ok(())
}

async fn measure(
    options: &Options,
    client: &mut Client,
    work: Work,
    clerks: Vec<Clerk>,
) -> Result<Measurement> {
    let (shop, name) = (clerks[0].shop, work.to_possible_value().expect("none is hidden"));
    if work == Work::Queue {
        shop.load_jobs(client).await?;
    }
    let (workers, tally) = (clerks.into_iter().map(|clerk| (clerk, work)).collect(), work.tally(shop));
    let measured =
        closed_loop::measure(name.get_name(), workers, options.period, (client, tally.as_deref())).await?;
    if let Some((table, condition)) = work.indexed(shop) {
        let indexed = client.run(&format!("SELECT id FROM {table} WHERE {condition}")).await?.rows.len();
        let count = format!("SELECT count(*) FROM {table} WHERE ({condition})::int = 1");
        let scanned: usize = client.run(&count).await?.only_row()?.get(0)?;
        ensure!(
            indexed == scanned,
            "{table} has {scanned} rows with {condition}, and its index has {indexed}"
        );
    }
    Ok(measured)
}

impl Worker for (Clerk, Work) {
    async fn serve(&mut self) -> Result<Option<u64>> {
        self.0.serve(self.1).await
    }

    async fn recover(&mut self) -> Result<()> {
        let (clerk, work) = self;
        for client in clerk.to_nodes.iter_mut().chain([&mut clerk.client]) {
            client.run(if work.is_leased() { "SELECT lease_release()" } else { "ROLLBACK" }).await?;
        }
        Ok(())
    }
}
