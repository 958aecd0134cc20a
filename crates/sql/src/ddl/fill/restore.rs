//! A restore from an archive: one change to the catalog, which names storage that was filled ahead.

use std::collections::BTreeMap;

use lg_archive::{CopyIn, Graft, Restore};
use lg_catalog::{Catalog, Database, Entry, Sequence, Table};
use lg_rows::{LoadKind, Position};
use lg_txn::Locking;
use lg_types::{Key, KeyRange, Mode, Result, Span, SqlState, TableId, error};
use lg_value::{Constraint, Expr, Row};

use super::{Fill, Guard};
use crate::call::count;
use crate::ddl::Editor;
use crate::driver::Executor;
use crate::store::{self, Restoring, Section};
use crate::system::Vocabulary;

impl Executor<'_> {
    pub async fn restore(&mut self, restore: &Restore, copy: CopyIn<'_>) -> Result<()> {
        let (rows, role) = (BTreeMap::from_iter(copy.catalog().await?), self.session.role.clone());
        let mut saved = self.session.node.store.decode(rows.clone()).await?.lasting();
        let mut editor = self.begin_edit().await?;
        editor.read_catalog().await?;
        if let Some(table) = restore.only.as_ref().and_then(|only| only.find(&saved)) {
            saved = with_present_letters(&saved, &table, &editor.catalog).unwrap_or(saved);
        }
        let Graft { added, namesakes, .. } = Graft::plan(&saved, &editor.catalog, restore, &role)?;
        editor.check_go_on(&namesakes, &rows).await?;
        check_calls_beside(&editor.catalog, &added)?;
        if restore.is_trial {
            return Ok(());
        }
        let storage = editor.fill_from(&copy, restore, &added).await?;
        editor.finish_fills().await?;

        // The catalog may have changed meanwhile.
        let Graft { added, removed, namesakes, version } =
            Graft::plan(&saved, &editor.catalog, restore, &role)?;
        check_calls_beside(&editor.catalog, &added)?;
        for (sequence, step) in editor.check_go_on(&namesakes, &rows).await? {
            if restore.is_own_past && editor.is_unset_since(sequence, restore).await.unwrap_or(false) {
                continue;
            }
            let restarted =
                || error!(SERIALIZATION_FAILURE, "sequence \"{}\" is being changed", sequence.name);
            count(editor.session, sequence, step).await?.ok_or_else(restarted)?;
        }
        editor.catalog.version = version;
        removed.into_iter().for_each(|oid| editor.catalog.remove(oid));
        let publications = Vec::from_iter(added.iter().filter_map(Entry::publication).cloned());
        let mut tables = Vec::new();
        for entry in added {
            if let Some(mut table) = entry.table().map(|table| Table::clone(table)) {
                let indexes = table.indexes.iter_mut().map(|index| &mut index.id);
                indexes.chain([&mut table.id]).for_each(|id| *id = storage[id]);
                editor.put_table(&table);
                tables.push(table.name);
            } else if let Some(sequence) = entry.sequence() {
                editor.restore_counter(sequence, &rows).await?;
            } else {
                editor.catalog.put(entry);
            }
        }
        for publication in publications {
            editor.publish_other_tables(&publication).await?;
        }
        Box::pin(editor.publish_restored(tables)).await?;
        editor.publish();
        Ok(())
    }
}

impl Editor<'_> {
    /// Fills storage for the tables among `added`, and goes on with what an earlier try has left. Returns it by the archive's.
    async fn fill_from(
        &mut self,
        copy: &CopyIn<'_>,
        restore: &Restore,
        added: &[Entry],
    ) -> Result<BTreeMap<TableId, TableId>> {
        let (node, mut restoring) = (self.session.node.clone(), None);
        // A draft would destroy the storage if it failed.
        if node.host.active_version() >= Restoring::SINCE && self.session.transaction.draft.is_none() {
            let moment = [restore.contents.at, restore.until];
            restoring = Some(Restoring::begin(&node.gateway, restore.name()?, moment).await?);
        }
        let (mut fills, mut copies) = (Vec::new(), Vec::new());
        for table in added.iter().filter_map(Entry::table) {
            for of in table.indexes.iter().map(Some).chain([None]) {
                let kind = self.executor().load_kind(table, of);
                let found =
                    restoring.as_ref().and_then(|own| own.found.get(&kind.table)).map(|own| own.storage);
                let fill = match found.filter(|id| node.control.map().tables.contains_key(id)) {
                    Some(table) => Fill::of(node.clone(), None, LoadKind { table, ..kind.clone() }),
                    None => {
                        let mut fill = self.start_fill(table, of).await?;
                        // Without its guard, a fill leaves its storage for the next try.
                        if let Some(restoring) = &restoring
                            && let Some(guard) = fill.guard.take()
                        {
                            restoring.add(guard.side, kind.table, fill.id).await?;
                        }
                        fill
                    }
                };
                let from = kind.table;
                copies.push((LoadKind { table: fills.push_mut(fill).id, ..kind }, from));
            }
        }
        if let Err(error) = copy.fill(&copies, restoring.as_ref()).await {
            if let Some(restoring) = restoring.filter(|_| error.state == SqlState::DISK_FULL) {
                let _discarded_later = restoring.give_up().await;
            }
            return Err(error);
        }
        if let Some(restoring) = restoring {
            let mut guards = Vec::new();
            for _ in &fills {
                guards.push(Guard::take(&node, self.session.activity.pid).await?);
            }
            restoring.end(&Vec::from_iter(fills.iter().map(|fill| fill.id))).await?;
            fills.iter_mut().for_each(|fill| fill.guard = guards.pop());
        }
        self.session.transaction.fills = fills;
        Ok(copies.into_iter().map(|(kind, from)| (from, kind.table)).collect())
    }

    /// A sequence that stands in for the backup's must not give that one's values again. Returns those that may or may
    /// not have been set back, each with the step that makes sure.
    async fn check_go_on<'a>(
        &mut self,
        namesakes: &'a [[Sequence; 2]],
        rows: &BTreeMap<Key, Row>,
    ) -> Result<Vec<(&'a Sequence, i64)>> {
        let mut steps = Vec::new();
        for [saved, present] in namesakes {
            let key = store::numbered_row(Section::Counters, saved.counter, 0).0;
            let then = store::number_in(rows.get(&key))?.unwrap_or(saved.first);
            let now = count(self.session, present, 0).await?.unwrap_or(present.first);
            let is_behind = if saved.increment > 0 { now < then } else { now > then };
            let setting = store::setting_row(saved.counter, 0, false).0;
            let (set_then, set_now) =
                (rows.get(&setting), self.session.node.gateway.session("").get(store::TABLE, setting).await?);
            let from = store::number_in(set_then)?.unwrap_or(saved.first);
            // A counter's row runs ahead of it by up to what it has counted, so the same one can seem to be behind.
            let was_set = set_then != set_now.as_ref() || now.abs_diff(from) < then.abs_diff(from) / 2;
            let step = then.checked_sub(now).filter(|_| (present.min..=present.max).contains(&then));
            if (saved.counter != present.counter || was_set)
                && (is_behind || saved.increment.signum() != present.increment.signum())
            {
                return Err(error!(
                    DUPLICATE_OBJECT,
                    "the cluster has another sequence \"{}\", which would repeat the table's values: rename it, or make it go on from {then}",
                    present.name
                ));
            }
            steps.extend(step.filter(|_| is_behind).map(|step| (present, step)));
        }
        Ok(steps)
    }

    /// Whether the cluster's own changes show that nobody has set it since the restore's moment.
    async fn is_unset_since(&mut self, sequence: &Sequence, restore: &Restore) -> Result<bool> {
        let (node, key) = (&self.session.node, store::setting_row(sequence.counter, 0, false).0);
        let (range, now) =
            (KeyRange { end: Some(key.next()), start: key }, node.gateway.time_of(&[store::TABLE.id]).await?);
        let mut settings = node.gateway.changes(
            &node.engine.storage,
            store::TABLE.id,
            range,
            Position::after(restore.until),
        );
        Ok(settings.peek(now).await?.is_none())
    }

    /// It gets a new one, since the sequence that it is a copy of may still count with the old.
    async fn restore_counter(&mut self, saved: &Sequence, rows: &BTreeMap<Key, Row>) -> Result<()> {
        let (counter, txn) = (self.session.node.host.random(), &mut self.session.txn);
        let both = |counter| {
            [store::numbered_row(Section::Counters, counter, 0), store::setting_row(counter, 0, false)]
        };
        for ((old, _), (key, blank)) in both(saved.counter).into_iter().zip(both(counter)) {
            let Some(mut values) = rows.get(&old).map(Row::decode).transpose()? else { continue };
            values.splice(..store::DEFINITION, blank.decode()?.into_iter().take(store::DEFINITION));
            txn.lock(store::INTACT, vec![Span::Key(key.clone())], Locking::without_rows(Mode::Exclusive))
                .await?;
            txn.write(store::TABLE.id, key, Some(Row::encode(&values)))?;
        }
        self.catalog.put(Sequence { counter, ..saved.clone() });
        Ok(())
    }
}

/// The cluster's overloads and the backup's must not take each other's calls.
fn check_calls_beside(present: &Catalog, added: &[Entry]) -> Result<()> {
    let mut merged = present.clone();
    added.iter().for_each(|entry| merged.put(entry.clone()));
    crate::resolve::check_calls(present, &merged, |_| true)
}

/// `saved` with the letters that the table's database has now, if that cannot go back to the saved ones, and the table
/// means the same under both.
fn with_present_letters(saved: &Catalog, table: &Table, present: &Catalog) -> Option<Catalog> {
    let own = saved.entry(saved.schema_numbered(table.name.schema)?.database)?.database()?;
    let other = present.database(&own.name).ok()?;
    present.with_letters(other, own.letters).err()?;
    let mut changed = saved.clone();
    changed.put(Database { letters: other.letters, ..Database::clone(own) });
    (meaning(saved, table).ok()? == meaning(&changed, table).ok()?).then_some(changed)
}

/// All that the table computes or tests.
fn meaning(catalog: &Catalog, table: &Table) -> Result<(Vec<Expr>, Vec<Constraint>)> {
    let names = Vocabulary::beside(catalog);
    let mut exprs: Vec<_> = table.visible().map(|(at, _)| names.default(table, at)).collect::<Result<_>>()?;
    exprs.extend(names.generated(table)?.into_iter().map(|(_, value)| value));
    for index in names.indexes(table)? {
        exprs.extend(index.keys.iter().map(|key| &key.expr).chain(&index.predicate).cloned());
    }
    Ok((exprs, names.constraints(table)?))
}
