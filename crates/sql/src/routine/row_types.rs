//! The row types that have changed while a call runs (journal/row-variables.md).

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_catalog::{Catalog, Declared, Entry, Oid};
use lg_types::{Result, error};
use lg_value::Type;

use crate::session::Session;

pub struct RowTypes {
    /// The last that it has looked at.
    catalog: Arc<Catalog>,
    has_moved: bool,
    /// As they were before other transactions changed them, each with its relation's name.
    outdated: Vec<(Type, Oid, String)>,
    /// The relations that its parameters, variables and result name.
    pub declared: BTreeSet<Oid>,
}

fn row_of(relation: Oid, catalog: &Catalog) -> Option<Type> {
    Declared::Named { oid: relation, is_array: false }
        .ty(catalog)
        .filter(|own| matches!(own, Type::Record(_)))
}

impl RowTypes {
    /// `catalog` gave the call's arguments and result their types.
    pub fn since(catalog: Arc<Catalog>) -> RowTypes {
        RowTypes { catalog, has_moved: false, outdated: Vec::new(), declared: BTreeSet::new() }
    }

    /// Call after each statement.
    pub fn follow(&mut self, session: &Session) {
        if session.plans_from(&self.catalog) {
            return;
        }
        let (old, new) = (std::mem::replace(&mut self.catalog, session.catalog()), &self.catalog);
        self.has_moved = true;
        // Its own changes would come again with each attempt.
        let is_others = |entry: &&Entry| !session.transaction.holds_catalog() && !old.is_temporary(entry);
        for entry in old.edits(new).filter_map(|edit| edit.old).filter(is_others) {
            let Some(ty) = row_of(entry.oid(), &old) else { continue };
            // Its name may have gone to another table.
            let namesake = new.oid(&entry.full_name()).filter(|_| entry.user_type().is_none());
            if [entry.oid()].into_iter().chain(namesake).any(|oid| row_of(oid, new).as_ref() != Some(&ty)) {
                self.outdated.push((ty, entry.oid(), entry.name().into()));
            }
        }
    }

    pub fn check(&self, ty: &Type) -> Result<()> {
        // Such rows are of a table with the same columns, which has not changed.
        let is_of_twin = |old: &Type, changed: &Oid| {
            !self.declared.contains(changed)
                && self.declared.iter().any(|&own| row_of(own, &self.catalog).as_ref() == Some(old))
        };
        match self.outdated.iter().find(|(old, oid, _)| has_part(ty, old) && !is_of_twin(old, oid)) {
            Some((.., name)) => {
                Err(error!(STALE_PLAN, "\"{name}\" was altered while a function used its row type"))
            }
            None => Ok(()),
        }
    }

    pub fn altered(&self, relation: Oid) -> Option<Type> {
        self.has_moved.then(|| row_of(relation, &self.catalog))?
    }
}

fn has_part(ty: &Type, part: &Type) -> bool {
    ty == part
        || match ty {
            Type::Array(element) => has_part(element, part),
            Type::Record(fields) => fields.iter().any(|own| has_part(own, part)),
            _ => false,
        }
}
