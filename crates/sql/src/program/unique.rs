//! Recognises an update or upsert that names its one row by a unique index, so that the row's owner can run it.

use std::sync::Arc;

use lg_query::plan::{Access, BoundIndex, Column, OnConflict, Op, Plan, expr, has_one_form};
use lg_types::Result;
use lg_value::{Action, Comparison, Expr, SharedPlan, Type, Update};

use super::lay::{Layer, whole_row};
use super::write::moves_keys;
use super::{Insert, Writing};
use crate::call;

/// The statement as an [`Action::Guess`], whose filter only the row with the unique value can pass.
pub struct ByUnique {
    pub index: Arc<BoundIndex>,
    /// The way to an update's entry. An upsert's is that of the row which it proposes.
    pub access: Option<Access>,
    pub plan: SharedPlan,
}

/// An update's search for its row.
pub(super) struct Search {
    access: Access,
    /// Over the table's row.
    filter: Expr,
}

impl Layer<'_> {
    /// If `input` leases the rows of one table, and finds them by one value of a unique index.
    pub(super) fn unique_search(&self, input: &Plan) -> Result<Option<Search>> {
        let (Op::Lock(_), [Plan { op: Op::Scan(scan), .. }]) = (&input.op, &input.inputs[..]) else {
            return Ok(None);
        };
        let table = &self.common.tables[scan.table];
        let all = scan.candidates(table, &[], self.unreadable_indexes).into_iter().map(|own| own.access);
        let is_unique = |own: &Access| own.index.is_some() && own.is_one_key() && own.is_sure();
        let Some(access) = all.filter(|_| scan.lookup.is_none()).find(is_unique) else { return Ok(None) };
        let row: Vec<Column> = whole_row(table, &scan.columns);
        Ok(Some(Search { access, filter: expr::positioned(&expr::all(scan.filter.clone()), &row)? }))
    }
}

impl Search {
    pub(super) fn for_update(self, writing: &Writing, set: &[(usize, Expr)]) -> Option<Box<ByUnique>> {
        let (index, update) =
            (self.access.index.clone()?, Update { filter: Some(self.filter), set: set.into() });
        writing.by_unique(index, Some(self.access), update)
    }
}

impl Insert {
    pub(super) fn to_upsert(&self) -> Option<Box<ByUnique>> {
        let (Some(OnConflict { arbiters, update: Some(update) }), [row]) =
            (&self.on_conflict, &self.rows[..])
        else {
            return None;
        };
        let (&[Some(arbiter)], width) = (&arbiters[..], row.len()) else { return None };
        let index = &self.writing.indexes[arbiter];
        if !self.source.is_unit()
            || row.iter().any(|value| call::needs_transaction(value) || call::configures(value))
            || index.is_mutable
            || index.exprs().any(Expr::may_abbreviate_zone)
        {
            return None;
        }
        let excluded = |own: &Expr| {
            let mut shifted = own.clone();
            shifted.rewrite(&mut |part| {
                if let lg_value::Kind::Column(position) = &mut part.kind {
                    *position += width;
                }
            });
            shifted
        };
        let keys = || index.keys.iter().map(|key| &key.expr);
        let clashes = keys().map(|key| expr::compare(Comparison::Eq, key.clone(), excluded(key)));
        let clashes = expr::all(index.predicate.iter().cloned().chain(clashes).collect());
        // The statement's own condition must see no other row.
        let filter = match update.filter.clone() {
            None => clashes,
            Some(own) => Expr::new(
                lg_value::Kind::Case,
                Type::Bool,
                vec![clashes, own, Expr::constant(false, Type::Bool)],
            ),
        };
        // Libraries also set the unique column, to the value that it has.
        let keeps = |(column, value): &(usize, Expr)| {
            let own = |key: &&Expr| expr::as_column(key) == Some(*column) && has_one_form(&key.ty);
            keys().filter(own).any(|key| *value == excluded(key))
        };
        let set = update.set.iter().filter(|own| !keeps(own)).cloned().collect();
        self.writing.by_unique(index.clone(), None, Update { filter: Some(filter), set })
    }
}

impl Writing {
    fn by_unique(
        &self,
        index: Arc<BoundIndex>,
        access: Option<Access>,
        update: Update,
    ) -> Option<Box<ByUnique>> {
        let table = &self.stored.table;
        // Only sessions know what a table without a key refuses, as when it is published.
        (table.primary_key.is_some() && !moves_keys(table, &update.set)).then_some(())?;
        let plan = self.plan_at_owner(Action::Guess(update), self.returning.clone().unwrap_or_default())?;
        Some(Box::new(ByUnique { index, access, plan: plan.into() }))
    }
}
