//! The settings that begin with `plpgsql.`.

use lg_catalog::Precedence;
use lg_types::{Error, Result};

use crate::run::Call;
use crate::{Level, Machine};

/// What `plpgsql.variable_conflict` asks for, unless that is an error.
pub(crate) fn precedence(machine: &dyn Machine) -> Option<Precedence> {
    match machine.setting("plpgsql.variable_conflict")?.to_ascii_lowercase().as_str() {
        "use_variable" => Some(Precedence::Variable),
        "use_column" => Some(Precedence::Column),
        _ => None,
    }
}

impl Call<'_> {
    pub(crate) fn checks_asserts(&self) -> bool {
        let is_off =
            |value: &str| ["off", "false", "no", "f", "0"].iter().any(|own| own.eq_ignore_ascii_case(value));
        !self.machine.setting("plpgsql.check_asserts").is_some_and(is_off)
    }

    fn lists(&self, setting: &str, check: &str) -> bool {
        let mut items = self.machine.setting(setting).into_iter().flat_map(|own| own.split(','));
        items.any(|item| ["all", check].iter().any(|own| own.eq_ignore_ascii_case(item.trim())))
    }

    pub(crate) fn has_extra(&self, check: &str) -> bool {
        self.lists("plpgsql.extra_errors", check) || self.lists("plpgsql.extra_warnings", check)
    }

    /// For what such a `check` has found.
    pub(crate) async fn report_extra(&mut self, check: &str, error: Error) -> Result<()> {
        if self.lists("plpgsql.extra_errors", check) {
            return Err(error);
        } else if self.has_extra(check) {
            self.machine.tell(Level::Warning, error).await?;
        }
        Ok(())
    }
}
