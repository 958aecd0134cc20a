//! Finds the users' code that a statement may run (journal/statement-scope.md). Such code may read and write anything,
//! so a shortcut that goes by what the statement names needs a [`Closed`].

use std::collections::BTreeSet;
use std::ops::{BitOr, Deref};

use lg_catalog::{Catalog, ForeignKey, KeyAction, Table, Trigger, Volatility};
use lg_query::plan::expr::{calls_routine, calls_stable_routine, calls_volatile_routine};
use lg_value::Expr;

use super::{Body, Insert, Program, Source, Writing};

/// The functions that are not inlined, and the triggers that are not folded.
#[derive(Clone, Copy, Default)]
pub struct Code {
    pub has_volatile: bool,
    /// `IMMUTABLE` counts too.
    pub has_stable: bool,
}

/// A statement that runs no [`Code`], not even by a cascade.
pub struct Closed<'a, T = Program>(&'a T);

impl<T> Deref for Closed<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0
    }
}

impl BitOr for Code {
    type Output = Code;

    fn bitor(self, other: Code) -> Code {
        Code {
            has_volatile: self.has_volatile || other.has_volatile,
            has_stable: self.has_stable || other.has_stable,
        }
    }
}

impl FromIterator<Code> for Code {
    fn from_iter<I: IntoIterator<Item = Code>>(all: I) -> Code {
        all.into_iter().fold(Code::default(), Code::bitor)
    }
}

impl Code {
    const VOLATILE: Code = Code { has_volatile: true, has_stable: false };

    pub fn is_empty(self) -> bool {
        !self.has_volatile && !self.has_stable
    }

    fn closes<T>(self, statement: &T) -> Option<Closed<'_, T>> {
        self.is_empty().then_some(Closed(statement))
    }

    fn in_expr(expr: &Expr) -> Code {
        Code { has_volatile: calls_volatile_routine(expr), has_stable: calls_stable_routine(expr) }
    }

    fn called_by(trigger: &Trigger, catalog: &Catalog) -> Code {
        let function = catalog.routine_numbered(trigger.function);
        let has_stable = function.is_some_and(|own| own.traits.volatility != Volatility::Volatile);
        Code { has_volatile: !has_stable, has_stable }
    }

    fn fired_by(writing: &Writing, catalog: &Catalog) -> Code {
        let all = || writing.triggers.iter().flat_map(|own| &own.all);
        let called = all().filter(|own| own.assignments.is_none());
        let conditions = all().flat_map(|own| &own.condition).map(Code::in_expr);
        called.map(|own| Code::called_by(&own.trigger, catalog)).chain(conditions).collect()
    }

    /// What the actions of `keys` may come to, and those that they set off. They are bound only when they are due.
    fn in_cascades<'a>(mut keys: Vec<(&'a Table, &'a ForeignKey)>, catalog: &'a Catalog) -> Code {
        let (mut code, mut reached) = (Code::default(), BTreeSet::new());
        while let Some((child, key)) = keys.pop() {
            let actions = [key.rules.on_update, key.rules.on_delete];
            if actions.contains(&KeyAction::SetDefault) {
                code = code | Code::VOLATILE;
            }
            if actions.into_iter().any(writes_children) && reached.insert(child.oid) {
                code = code | child.triggers.iter().map(|own| Code::called_by(own, catalog)).collect();
                keys.extend(catalog.references_to(child.oid).map(|(child, key)| (&**child, key)));
            }
        }
        code
    }

    pub(super) fn in_body(body: &Body, catalog: &Catalog) -> Code {
        let called = body.exprs().into_iter().map(Code::in_expr).collect();
        let Some(writing) = body.writing() else { return called };
        let keys = catalog.references_to(writing.stored.table.oid).filter(|(_, key)| body.may_set_off(key));
        let keys = keys.map(|(child, key)| (&**child, key)).collect();
        called | Code::fired_by(writing, catalog) | Code::in_cascades(keys, catalog)
    }

    /// For an insert of rows that it is given.
    pub fn in_copy(insert: &Insert, catalog: &Catalog) -> Code {
        Code::fired_by(&insert.writing, catalog) | insert.exprs().into_iter().map(Code::in_expr).collect()
    }
}

fn writes_children(action: KeyAction) -> bool {
    !matches!(action, KeyAction::NoAction | KeyAction::Restrict)
}

impl Program {
    pub fn closed(&self) -> Option<Closed<'_>> {
        self.code.closes(self)
    }

    pub fn may_write(&self) -> bool {
        self.writes_rows() || self.code.has_volatile
    }
}

impl Insert {
    /// As [`Code::in_copy`].
    pub fn closed(&self, catalog: &Catalog) -> Option<Closed<'_, Insert>> {
        Code::in_copy(self, catalog).closes(self)
    }
}

impl Body {
    /// Whether its write may make `key`, which refers to its table, act on children.
    fn may_set_off(&self, key: &ForeignKey) -> bool {
        let updates = |writing: &Writing, set: &[(usize, Expr)]| {
            let is_computed = writing.triggers.is_some() || !writing.generated.is_empty();
            writes_children(key.rules.on_update)
                && (is_computed || set.iter().any(|(column, _)| key.parent_columns.contains(column)))
        };
        match self {
            Body::Select(_) => false,
            Body::Insert(insert) => {
                let update = insert.on_conflict.as_ref().and_then(|own| own.update.as_ref());
                update.is_some_and(|own| updates(&insert.writing, &own.set))
            }
            Body::Modify(modify) if modify.merge.is_some() => true,
            Body::Modify(modify) => match &modify.set {
                Some(set) => updates(&modify.writing, set),
                None => writes_children(key.rules.on_delete),
            },
        }
    }

    /// Whether users' code may run before it has ended.
    pub fn is_interrupted(&self) -> bool {
        self.exprs().into_iter().any(calls_routine)
            || self.writing().and_then(|own| own.triggers.as_ref()).is_some_and(|own| own.interrupt())
    }

    /// Whether volatile code may run between two of its rows.
    pub fn is_interrupted_by_row(&self) -> bool {
        self.exprs().into_iter().any(|own| Code::in_expr(own).has_volatile)
            || self.writing().is_some_and(Writing::goes_by_rows)
    }

    /// Whether its code may run before it, or one of the `later` bodies, has begun to read.
    pub fn runs_code_before_reading(&self, later: &[&Body]) -> bool {
        let reads =
            |body: &Body| matches!(body.source().source, Source::Lookup(_)) || body.source().needs_snapshot();
        let mut triggers = self.writing().into_iter().flat_map(|own| &own.triggers).flat_map(|own| &own.all);
        reads(self) && triggers.any(|own| own.trigger.rule.is_before && !own.trigger.rule.is_for_rows)
            || later.iter().any(|body| reads(body)) && self.is_interrupted()
    }
}
