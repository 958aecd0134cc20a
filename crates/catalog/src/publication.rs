//! Publications: the sets of tables whose changes a replication slot can send (docs/replication.md).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lg_types::release::Version;
use lg_types::{Result, Timestamp, error};
use serde::{Deserialize, Serialize};

use crate::{Access, Catalog, Comments, Entry, Feed, Oid, Space, Table, is_default};

/// Each of its tables names it, also if it has all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publication {
    pub oid: Oid,
    pub database: Oid,
    pub name: String,
    /// New tables join it.
    pub has_all_tables: bool,
    pub operations: BTreeSet<Operation>,
    /// It only names the owner.
    pub access: Access,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Operation {
    Insert,
    Update,
    Delete,
    Truncate,
}

/// Where a table's changes begin in a publication. It has its default until the commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Joined {
    /// The catalog's version from that commit on.
    pub version: u64,
    /// The table had no change between this time and that commit.
    pub at: Timestamp,
    /// Names the table's shape at that time.
    pub since: u32,
}

impl Publication {
    pub const SINCE: Version = 6;

    /// For a table that has no `keep_changes`.
    pub const RETENTION: Duration = Duration::from_secs(24 * 3600);
}

impl Operation {
    pub const ALL: [Operation; 4] =
        [Operation::Insert, Operation::Update, Operation::Delete, Operation::Truncate];

    pub fn name(self) -> &'static str {
        ["insert", "update", "delete", "truncate"][self as usize]
    }
}

impl Table {
    /// Call after changing its publications or its `keep_changes`. It keeps its changes for as long as either wants.
    pub fn imply_feed(&mut self) {
        self.feed.take_if(|feed| feed.is_implied);
        if !self.publications.is_empty() {
            let implied = Feed { retention: Publication::RETENTION, is_implied: true, ..Feed::default() };
            self.feed.get_or_insert(implied);
        }
    }

    /// Whether it joins a publication by a commit that is still to come.
    pub fn is_joining(&self) -> bool {
        self.publications.values().any(|own| *own == Joined::default())
    }

    /// Whether subscribers need more of a deleted row than its encoded key, which has lost its spelling.
    pub fn publishes_deleted_rows(&self) -> bool {
        !self.publications.is_empty() && !crate::has_one_spelling(&self.columns, &self.key)
    }

    /// Whether it has a key that subscribers get. They compute generated columns for themselves.
    pub fn has_replica_identity(&self) -> bool {
        self.primary_key.is_some() && self.key.iter().all(|&at| self.columns[at].generated.is_none())
    }
}

impl Catalog {
    /// For a restore. Fails if a node may still lack publications or the right to replicate, and this catalog has either.
    pub fn check_replication_is_active(&self) -> Result<()> {
        let is_used =
            self.all(Space::Publications).next().is_some() || self.roles().any(|role| role.replicates);
        if is_used && !lg_value::is_active(Publication::SINCE) {
            return Err(lg_types::Error::unsupported(
                "a publication or a role with REPLICATION, during an upgrade,",
            )
            .with_detail("leasegrid finalize turns it on."));
        }
        Ok(())
    }

    pub fn publication(&self, database: Oid, name: &str) -> Result<&Arc<Publication>> {
        let found =
            self.names.find(Space::Publications, database, name).and_then(|own| own.entry.publication());
        found.ok_or_else(|| error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist"))
    }

    pub fn publications_in(&self, database: Oid) -> impl Iterator<Item = &Arc<Publication>> {
        self.all(Space::Publications)
            .filter_map(Entry::publication)
            .filter(move |own| own.database == database)
    }

    /// The database whose publications may have this table.
    pub fn may_publish(&self, table: &Table) -> Option<Oid> {
        let schema = self.schema_numbered(table.name.schema)?;
        (schema.session.is_none() && table.materialized.is_none()).then_some(schema.database)
    }

    /// Adds a new table to the publications that have all.
    pub fn publish_new(&self, table: &mut Table) {
        let all = self.may_publish(table).into_iter().flat_map(|database| self.publications_in(database));
        table
            .publications
            .extend(all.filter(|own| own.has_all_tables).map(|own| (own.oid, Joined::default())));
        table.imply_feed();
    }

    /// With those that will join it when their transaction commits.
    pub fn published_tables<'a>(&'a self, by: &'a Publication) -> impl Iterator<Item = &'a Arc<Table>> {
        self.all(Space::Relations).filter_map(Entry::table).filter(|table| {
            table.publications.contains_key(&by.oid)
                || by.has_all_tables && self.may_publish(table) == Some(by.database)
        })
    }

    pub fn publications_of<'a>(
        &'a self,
        table: &'a Table,
    ) -> impl Iterator<Item = (&'a Arc<Publication>, Joined)> {
        table
            .publications
            .iter()
            .filter_map(|(&oid, &joined)| Some((self.entry(oid)?.publication()?, joined)))
    }
}
