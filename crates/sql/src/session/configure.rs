//! `SET`, `RESET` and `SHOW`.

use std::sync::Arc;

use lg_types::{Result, error};
use lg_value::Value;

use super::Session;
use crate::run::{Count, Output};
use crate::settings::{self, Isolation, Settings};
use crate::syntax::Modes;

pub struct SavedSettings {
    pub(super) present: Arc<Settings>,
    /// As [`Transaction::settings`](super::Transaction::settings).
    pub(super) changed: Option<(Arc<Settings>, Arc<Settings>)>,
}

impl Session {
    /// A value of `None` resets.
    pub fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let (name, initial) = (name.to_ascii_lowercase(), self.initial.clone());
        settings::check_right(&name, || self.catalog().is_superuser(&self.role))?;
        if name == "role" {
            self.check_may_set_role(value.filter(|&role| role != "none"))?;
        } else if ["leasegrid.restoring", "leasegrid.database"].contains(&&*name) {
            self.check_not_acting(&name)?;
        }
        match (name.as_str(), value) {
            ("transaction_isolation", Some(level)) => {
                let isolation = Some(Isolation::parse(level).ok_or_else(|| settings::invalid(&name, level))?);
                self.set_modes(Modes { isolation, read_only: None })
            }
            ("transaction_read_only", Some(on)) => {
                self.set_modes(Modes { isolation: None, read_only: Some(settings::boolean(&name, on)?) })
            }
            (_, Some(value)) => self.change_settings(local, |settings| settings.set(&name, value)),
            (_, None) => self.change_settings(local, |settings| settings.reset(&name, &initial)),
        }
    }

    pub fn reset_all(&mut self) -> Result<()> {
        let initial = self.initial.clone();
        self.change_settings(false, |settings| {
            // As in PostgreSQL, the role stays.
            let earlier = std::mem::replace(settings, Settings::clone(&initial));
            settings.reset("role", &earlier)
        })
    }

    /// Ends a routine's `SET` clauses.
    pub fn put_back<'a>(
        &mut self,
        mut names: impl Iterator<Item = &'a String>,
        before: &Settings,
    ) -> Result<()> {
        names.try_for_each(|name| {
            self.change_settings(true, |settings| settings.reset(&name.to_ascii_lowercase(), before))
        })
    }

    fn change_settings(&mut self, local: bool, change: impl Fn(&mut Settings) -> Result<()>) -> Result<()> {
        let (_, lasting) =
            self.transaction.settings.get_or_insert_with(|| (self.settings.clone(), self.settings.clone()));
        let mut changed = Settings::clone(&self.settings);
        change(&mut changed)?;
        if !local {
            change(Arc::make_mut(lasting))?;
        }
        self.replace_settings(Arc::new(changed));
        Ok(())
    }

    pub fn save_settings(&self) -> SavedSettings {
        SavedSettings { present: self.settings.clone(), changed: self.transaction.settings.clone() }
    }

    /// Leaves no trace of what was set since.
    pub fn restore_settings(&mut self, saved: &SavedSettings) {
        self.transaction.settings.clone_from(&saved.changed);
        self.replace_settings(saved.present.clone());
    }

    /// The one place where they change, since the role and the alarm follow them.
    pub(super) fn replace_settings(&mut self, new: Arc<Settings>) {
        let old = std::mem::replace(&mut self.settings, new);
        if old.transaction_timeouts != self.settings.transaction_timeouts {
            self.set_alarm();
        }
        if old.role != self.settings.role {
            self.follow_chosen_role();
        }
    }

    pub fn set_transaction(&mut self, modes: Modes, session: bool) -> Result<()> {
        if !session {
            if self.is_outside_block() {
                self.warn(error!(
                    NO_ACTIVE_TRANSACTION,
                    "SET TRANSACTION can only be used in transaction blocks"
                ));
            }
            return self.set_modes(modes);
        }
        let isolation = modes.isolation.map(|level| ("default_transaction_isolation", level.name()));
        let read_only = modes.read_only.map(|on| ("default_transaction_read_only", settings::on_off(on)));
        isolation
            .into_iter()
            .chain(read_only)
            .try_for_each(|(name, value)| self.set(name, Some(value), false))
    }

    pub fn show(&self, name: Option<&str>) -> Result<Output> {
        let (facts, text) = (self.facts(), |text: &str| Value::Text(text.into()));
        let rows = match name {
            Some(name) => vec![vec![text(facts.setting(name)?)]],
            None => settings::names()
                .map(|name| Ok(vec![text(name), text(facts.setting(name)?), text("")]))
                .collect::<Result<_>>()?,
        };
        Ok(Output::rows("SHOW", Count::None, rows))
    }
}
