//! Who blocks whom: `pg_locks`, `pg_blocking_pids` and `leasegrid.waits`.

use std::collections::{BTreeMap, BTreeSet};

use lg_catalog::{Catalog, Oid, Table};
use lg_tablet::protocol::{LeaseHolder, LeaseInfo, Line, Outline, Waiter};
use lg_types::{HashMap, HashSet, Mode, Span, TableId, Timestamp, TxnId};
use lg_value::{Value, key, quote_identifier, quote_literal};

use super::cluster::{bounds, kind};
use super::holders::Holders;
use super::{Viewer, int, millis, text};
use crate::activity::AwaitedTable;
use crate::call::AdvisoryKey;
use crate::run::Values;
use crate::server::Node;
use crate::session::micros_since_1970;

pub const LOCKS: &str = "locktype text, database oid, relation oid, page int4, tuple int2, virtualxid text, transactionid int8, \
    classid oid, objid oid, objsubid int2, virtualtransaction text, pid int4, mode text, granted bool, fastpath bool, \
    waitstart timestamptz";

pub const WAITS: &str = "table_name text, key text, end_key text, mode text, role text, pid int4, gateway int4, waited_ms float8, \
    holder_key text, holder_end_key text, holder_mode text, holder_role text, holder_pid int4, holder_gateway int4, \
    holder_kind text, remedy text";

/// As in PostgreSQL, this stands for a holder that has no session.
const NO_PID: u32 = 0;

/// The catalog's leases show as locks on `pg_class`.
const PG_CLASS: Oid = 1259;

/// The whole cluster's, at about one time.
pub struct Locks {
    outlines: Vec<(TableId, Outline)>,
    holders: Holders,
    /// By the waiter's pid.
    blockers: HashMap<u32, BTreeSet<u32>>,
    /// In microseconds since 1970.
    seen: i64,
}

/// What a row of `pg_locks` is about.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Relation { database: Oid, relation: Oid },
    Transaction(Timestamp),
    Advisory(AdvisoryKey),
}

fn waits(outlines: &[(TableId, Outline)]) -> impl Iterator<Item = (TableId, &Outline, &Line, &Waiter)> {
    outlines.iter().flat_map(|(table, outline)| {
        let lines = outline.lines.iter();
        lines.flat_map(move |line| line.waiters.iter().map(move |waiter| (*table, outline, line, waiter)))
    })
}

/// One that wants a stronger mode is among the holders itself.
fn holders_before<'a>(line: &'a Line, waiter: &Waiter) -> impl Iterator<Item = &'a LeaseInfo> {
    line.holders.iter().filter(|lease| lease.holder != LeaseHolder::Txn(waiter.txn))
}

/// Whether a lease is like that of `LOCK TABLE`. A write of all rows is only exclusive.
fn locks_table(outline: &Outline, span: &Span, mode: Mode) -> bool {
    matches!(mode, Mode::Shared | Mode::Total | Mode::DefinitionChange)
        && span.to_range().covers(&outline.range)
}

/// What a tablet would add to its outline, if the session that awaits its `table` stood in line.
fn as_if_in_line(
    table: &AwaitedTable,
    tablet: Outline,
    holders: &Holders,
    now: Timestamp,
) -> Option<Outline> {
    let (txn, Outline { range, mut held, .. }) = (TxnId(table.since), tablet);
    let pid = holders.pid(&LeaseHolder::Txn(txn))?;
    held.retain(|lease| holders.pid(&lease.holder) != Some(pid));
    let waiters = vec![Waiter { txn, waited: now.since(table.since), follows: held.first()?.clone() }];
    let line = Line { span: Span::Range(range.clone()), mode: Mode::Exclusive, holders: held, waiters };
    Some(Outline { range, held: Vec::new(), bars_readers: None, lines: vec![line] })
}

impl Locks {
    pub async fn of(
        node: &Node,
        mut outlines: Vec<(TableId, Outline)>,
        mut awaited: Vec<(AwaitedTable, Vec<Outline>)>,
    ) -> Locks {
        let (mut ids, seen) = (HashSet::default(), micros_since_1970());
        for (_, Outline { held, lines, .. }) in &outlines {
            ids.extend(
                lines.iter().flat_map(|line| &line.holders).chain(held).map(|lease| lease.holder.id()),
            );
        }
        ids.extend(waits(&outlines).flat_map(|(.., waiter)| [waiter.txn.0, waiter.follows.holder.id()]));
        for (table, tablets) in &mut awaited {
            tablets.iter_mut().for_each(|tablet| tablet.held.truncate(Line::MAX_HOLDERS));
            let held = tablets.iter().flat_map(|tablet| &tablet.held);
            ids.extend(held.map(|lease| lease.holder.id()).chain([table.since]));
        }
        let (holders, mut blockers) = (Holders::find(node, ids).await, HashMap::<_, BTreeSet<_>>::default());
        let (pid_of, now) = (|txn| holders.pid(&LeaseHolder::Txn(txn)), node.host.clock.now());
        let in_line = HashSet::from_iter(waits(&outlines).map(|(.., waiter)| pid_of(waiter.txn)));
        awaited.retain(|(table, _)| !in_line.contains(&pid_of(TxnId(table.since))));
        for (table, tablets) in awaited {
            let added = tablets.into_iter().filter_map(|tablet| as_if_in_line(&table, tablet, &holders, now));
            outlines.extend(added.map(|outline| (table.id, outline)));
        }
        for (.., line, waiter) in waits(&outlines) {
            let Some(pid) = pid_of(waiter.txn) else { continue };
            let ahead = holders_before(line, waiter).chain([&waiter.follows]);
            let pids = ahead.map(|lease| holders.pid(&lease.holder).unwrap_or(NO_PID));
            blockers.entry(pid).or_default().extend(pids.filter(|&other| other != pid));
        }
        Locks { outlines, holders, blockers, seen }
    }

    pub fn blocking_pids(&self, pid: i64) -> Value {
        let found = u32::try_from(pid).ok().and_then(|pid| self.blockers.get(&pid));
        Value::Array(found.into_iter().flatten().map(|&pid| int(pid)).collect())
    }

    /// As in PostgreSQL, rows are not listed. A holder has a lock on its own id, and whoever wants its row waits for that.
    pub fn rows(&self, catalog: &Catalog) -> Vec<Values> {
        let bars = BTreeSet::from_iter(
            self.outlines.iter().filter_map(|(table, own)| Some((*table, own.bars_readers?.0))),
        );
        let lock_for = |table, outline, holder: &LeaseHolder, span: &Span, mode: Mode| {
            let is_exclusive = !matches!(mode, Mode::Shared | Mode::KeyShare);
            let whole = if is_exclusive { "ExclusiveLock" } else { "ShareLock" };
            if let Some(key) = AdvisoryKey::read(span.start()).filter(|_| table == TableId::CATALOG) {
                return (Target::Advisory(key), whole);
            }
            let mode = match locks_table(outline, span, mode) {
                true if is_exclusive && bars.contains(&(table, holder.id())) => "AccessExclusiveLock",
                true => whole,
                false if is_exclusive => "RowExclusiveLock",
                false => "RowShareLock",
            };
            (Target::relation(catalog, table), mode)
        };
        // With the start of its wait, unless it is granted.
        let mut all = BTreeMap::new();
        let mut add = |holder: &LeaseHolder, lock: (Target, &'static str), since: Option<i64>| {
            all.insert((self.holders.pid(holder), holder.id(), lock, since.is_none()), since);
        };
        let own_id = |holder: &LeaseHolder| (Target::Transaction(holder.id()), "ExclusiveLock");
        for (table, outline) in &self.outlines {
            for LeaseInfo { holder, span, mode, .. } in &outline.held {
                add(holder, lock_for(*table, outline, holder, span, *mode), None);
                if let LeaseHolder::Txn(_) = holder {
                    add(holder, own_id(holder), None);
                }
            }
        }
        for (table, outline, line, Waiter { txn, waited, follows }) in waits(&self.outlines) {
            let (waiter, since) = (LeaseHolder::Txn(*txn), Some(self.seen - waited.as_micros() as i64));
            let wanted = lock_for(table, outline, &waiter, &line.span, line.mode);
            for LeaseInfo { holder, span, mode, .. } in
                line.holders.iter().filter(|lease| lease.token.is_some())
            {
                add(holder, lock_for(table, outline, holder, span, *mode), None);
            }
            if matches!(wanted.0, Target::Advisory(_))
                || locks_table(outline, &line.span, line.mode)
                || locks_table(outline, &follows.span, follows.mode)
            {
                add(&waiter, wanted, since);
            } else {
                add(&waiter, wanted, None);
                add(&waiter, (Target::Transaction(follows.holder.id()), "ShareLock"), since);
                add(&follows.holder, own_id(&follows.holder), None);
            }
        }
        let rows = all.into_iter().map(|((pid, id, (target, mode), granted), since)| {
            let (name, since) = (
                text(format_args!("{}/{}", id.issuer().0, id.0)),
                since.map_or(Value::Null, Value::Timestamp),
            );
            target
                .columns()
                .into_iter()
                .chain([name, pid.into(), text(mode), granted.into(), false.into(), since])
                .collect()
        });
        rows.collect()
    }

    /// A statement that would end a lease.
    fn remedy(
        &self,
        catalog: &Catalog,
        storage: TableId,
        lease: &LeaseInfo,
        wanted: &Span,
    ) -> Option<String> {
        match (&lease.holder, catalog.table_in(storage)) {
            (LeaseHolder::Explicit { .. }, Some(table)) => {
                // Both have this key. A mere prefix could name other leases too.
                let key = key_sql(table, lease.span.start().max(wanted.start()))?;
                // With its database, since it may be run in another that has a table of the same name.
                let is_near = catalog.qualifier(table.name.schema).len() == 1;
                let database = is_near.then(|| quote_identifier(catalog.database_name()) + ".");
                let name = database.unwrap_or_default() + &catalog.qualified_sql(&table.name);
                Some(format!("SELECT lease_revoke({}, {key})", quote_literal(&name)))
            }
            (holder, _) => Some(format!("SELECT pg_terminate_backend({})", self.holders.pid(holder)?)),
        }
    }
}

fn key_sql(table: &Table, key: &[u8]) -> Option<String> {
    let values = key::decode(key).ok().filter(|values| values.len() == table.key.len())?;
    let literal = |(value, &at): (&Value, &usize)| {
        quote_literal(&value.to_text(&table.columns[at].ty, &Default::default()))
    };
    let list = Vec::from_iter(values.iter().zip(&table.key).map(literal)).join(", ");
    Some(if values.len() == 1 { list } else { format!("ROW({list})") })
}

impl Target {
    fn relation(catalog: &Catalog, storage: TableId) -> Target {
        let Some(table) = catalog.table_in(storage) else {
            return Target::Relation { database: 0, relation: PG_CLASS };
        };
        let index = table.indexes.iter().find(|index| index.id == storage);
        let database = catalog.schema_numbered(table.name.schema).map_or(0, |schema| schema.database);
        Target::Relation { database, relation: index.map_or(table.oid, |index| index.oid) }
    }

    /// From `locktype` to `objsubid`.
    fn columns(self) -> [Value; 10] {
        const NULL: Value = Value::Null;
        let (kind, database, relation, transaction, [class, object, part]) = match self {
            Target::Relation { database, relation } => {
                ("relation", int(database), int(relation), NULL, [NULL; 3])
            }
            Target::Transaction(id) => ("transactionid", NULL, NULL, int(id.0), [NULL; 3]),
            Target::Advisory(key) => ("advisory", int(key.database), NULL, NULL, key.as_object().map(int)),
        };
        [text(kind), database, relation, NULL, NULL, NULL, transaction, class, object, part]
    }
}

impl Viewer {
    /// Each waiter with each holder in its way, in the tables that this role may read.
    pub(super) fn waits(&self, locks: &Locks) -> Vec<Values> {
        let (storage, holders, mut rows) = (self.storage(), &locks.holders, Vec::new());
        for (table, _, line, waiter) in waits(&locks.outlines) {
            let Some((name, true, types)) = storage.get(&table) else { continue };
            let party = |holder: &LeaseHolder, span, mode: Mode| {
                let who = [
                    text(mode.name()),
                    holders.role(holder),
                    holders.pid(holder).into(),
                    int(holder.id().issuer().0),
                ];
                bounds(span, types).into_iter().chain(who)
            };
            let mut ahead = Vec::from_iter(holders_before(line, waiter));
            ahead.extend(ahead.is_empty().then_some(&waiter.follows));
            for lease in ahead {
                let mut row = vec![text(name)];
                row.extend(party(&LeaseHolder::Txn(waiter.txn), &line.span, line.mode));
                row.push(millis(waiter.waited));
                row.extend(party(&lease.holder, &lease.span, lease.mode));
                row.push(text(if lease.token.is_some() { kind(&lease.holder) } else { "waiter" }));
                row.push(locks.remedy(&self.catalog, table, lease, &line.span).into());
                rows.push(row);
            }
        }
        rows
    }
}
