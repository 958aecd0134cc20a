//! What `accept-loss` needs of the catalog: storage that it names and the map lacks, and writing a lost one anew.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::{
    ADMIN, Access, Catalog, Database, Entry, FIRST_OID, Oid, Role, Schema, Sequence, TEMPORARY_OIDS,
};
use lg_txn::{Locking, Reading, Table, Wait};
use lg_types::cluster::{Control, ControlUnavailable};
use lg_types::{Key, KeyRange, Mode, Result, Span, SqlState, TableId, error};
use lg_value::Row;

use crate::archiving::{self, Archiving};
use crate::changes::{is_forfeited, is_note};
use crate::format::{encode, entry_key, entry_row, format_of};
use crate::rows::{self, Definitions, Section, version_of};
use crate::{Spare, Store};

/// Takes the catalog past the versions, and so the oids, of any changes that its spare copy has missed.
const VERSION_LEAP: u64 = 1 << 16;

pub struct Inventory<Plans> {
    pub store: Arc<Store<Plans>>,
    pub spare: Arc<Spare>,
    pub control: Arc<dyn Control>,
}

pub struct Storage {
    pub id: TableId,
    pub name: String,
    pub is_index: bool,
    /// Its own id, or that of the table whose index it is.
    pub table: TableId,
    /// The process id of the session whose temporary table it is.
    pub session: Option<u32>,
    /// That of its table.
    pub definition: Arc<lg_catalog::Table>,
}

impl<Plans: Default + Send + Sync + 'static> Inventory<Plans> {
    /// What the latest spare copy of the catalog names, if any node has one.
    pub async fn spare(&self) -> Result<Option<Vec<Storage>>> {
        let Some(rows) = self.spare.latest().await? else { return Ok(None) };
        Ok(Some(storage(&self.store.decode(rows).await?)))
    }

    async fn may_be_lost(&self, key: &Key) -> Result<bool> {
        is_forfeited(&mut self.store.gateway.session(ADMIN), key.clone()).await
    }

    /// The latest that can be had, given the rows that are `left`. The catalog must be locked.
    async fn definitions(&self, left: &Definitions) -> Result<Definitions> {
        let none = || error!(SYSTEM_ERROR, "no node has a spare copy of the catalog");
        let mut spare = self.spare.latest().await?.ok_or_else(none)?;
        if version_of(&spare)? >= version_of(left)? {
            return Ok(spare);
        }
        // Changes go on while their own rows can be written. So what is left stands, and the copy only fills gaps.
        let counters = rows::start_of(Section::Counters);
        let kept = left.range(..counters).filter(|(key, _)| !is_note(key));
        let mut rows = Definitions::from_iter(kept.map(|(key, row)| (key.clone(), row.clone())));
        if format_of(&spare)? < format_of(left)? {
            spare = encode(&self.store.decode(spare).await?)?;
        }
        for (key, row) in spare {
            if !rows.contains_key(&key) && self.may_be_lost(&key).await? {
                rows.insert(key, row);
            }
        }
        Ok(rows)
    }

    /// The entries that have come from the spare copy, which may lack their last changes.
    async fn outdated<'a>(&self, catalog: &'a Catalog) -> Result<Vec<&'a Entry>> {
        let copied = version_of(&self.spare.latest().await?.unwrap_or_default())?;
        let mut outdated = Vec::new();
        for entry in catalog.entries().filter(|entry| entry.role().is_none_or(|role| role.name != ADMIN)) {
            if !TEMPORARY_OIDS.contains(&entry.oid())
                && (catalog.version == copied || self.may_be_lost(&entry_key(entry.oid())).await?)
            {
                outdated.push(entry);
            }
        }
        Ok(outdated)
    }

    /// Writes a catalog that has given up rows anew. Returns what is left for an operator to do.
    ///
    /// Entries of the spare copy lose their rights. `save_rights` gets them first, and says where it has put them.
    pub async fn restore_catalog<F: Future<Output = Result<String>>>(
        &self,
        save_rights: impl FnOnce(&Catalog, &[&Entry]) -> F,
    ) -> Result<Vec<String>> {
        let (mut txn, mut tasks) = (self.store.gateway.session(ADMIN), Vec::new());
        if txn.confirm_layout(rows::INTACT).await.is_ok() {
            return Ok(tasks);
        }
        // Advisory locks would keep it waiting for good.
        txn.revoke(rows::TABLE.id, Span::Range(KeyRange::default())).await?;
        let everything = vec![Span::Range(KeyRange::default())];
        txn.lock(rows::TABLE, everything, Locking::without_rows(Mode::Exclusive)).await?;
        if txn.confirm_layout(rows::INTACT).await.is_ok() {
            return Ok(tasks);
        }
        let mut left = txn.scan(rows::TABLE, rows::below(Section::Commits), Reading::default()).await?;
        let left = Definitions::from_iter(left.all().await?);
        let mut rows = self.definitions(&left).await?;
        let catalog = self.store.decode(rows.clone()).await?;
        let version = catalog.version + VERSION_LEAP;
        let oid = FIRST_OID.wrapping_add(version as Oid);
        let nobody = Entry::from(Role { oid, name: format!("leasegrid_nobody_{oid}"), ..Role::default() });
        let mut stripped = Vec::new();
        for entry in self.outdated(&catalog).await? {
            let (closed, what) = without_rights(&catalog, entry, nobody.name());
            if closed.access().is_some_and(|access| access.owner == nobody.name()) {
                rows.extend([entry_row(&nobody)?]);
                tasks.push(format!(
                    "{} {:?} may read nothing until it is given an owner",
                    entry.kind(),
                    entry.name()
                ));
            }
            if entry_row(&closed)? != entry_row(entry)? {
                rows.extend([entry_row(&closed)?]);
                stripped.push(entry);
                tasks.push(format!(
                    "{} {:?} has lost {what}, since some may have been revoked",
                    entry.kind(),
                    entry.name()
                ));
            }
        }
        if !stripped.is_empty() {
            tasks.push(save_rights(&catalog, &stripped).await?);
        }
        for sequence in catalog.sequences() {
            let spent = spent_counter(sequence);
            if left.contains_key(&spent[0].0) || !self.may_be_lost(&spent[0].0).await? {
                rows.extend(
                    spent.into_iter().filter_map(|(key, _)| left.get(&key).map(|row| (key, row.clone()))),
                );
            } else {
                rows.extend(spent);
                tasks.push(format!(
                    "sequence {:?} has lost its position, and gives no value until `setval`",
                    catalog.label(&sequence.name)
                ));
            }
        }
        for table in catalog.tables() {
            let confirmed = txn.confirm_layout(Table::new(table.id, table.version)).await;
            if confirmed.is_err_and(|error| error.state == SqlState::STALE_PLAN) {
                tasks.push(format!(
                    "table {:?} was being changed just then, and can only be dropped",
                    catalog.label(&table.name)
                ));
            }
        }
        rows.extend([
            rows::header("version", version as i64),
            rows::restore_row(self.store.gateway.host.clock.now().0 as i64),
        ]);
        rows::differences(&left, rows)
            .into_iter()
            .try_for_each(|(key, row)| txn.write(rows::TABLE.id, key, row))?;
        // The archive goes on counting on its bound.
        if let Some(note) = self.control.map().timeline.archive.clone()
            && self.may_be_lost(&archiving::key()).await?
        {
            txn.write(rows::TABLE.id, archiving::key(), Some(Archiving::from(note).row()?))?;
            tasks.push("the archive needs a new backup, which `archive follow` takes".into());
        }
        txn.set_layout(rows::TABLE.id, rows::layout());
        txn.commit().await?;
        Ok(tasks)
    }

    pub async fn named(&self) -> Result<Vec<Storage>> {
        Ok(storage(&*self.store.refresh().await?))
    }

    /// Destroys storage that has given up rows, unless a table has it. No feed, archive or unfinished change can use it.
    pub async fn drop_unnamed(&self, forfeited: &BTreeSet<TableId>) -> Result<()> {
        // A change that is under way may be about to name some.
        let mut txn = self.store.gateway.session(ADMIN);
        self.store.lock_definitions(&mut txn, Wait::Forever).await?;
        let catalog = self.store.refresh().await?;
        for &id in forfeited.iter().filter(|id| catalog.table_in(**id).is_none()) {
            self.store.gateway.drop_table(id).await?;
        }
        txn.commit().await
    }

    pub async fn missing(&self) -> Result<Vec<Storage>> {
        let Inventory { store, control, .. } = self;
        let mut missing = storage(&*store.refresh().await?);
        let no_map =
            |ControlUnavailable| error!(SYSTEM_ERROR, "most voters cannot be reached from this node");
        control.refresh().await.map_err(no_map)?;
        let map = control.map();
        missing.retain(|storage| !map.tables.contains_key(&storage.id));
        if !missing.is_empty() {
            // Storage is dropped only after the catalog has let go of it, and that may have happened meanwhile.
            let later = storage(&*store.refresh().await?);
            missing.retain(|storage| later.iter().any(|still| still.id == storage.id));
        }
        Ok(missing)
    }
}

/// With words for what it lacks.
fn without_rights(catalog: &Catalog, entry: &Entry, nobody: &str) -> (Entry, String) {
    let defaults = Default::default();
    let bare = match entry {
        Entry::Role(role) => {
            return (role.without_powers().into(), "its password, powers and memberships".into());
        }
        Entry::Schema(own) => Schema { defaults, ..Schema::clone(own) }.into(),
        Entry::Database(own) => Database { defaults, ..Database::clone(own) }.into(),
        Entry::Table(_)
        | Entry::View(_)
        | Entry::Sequence(_)
        | Entry::UserType(_)
        | Entry::Extension(_)
        | Entry::Routine(_)
        | Entry::Publication(_) => entry.clone(),
    };
    // What another role has written must not get the administrator's rights.
    let heir = if catalog.acts_as_owner(entry) { nobody } else { ADMIN };
    match entry.access().map_or(ADMIN, |access| &access.owner) {
        owner if owner == ADMIN || owner.starts_with(Role::UNFINISHED) => {
            (bare.with_access(Access::owned_by(owner)), "its grants".into())
        }
        owner => (bare.with_access(Access::owned_by(heir)), format!("its grants and its owner {owner:?}")),
    }
}

/// The rows of a counter that has given out its last value. From any other place it might give one again.
fn spent_counter(sequence: &Sequence) -> [(Key, Row); 2] {
    let last = if sequence.increment > 0 { sequence.max } else { sequence.min };
    let next = last.checked_add(sequence.increment).unwrap_or(last);
    [
        rows::numbered_row(Section::Counters, sequence.counter, next),
        rows::setting_row(sequence.counter, last, true),
    ]
}

fn storage(catalog: &Catalog) -> Vec<Storage> {
    let mut all = Vec::new();
    for table in catalog.tables() {
        let session = catalog.schema_numbered(table.name.schema).and_then(|own| Some(own.session?.0));
        all.push(Storage {
            id: table.id,
            name: catalog.label(&table.name),
            is_index: false,
            table: table.id,
            session,
            definition: table.clone(),
        });
        let indexes = table.indexes.iter();
        all.extend(indexes.map(|index| Storage {
            id: index.id,
            name: catalog.label(&table.name.sibling(&index.name)),
            is_index: true,
            table: table.id,
            session,
            definition: table.clone(),
        }));
    }
    all
}
