//! The first rows of clause 4.3.3.

use std::io::{self, Write};

use anyhow::{Context, Result};
use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};
use lg_client::{Client, Url};

use super::random::{self, CUSTOMERS, DISTRICTS, ITEMS, money, percent, text};
use crate::main_job::progress_bar;

const LOADERS: usize = 16;
const LAST_DELIVERED: u32 = 2100;
const LOADED_AT: &str = "2020-01-01";

const INDEXES: [&str; 2] = [
    "CREATE INDEX ON tpcc_customer (c_w_id, c_d_id, c_last, c_first)",
    "CREATE INDEX ON tpcc_order (o_w_id, o_d_id, o_c_id, o_id)",
];

/// Each table's rows, as `COPY` takes them.
type Rows = Vec<(&'static str, Vec<u8>)>;

pub async fn load(urls: &[Url], warehouses: u32, mut rng: Rng) -> Result<()> {
    let mut client = Client::connect(&urls[0]).await?;
    client.run(include_str!("schema.sql")).await?;
    let progress = progress_bar("loading", u64::from(warehouses) + 1);
    let parts =
        (0..=warehouses).map(|number| copy(urls[number as usize % urls.len()].clone(), number, rng.fork()));
    let loaded = stream::iter(parts).buffer_unordered(LOADERS);
    loaded.inspect(|_| progress.inc(1)).try_collect::<()>().await?;
    for statement in INDEXES.into_iter().chain(["VACUUM ANALYZE"]) {
        client.run(statement).await.context(statement)?;
    }
    progress.finish_and_clear();
    Ok(())
}

/// Loads one warehouse, or the items for the number 0.
async fn copy(url: Url, number: u32, mut rng: Rng) -> Result<()> {
    let make = move || if number == 0 { items(&mut rng) } else { warehouse(number, &mut rng) };
    let (all, mut client) = (tokio::task::spawn_blocking(make).await??, Client::connect(&url).await?);
    for (table, rows) in all {
        let (rows, statement) = (bytes::Bytes::from(rows), format!("COPY tpcc_{table} FROM STDIN"));
        let pieces = Vec::from_iter(rows.chunks(1 << 20).map(|piece| Ok(rows.slice_ref(piece))));
        client.copy_in(&statement, pieces).await.context(statement)?;
    }
    Ok(())
}

fn address(rng: &mut Rng) -> String {
    let [street, more, city, state] = [10..=20, 10..=20, 10..=20, 2..=2].map(|length| text(rng, length));
    format!("{street}\t{more}\t{city}\t{state}\t{:04}11111", rng.u32(..10_000))
}

/// A name, an address and a rate of tax.
fn place(rng: &mut Rng) -> String {
    format!("{}\t{}\t0.{:04}", text(rng, 6..=10), address(rng), rng.u32(..=2000))
}

fn description(rng: &mut Rng) -> String {
    let mut description = text(rng, 26..=50);
    if percent(rng, 10) {
        let at = rng.usize(..=description.len() - 8);
        description.replace_range(at..at + 8, "ORIGINAL");
    }
    description
}

fn items(rng: &mut Rng) -> io::Result<Rows> {
    let mut items = Vec::new();
    for id in 1..=ITEMS {
        let (image, name, price) = (rng.u32(1..=10_000), text(rng, 14..=24), money(rng.u64(100..=10_000)));
        writeln!(items, "{id}\t{image}\t{name}\t{price}\t{}", description(rng))?;
    }
    Ok(vec![("item", items)])
}

fn warehouse(w: u32, rng: &mut Rng) -> io::Result<Rows> {
    let tables =
        ["warehouse", "stock", "district", "customer", "history", "order", "order_line", "new_order"];
    let mut all = tables.map(|_| Vec::new());
    let [warehouse, stock, districts, customers, history, orders, lines, new_orders] = &mut all;
    writeln!(warehouse, "{w}\t{}\t300000", place(rng))?;
    for item in 1..=ITEMS {
        let notes = Vec::from_iter((0..DISTRICTS).map(|_| text(rng, 24..=24))).join("\t");
        writeln!(stock, "{w}\t{item}\t{}\t{notes}\t0\t0\t0\t{}", rng.u32(10..=100), description(rng))?;
    }
    for d in 1..=DISTRICTS {
        writeln!(districts, "{w}\t{d}\t{}\t30000\t{}", place(rng), CUSTOMERS + 1)?;
        let mut buyers = Vec::from_iter(1..=CUSTOMERS);
        for &c in &buyers {
            writeln!(customers, "{w}\t{d}\t{c}\t{}", customer(c, rng))?;
            writeln!(history, "{w}\t{d}\t{c}\t{w}\t{d}\t{LOADED_AT}\t10\t{}", text(rng, 12..=24))?;
        }
        rng.shuffle(&mut buyers);
        for (o, buyer) in (1..).zip(buyers) {
            let (count, is_new) = (rng.u32(5..=15), o > LAST_DELIVERED);
            let carrier = if is_new { "\\N".into() } else { rng.u32(1..=10).to_string() };
            writeln!(orders, "{w}\t{d}\t{o}\t{buyer}\t{LOADED_AT}\t{carrier}\t{count}\t1")?;
            for line in 1..=count {
                let (delivered, cents) = if is_new { ("\\N", rng.u64(1..=999_999)) } else { (LOADED_AT, 0) };
                let (item, amount, note) = (rng.u32(1..=ITEMS), money(cents), text(rng, 24..=24));
                writeln!(lines, "{w}\t{d}\t{o}\t{line}\t{item}\t{w}\t{delivered}\t5\t{amount}\t{note}")?;
            }
            if is_new {
                writeln!(new_orders, "{w}\t{d}\t{o}")?;
            }
        }
    }
    Ok(tables.into_iter().zip(all).collect())
}

fn customer(id: u32, rng: &mut Rng) -> String {
    let last =
        if id <= 1000 { random::numbered_name(id - 1) } else { random::last_name(rng, random::LOADED_NAMES) };
    let (first, address, phone) = (text(rng, 8..=16), address(rng), rng.u64(..10_u64.pow(16)));
    let (credit, discount) = (if percent(rng, 10) { "BC" } else { "GC" }, rng.u32(..=5000));
    let account = format!("{credit}\t50000\t0.{discount:04}\t-10\t10\t1\t0\t{}", text(rng, 300..=500));
    format!("{first}\tOE\t{last}\t{address}\t{phone:016}\t{LOADED_AT}\t{account}")
}
