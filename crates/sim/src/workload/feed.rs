//! A feed's reader, whose copy must equal the tables. Its cursor passes from node to node.

use std::collections::BTreeMap;
use std::time::Duration;

use lg_rows::{Cutoff, Position, RowChange};
use lg_types::{Key, KeyRange, Result, SqlState, TableId, Timestamp};
use tokio::time::{sleep, timeout};

use super::Workload;
use crate::node::Services;
use crate::table::Register;
use crate::trace::alarm;

type Rows = BTreeMap<Key, Register>;

#[derive(Clone)]
pub(super) struct Copy {
    rows: Rows,
    position: Position,
    /// How many writes of each register it has had, if it is of the main table.
    writes: Option<BTreeMap<i64, usize>>,
}

#[derive(Default)]
pub(super) struct Feeds {
    pub retention: Option<Duration>,
    /// For each table, the first copy and the latest.
    copies: BTreeMap<TableId, [Copy; 2]>,
    pub compared: usize,
}

impl Feeds {
    pub fn draw(rng: &mut fastrand::Rng) -> Feeds {
        let seconds = rng.choice([None, None, None, Some(2), Some(30), Some(86_400)]).flatten();
        Feeds { retention: seconds.map(Duration::from_secs), ..Feeds::default() }
    }
}

impl Copy {
    fn apply(&mut self, RowChange { position, row, had_row }: RowChange) -> Result<()> {
        let row = row.map(|row| Register::from_values(&row.decode()?)).transpose()?;
        if position < self.position || had_row != Some(self.rows.contains_key(&position.key)) {
            alarm("feed", format!("{position:?} came at {:?}, with had_row {had_row:?}", self.position));
        }
        if let Some((row, counts)) = row.as_ref().zip(self.writes.as_mut()) {
            let before = counts.insert(row.number(), row.writes.len()).unwrap_or_default();
            if row.writes.len() != before + 1 {
                alarm(
                    "feed",
                    format!("register {} went from {before} writes to {:?}", row.number(), row.writes),
                );
            }
        }
        match row {
            Some(row) => self.rows.insert(position.key.clone(), row),
            None => self.rows.remove(&position.key),
        };
        self.position = Position { at: position.at, key: position.key.next() };
        Ok(())
    }
}

async fn rows_at(services: &Services, table: TableId, at: Timestamp) -> Result<Rows> {
    let (mut rows, mut rest) = (Rows::new(), Some(Key::default()));
    while let Some(start) = rest {
        let page;
        (page, rest) = services.gateway.snapshot_page(table, at, &start).await?;
        rows.extend(page.iter().map(|(key, _)| key.clone()).zip(Register::from_rows(&page)?));
    }
    Ok(rows)
}

impl Workload {
    /// Until the workload ends. Now and then it stops in the middle of a transaction.
    pub(super) async fn follow_feeds(&self, services: &Services, mut rng: fastrand::Rng) {
        while self.shared.lock().feeds.retention.is_some() && !self.is_over() {
            for table in self.fed_tables() {
                let most = if rng.bool() { usize::MAX } else { rng.usize(1..20) };
                let _ = timeout(Duration::from_secs(3), self.follow(services, table, 1, most)).await;
            }
            sleep(Duration::from_millis(rng.u64(..1500))).await;
        }
    }

    /// Brings the latest copies up to date, and then the first, for which every change is read again.
    pub(super) async fn check_feeds(&self, services: &Services) -> Result<()> {
        for table in self.fed_tables() {
            self.follow(services, table, 1, usize::MAX).await?;
            self.follow(services, table, 0, usize::MAX).await?;
        }
        Ok(())
    }

    fn fed_tables(&self) -> Vec<TableId> {
        let shared = self.shared.lock();
        let all = shared.loads.pair.into_iter().flatten().chain([self.table.id]);
        all.filter(|_| shared.feeds.retention.is_some()).collect()
    }

    async fn follow(&self, services: &Services, table: TableId, nth: usize, most: usize) -> Result<()> {
        let copy = self.shared.lock().feeds.copies.get(&table).map(|copies| copies[nth].clone());
        let Some(copy) = copy else { return self.start_copy(services, table).await };
        let (from, retention) = (copy.position.at, self.shared.lock().feeds.retention.unwrap_or_default());
        let Err(error) = self.advance(services, table, copy, most).await else { return Ok(()) };
        let is = |cutoff: Cutoff| error.detail.as_deref() == Some(cutoff.detail());
        let has_expired = is(Cutoff::Expired) && from.plus(retention) < services.gateway.host.clock.now();
        if has_expired || is(Cutoff::TooMany) || is(Cutoff::DiskFull) {
            self.shared.lock().feeds.copies.remove(&table);
            return Ok(());
        } else if error.state != SqlState::SYSTEM_ERROR && !error.state.as_str().starts_with("53") {
            alarm("feed", format!("reading table {table} from {from}: {error:?}"));
        }
        Err(error)
    }

    async fn start_copy(&self, services: &Services, table: TableId) -> Result<()> {
        let retention = self.shared.lock().feeds.retention;
        services.gateway.keep_changes(table, retention, false).await?;
        let at = services.gateway.time_of(&[table]).await?;
        let rows = rows_at(services, table, at).await?;
        let writes = rows.values().map(|row| (row.number(), row.writes.len()));
        let writes = (table == self.table.id).then(|| writes.collect());
        let copy = Copy { rows, position: Position::after(at), writes };
        self.shared.lock().feeds.copies.entry(table).or_insert([copy.clone(), copy]);
        Ok(())
    }

    async fn advance(&self, services: &Services, table: TableId, mut copy: Copy, most: usize) -> Result<()> {
        let (gateway, storage) = (&services.gateway, &services.storage);
        let mut reader = gateway.changes(storage, table, KeyRange::default(), copy.position.clone());
        let (until, mut count) = (gateway.time_of(&[table]).await?, 0);
        while count < most
            && reader.peek(until).await?.is_some()
            && let Some(change) = reader.pop()
        {
            copy.apply(change)?;
            count += 1;
        }
        copy.position = reader.position().clone();
        if let Some([_, latest]) = self.shared.lock().feeds.copies.get_mut(&table)
            && latest.position < copy.position
        {
            *latest = copy.clone();
        }
        // A change of owner may have cost that snapshot.
        if copy.position == Position::after(until)
            && let Ok(rows) = rows_at(services, table, until).await
        {
            self.shared.lock().feeds.compared += 1;
            if let Some(key) =
                rows.keys().chain(copy.rows.keys()).find(|key| rows.get(key) != copy.rows.get(key))
            {
                let (row, copied) = (rows.get(key), copy.rows.get(key));
                alarm("feed", format!("at {until} table {table} has {row:?}, and its copy {copied:?}"));
            }
        }
        Ok(())
    }
}
