//! Publications, and the moment at which a table joins one.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::{Entry, FullName, Joined, Oid, Operation, Privilege, Publication, Table};
use lg_syntax::ast::{CreatePublication, Name, ObjectKind, PublicationChange, StorageOption};
use lg_types::{Error, Result, error};

use super::{Draft, Editor, check_name};
use crate::server::Node;
use crate::settings::boolean;
use crate::store::Slot;

fn set_options(publication: &mut Publication, options: &[StorageOption]) -> Result<()> {
    for (name, value) in options {
        match (name.as_str(), value.as_deref().unwrap_or_default()) {
            ("publish", list) => {
                let invalid =
                    || error!(SYNTAX_ERROR, "invalid value for publication option \"publish\": \"{list}\"");
                let named = |word: String| Operation::ALL.into_iter().find(|own| own.name() == word);
                let words = lg_syntax::name_list(list).ok_or_else(invalid)?;
                publication.operations =
                    words.into_iter().map(named).collect::<Option<_>>().ok_or_else(invalid)?;
            }
            // No table has partitions.
            ("publish_via_partition_root", value) => _ = boolean(name, value)?,
            ("publish_generated_columns", "none") => {}
            ("publish_generated_columns", _) => {
                return Err(Error::unsupported("publishing generated columns"));
            }
            _ => return Err(error!(SYNTAX_ERROR, "unrecognized publication parameter: \"{name}\"")),
        }
    }
    Ok(())
}

impl Editor<'_> {
    pub(super) async fn create_publication(&mut self, create: &CreatePublication) -> Result<()> {
        self.session.node.check_finalized(Publication::SINCE, "a publication")?;
        self.check_on_database(Privilege::Create)?;
        let (database, has_all_tables) =
            (self.catalog.database(self.catalog.database_name())?.oid, create.tables.is_none());
        if has_all_tables {
            self.check_superuser("create a publication FOR ALL TABLES")?;
        }
        self.check_publication_name(database, &create.name)?;
        let mut publication = Publication {
            oid: self.new_oid(),
            database,
            name: create.name.clone(),
            has_all_tables,
            operations: Operation::ALL.into(),
            access: self.own_access(),
            comments: Default::default(),
        };
        set_options(&mut publication, &create.options)?;
        let tables = match &create.tables {
            Some(names) => self.tables_to_publish(names)?,
            None => self.members(&publication),
        };
        self.catalog.put(publication.clone());
        self.set_members(publication.oid, &tables, true).await
    }

    pub(super) async fn alter_publication(&mut self, name: &Name, change: &PublicationChange) -> Result<()> {
        let entry = self.own_object(ObjectKind::Publication, name)?;
        let mut publication =
            Publication::clone(entry.publication().ok_or_else(|| Error::internal("no publication"))?);
        let (oid, members) = (publication.oid, self.members(&publication));
        match change {
            PublicationChange::SetOptions(options) => {
                set_options(&mut publication, options)?;
                self.replace_publication(publication).await
            }
            _ if publication.has_all_tables => {
                Err(error!(NOT_IN_PREREQUISITE_STATE, "publication \"{name}\" is defined as FOR ALL TABLES"))
            }
            PublicationChange::AddTables(names) => {
                let tables = self.tables_to_publish(names)?;
                if let Some(table) = tables.intersection(&members).next() {
                    return Err(error!(
                        DUPLICATE_OBJECT,
                        "relation \"{table}\" is already member of publication \"{name}\""
                    ));
                }
                self.set_members(oid, &tables, true).await
            }
            PublicationChange::SetTables(names) => {
                let tables = self.tables_to_publish(names)?;
                self.set_members(oid, &(&members - &tables), false).await?;
                self.set_members(oid, &(&tables - &members), true).await
            }
            PublicationChange::DropTables(names) => {
                let tables =
                    names.iter().map(|own| self.relation_to_publish(own)).collect::<Result<BTreeSet<_>>>()?;
                if let Some(table) = tables.difference(&members).next() {
                    return Err(error!(
                        UNDEFINED_OBJECT,
                        "relation \"{table}\" is not part of the publication"
                    ));
                }
                self.set_members(oid, &tables, false).await
            }
        }
    }

    /// For a restored one of all tables, which has only those that came with it.
    pub(super) async fn publish_other_tables(&mut self, publication: &Publication) -> Result<()> {
        let others = self
            .catalog
            .published_tables(publication)
            .filter(|own| !own.publications.contains_key(&publication.oid));
        let others = others.map(|table| table.name.clone()).collect();
        self.set_members(publication.oid, &others, true).await
    }

    /// An archive's rows come by many commits, which no slot can send as one. So a table that one may read is copied.
    pub(super) async fn publish_restored(&mut self, tables: Vec<FullName>) -> Result<()> {
        let slots = Slot::all(&self.session.node.gateway).await?;
        self.before = self.catalog.clone();
        for name in tables {
            let mut table = Table::clone(self.catalog.table(&name)?);
            self.catalog.publish_new(&mut table);
            let database = self.catalog.may_publish(&table).filter(|_| table.is_joining());
            if slots.iter().any(|slot| Some(slot.database) == database) {
                self.rewrite(&table.clone(), &mut table, &[]).await?;
                self.put_table(&table);
            } else {
                self.note_restored(&table);
            }
        }
        Ok(())
    }

    pub(super) async fn rename_publication(&mut self, old: &Publication, to: &str) -> Result<()> {
        self.check_publication_name(old.database, to)?;
        self.replace_publication(Publication { name: to.into(), ..old.clone() }).await
    }

    async fn replace_publication(&mut self, publication: Publication) -> Result<()> {
        let old = self.catalog.entry(publication.oid).and_then(Entry::publication);
        let is_changed = old.is_some_and(|old| **old != publication);
        // No write may come between the slots' last old change and the commit.
        for name in &self.members(&publication) {
            let table = self.lease_table(name).await?;
            self.put_table(&table);
            if is_changed {
                self.note_republished(&table);
            }
        }
        self.catalog.put(publication);
        Ok(())
    }

    pub(super) async fn empty_publication(&mut self, publication: &Publication) -> Result<()> {
        self.set_members(publication.oid, &self.members(publication), false).await
    }

    /// Whether a table that is made now will be published, with its first rows.
    pub(super) fn publishes_new_tables(&self) -> bool {
        self.catalog.publications_in(self.session.database).any(|own| own.has_all_tables)
    }

    fn check_publication_name(&self, database: Oid, name: &str) -> Result<()> {
        match self.catalog.publication(database, name) {
            Ok(_) => Err(error!(DUPLICATE_OBJECT, "publication \"{name}\" already exists")),
            Err(_) => check_name(name),
        }
    }

    fn members(&self, publication: &Publication) -> BTreeSet<FullName> {
        self.catalog.published_tables(publication).map(|table| table.name.clone()).collect()
    }

    fn relation_to_publish(&self, written: &Name) -> Result<FullName> {
        self.check_not_system(written)?;
        let name = written.relation(&self.catalog)?;
        if self.catalog.has_relation(&name) { Ok(name) } else { Err(lg_catalog::no_such_relation(&name)) }
    }

    fn tables_to_publish(&self, names: &[Name]) -> Result<BTreeSet<FullName>> {
        let table = |written| {
            let name = self.relation_to_publish(written)?;
            match self.catalog.table(&name).ok().and_then(|table| self.catalog.may_publish(table)) {
                Some(_) => self.check_owner(&name).map(|()| name),
                None => Err(error!(INVALID_PARAMETER_VALUE, "cannot add relation \"{name}\" to publication")
                    .with_detail("Only a table that is not temporary can be published.")),
            }
        };
        names.iter().map(table).collect()
    }

    /// Each gets a new layout, so that no write follows a plan which knows nothing of the publication.
    async fn set_members(
        &mut self,
        publication: Oid,
        tables: &BTreeSet<FullName>,
        joins: bool,
    ) -> Result<()> {
        for name in tables {
            let mut table = self.lease_table(name).await?;
            if table.publications.remove(&publication) == Some(Joined::default()) && !joins {
                self.note_withdrawn(&table);
            }
            table.publications.extend(joins.then(|| (publication, Joined::default())));
            table.imply_feed();
            self.put_table(&table);
        }
        Ok(())
    }
}

/// Adds the draft's new tables to the publications that have all, also if they were restored, or made before those.
pub(super) fn publish_new_tables(draft: &mut Draft) -> Result<()> {
    let (base, current) = (draft.base.clone(), draft.current.clone());
    let new =
        Vec::from_iter(base.edits(&current).filter(|edit| edit.old.is_none()).filter_map(|edit| edit.new));
    for table in new.iter().filter_map(|entry| entry.table()) {
        let mut table = Table::clone(table);
        current.publish_new(&mut table);
        if table.is_joining() {
            Arc::make_mut(&mut draft.current).put(table);
        }
    }
    for publication in new.iter().filter_map(|entry| entry.publication()) {
        let mut tables = draft.current.published_tables(publication);
        if let Some(table) = tables.find(|own| !own.publications.contains_key(&publication.oid)) {
            return Err(error!(
                SERIALIZATION_FAILURE,
                "publication \"{}\" is for all tables, but was made without \"{}\"",
                publication.name,
                table.name
            ));
        }
    }
    Ok(())
}

/// Says where the changes of each table that has joined a publication begin. Its tablets must be keeping them by now.
pub(super) fn note_joins(node: &Node, draft: &mut Draft) {
    let (base, current) = (draft.base.clone(), draft.current.clone());
    for table in base.edits(&current).filter_map(|edit| edit.new.and_then(Entry::table)) {
        let Some(feed) = table.feed.as_ref().filter(|_| table.is_joining()) else { continue };
        // A reader will meet this commit's marker, and must have the shape before that.
        let before = feed.past.last().filter(|_| feed.since == table.version);
        let (since, at) = (before.map_or(feed.since, |(shape, _)| shape.since), node.host.clock.now());
        let mut table = Table::clone(table);
        for joined in table.publications.values_mut().filter(|own| **own == Joined::default()) {
            *joined = Joined { version: current.version, at, since };
        }
        Arc::make_mut(&mut draft.current).put(table);
    }
}
