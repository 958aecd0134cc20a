//! `RAISE`, `ASSERT`, and what `GET STACKED DIAGNOSTICS` reads of an error.

use lg_types::{Error, Result, SqlState, error};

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
        let (mut detail, mut hint, mut table, mut part) = (None, None, None, None);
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
                Item::Column | Item::Constraint => part.replace(text).is_some(),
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
        if table.is_some() || part.is_some() {
            raised = raised.breaking(&table.unwrap_or_default(), &part.unwrap_or_default());
        }
        match level {
            Some(level) => self.machine.tell(*level, raised).await?,
            None => return Err(raised),
        }
        Ok(())
    }

    pub(crate) async fn assert(&mut self, condition: &Sql, message: Option<&Sql>) -> Result<()> {
        if self.holds(condition).await? {
            return Ok(());
        }
        let text = if let Some(message) = message { self.text_of(message).await? } else { None };
        Err(Error::new(SqlState(*b"P0004"), text.unwrap_or_else(|| "assertion failed".into())))
    }
}

/// The node itself acts on these: it starts a statement again, or ends the session, or leaves the outcome open.
fn is_reserved(state: SqlState) -> bool {
    matches!(
        &state.0,
        [b'4', b'0', b'L', ..]
            | [b'0', b'A', b'L', ..]
            | b"40003"
            | [b'5', b'7', b'P', ..]
            | [b'0', b'8', ..]
            | b"25P03"
    )
}

pub fn item_of(error: &Error, item: Item) -> &str {
    let whole = error.detail.as_deref().unwrap_or_default();
    let (detail, hint) = whole.rsplit_once(HINT).unwrap_or((whole, ""));
    let is_of_column = error.state == SqlState::NOT_NULL_VIOLATION;
    match (item, &error.broken) {
        (Item::State, _) => error.state.as_str(),
        (Item::Message, _) => &error.message,
        (Item::Detail, _) => detail.strip_suffix('\n').unwrap_or(detail),
        (Item::Hint, _) => hint,
        (Item::Table, Some(broken)) => &broken.table,
        (Item::Column, Some(broken)) if is_of_column => &broken.name,
        (Item::Constraint, Some(broken)) if !is_of_column => &broken.name,
        _ => "",
    }
}
