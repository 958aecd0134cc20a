//! Lost ranges in the words that a user knows: tables, indexes and keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use lg_types::cluster::{ClusterMap, Loss, LossKind};
use lg_types::{Key, KeyRange, TableId};
use lg_value::key::{decode, display_as};
use lg_value::{Row, Type, Value};
use serde_json::{Map, Value as Json, json};

use crate::http::Site;

const PATIENCE: Duration = Duration::from_secs(5);
const ENTRIES: &str = "entries, which are rebuilt from its table";

#[derive(Default)]
pub struct Names(BTreeMap<TableId, lg_sql::Storage>);

impl Names {
    pub async fn read(site: &Site) -> Result<Names> {
        let read = async { anyhow::Ok(tokio::time::timeout(PATIENCE, site.inventory.named()).await??) };
        read.await.map(Names::from_storage).context("the names of the tables cannot be read")
    }

    pub fn from_storage(all: Vec<lg_sql::Storage>) -> Names {
        Names(all.into_iter().map(|own| (own.id, own)).collect())
    }

    pub fn of(&self, table: TableId) -> Option<&str> {
        self.0.get(&table).map(|own| own.name.as_str())
    }

    /// An index's entries are rebuilt from its table, and the catalog has its spare copy.
    pub fn has_users_rows(&self, table: TableId) -> bool {
        matches!(self.title(table).0, "table" | "storage")
    }

    /// One line of JSON. Its values are text, as `COPY` would write them.
    pub fn describe_write(&self, table: TableId, key: &Key, row: Option<&Row>) -> lg_types::Result<Json> {
        let columns = self.0.get(&table).map_or(&[][..], |own| &own.definition.columns);
        let field = |(position, value): (usize, Value)| match (columns.get(position), value) {
            (Some(column), _) if column.hidden => None,
            (Some(column), Value::Null) => Some((column.name.clone(), Json::Null)),
            (Some(column), value) => {
                Some((column.name.clone(), value.to_text(&column.ty, &Default::default()).into()))
            }
            // The same transaction was to add this column.
            (None, Value::Null) => Some((format!("#{}", position + 1), Json::Null)),
            (None, value) => Some((format!("#{}", position + 1), value.to_string().into())),
        };
        let values = row.map(Row::decode).transpose()?;
        let row = values.map(|values| Map::from_iter(values.into_iter().enumerate().filter_map(field)));
        let positions = self.0.get(&table).into_iter().flat_map(|own| own.definition.key.iter().copied());
        let key_columns = Map::from_iter(positions.zip(decode(key).unwrap_or_default()).filter_map(field));
        let key = display_as(key, &self.key_types(table));
        Ok(json!({ "table": self.label(table), "key": key, "key_columns": key_columns, "row": row }))
    }

    fn key_types(&self, table: TableId) -> Vec<&Type> {
        let own = self.0.get(&table).filter(|own| !own.is_index).into_iter().map(|own| &own.definition);
        own.flat_map(|own| own.key.iter().map(|&at| &own.columns[at].ty)).collect()
    }

    fn keys(&self, table: TableId, range: &KeyRange) -> String {
        keys(range, &self.key_types(table))
    }

    pub fn describe_unreadable(&self, table: TableId, range: &KeyRange) -> Json {
        json!({ "table": self.label(table), "unreadable": self.keys(table, range) })
    }

    fn label(&self, table: TableId) -> String {
        self.of(table).map_or_else(|| self.title(table).1, String::from)
    }

    pub fn indexes_of(&self, tables: BTreeSet<TableId>) -> impl Iterator<Item = TableId> {
        self.0.values().filter(move |own| own.is_index && tables.contains(&own.table)).map(|own| own.id)
    }

    pub fn session_of(&self, table: TableId) -> Option<u32> {
        self.0.get(&table)?.session
    }

    /// Its kind, and what a line calls it.
    fn title(&self, table: TableId) -> (&'static str, String) {
        match self.0.get(&table) {
            _ if table == TableId::CATALOG => ("catalog", "the catalog".into()),
            Some(lg_sql::Storage { name, is_index, .. }) => {
                let kind = if *is_index { "index" } else { "table" };
                (kind, format!("{kind} {name:?}"))
            }
            None => ("storage", format!("storage {table}")),
        }
    }

    pub fn describe_undecided(&self, writes: &[(TableId, KeyRange)]) -> Vec<String> {
        let line = |table| match self.title(table) {
            ("index", name) => format!("{name}: {ENTRIES}"),
            (_, name) => format!("{name}: commits that were under way in a lost tablet too"),
        };
        BTreeSet::from_iter(writes.iter().map(|(table, _)| *table)).into_iter().map(line).collect()
    }

    pub fn describe_keys(&self, writes: &[(TableId, KeyRange)]) -> Vec<String> {
        let mut by_table = BTreeMap::<TableId, Vec<KeyRange>>::new();
        writes.iter().for_each(|(table, range)| by_table.entry(*table).or_default().push(range.clone()));
        let mut lines = Vec::new();
        for (table, ranges) in by_table {
            let (kind, name) = self.title(table);
            if kind != "index" {
                lines.extend(
                    KeyRange::union(ranges)
                        .iter()
                        .map(|range| format!("{name}: {}", self.keys(table, range))),
                );
            }
        }
        lines
    }

    pub fn describe(&self, losses: &[Loss]) -> Vec<String> {
        let mut by_table = BTreeMap::<TableId, Vec<&Loss>>::new();
        losses.iter().for_each(|loss| by_table.entry(loss.table).or_default().push(loss));
        let mut lines = Vec::new();
        for (table, losses) in by_table {
            let (kind, name) = self.title(table);
            let ranges = KeyRange::union(losses.iter().flat_map(|loss| loss.ranges.clone()).collect());
            if ranges.is_empty() && losses.iter().any(|loss| loss.kind == LossKind::Forfeited) {
                lines.push(format!("{name}: no further rows; an earlier `accept-loss` has yet to finish"));
            } else if ranges.is_empty() {
                lines.push(format!("{name}: no rows, only their redundancy"));
            } else if kind == "index" {
                lines.push(format!("{name}: {ENTRIES}"));
            } else {
                lines.extend(ranges.iter().map(|range| format!("{name}: {}", self.keys(table, range))));
            }
        }
        lines
    }

    /// What it costs to go on from the spare copy of the catalog that these names are from.
    pub fn describe_spare(&self, map: &ClusterMap) -> impl Iterator<Item = String> {
        let restored = "the catalog's definitions and roles come back from a spare copy, \
            but not the positions of its sequences or the fates of transaction ids";
        let stripped = "the catalog: any of its latest changes and grants, so all owners, grants and passwords \
            are taken away, and written out as SQL for you to review";
        let unnamed = map.tables.keys().filter(|id| **id != TableId::CATALOG && !self.0.contains_key(id));
        let unnamed = unnamed.map(|id| format!("storage {id}: all keys, since no table of that copy has it"));
        [restored.to_owned(), stripped.to_owned()].into_iter().chain(unnamed)
    }
}

pub fn describe_missing(lg_sql::Storage { name, is_index, .. }: &lg_sql::Storage) -> String {
    match is_index {
        true => format!("index {name:?}: {ENTRIES}"),
        false => format!("table {name:?}: all keys"),
    }
}

fn keys(range: &KeyRange, types: &[&Type]) -> String {
    let show = |key: &[u8]| display_as(key, types).escape_debug().to_string();
    // A range that ends with a key has that key's successor for a bound, which is no key itself.
    let end = |end: &Key| match end.strip_suffix(&[0]).filter(|_| decode(end).is_err()) {
        Some(last) => format!("up to and including {}", show(last)),
        None => format!("below {}", show(end)),
    };
    match (range.start.is_empty(), range.end.as_ref().map(end)) {
        _ if range.end == Some(range.start.next()) => format!("key {}", show(&range.start)),
        (true, None) => "all keys".into(),
        (true, Some(end)) => format!("keys {end}"),
        (false, None) => format!("keys from {} on", show(&range.start)),
        (false, Some(end)) => format!("keys from {}, {end}", show(&range.start)),
    }
}
