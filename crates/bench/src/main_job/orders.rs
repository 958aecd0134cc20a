//! The order service's statements, each with the checks on its answer. No statement is pipelined.

use lg_client::{Answer, Client, Param, Row};
use lg_types::{Error, Result, SqlState, error};

use super::Shared;
use super::data::{STATUSES, Shipment};
use super::traffic::{Order, RANGE_ROWS};

const READ: &str = "SELECT id, version, last_token, balance_cents, status, destination, manifest
    FROM bench_shipments WHERE id = $1";
const READ_FOR_UPDATE: &str = "SELECT id, version, last_token, balance_cents, status, destination, manifest
    FROM bench_shipments WHERE id = $1 FOR UPDATE";
const READ_RANGE: &str = "SELECT id, version, last_token, balance_cents, status, destination, manifest
    FROM bench_shipments WHERE id >= $1 AND id < $2 ORDER BY id";
const READ_RANGE_FOR_UPDATE: &str =
    "SELECT id, version, last_token, balance_cents, status, destination, manifest
    FROM bench_shipments WHERE id >= $1 AND id < $2 ORDER BY id FOR UPDATE";
const WRITE: &str = "UPDATE bench_shipments
    SET version = $2, last_token = $3, balance_cents = $4, status = $5, updated_at = now() WHERE id = $1";
const INSERT: &str =
    "INSERT INTO bench_shipments VALUES ($1, $2, $3, $4, $5, $6, $7, 'booked', 0, 0, 0, now())";
const COUNT_SCAN: &str = "UPDATE bench_hubs SET scans = scans + 1 WHERE id = $1";

/// The errors that promise it.
pub fn saved_nothing(error: &Error) -> bool {
    let state = error.state.as_str();
    matches!(state, "55L01" | "55P03" | "40001" | "40P01")
        || state.starts_with("53")
        || state.starts_with("54")
}

/// One try at one order.
pub struct Attempt<'a> {
    pub job: &'a Shared,
    pub client: &'a mut Client,
    /// The explicit lease to release afterwards.
    pub token: Option<u64>,
    /// The statement that saves has been sent, so a broken connection leaves the outcome unknown.
    pub saving: bool,
    /// An earlier try may have been saved.
    pub repeated: bool,
}

/// A shipment as it was read under a lease.
struct Leased {
    id: u64,
    version: u64,
    last_token: u64,
    balance_cents: i64,
}

impl Attempt<'_> {
    /// Returns at the acknowledgement.
    pub async fn run(&mut self, order: Order) -> Result<()> {
        let has_leases = self.job.has_leases;
        match order {
            Order::Update { id, explicit: true } if has_leases => {
                self.acquire("SELECT lease_acquire('bench_shipments', $1)", &[&id]).await?;
                let shipment = self.read(READ, id, 1).await?.remove(0);
                self.saving = true;
                let job = self.job;
                job.ledger.versions.raise(1, self.write(&shipment, 0)).await?;
                job.ledger.acknowledged(id, shipment.version + 1);
                Ok(())
            }
            Order::Update { id, .. } => {
                self.client.query("BEGIN", &[]).await?;
                let shipment = self.read(READ_FOR_UPDATE, id, 1).await?.remove(0);
                self.write(&shipment, 0).await?;
                self.commit(&[&shipment]).await
            }
            Order::Transfer { first, explicit, cents } => {
                let mut read = READ_RANGE_FOR_UPDATE;
                if explicit && has_leases {
                    let acquire = "SELECT lease_acquire_range('bench_shipments', $1, $2)";
                    self.acquire(acquire, &[&first, &(first + RANGE_ROWS)]).await?;
                    read = READ_RANGE;
                }
                self.client.query("BEGIN", &[]).await?;
                let shipments = self.read(read, first, RANGE_ROWS).await?;
                let (from, to) = (&shipments[0], &shipments[shipments.len() - 1]);
                self.write(from, -cents).await?;
                self.write(to, cents).await?;
                self.commit(&[from, to]).await
            }
            Order::Track { id } => self.read(READ, id, 1).await.map(drop),
            Order::Insert { id } => self.insert(id).await,
            Order::CountScan { hub } => {
                self.saving = true;
                let answer =
                    self.job.ledger.hub(hub).raise(1, self.client.query(COUNT_SCAN, &[&hub])).await?;
                self.wrote_one_row(&answer);
                Ok(())
            }
        }
    }

    async fn insert(&mut self, id: u64) -> Result<()> {
        let Shipment { customer, hub, weight_grams, origin, destination, manifest } =
            self.job.data.shipment(id);
        self.saving = true;
        let params: [Param; 7] = [&id, &customer, &hub, &weight_grams, &origin, &destination, &manifest];
        match self.client.query(INSERT, &params).await {
            Err(error) if error.state == SqlState::UNIQUE_VIOLATION => {
                self.job
                    .ledger
                    .check(self.repeated, || format!("shipment {id} existed before it was inserted"));
            }
            answer => self.wrote_one_row(&answer?),
        }
        self.job.ledger.finish_insert(id);
        Ok(())
    }

    /// Leaves the connection ready for the next order.
    pub async fn clean_up(&mut self, failed: bool) -> Result<()> {
        if failed {
            self.client.run("ROLLBACK").await?;
        }
        if let Some(token) = self.token {
            self.client.query("SELECT lease_release($1)", &[&token]).await?;
        }
        Ok(())
    }

    async fn acquire(&mut self, sql: &'static str, keys: &[Param<'_>]) -> Result<()> {
        self.token = Some(self.client.query(sql, keys).await?.only_row()?.get(0)?);
        Ok(())
    }

    async fn read(&mut self, sql: &'static str, first: u64, count: u64) -> Result<Vec<Leased>> {
        let (ledger, end) = (&self.job.ledger, first + count);
        let at_least: Vec<_> = (first..end).map(|id| ledger.version_of(id)).collect();
        let keys: [Param; 2] = [&first, &end];
        let rows = self.client.query(sql, &keys[..count.min(2) as usize]).await?.rows;
        if rows.len() as u64 != count {
            ledger
                .check(false, || format!("{count} shipments from {first} came back as {} rows", rows.len()));
            return Err(error!(DATA_CORRUPTED, "shipments are missing or repeated"));
        }
        (first..end)
            .zip(at_least)
            .zip(rows)
            .map(|((id, at_least), row)| self.check(id, at_least, &row))
            .collect()
    }

    fn check(&self, id: u64, at_least: u64, row: &Row) -> Result<Leased> {
        let found = Leased {
            id: row.get(0)?,
            version: row.get(1)?,
            last_token: row.get(2)?,
            balance_cents: row.get(3)?,
        };
        let (ledger, made) = (&self.job.ledger, self.job.data.shipment(id));
        let content = (found.id, row.text(4), row.text(5), row.text(6));
        ledger.check(
            content == (id, Some(status(found.version)), Some(&made.destination), Some(&made.manifest)),
            || format!("shipment {id} came back as {row:?}"),
        );
        ledger.check(found.version >= at_least, || {
            format!(
                "stale read: shipment {id} at version {}, after {at_least} was acknowledged",
                found.version
            )
        });
        if let Some(token) = self.token {
            ledger.check(token > found.last_token, || {
                format!(
                    "shipment {id} was leased with token {token}, after a write with {}",
                    found.last_token
                )
            });
        }
        Ok(found)
    }

    async fn write(&mut self, shipment: &Leased, cents: i64) -> Result<()> {
        let (version, token) = (shipment.version + 1, self.token.unwrap_or(shipment.last_token));
        let params: [Param; 5] =
            [&shipment.id, &version, &token, &(shipment.balance_cents + cents), &status(version)];
        let answer = self.client.query(WRITE, &params).await?;
        self.wrote_one_row(&answer);
        Ok(())
    }

    async fn commit(&mut self, written: &[&Leased]) -> Result<()> {
        let ledger = &self.job.ledger;
        self.saving = true;
        let answer = ledger.versions.raise(written.len() as u64, self.client.query("COMMIT", &[])).await?;
        ledger.check(answer.tag == "COMMIT", || format!("a commit answered {}", answer.tag));
        written.iter().for_each(|shipment| ledger.acknowledged(shipment.id, shipment.version + 1));
        Ok(())
    }

    fn wrote_one_row(&self, answer: &Answer) {
        self.job
            .ledger
            .check(answer.affected() == 1, || format!("a write of one row answered {}", answer.tag));
    }
}

fn status(version: u64) -> &'static str {
    STATUSES[version as usize % STATUSES.len()]
}
