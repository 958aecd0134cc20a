//! `RAISE`, `ASSERT`, and what `GET STACKED DIAGNOSTICS` reads of an error.

use lg_catalog::Domain;
use lg_types::{Broken, Error, Result, SqlState, error};

use crate::Level;
use crate::code::{Item, Raise, Sql};
use crate::condition::{state_in, states_named};
use crate::run::Call;

/// An [`Error`] has no hint, so that ends its detail.
const HINT: &str = "HINT: ";

impl Call<'_> {
    async fn text_of(&mut self, sql: &Sql) -> Result<Option<String>> {
        Ok(self.evaluate(sql).await?.to_text(&self.machine.context()))
    }

    pub(crate) async fn raise(&mut self, Raise { level, state, format, options }: &Raise) -> Result<()> {
        let (mut state, mut message) = (state.clone(), None);
        if let Some((pieces, values)) = format {
            let message = message.insert(pieces[0].clone());
            for (value, piece) in values.iter().zip(&pieces[1..]) {
                message.extend([self.text_of(value).await?.as_deref().unwrap_or("<NULL>"), piece]);
            }
        }
        let (mut detail, mut hint, mut table, mut column, mut constraint) = (None, None, None, None, None);
        for (item, value) in options {
            let null = || error!(NULL_NOT_ALLOWED, "RAISE statement option cannot be null");
            let text = self.text_of(value).await?.ok_or_else(null)?;
            let was_set = match item {
                Item::State => {
                    let named = state_in(&text).map_or_else(|| states_named(&text).map(|all| all[0]), Ok)?;
                    state.replace((named, text)).is_some()
                }
                Item::Detail => detail.replace(text).is_some(),
                Item::Hint => hint.replace(format!("{HINT}{text}")).is_some(),
                Item::Table => table.replace(text).is_some(),
                Item::Column => column.replace(text).is_some(),
                Item::Constraint => constraint.replace(text).is_some(),
                _ => message.replace(text).is_some(),
            };
            if was_set {
                return Err(error!(SYNTAX_ERROR, "RAISE option already specified"));
            }
        }
        let usual = match level {
            None => SqlState(*b"P0001"),
            Some(Level::Warning) => SqlState::WARNING,
            Some(_) => SqlState::SUCCESS,
        };
        let (state, name) =
            state.filter(|own| own.0 != SqlState::SUCCESS).unwrap_or((usual, usual.as_str().into()));
        if level.is_none() && is_reserved(state) {
            return Err(Error::unsupported(format_args!("raising the code {state:?}")));
        }
        let mut raised = Error::new(state, message.unwrap_or(name));
        raised.detail = detail.into_iter().chain(hint).reduce(|detail, hint| format!("{detail}\n{hint}"));
        if table.is_some() || column.is_some() || constraint.is_some() {
            let [table, column, name] = [table, column, constraint].map(Option::unwrap_or_default);
            raised.broken = Some(Box::new(Broken { table, column, name }));
        }
        match level {
            Some(level) => self.machine.tell(*level, raised).await?,
            None => return Err(raised),
        }
        Ok(())
    }

    pub(crate) async fn assert(&mut self, condition: &Sql, message: Option<&Sql>) -> Result<()> {
        if !self.checks_asserts() || self.holds(condition).await? {
            return Ok(());
        }
        let text = if let Some(message) = message { self.text_of(message).await? } else { None };
        Err(Error::new(SqlState(*b"P0004"), text.unwrap_or_else(|| "assertion failed".into())))
    }
}

/// The node itself acts on these: it starts a statement again, or ends the session, or leaves the outcome open.
fn is_reserved(state: SqlState) -> bool {
    state.is_fatal()
        || matches!(
            &state.0,
            [b'4', b'0', b'L', ..]
                | [b'0', b'A', b'L', ..]
                | b"40003"
                | [b'5', b'7', b'P', ..]
                | [b'0', b'8', ..]
        )
}

pub fn item_of(error: &Error, item: Item) -> &str {
    let whole = error.detail.as_deref().unwrap_or_default();
    let after_detail = whole.split_once(&format!("\n{HINT}"));
    let (detail, hint) =
        whole.strip_prefix(HINT).map(|hint| ("", hint)).or(after_detail).unwrap_or((whole, ""));
    match (item, &error.broken) {
        (Item::State, _) => error.state.as_str(),
        (Item::Message, _) => &error.message,
        (Item::Detail, _) => detail,
        (Item::Hint, _) => hint,
        (Item::Table, Some(broken)) => &broken.table,
        (Item::Column, Some(broken)) => &broken.column,
        (Item::Constraint, Some(broken)) => &broken.name,
        (Item::Constraint, None) if let Some((_, Some(check))) = Domain::broken_in(error) => check,
        _ => "",
    }
}
