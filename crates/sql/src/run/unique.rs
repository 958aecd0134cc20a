//! Sends an update or upsert by a unique value whole to the owner of the row that is likely to have that value
//! (journal/reads-by-index.md).
//!
//! The owner writes only a row that has it, and then no other row does. In any other case nothing is written, and the
//! general path decides.

use lg_types::{Key, Result, Span, Timestamp};
use lg_value::{Change, Row};

use super::point::written;
use super::{Arguments, Output, Values, index};
use crate::driver::Executor;
use crate::program::{Body, ByUnique, Program, Writing};
use crate::watch::Watch;

/// What the general path takes over from an upsert's try, since a value must be drawn only once.
pub struct Proposed {
    pub row: Option<Values>,
    /// The index has just been found to lack its value.
    pub is_new: bool,
}

enum Found {
    Likely(Key),
    Absent,
    Unknown,
}

impl Executor<'_> {
    /// Runs a lone write that [has that form](Program::by_unique), in one way or the other.
    pub async fn run_by_unique(
        &mut self,
        program: &Program,
        arguments: &Arguments,
        watch: &mut Watch<'_>,
    ) -> Result<Output> {
        if let Some((writing, unique)) = program.by_unique() {
            let began = self.session.node.host.clock.now();
            let (proposed, found) =
                watch.over(self.find_likely(&program.body, writing, unique, arguments)).await?;
            if let Found::Likely(key) = &found {
                let change = Change {
                    plan: unique.plan.clone(),
                    params: arguments.params.clone(),
                    context: arguments.context,
                    proposed: proposed.as_ref().map(Row::encode),
                };
                let applied = self.apply(&writing.stored, key.clone(), &change, watch.tripped()).await?;
                if applied.affected {
                    let command = if proposed.is_some() { "INSERT 0" } else { "UPDATE" };
                    return Ok(written(command, writing.returning.is_some(), Some(applied.returned)));
                }
            } else if let (Found::Absent, None) = (&found, &proposed) {
                return watch.over(Box::pin(self.update_nothing(writing, began))).await;
            }
            self.attempt.tried =
                Some(Box::new(Proposed { row: proposed, is_new: matches!(found, Found::Absent) }));
        }
        watch.over(Box::pin(self.run(program, arguments))).await
    }

    /// The index may have lacked the value, when it `began`, only because the holder of a `LOCK TABLE` had yet to commit.
    async fn update_nothing(&mut self, writing: &Writing, began: Timestamp) -> Result<Output> {
        self.confirm_meanings().await?;
        self.rely_from(began);
        let met = self.session.txn.meet_table_lock(writing.stored.storage()).await;
        self.session.txn.rely_since(None);
        met.map(|()| written("UPDATE", writing.returning.is_some(), None))
    }

    /// With the row that an upsert proposes.
    async fn find_likely(
        &mut self,
        body: &Body,
        writing: &Writing,
        ByUnique { index, access, .. }: &ByUnique,
        arguments: &Arguments,
    ) -> Result<(Option<Values>, Found)> {
        let (proposed, entry) = match (body, access) {
            (Body::Insert(insert), _) => {
                let row =
                    self.proposed_rows(writing, &insert.rows, &[Vec::new()], arguments).await?.remove(0);
                self.check(writing, &row, arguments)?;
                let entry = index.unique_key(&row)?;
                (Some(row), entry)
            }
            // The general path knows what an error means.
            (_, access) => match access.as_ref().map(|own| own.spans(&arguments.over(&[]))) {
                Some(Ok(ref spans)) if let [Span::Key(entry)] = &spans[..] => (None, Some(entry.clone())),
                _ => (None, None),
            },
        };
        // An owner weighs a row before it computes on it, and may turn a long one away.
        let is_light =
            proposed.iter().flatten().map(lg_value::Value::bytes).sum::<usize>() <= crate::heavy::LIGHT_BYTES;
        let Some(entry) = entry.filter(|_| is_light) else { return Ok((proposed, Found::Unknown)) };
        if let Some(key) = self.session.node.hints.get(index, &entry) {
            return Ok((proposed, Found::Likely(key)));
        }
        let found = match self.session.txn.peek(index::storage(index.id), &entry, None).await? {
            Some(Some(found)) => {
                let key = index.row_key(&found)?;
                self.session.node.hints.set(index, &entry, Some(&key));
                Found::Likely(key)
            }
            Some(None) => Found::Absent,
            None => Found::Unknown,
        };
        Ok((proposed, found))
    }
}
