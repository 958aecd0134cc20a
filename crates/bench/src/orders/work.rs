//! Each kind of work: its statements, and the checks of their answers.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use lg_client::{Answer, Client, Param};
use tokio::sync::watch;

use super::data::{OPEN_STATUSES, Shop};
use crate::owners::Owners;

const BATCH_ROWS: usize = 1000;
const RECENT_ORDERS: usize = 20;

const ACQUIRE: &str = "SELECT lease_acquire('shop_orders', $1)";
const READ_VERSION: &str = "SELECT version, status FROM shop_orders WHERE id = $1";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Work {
    /// Read an order by a unique index
    Unique,
    /// Read a customer's last 20 orders
    Recent,
    /// Join one order to its shipments by an index
    Join,
    /// Update an indexed status column
    Status,
    /// Four inserts into indexed tables with serial keys, in a transaction
    NewOrder,
    /// Insert one event with a serial key
    Event,
    /// Claim and finish the oldest job with SKIP LOCKED
    Queue,
    /// A pipeline of 1,000 inserts with a serial key
    Batch,
    /// Leasegrid only: acquire, read, write and release, in four round trips
    Lease,
    /// Leasegrid only: the same in two
    LeaseShort,
    /// Leasegrid only: those two, sent straight to the key's owner
    LeaseDirect,
}

impl Work {
    pub fn is_leased(self) -> bool {
        matches!(self, Work::Lease | Work::LeaseShort | Work::LeaseDirect)
    }

    /// A sum that each acknowledged request raises by what [`Clerk::serve`] returned for it.
    pub fn tally(self, shop: Shop) -> Option<String> {
        Some(match self {
            Work::Unique | Work::Recent | Work::Join => return None,
            Work::Status | Work::Lease | Work::LeaseShort | Work::LeaseDirect => {
                "SELECT sum(version) FROM shop_orders".into()
            }
            Work::NewOrder => format!(
                "SELECT sum(o.total_cents + i.price_cents + s.grams) FROM shop_orders o
                 JOIN shop_items i ON i.order_id = o.id JOIN shop_shipments s ON s.order_id = o.id
                 JOIN shop_events e ON e.order_id = o.id WHERE o.id > {}",
                shop.orders
            ),
            Work::Event | Work::Batch => "SELECT sum(order_id) FROM shop_events".into(),
            Work::Queue => "SELECT sum(id) FROM shop_jobs WHERE state = 'done'".into(),
        })
    }

    /// A table that this work changes, with a condition that one of its indexes can serve.
    pub fn indexed(self, shop: Shop) -> Option<(&'static str, String)> {
        match self {
            Work::Status | Work::NewOrder => Some(("shop_orders", "status = 'placed'".into())),
            Work::Event | Work::Batch => Some(("shop_events", format!("order_id = {}", shop.orders))),
            Work::Queue => Some(("shop_jobs", "state = 'done'".into())),
            _ => None,
        }
    }
}

/// Each customer's last loaded orders, newest first.
pub fn recent_orders(shop: Shop) -> Vec<Vec<u64>> {
    let mut recent = vec![Vec::new(); 1 + shop.customers() as usize];
    for order in (1..=shop.orders).rev() {
        let orders = &mut recent[shop.customer_of(order) as usize];
        orders.extend((orders.len() < RECENT_ORDERS).then_some(order));
    }
    recent
}

/// One connection's worth of an order service.
pub struct Clerk {
    pub client: Client,
    /// A connection to each node, for [`Work::LeaseDirect`].
    pub to_nodes: Vec<Client>,
    pub owners: watch::Receiver<Owners>,
    pub rng: Rng,
    pub shop: Shop,
    pub recent: Arc<Vec<Vec<u64>>>,
    /// One session's serial keys must rise.
    pub last_id: u64,
}

impl Clerk {
    /// What one request added to its work's tally, or `None` if no work is left.
    pub async fn serve(&mut self, work: Work) -> Result<Option<u64>> {
        let order = self.shop.draw_order(&mut self.rng);
        match work {
            Work::Unique => self.read_by_reference(order).await.map(|()| Some(0)),
            Work::Recent => self.read_recent(self.shop.customer_of(order)).await.map(|()| Some(0)),
            Work::Join => self.read_shipments(order).await.map(|()| Some(0)),
            Work::Status => self.set_status(order).await.map(|()| Some(1)),
            Work::NewOrder => self.place_order().await.map(Some),
            Work::Event => self.add_event(order).await.map(|()| Some(order)),
            Work::Queue => self.finish_job().await,
            Work::Batch => self.add_events().await.map(Some),
            Work::Lease => self.update_in_four(order).await.map(|()| Some(1)),
            Work::LeaseShort => update_in_two(&mut self.client, order).await.map(|()| Some(1)),
            Work::LeaseDirect => {
                let owner = self.owners.borrow().of(order);
                update_in_two(&mut self.to_nodes[owner], order).await.map(|()| Some(1))
            }
        }
    }

    async fn read_by_reference(&mut self, order: u64) -> Result<()> {
        let sql = "SELECT id, total_cents, customer_id, status FROM shop_orders WHERE reference = $1";
        let found = pairs(&self.client.query(sql, &[&self.shop.reference_of(order)]).await?)?;
        ensure!(found == [(order, self.shop.total_of(order))], "order {order}'s reference found {found:?}");
        Ok(())
    }

    async fn read_recent(&mut self, customer: u64) -> Result<()> {
        let sql = "SELECT id, total_cents, status, created_at FROM shop_orders WHERE customer_id = $1
                   ORDER BY created_at DESC LIMIT 20";
        let found = pairs(&self.client.query(sql, &[&customer]).await?)?;
        let placed_since = found.iter().take_while(|(id, _)| *id > self.shop.orders).count();
        let loaded = self.recent[customer as usize].iter().map(|&id| (id, self.shop.total_of(id)));
        let is_right = found.len() <= RECENT_ORDERS
            && loaded.take(RECENT_ORDERS - placed_since).eq(found[placed_since..].iter().copied());
        ensure!(is_right, "customer {customer}'s last orders were {found:?}");
        Ok(())
    }

    async fn read_shipments(&mut self, order: u64) -> Result<()> {
        let sql = "SELECT s.id, s.grams, o.total_cents, o.status FROM shop_orders o
                   JOIN shop_shipments s ON s.order_id = o.id WHERE o.id = $1";
        let answer = self.client.query(sql, &[&order]).await?;
        let mut found = pairs(&answer)?;
        found.sort_unstable();
        let is_right = self.shop.shipments_of(order).eq(found)
            && answer.rows.iter().all(|row| row.get(2).ok() == Some(self.shop.total_of(order)));
        ensure!(is_right, "order {order}'s shipments were {:?}", answer.rows);
        Ok(())
    }

    async fn set_status(&mut self, order: u64) -> Result<()> {
        let sql = "UPDATE shop_orders SET status = $2, version = version + 1 WHERE id = $1";
        let status = OPEN_STATUSES[self.rng.usize(..OPEN_STATUSES.len())];
        self.write_one(sql, &[&order, &status]).await
    }

    async fn place_order(&mut self) -> Result<u64> {
        let (reference, customer) = (self.rng.u128(..), self.shop.draw_customer(&mut self.rng));
        let (total, sku, grams) =
            (self.rng.u64(100..100_000), self.rng.u32(..5000), self.rng.u64(50..30_000));
        self.client.query("BEGIN", &[]).await?;
        let sql = "INSERT INTO shop_orders (reference, customer_id, status, total_cents)
                   VALUES ($1, $2, 'placed', $3) RETURNING id";
        let placed = self.client.query(sql, &[&format!("{reference:032x}"), &customer, &total]).await?;
        let order = self.new_id(&placed)?;
        let sql = "INSERT INTO shop_items (order_id, sku, price_cents) VALUES ($1, $2, $3)";
        self.write_one(sql, &[&order, &sku, &total]).await?;
        let sql = "INSERT INTO shop_shipments (order_id, grams) VALUES ($1, $2)";
        self.write_one(sql, &[&order, &grams]).await?;
        self.write_one("INSERT INTO shop_events (order_id, kind) VALUES ($1, 'placed')", &[&order]).await?;
        self.client.query("COMMIT", &[]).await?;
        Ok(2 * total + grams)
    }

    async fn add_event(&mut self, order: u64) -> Result<()> {
        let sql = "INSERT INTO shop_events (order_id, kind) VALUES ($1, 'scanned') RETURNING id";
        let added = self.client.query(sql, &[&order]).await?;
        self.new_id(&added).map(drop)
    }

    async fn finish_job(&mut self) -> Result<Option<u64>> {
        let sql = "UPDATE shop_jobs SET state = 'done' WHERE id = (
                       SELECT id FROM shop_jobs WHERE state = 'ready' ORDER BY run_at LIMIT 1
                       FOR UPDATE SKIP LOCKED)
                   RETURNING id";
        let answer = self.client.query(sql, &[]).await?;
        Ok(answer.rows.first().map(|row| row.get(0)).transpose()?)
    }

    async fn add_events(&mut self) -> Result<u64> {
        let orders: Vec<_> = (0..BATCH_ROWS).map(|_| self.shop.draw_order(&mut self.rng)).collect();
        let params: Vec<_> = orders.iter().map(|order| [order as Param]).collect();
        let sql = "INSERT INTO shop_events (order_id, kind) VALUES ($1, 'imported')";
        let inserts: Vec<_> = params.iter().map(|params| (sql, &params[..])).collect();
        self.client.pipeline(inserts).await?;
        Ok(orders.iter().sum())
    }

    async fn update_in_four(&mut self, order: u64) -> Result<()> {
        let token: u64 = self.client.query(ACQUIRE, &[&order]).await?.only_row()?.get(0)?;
        let version: u64 = self.client.query(READ_VERSION, &[&order]).await?.only_row()?.get(0)?;
        self.write_one("UPDATE shop_orders SET version = $2 WHERE id = $1", &[&order, &(version + 1)])
            .await?;
        check_released(&self.client.query("SELECT lease_release($1)", &[&token]).await?)
    }

    async fn write_one(&mut self, sql: &'static str, params: &[Param<'_>]) -> Result<()> {
        let written = self.client.query(sql, params).await?.affected();
        ensure!(written == 1, "{written} rows were written by {sql}");
        Ok(())
    }

    fn new_id(&mut self, answer: &Answer) -> Result<u64> {
        let id = answer.only_row()?.get(0)?;
        ensure!(id > self.last_id, "a session got the serial key {id} after {}", self.last_id);
        self.last_id = id;
        Ok(id)
    }
}

async fn update_in_two(client: &mut Client, order: u64) -> Result<()> {
    let key = [&order as Param];
    let answer = client.pipeline([(ACQUIRE, &key[..]), (READ_VERSION, &key[..])]).await?;
    let [token, version] = &answer.rows[..] else { bail!("an acquire and a read gave {:?}", answer.rows) };
    let (token, version) = (token.get::<u64>(0)?, version.get::<u64>(0)?);
    let sql = "UPDATE shop_orders SET version = $2 WHERE id = $1 RETURNING lease_release($3)";
    check_released(&client.query(sql, &[&order, &(version + 1), &token]).await?)
}

fn check_released(answer: &Answer) -> Result<()> {
    ensure!(answer.only_row()?.text(0) == Some("t"), "a lease had ended before its release");
    Ok(())
}

/// The first two columns.
fn pairs(answer: &Answer) -> Result<Vec<(u64, u64)>> {
    answer.rows.iter().map(|row| Ok((row.get(0)?, row.get(1)?))).collect()
}
