//! A shop's tables. Every loaded row follows from the seed and its key, so any answer can be checked.

use std::fmt::Write;

use anyhow::{Context, Result};
use bytes::Bytes;
use fastrand::Rng;
use lg_client::Client;

pub const OPEN_STATUSES: [&str; 4] = ["placed", "paid", "packed", "shipped"];

const TABLES: &str = "
    DROP TABLE IF EXISTS shop_orders, shop_items, shop_shipments, shop_events, shop_setup;
    CREATE TABLE shop_orders (
        id bigserial PRIMARY KEY, reference text NOT NULL, customer_id bigint NOT NULL, status text NOT NULL,
        total_cents bigint NOT NULL, version bigint NOT NULL DEFAULT 0,
        created_at timestamptz NOT NULL DEFAULT now());
    CREATE TABLE shop_items (
        id bigserial PRIMARY KEY, order_id bigint NOT NULL, sku int NOT NULL, price_cents bigint NOT NULL);
    CREATE TABLE shop_shipments (id bigserial PRIMARY KEY, order_id bigint NOT NULL, grams int NOT NULL);
    CREATE TABLE shop_events (
        id bigserial PRIMARY KEY, order_id bigint NOT NULL, kind text NOT NULL,
        at timestamptz NOT NULL DEFAULT now());
    CREATE TABLE shop_setup (seed bigint PRIMARY KEY, orders bigint NOT NULL)";

const INDEXES: [&str; 6] = [
    "CREATE UNIQUE INDEX ON shop_orders (reference)",
    "CREATE INDEX ON shop_orders (customer_id, created_at)",
    "CREATE INDEX ON shop_orders (status)",
    "CREATE INDEX ON shop_items (order_id)",
    "CREATE INDEX ON shop_shipments (order_id)",
    "CREATE INDEX ON shop_events (order_id)",
];

const JOBS: &str = "
    DROP TABLE IF EXISTS shop_jobs;
    CREATE TABLE shop_jobs (id bigserial PRIMARY KEY, state text NOT NULL, run_at timestamptz NOT NULL)";

#[derive(Clone, Copy, Debug)]
pub struct Shop {
    pub seed: u64,
    /// Loaded at the start, with ids from 1.
    pub orders: u64,
}

impl Shop {
    fn rng(&self, stream: u64, id: u64) -> Rng {
        Rng::with_seed(Rng::with_seed(self.seed ^ stream << 56).u64(..) ^ Rng::with_seed(id).u64(..))
    }

    /// 80% fall on the newest 1%.
    pub fn draw_order(&self, rng: &mut Rng) -> u64 {
        let first = if rng.u8(..100) < 80 { self.orders - self.orders / 100 + 1 } else { 1 };
        rng.u64(first..=self.orders)
    }

    pub fn customers(&self) -> u64 {
        self.orders / 20
    }

    /// A tenth of the customers place about half of the orders.
    pub fn draw_customer(&self, rng: &mut Rng) -> u64 {
        1 + (rng.f64().powi(3) * self.customers() as f64) as u64 * 7919 % self.customers()
    }

    pub fn customer_of(&self, order: u64) -> u64 {
        self.draw_customer(&mut self.rng(1, order))
    }

    pub fn reference_of(&self, order: u64) -> String {
        format!("{:08x}-{order:x}", self.rng(2, order).u32(..))
    }

    pub fn total_of(&self, order: u64) -> u64 {
        self.rng(3, order).u64(100..100_000)
    }

    /// The ids and weights of an order's one or two shipments.
    pub fn shipments_of(&self, order: u64) -> impl Iterator<Item = (u64, u64)> + use<> {
        let mut rng = self.rng(4, order);
        (0..1 + u64::from(rng.u8(..4) == 0)).map(move |nth| (2 * order - 1 + nth, rng.u64(50..30_000)))
    }

    fn write_order(&self, id: u64, out: &mut String) -> std::fmt::Result {
        let is_open = id > self.orders - self.orders / 10;
        let status = if is_open { OPEN_STATUSES[id as usize % OPEN_STATUSES.len()] } else { "delivered" };
        let (reference, customer, total) = (self.reference_of(id), self.customer_of(id), self.total_of(id));
        writeln!(out, "{id}\t{reference}\t{customer}\t{status}\t{total}\t0\t{}", moment(id))
    }

    pub async fn load(self, client: &mut Client) -> Result<()> {
        client.run(TABLES).await?;
        let item = |id, out: &mut String| writeln!(out, "{id}\t{id}\t{}\t{}", id % 5000, self.total_of(id));
        let shipments = |order, out: &mut String| {
            self.shipments_of(order).try_for_each(|(id, grams)| writeln!(out, "{id}\t{order}\t{grams}"))
        };
        let event = |id, out: &mut String| writeln!(out, "{id}\t{id}\tplaced\t{}", moment(id));
        copy(client, "shop_orders", self.orders, |id, out| self.write_order(id, out)).await?;
        copy(client, "shop_items", self.orders, item).await?;
        copy(client, "shop_shipments", self.orders, shipments).await?;
        copy(client, "shop_events", self.orders, event).await?;
        for statement in INDEXES.into_iter().chain(["VACUUM ANALYZE"]) {
            client.run(statement).await.context(statement)?;
        }
        client.run(&format!("INSERT INTO shop_setup VALUES ({}, {})", self.seed as i64, self.orders)).await?;
        Ok(())
    }

    /// A fresh queue, whose order is not that of its keys.
    pub async fn load_jobs(self, client: &mut Client) -> Result<()> {
        let jobs = self.orders / 4;
        client.run(JOBS).await?;
        let job =
            |id, out: &mut String| writeln!(out, "{id}\tready\t{}", moment(id + self.rng(5, id).u64(..1000)));
        copy(client, "shop_jobs", jobs, job).await?;
        client.run("CREATE INDEX ON shop_jobs (state, run_at)").await?;
        client.run("VACUUM ANALYZE shop_jobs").await?;
        Ok(())
    }

    /// What an earlier run loaded.
    pub async fn describe(client: &mut Client) -> Result<Shop> {
        let context = "--reuse needs the tables of an earlier run";
        let setup = client.run("SELECT seed, orders FROM shop_setup").await.context(context)?;
        let setup = setup.only_row().context(context)?;
        Ok(Shop { seed: setup.get::<i64>(0)? as u64, orders: setup.get(1)? })
    }
}

/// A time in the past that rises with `tick`, by ten milliseconds each.
fn moment(tick: u64) -> String {
    let second = tick / 100;
    let (day, hour, minute) = (1 + second / 86_400, second / 3600 % 24, second / 60 % 60);
    format!("2020-01-{day:02} {hour:02}:{minute:02}:{:02}.{:02}+00", second % 60, tick % 100)
}

/// Also moves the table's sequence past the rows.
async fn copy(
    client: &mut Client,
    table: &str,
    count: u64,
    write: impl Fn(u64, &mut String) -> std::fmt::Result,
) -> Result<()> {
    const PIECE: u64 = 5_000;
    let pieces = (1..=count).step_by(PIECE as usize).map(|first| {
        let mut text = String::new();
        (first..=count.min(first + PIECE - 1)).try_for_each(|id| write(id, &mut text)).expect("text grows");
        Ok(Bytes::from(text))
    });
    client.copy_in(&format!("COPY {table} FROM STDIN"), pieces).await.context(format!("loading {table}"))?;
    let last = client.run(&format!("SELECT max(id) FROM {table}")).await?.only_row()?.get::<u64>(0)?;
    client.run(&format!("SELECT setval('{table}_id_seq', {last})")).await?;
    Ok(())
}
