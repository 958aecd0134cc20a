//! What users' types share: their names, their owners, and how a change reaches their users.

use std::collections::BTreeMap;

use lg_catalog::{DATABASE, DATABASE_ALIAS, Entry, FullName, Oid, Table, UserType, Values, View};
use lg_syntax::ast::{Name, ObjectKind, TypeChange, TypeName};
use lg_types::{Error, Result, SqlState, error};
use lg_value::missing;

use super::{Editor, check_name};

impl Editor<'_> {
    pub(super) async fn create_type(&mut self, name: &Name, values: Values) -> Result<()> {
        let name = self.new_name(name)?;
        self.check_may_create(name.schema)?;
        self.check_type_name(&name)?;
        if !self.is_private {
            let (gateway, version) = (&self.session.node.gateway, self.catalog.version);
            self.catalog.version = Box::pin(crate::store::reserve_type_numbers(gateway, version, 2)).await?;
        }
        let (oid, _of_array) = (self.new_oid(), self.new_oid());
        self.catalog.put(UserType {
            oid,
            name,
            values,
            access: self.own_access(),
            comments: Default::default(),
            renames: Default::default(),
        });
        Ok(())
    }

    pub(super) async fn create_composite(
        &mut self,
        name: &Name,
        fields: &[(String, TypeName)],
    ) -> Result<()> {
        lg_catalog::check_routines_are_active()?;
        let mut table = Table::new(0, self.new_name(name)?);
        for (field, ty) in fields {
            crate::syntax::refuse([
                (self.domain_named(ty).is_some(), "a domain in a composite type"),
                (
                    self.time_precision(ty).is_some_and(|digits| digits < 6),
                    "a time's precision in a composite type",
                ),
            ])?;
            self.plain_column(&mut table, field.clone(), self.column_type(ty)?)?;
        }
        let fields = table.columns.into_iter().map(|own| (own.name, own.ty));
        self.create_type(name, Values::Composite(fields.collect())).await
    }

    /// In PostgreSQL each table and view is a type too.
    fn check_type_name(&self, name: &FullName) -> Result<()> {
        check_name(name)?;
        match self.catalog.named(name) {
            Some(Entry::Table(_) | Entry::View(_)) => Err(type_exists(name)),
            _ => self.check_no_type(name),
        }
    }

    pub(super) fn check_no_type(&self, name: &FullName) -> Result<()> {
        self.catalog.user_type(name).map_or(Ok(()), |_| Err(type_exists(name)))
    }

    /// Anything but a relation or a role, which the session's role must own.
    pub(super) fn own_object(&self, kind: ObjectKind, name: &Name) -> Result<Entry> {
        let entry = self.object(kind, name)?;
        match entry.access().is_some_and(|access| self.catalog.acts_as(&self.session.role, &access.owner)) {
            true => Ok(entry),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "must be owner of {} {name}", entry.kind())),
        }
    }

    fn object(&self, kind: ObjectKind, name: &Name) -> Result<Entry> {
        Ok(match (kind, name.user_type(&self.catalog)) {
            (ObjectKind::Schema, _) if name.name.starts_with(lg_catalog::TEMPORARY_SCHEMA) => {
                return Err(Error::unsupported("changing a temporary schema"));
            }
            (ObjectKind::Schema, _) => Entry::Schema(self.catalog.schema_named(&name.name)?.clone()),
            (ObjectKind::Database, _) if name.name == DATABASE_ALIAS => {
                return Err(error!(INSUFFICIENT_PRIVILEGE, "database \"{name}\" cannot be changed")
                    .with_detail(format!("It is another name for \"{DATABASE}\".")));
            }
            (ObjectKind::Database, _) => Entry::Database(self.catalog.database(&name.name)?.clone()),
            (ObjectKind::Publication, _) => Entry::Publication(
                self.catalog.publication(self.catalog.search.database(), &name.name)?.clone(),
            ),
            (ObjectKind::Extension, _) => match self.catalog.extension(&name.name) {
                Some(own) => Entry::Extension(own.clone()),
                None => return Err(error!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist")),
            },
            (ObjectKind::Domain, Some(own)) if own.domain().is_none() => {
                return Err(error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a domain"));
            }
            (_, Some(own)) => {
                self.catalog.check_schema(
                    &self.session.role,
                    own.name.schema,
                    lg_catalog::Privilege::Usage,
                )?;
                own.clone().into()
            }
            _ if name.builtin().is_some_and(missing::is_type) => {
                return Err(Error::unsupported(format_args!("changing the built-in type {name}")));
            }
            _ => {
                return name
                    .relation(&self.catalog)
                    .and(Err(error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")));
            }
        })
    }

    pub(super) async fn alter_type(
        &mut self,
        kind: ObjectKind,
        name: &Name,
        change: &TypeChange,
    ) -> Result<&'static str> {
        let tag = [
            "ALTER TYPE",
            "ALTER DOMAIN",
            "ALTER EXTENSION",
            "ALTER SCHEMA",
            "ALTER DATABASE",
            "ALTER PUBLICATION",
        ][kind as usize];
        match (&self.own_object(kind, name)?, change) {
            (entry, TypeChange::SetOwner(owner)) => {
                let owner = self.role_or_own(owner);
                self.check_may_give_to(&owner)?;
                // In PostgreSQL, `public` belongs to whoever owns its database.
                let public = self
                    .catalog
                    .schema(entry.oid(), lg_catalog::SCHEMA)
                    .filter(|own| Some(&own.access.owner) == entry.access().map(|own| &own.owner));
                for oid in public.map(|own| own.oid).into_iter().chain([entry.oid()]) {
                    self.change_access_of(oid, |access| access.hand_over(&owner));
                }
            }
            (schema @ Entry::Schema(_), TypeChange::Rename(to)) => self.rename_schema(schema, to).await?,
            (Entry::Database(database), TypeChange::Rename(to)) => self.rename_database(database, to).await?,
            (Entry::Publication(old), TypeChange::Rename(to)) => self.rename_publication(old, to).await?,
            (Entry::UserType(old), _) => self.change_user_type(old, change).await?,
            _ => return Err(Error::internal("this object cannot be changed in this way")),
        }
        Ok(tag)
    }

    async fn change_user_type(&mut self, old: &UserType, change: &TypeChange) -> Result<()> {
        let mut own = UserType::clone(old);
        match (change, &mut own.values) {
            (TypeChange::SetSchema(schema), _) => {
                own.name.schema = self.destination(&old.name, schema)?;
                if own.name != old.name {
                    self.check_type_name(&own.name)?;
                }
            }
            (TypeChange::Rename(to), _) => {
                own.name.local.clone_from(to);
                self.check_type_name(&own.name)?;
            }
            (TypeChange::Enum(change), Values::Enum(labels)) => {
                self.change_enum(labels, change)?;
                if let lg_syntax::ast::EnumChange::Rename { label, to } = change
                    && lg_value::is_active(UserType::RENAMES_SINCE)
                {
                    own.renames.insert((label.clone(), to.clone()));
                }
            }
            (TypeChange::Domain(change), Values::Domain(domain)) => {
                self.change_domain(&own.name, domain, change)?
            }
            _ => return Err(error!(WRONG_OBJECT_TYPE, "{} is not an enum", old.name)),
        }
        let is_stricter = own.domain().zip(old.domain()).is_some_and(|(new, old)| {
            new.checks.len() > old.checks.len() || new.value.not_null && !old.value.not_null
        });
        let concerns_users = (&own.name, &own.values) != (&old.name, &old.values);
        self.catalog.put(own);
        if concerns_users {
            let checks_rows = is_stricter && !self.session.is_restoring()?;
            self.renew_users(old.oid, checks_rows).await?;
        }
        Ok(())
    }

    /// What depends on a type, also through domains.
    fn users_of(&self, oid: Oid) -> BTreeMap<Oid, Entry> {
        let (mut found, mut types) = (BTreeMap::new(), vec![oid]);
        while let Some(next) = types.pop() {
            for user in self.catalog.dependents(next) {
                let is_new = found.insert(user.oid(), user.clone()).is_none();
                types.extend(user.user_type().filter(|_| is_new).map(|own| own.oid));
            }
        }
        found
    }

    /// Each table gets a new layout, so that its tablets refuse plans that have the old labels or rules.
    async fn renew_users(&mut self, oid: Oid, checks_rows: bool) -> Result<()> {
        let (users, mut tables) = (self.users_of(oid), Vec::new());
        for user in users.into_values() {
            match user {
                Entry::Table(old) => {
                    let mut table = self.lease_table(&old.name).await?;
                    table
                        .columns
                        .iter_mut()
                        .for_each(|column| column.ty = self.catalog.refreshed(&column.ty));
                    self.retype_indexes(&mut table)?;
                    self.put_table(&table);
                    tables.push(table);
                }
                Entry::View(old) => {
                    let columns =
                        old.columns.iter().map(|(name, ty)| (name.clone(), self.catalog.refreshed(ty)));
                    let (columns, version) = (columns.collect(), old.version.wrapping_add(1));
                    self.catalog.put(View { columns, version, ..View::clone(&old) });
                }
                Entry::UserType(ref old) if let Some(fields) = old.fields() => {
                    let fields = fields.iter().map(|(name, ty)| (name.clone(), self.catalog.refreshed(ty)));
                    let values = Values::Composite(fields.collect());
                    self.catalog.put(UserType { values, ..UserType::clone(old) });
                }
                Entry::UserType(old) if let Some(mut domain) = old.domain().cloned() => {
                    domain.value.ty = self.catalog.refreshed(&domain.value.ty);
                    self.catalog
                        .put(UserType { values: Values::Domain(domain.into()), ..UserType::clone(&old) });
                }
                _ => {}
            }
        }
        for table in tables.iter().filter(|_| checks_rows) {
            // Only the new rule is tested. A NULL in a copy that 0.5.0 made may break an older one.
            let table = Table { checks: Vec::new(), ..table.clone() };
            let older = crate::system::Vocabulary::beside(&self.before).constraints(&table)?;
            self.validate_except(&table, &older).await?;
        }
        Ok(())
    }

    pub(super) async fn drop_objects(
        &mut self,
        kind: ObjectKind,
        names: &[Name],
        if_exists: bool,
        cascade: bool,
    ) -> Result<&'static str> {
        let (before, mut found) = (self.catalog.clone(), Vec::new());
        for name in names {
            let droppable = self.object(kind, name).and_then(|entry| match &entry {
                Entry::UserType(own) if self.owns_schema(own.name.schema) => Ok(entry),
                _ => self.own_object(kind, name),
            });
            match droppable {
                Err(error)
                    if [
                        SqlState::UNDEFINED_OBJECT,
                        SqlState::INVALID_SCHEMA_NAME,
                        SqlState::INVALID_DATABASE_NAME,
                    ]
                    .contains(&error.state) =>
                {
                    self.missing(error, if_exists)?
                }
                entry => found.push(entry?),
            }
        }
        for entry in &found {
            match entry {
                Entry::Publication(publication) => self.empty_publication(publication).await?,
                Entry::Schema(schema) => self.drop_contents(schema, cascade).await?,
                Entry::Database(database) => self.empty_database(database, cascade).await?,
                _ => {}
            }
            self.catalog.remove(entry.oid());
        }
        let what = Vec::from_iter(found.iter().map(|entry| format!("{} {}", entry.kind(), entry.name())));
        self.drop_dependents(&before, &what.join(", "), cascade && kind != ObjectKind::Database).await?;
        Ok(["DROP TYPE", "DROP DOMAIN", "DROP EXTENSION", "DROP SCHEMA", "DROP DATABASE", "DROP PUBLICATION"]
            [kind as usize])
    }
}

fn type_exists(name: &str) -> Error {
    error!(DUPLICATE_OBJECT, "type \"{name}\" already exists")
}
