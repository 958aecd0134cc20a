//! Makes, renames and drops databases. All are in the one catalog, so each is only a set of schemas.

use std::time::Duration;

use lg_catalog::{DATABASE_OID, Database, Entry, Letters, Presets, Privilege, Schema};
use lg_syntax::ast::{Commented, Define, Name, ObjectKind, Preset};
use lg_types::{Error, Result, SqlState, error};
use tokio::time::{Instant, sleep};

use super::{Editor, check_name};
use crate::activity::signal_backend;
use crate::settings::{self, Settings};
use crate::syntax::{Admin, GrantOn, refuse};
use crate::system::Viewer;

/// How long a database's sessions have to end, as in PostgreSQL. A client does not wait for that when it hangs up.
const LEAVING_TIME: Duration = Duration::from_secs(5);

impl Editor<'_> {
    /// That is the session's own.
    pub(super) fn check_on_database(&self, privilege: Privilege) -> Result<()> {
        let Database { name, access, .. } = &**self.catalog.database(self.catalog.database_name())?;
        match self.catalog.allows(&self.session.role, access, privilege) {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for database {name}")),
        }
    }

    pub(super) fn create_database(
        &mut self,
        name: &str,
        owner: &Option<String>,
        letters: Option<Letters>,
    ) -> Result<()> {
        let owner = self.role_or_own(owner);
        self.check_may_give_to(&owner)?;
        self.check_database_name(name)?;
        let letters = match letters {
            Some(letters) => letters.check_active().map(|()| letters)?,
            // A backup names any other.
            None if self.session.is_restoring()? => Letters::Ascii,
            None => Letters::usual_at(self.session.node.host.finalized_version()),
        };
        let database = Database { letters, ..Database::new(self.new_oid(), name.into(), &owner) };
        let public = Schema::public(self.new_oid(), &database);
        self.catalog.put(public);
        self.catalog.put(database);
        Ok(())
    }

    pub(super) fn set_letters(&mut self, name: &str, letters: Letters) -> Result<()> {
        self.own_object(ObjectKind::Database, &Name::new(name))?;
        let database = self.catalog.with_letters(self.catalog.database(name)?, letters)?;
        self.catalog.put(database);
        Ok(())
    }

    pub(super) fn check_creates_databases(&self) -> Result<()> {
        match self.catalog.role(&self.session.role).is_some_and(|own| own.superuser || own.creates_databases)
        {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied to create database")),
        }
    }

    fn check_database_name(&self, name: &str) -> Result<()> {
        self.check_creates_databases()?;
        if self.catalog.database(name).is_ok() || ["template0", "template1"].contains(&name) {
            return Err(Error::new(SqlState(*b"42P04"), format!("database \"{name}\" already exists")));
        }
        check_name(name)
    }

    pub(super) async fn rename_database(&mut self, database: &Database, to: &str) -> Result<()> {
        self.check_database_name(to)?;
        refuse([(database.oid == self.session.database, "renaming the current database")])?;
        self.await_departures(database, false).await?;
        self.catalog.put(Database { name: to.into(), ..database.clone() });
        Ok(())
    }

    pub(super) fn configure_database(&mut self, name: &str, preset: &Preset) -> Result<()> {
        self.own_object(ObjectKind::Database, &Name::new(name))?;
        let mut database = Database::clone(self.catalog.database(name)?);
        refuse([(preset.name.as_deref().is_some_and(settings::is_limit), "this limit on a database")])?;
        self.apply_preset(&mut database.settings, preset)?;
        if database.settings.get(settings::SLOW) != self.catalog.database(name)?.settings.get(settings::SLOW)
        {
            settings::check_right(settings::SLOW, || self.catalog.is_superuser(&self.session.role))?;
        }
        self.catalog.put(database);
        Ok(())
    }

    /// Fails unless a session could start with it.
    pub(super) fn apply_preset(&self, presets: &mut Presets, Preset { name, value }: &Preset) -> Result<()> {
        let guarded = |all: &Presets| {
            let own = all.iter().filter(|(name, _)| name.eq_ignore_ascii_case(settings::VARIABLE_CONFLICT));
            Vec::from_iter(own.map(|(_, value)| value.clone()))
        };
        let before = guarded(presets);
        match (name.as_deref().map(settings::heading), value) {
            (Some(name), Some(value)) => {
                refuse([(
                    matches!(name, "leasegrid.restoring" | "leasegrid.database")
                        || name == "role" && value != "none",
                    "starting sessions with this setting",
                )])?;
                if settings::names().any(|known| known == name) {
                    lg_value::check_released("setting", name)?;
                }
                presets.insert(name.into(), value.clone());
                Settings::default().set_all(presets)?;
            }
            (Some(name), None) => drop(presets.remove(name)),
            (None, _) => presets.clear(),
        }
        if guarded(presets) != before && !self.session.is_restoring()? {
            let is_superuser = || self.catalog.is_superuser(&self.session.role);
            settings::check_right(settings::VARIABLE_CONFLICT, is_superuser)?;
        }
        Ok(())
    }

    pub(super) async fn empty_database(&mut self, database: &Database, force: bool) -> Result<()> {
        if database.oid == self.session.database {
            return Err(error!(OBJECT_IN_USE, "cannot drop the currently open database"));
        }
        self.await_departures(database, force).await?;
        for schema in Vec::from_iter(self.catalog.contents(database.oid).map(Entry::oid)) {
            self.empty_schema(schema).await?;
            self.catalog.remove(schema);
        }
        for publication in Vec::from_iter(self.catalog.publications_in(database.oid).map(|own| own.oid)) {
            self.catalog.remove(publication);
        }
        Ok(())
    }

    /// A session that this misses fails from its next statement on.
    async fn await_departures(&mut self, Database { oid, name, .. }: &Database, force: bool) -> Result<()> {
        refuse([(*oid == DATABASE_OID, "dropping or renaming the first database")])?;
        let deadline = Instant::now() + LEAVING_TIME;
        loop {
            let sessions = Viewer::of(self.session).sessions_in(name).await?;
            if sessions.is_empty() {
                return Ok(());
            } else if Instant::now() > deadline {
                return Err(error!(OBJECT_IN_USE, "database \"{name}\" is being accessed by other users")
                    .with_detail(format!("Sessions that use it: {}.", sessions.len())));
            }
            for pid in if force { sessions } else { Vec::new() } {
                signal_backend(self.session, pid, true).await?;
            }
            sleep(LEAVING_TIME / 50).await;
        }
    }
}

/// Whether it leaves all that is in the session's database alone.
pub(super) fn defines_outside(statement: &Define) -> bool {
    matches!(
        statement,
        Define::CreateDatabase { .. }
            | Define::ConfigureDatabase { .. }
            | Define::SetLetters { .. }
            | Define::AlterType { kind: ObjectKind::Database, .. }
            | Define::DropObjects { kind: ObjectKind::Database, .. }
            | Define::Comment { on: Commented::Role(_) | Commented::Object(ObjectKind::Database, _), .. }
    )
}

/// Likewise.
pub(super) fn administers_outside(admin: &Admin) -> bool {
    let Admin::Grant(grant) = admin else { return true };
    matches!(grant.on, GrantOn::Roles(_) | GrantOn::Objects(ObjectKind::Database, ..))
}
