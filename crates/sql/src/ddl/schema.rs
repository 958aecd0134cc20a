//! Makes, renames and drops schemas, and moves objects between them.

use lg_catalog::{Class, Entry, FullName, Oid, Privilege, SYSTEM_SCHEMAS, Schema};
use lg_syntax::ast::RelationKind;
use lg_types::{Error, Result, SqlState, error};

use super::dependents::still_needed;
use super::{Editor, check_name};

const DUPLICATE_SCHEMA: SqlState = SqlState(*b"42P06");

impl Editor<'_> {
    pub(super) fn create_schema(
        &mut self,
        name: &Option<String>,
        owner: &Option<String>,
        if_not_exists: bool,
    ) -> Result<()> {
        let (owner, database) = (self.role_or_own(owner), self.catalog.search.database());
        let name = name.clone().unwrap_or_else(|| owner.clone());
        self.check_may_give_to(&owner)?;
        match self.check_schema_name(&name) {
            Err(taken) if taken.state == DUPLICATE_SCHEMA => return self.missing(taken, if_not_exists),
            checked => checked?,
        }
        let (oid, access) = (self.new_oid(), self.catalog.first_access(&owner, Class::Schemas, database));
        self.catalog.put(Schema { oid, database, name, access, ..Schema::default() });
        Ok(())
    }

    fn check_schema_name(&self, name: &str) -> Result<()> {
        self.check_on_database(Privilege::Create)?;
        check_name(name)?;
        if name.starts_with("pg_") {
            let error = Error::new(SqlState(*b"42939"), format!("unacceptable schema name \"{name}\""));
            return Err(error.with_detail("The prefix \"pg_\" is reserved for system schemas."));
        } else if SYSTEM_SCHEMAS.contains(&name) || self.catalog.schema_named(name).is_ok() {
            return Err(Error::new(DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists")));
        }
        Ok(())
    }

    /// That gives each relation in it another name.
    pub(super) async fn rename_schema(&mut self, schema: &Entry, to: &str) -> Result<()> {
        self.check_schema_name(to)?;
        self.renew_named(&Vec::from_iter(self.catalog.contents(schema.oid()).map(Entry::oid))).await?;
        self.catalog.put(schema.clone().with_name(schema.full_name().sibling(to)));
        Ok(())
    }

    /// A table takes its indexes and its sequences along.
    pub(super) async fn move_relation(
        &mut self,
        kind: RelationKind,
        name: &FullName,
        schema: &str,
    ) -> Result<()> {
        let fits = |entry: &&Entry| kind == RelationKind::Table || entry.kind() == kind.noun();
        let entry = self.catalog.named(name).filter(fits).ok_or_else(|| kind.mismatch(name))?;
        self.check_owner(name)?;
        if entry.sequence().is_some_and(|own| own.owned_by.is_some()) {
            return Err(error!(FEATURE_NOT_SUPPORTED, "cannot move an owned sequence into another schema"));
        }
        let schema = self.destination(name, schema)?;
        if schema == name.schema {
            return Ok(());
        }
        self.check_no_type(&FullName::new(schema, &**name))?;
        let sequences = entry.table().map(|table| self.sequences_of(table, None)).unwrap_or_default();
        let moved = Vec::from_iter(sequences.iter().map(|own| own.oid).chain([entry.oid()]));
        self.renew_named(&moved).await?;
        for entry in Vec::from_iter(moved.iter().filter_map(|oid| self.catalog.entry(*oid)).cloned()) {
            for (_, name) in entry.names() {
                self.name_is_free(&FullName::new(schema, name), false)?;
            }
            let name = FullName::new(schema, entry.name());
            self.catalog.put(entry.with_name(name));
        }
        Ok(())
    }

    /// The schema that an object is to move to.
    pub(super) fn destination(&self, object: &FullName, schema: &str) -> Result<Oid> {
        let is_temporary = schema.starts_with(lg_catalog::TEMPORARY_SCHEMA)
            || self.catalog.is_temporary_schema(object.schema);
        crate::syntax::refuse([(is_temporary, "moving an object into or out of a temporary schema")])?;
        let schema = self.catalog.schema_named(schema)?.oid;
        self.check_may_create(schema).map(|()| schema)
    }

    /// Drops all that is in a schema, whoever owns it. What depends on that is left to the caller.
    pub(super) async fn empty_schema(&mut self, schema: Oid) -> Result<()> {
        for entry in Vec::from_iter(self.catalog.contents(schema).cloned()) {
            match entry {
                Entry::Table(table) => {
                    self.session.transaction.deferred.check_none_for(&table)?;
                    self.drop_table(&table.name).await?
                }
                other => self.catalog.remove(other.oid()),
            }
        }
        Ok(())
    }

    pub(super) async fn drop_contents(&mut self, schema: &Schema, cascade: bool) -> Result<()> {
        let is_part = |entry: &&Entry| entry.sequence().is_some_and(|own| own.owned_by.is_some());
        let all = Vec::from_iter(self.catalog.contents(schema.oid).filter(|entry| !is_part(entry)));
        let Some(first) = all.first().map(|own| format!("{} {}.{}", own.kind(), schema.name, own.name()))
        else {
            return Ok(());
        };
        if !cascade {
            return Err(still_needed(&format!("schema {}", schema.name), format_args!("The {first}")));
        }
        let what = if all.len() == 1 { first } else { format!("{} other objects", all.len()) };
        self.session.notice(format!("drop cascades to {what}"));
        self.empty_schema(schema.oid).await
    }
}
