//! The catalog as rows of an ordinary table (docs/formats/catalog.md), and each node's copy of it.
//!
//! Statements plan from the copy, which is checked every second while it is in use. A name that is not found is
//! looked up afresh, and a table's tablets refuse a plan made for another version. But nothing would refuse an
//! old index, sequence, view or privilege, so only a copy that was checked lately is used (`session/rights.rs`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use lg_catalog::{Catalog, Role, Table, View};
use lg_txn::{Gateway, Locking, Reading, Watched, Watchers};
use lg_types::release::formats;
use lg_types::{Key, KeyRange, Mode, Result, Span, TableId, error};
use lg_value::{Column, Layout, Row, Type, Value, key};
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::ADMIN;
use crate::resolve::{Format1, upgrade_format_2};
use crate::run::Hints;
use crate::spare::Definitions;
use crate::statement::Plans;
use crate::trust::Trust;

pub const TABLE: lg_txn::Table = lg_txn::Table { id: TableId::CATALOG, version: None };

/// The same, for reads that must fail once `accept-loss` has given up some of its rows, until it is written anew.
pub const INTACT: lg_txn::Table = lg_txn::Table { version: Some(1), ..TABLE };

const FORMAT: i64 = formats::CATALOG.fixed() as i64;
const RECHECK: Duration = Duration::from_secs(1);

/// Of all tables and views together. Every node holds them, and reads them again after each change.
const MAX_DEFINITION_BYTES: usize = 32 << 20;

/// The first column of the key. The second is a name.
#[derive(Clone, Copy)]
pub enum Section {
    /// Two rows, `format` and `version`.
    Header,
    Tables,
    Views,
    Sequences,
    Roles,
    /// Definitions end here.
    Counters,
    Commits,
    /// These two have leases but no rows: see `ddl/ahead.rs`.
    Guards,
    Gates,
}

pub const DEFINITION: usize = 2;
pub const NUMBER: usize = 3;

pub fn layout() -> Layout {
    let columns =
        [Type::Int2, Type::Text, Type::Bytea, Type::Int8].map(|ty| Column { ty, missing: Value::Null });
    Layout { version: 1, columns: columns.into(), key: vec![0, 1], require_lease: false }
}

fn row(section: Section, name: &str, definition: Value, number: Value) -> (Key, Row) {
    let values = [Value::Int(section as i64), Value::Text(name.into()), definition, number];
    (key::encode(&values[..DEFINITION]), Row::encode(&values))
}

/// Names of a fixed width sort as their numbers do.
pub fn numbered_row(section: Section, name: u64, number: i64) -> (Key, Row) {
    row(section, &format!("{name:016x}"), Value::Null, Value::Int(number))
}

/// Beside a counter: the value that it was last set to, and whether that counts as given out.
pub fn setting_row(counter: u64, value: i64, is_given: bool) -> (Key, Row) {
    let given = is_given.then(|| Value::Bytes(Vec::new()));
    row(Section::Counters, &format!("{counter:016x} set"), given.into(), Value::Int(value))
}

/// Holds the cluster's time at its last restore. It sorts after the commits, so no sweep takes it.
pub fn restore_row(time: i64) -> (Key, Row) {
    row(Section::Commits, "restored", Value::Null, Value::Int(time))
}

pub fn header(name: &str, number: i64) -> (Key, Row) {
    row(Section::Header, name, Value::Null, Value::Int(number))
}

pub fn number_in(row: Option<&Row>) -> Result<Option<i64>> {
    Ok(row.map(|row| row.get(NUMBER)).transpose()?.flatten().and_then(|number| number.as_int()))
}

fn version_in(row: Option<&Row>) -> Result<u64> {
    Ok(number_in(row)?.unwrap_or(0) as u64)
}

pub fn version_of(rows: &Definitions) -> Result<u64> {
    version_in(rows.get(&header("version", 0).0))
}

pub fn start_of(section: Section) -> Key {
    key::encode([&Value::Int(section as i64)])
}

/// The keys of the sections before this one.
pub fn below(section: Section) -> Vec<Span> {
    vec![Span::Range(KeyRange { start: Key::default(), end: Some(start_of(section)) })]
}

/// Zero in a new cluster. A lost catalog must not pass for that, or its first change would delete every table's rows.
pub async fn read_version(txn: &mut lg_txn::Session) -> Result<u64> {
    let (key, _) = header("version", 0);
    if let Some(row) = txn.get(TABLE, key.clone()).await? {
        return version_in(Some(&row));
    }
    if is_forfeited(txn, key.clone()).await? {
        return Err(error!(
            SYSTEM_ERROR,
            "the catalog was lost, and `leasegrid accept-loss` has yet to finish"
        ));
    }
    // It may have been written anew since the first read.
    version_in(txn.get(TABLE, key).await?.as_ref())
}

/// Whether the tablet of `key` has given up rows, and has not been written anew.
pub async fn is_forfeited(txn: &mut lg_txn::Session, key: Key) -> Result<bool> {
    match txn.get(lg_txn::Table::new(TABLE.id, Layout::FORFEITED), key).await {
        Err(error) if error.state == lg_types::SqlState::STALE_PLAN => Ok(false),
        read => read.map(|_| true),
    }
}

pub async fn read_definitions(txn: &mut lg_txn::Session) -> Result<Vec<(Key, Row)>> {
    txn.scan(INTACT, below(Section::Counters), Reading::default()).await?.all().await
}

/// One version of the catalog, and the plans made from it.
pub struct Known {
    pub catalog: Arc<Catalog>,
    pub plans: Plans,
}

pub struct Store {
    gateway: Arc<Gateway>,
    known: ArcSwap<Known>,
    pub hints: Hints,
    /// When the last successful check began. Held during a check, so that callers share them.
    checked: tokio::sync::Mutex<Option<Instant>>,
    in_use: Notify,
    /// `in_use` has been told since the last check began.
    marked: AtomicBool,
    trust: Trust,
}

impl Store {
    pub fn start(gateway: Arc<Gateway>) -> Arc<Store> {
        let known = ArcSwap::from_pointee(Known { catalog: Arc::new(empty()), plans: Plans::default() });
        let ((hints, checked, in_use, marked), trust) = (Default::default(), Trust::none());
        let store = Arc::new(Store { gateway, known, hints, checked, in_use, marked, trust });
        let watcher = store.clone();
        tokio::spawn(async move {
            loop {
                watcher.in_use.notified().await;
                watcher.marked.store(false, Relaxed);
                if let Err(error) = watcher.refresh().await {
                    tracing::debug!(%error, "the catalog could not be checked");
                }
                tokio::time::sleep(RECHECK).await;
            }
        });
        store
    }

    pub fn known(&self) -> Guard<Arc<Known>> {
        self.known.load()
    }

    pub fn is_current(&self, catalog: &Arc<Catalog>) -> bool {
        Arc::ptr_eq(&self.known.load().catalog, catalog)
    }

    pub fn is_trusted(&self) -> bool {
        self.trust.holds_at(self.trust.now())
    }

    /// The catalog is about to change.
    pub fn end_trust(&self) {
        self.trust.end();
    }

    /// Has the copy checked soon.
    pub fn mark_in_use(&self) {
        // Every statement comes here, and only a read leaves the flag in every core's cache.
        if !self.marked.load(Relaxed) && !self.marked.swap(true, Relaxed) {
            self.in_use.notify_one();
        }
    }

    /// Brings the copy up to every change committed before this call.
    pub async fn refresh(&self) -> Result<Arc<Catalog>> {
        let asked = Instant::now();
        let mut checked = self.checked.lock().await;
        if checked.is_none_or(|began| began <= asked) {
            let (began, check, mut txn) =
                (Instant::now(), self.trust.begin_check(), self.gateway.session(ADMIN));
            let Watched { row, may_trust } = self.gateway.watch(TABLE, header("version", 0).0).await?;
            let version =
                if row.is_some() { version_in(row.as_ref())? } else { read_version(&mut txn).await? };
            if version != self.known().catalog.version {
                let rows = read_definitions(&mut txn).await?;
                let catalog = Arc::new(self.gateway.host.blocking(move || decode(&rows)).await?);
                self.known.store(Arc::new(Known { catalog, plans: Plans::default() }));
            }
            *checked = Some(began);
            if may_trust {
                self.trust.renew(check);
            }
        }
        Ok(self.known().catalog.clone())
    }

    /// While the catalog cannot be read, the copy stays as it was last known. Fails if there is none yet.
    pub async fn try_refresh(&self) -> Result<()> {
        let is_fresh = matches!(tokio::time::timeout(2 * RECHECK, self.refresh()).await, Ok(Ok(_)));
        if is_fresh { Ok(()) } else { self.check_ever_read() }
    }

    pub fn check_ever_read(&self) -> Result<()> {
        if self.known().catalog.version > 0 {
            return Ok(());
        }
        Err(error!(CANNOT_CONNECT_NOW, "this node has not been able to read the catalog since it started"))
    }

    /// A node that has had no client has no copy to keep up.
    pub async fn refresh_if_loaded(&self) -> Result<()> {
        let loaded = self.checked.lock().await.is_some();
        if loaded { self.refresh().await.map(drop) } else { Ok(()) }
    }

    /// Gives a new cluster's catalog its layout.
    pub async fn initialize(&self) -> Result<()> {
        if self.known().catalog.version > 0 || self.refresh().await?.version > 0 {
            return Ok(());
        }
        let mut txn = self.gateway.session(ADMIN);
        let locking = Locking::new(Mode::Exclusive, lg_txn::Wait::For(RECHECK));
        match txn.lock(TABLE, vec![Span::Range(KeyRange::default())], locking).await {
            Ok(locked) if locked.rows.is_empty() => {
                txn.set_layout(TABLE.id, layout());
                for (key, row) in [header("format", FORMAT), header("version", 1)] {
                    txn.write(TABLE.id, key, Some(row))?;
                }
                txn.commit().await?;
            }
            // Another node came first, and its client may hold part of the catalog for long.
            Err(error) if error.state != lg_types::SqlState::LOCK_NOT_AVAILABLE => return Err(error),
            _ => drop(txn),
        }
        Box::pin(self.initialize()).await
    }

    /// Takes the lease under which definitions change, one transaction at a time. Its key has no row.
    pub async fn lock_definitions(&self, txn: &mut lg_txn::Session, wait: lg_txn::Wait) -> Result<()> {
        self.initialize().await?;
        let locking = Locking { wait, ..Locking::without_rows(Mode::Exclusive) };
        txn.lock(TABLE, vec![Span::Key(header("definitions", 0).0)], locking).await.map(drop)
    }

    /// Takes the lease that every commit of the catalog needs, and returns the catalog as it then is.
    pub async fn lock_version(&self, txn: &mut lg_txn::Session, wait: lg_txn::Wait) -> Result<Arc<Catalog>> {
        self.initialize().await?;
        let locked = txn
            .lock(TABLE, vec![Span::Key(header("version", 0).0)], Locking::new(Mode::Exclusive, wait))
            .await?;
        let catalog = self.known().catalog.clone();
        if catalog.version == version_in(locked.rows.first().map(|(_, row)| row))? {
            Ok(catalog)
        } else {
            self.refresh().await
        }
    }
}

/// Call with the lease of [`Store::lock_version`]. Until the transaction ends, no check makes a node trust its copy.
pub async fn bar_trust(txn: &mut lg_txn::Session) -> Result<Watchers> {
    txn.bar_watchers(TABLE, header("version", 0).0).await
}

/// A catalog that is over the limit already may stay so, but not grow.
pub fn check_size(old: &Catalog, new: &Catalog) -> Result<()> {
    let bytes = definition_bytes(new)?;
    if bytes > MAX_DEFINITION_BYTES && bytes > definition_bytes(old)? {
        return Err(error!(
            LIMIT_EXCEEDED,
            "the definitions of tables and views would take {bytes} bytes, over the limit of {MAX_DEFINITION_BYTES}"
        ));
    }
    Ok(())
}

/// A column takes far more in memory than it does stored.
fn definition_bytes(catalog: &Catalog) -> Result<usize> {
    let stored = postcard::serialize_with_flavor(&(&catalog.tables, &catalog.views), Size::default());
    let of_tables = catalog.tables.values().map(|table| size_of_val(&table.columns[..]));
    let of_views = catalog.views.values().map(|view| size_of_val(&view.columns[..]));
    Ok(stored.map_err(lg_types::Error::internal)? + of_tables.chain(of_views).sum::<usize>())
}

/// Writes what differs between two catalogs, and returns the keys of those definitions.
pub async fn save(txn: &mut lg_txn::Session, old: &Catalog, new: &Catalog) -> Result<Vec<Key>> {
    let headers = [header("format", FORMAT), header("version", new.version as i64)];
    let format = vec![Span::Key(headers[0].0.clone())];
    let format = txn.lock(TABLE, format, Locking::new(Mode::Exclusive, lg_txn::Wait::Forever)).await?.rows;
    let mut writes: Vec<_> = headers.into_iter().map(|(key, row)| (key, Some(row))).collect();
    if number_in(format.first().map(|(_, row)| row))? < Some(FORMAT) {
        // These were upgraded as they were read. Later writes replace them.
        differences(Section::Tables, &BTreeMap::new(), &old.tables, table_cells, &mut writes)?;
        differences(Section::Views, &BTreeMap::new(), &old.views, view_cells, &mut writes)?;
    }
    let unchanged = writes.len();
    differences(Section::Tables, &old.tables, &new.tables, table_cells, &mut writes)?;
    differences(Section::Views, &old.views, &new.views, view_cells, &mut writes)?;
    differences(Section::Sequences, &old.sequences, &new.sequences, cells, &mut writes)?;
    differences(Section::Roles, &old.roles, &new.roles, cells, &mut writes)?;
    let changed = writes[unchanged..].iter().map(|(key, _)| key.clone()).collect();
    let unused =
        old.sequences.values().filter(|old| new.sequences.values().all(|new| new.counter != old.counter));
    let rows = |counter| [numbered_row(Section::Counters, counter, 0), setting_row(counter, 0, false)];
    writes.extend(unused.flat_map(|sequence| rows(sequence.counter)).map(|(key, _)| (key, None)));
    let spans = writes.iter().map(|(key, _)| Span::Key(key.clone())).collect();
    // `accept-loss` would take a key that is deleted in a forfeited tablet for one that it must bring back.
    txn.lock(INTACT, spans, Locking::without_rows(Mode::Exclusive)).await?;
    writes.into_iter().try_for_each(|(key, row)| txn.write(TABLE.id, key, row))?;
    Ok(changed)
}

/// The kind and name of the definition that has this key.
pub fn definition_at(key: &Key) -> Option<(&'static str, String)> {
    let [Value::Int(section), Value::Text(name)] = &key::decode(key).ok()?[..] else { return None };
    let kinds = [
        (Section::Tables, "table"),
        (Section::Views, "view"),
        (Section::Sequences, "sequence"),
        (Section::Roles, "role"),
    ];
    kinds.into_iter().find(|(own, _)| *own as i64 == *section).map(|(_, kind)| (kind, name.clone()))
}

/// A row's `definition` and `number`.
type Cells = postcard::Result<(Vec<u8>, Value)>;

fn cells<T: Serialize>(definition: &T) -> Cells {
    Ok((postcard::to_stdvec(definition)?, Value::Null))
}

fn table_cells(table: &Table) -> Cells {
    cells(&(table, &table.labels))
}

fn view_cells(view: &View) -> Cells {
    Ok((postcard::to_stdvec(view)?, Value::Int(view.version.into())))
}

fn differences<T>(
    section: Section,
    old: &BTreeMap<String, Arc<T>>,
    new: &BTreeMap<String, Arc<T>>,
    cells: fn(&T) -> Cells,
    writes: &mut Vec<(Key, Option<Row>)>,
) -> Result<()> {
    let gone = old.keys().filter(|name| !new.contains_key(*name));
    writes.extend(gone.map(|name| (row(section, name, Value::Null, Value::Null).0, None)));
    for (name, definition) in
        new.iter().filter(|(name, new)| !old.get(*name).is_some_and(|old| Arc::ptr_eq(old, new)))
    {
        let (bytes, number) = cells(definition).map_err(lg_types::Error::internal)?;
        let (key, row) = row(section, name, Value::Bytes(bytes), number);
        writes.push((key, Some(row)));
    }
    Ok(())
}

/// The administrator is not stored: its password is one of the cluster's secrets.
fn empty() -> Catalog {
    let admin =
        Role { oid: 10, name: ADMIN.into(), superuser: true, login: true, create: true, ..Role::default() };
    Catalog { roles: [(ADMIN.into(), Arc::new(admin))].into(), ..Catalog::default() }
}

pub fn decode(rows: &[(Key, Row)]) -> Result<Catalog> {
    fn take<'a, T: DeserializeOwned>(name: &str, bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
        postcard::take_from_bytes(bytes)
            .map_err(|_| error!(DATA_CORRUPTED, "the definition of \"{name}\" is damaged"))
    }
    fn parse<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T> {
        Ok(take(name, bytes)?.0)
    }
    fn add<T: DeserializeOwned>(all: &mut BTreeMap<String, Arc<T>>, name: &str, bytes: &[u8]) -> Result<()> {
        all.insert(name.into(), Arc::new(parse(name, bytes)?));
        Ok(())
    }
    // The header comes first.
    let (mut catalog, mut format_1, mut is_format_2) = (empty(), None, false);
    for (_, row) in rows {
        let values = row.decode()?;
        match (values.first().and_then(Value::as_int), &values[1.min(values.len())..]) {
            (Some(0), [Value::Text(name), _, Value::Int(version)]) if name == "version" => {
                catalog.version = *version as u64
            }
            (Some(0), [_, _, Value::Int(FORMAT)]) => {}
            (Some(0), [_, _, Value::Int(2)]) => is_format_2 = true,
            (Some(0), [_, _, Value::Int(1)]) => format_1 = Some(Format1::default()),
            (Some(0), [_, _, Value::Int(other)]) => {
                return Err(error!(
                    FEATURE_NOT_SUPPORTED,
                    "the catalog has format {other}, and this release reads formats 1 to {FORMAT}"
                ));
            }
            (Some(1), [Value::Text(name), Value::Bytes(bytes), _]) if let Some(old) = &mut format_1 => {
                add(&mut old.tables, name, bytes)?
            }
            (Some(2), [Value::Text(name), Value::Bytes(bytes), _]) if let Some(old) = &mut format_1 => {
                add(&mut old.views, name, bytes)?
            }
            (Some(1), [Value::Text(name), Value::Bytes(bytes), _]) => {
                let (table, rest) = take(name, bytes)?;
                let labels = if rest.is_empty() { Default::default() } else { parse(name, rest)? };
                catalog.tables.insert(name.to_string(), Arc::new(Table { labels, ..table }));
            }
            (Some(2), [Value::Text(name), Value::Bytes(bytes), version]) => {
                let view = View { version: version.as_int().unwrap_or(0) as u32, ..parse(name, bytes)? };
                catalog.views.insert(name.to_string(), Arc::new(view));
            }
            (Some(3), [Value::Text(name), Value::Bytes(bytes), _]) => {
                add(&mut catalog.sequences, name, bytes)?
            }
            (Some(4), [Value::Text(name), Value::Bytes(bytes), _]) => add(&mut catalog.roles, name, bytes)?,
            _ => return Err(error!(DATA_CORRUPTED, "the catalog has a row that is no definition")),
        }
    }
    format_1.map_or(Ok(()), |old| lg_memory::uncharged(|| old.upgrade(&mut catalog)))?;
    if is_format_2 {
        lg_memory::uncharged(|| upgrade_format_2(&mut catalog));
    }
    Ok(catalog)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_view_of_format_2_keeps_the_older_rules() {
        let query = "SELECT coalesce(pg_typeof(1), 'none') AS a";
        let view = lg_catalog::View {
            version: 0,
            oid: 1,
            name: "v".into(),
            query: lg_catalog::Definition::text(query),
            columns: vec![("a".into(), Type::Text)],
            access: Default::default(),
        };
        let bytes = Value::Bytes(postcard::to_stdvec(&view).unwrap());
        let read = |format| {
            let rows = [header("format", format), row(Section::Views, "v", bytes.clone(), Value::Null)];
            let catalog = decode(&rows).unwrap();
            catalog.views["v"].query.sql(&catalog)
        };
        assert_eq!(read(2), format!("SELECT * FROM ({query}) leasegrid_as_before"));
        assert_eq!(read(FORMAT), query);
    }

    #[test]
    fn definitions_are_read_back_and_an_unknown_format_is_refused() {
        let role = Arc::new(Role { name: "analyst".into(), login: true, ..Role::default() });
        let mut writes = Vec::new();
        differences(
            Section::Roles,
            &BTreeMap::new(),
            &[("analyst".into(), role.clone())].into(),
            cells,
            &mut writes,
        )
        .unwrap();
        let mut rows = vec![header("format", FORMAT), header("version", 7)];
        rows.extend(writes.into_iter().map(|(key, row)| (key, row.unwrap())));
        let catalog = decode(&rows).unwrap();
        assert_eq!((catalog.version, &catalog.roles["analyst"]), (7, &role));
        rows[0] = header("format", FORMAT + 1);
        assert!(decode(&rows).unwrap_err().message.contains(&format!("format {}", FORMAT + 1)));
    }
}
