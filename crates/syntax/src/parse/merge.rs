//! `MERGE`.

use lg_types::Result;

use super::Parser;
use crate::ast::{Match, Merge, MergeAction, MergeClause, With};

impl Parser<'_> {
    pub(super) fn merge(&mut self, with: Option<With>) -> Result<Merge> {
        let table = self.expect("into").and_then(|()| self.target())?;
        let source = self.expect("using").and_then(|()| self.table_reference())?;
        let on = self.expect("on").and_then(|()| self.expr())?;
        let mut clauses = vec![self.merge_clause()?];
        while self.sees("when") {
            clauses.push(self.merge_clause()?);
        }
        Ok(Merge { with, table, source, on, clauses, returning: self.returning()? })
    }

    fn merge_clause(&mut self) -> Result<MergeClause> {
        self.expect("when")?;
        let when = match self.expect_any(&[
            "matched",
            "not matched by source",
            "not matched by target",
            "not matched",
        ])? {
            "matched" => Match::Both,
            "not matched by source" => Match::OnlyTarget,
            _ => Match::OnlySource,
        };
        let condition = self.after("and", Self::expr)?;
        self.expect("then")?;
        let action = if self.eat("do nothing") {
            None
        } else if when == Match::OnlySource {
            let (columns, overriding_identity, has_values) =
                self.expect("insert").and_then(|()| self.inserted_columns())?;
            let values =
                has_values.then(|| self.expect("values").and_then(|()| self.bracketed_list(Self::expr)));
            Some(MergeAction::Insert {
                columns,
                overriding_identity,
                values: values.transpose()?.unwrap_or_default(),
            })
        } else if self.eat("delete") {
            Some(MergeAction::Delete)
        } else {
            Some(MergeAction::Update(self.expect("update").and_then(|()| self.assignments())?))
        };
        Ok(MergeClause { when, condition, action })
    }
}
