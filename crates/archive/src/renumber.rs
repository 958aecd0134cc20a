//! Gives a definition other numbers: its own, its parts', and those of all that it refers to.

use std::sync::Arc;

use lg_catalog::{Check, Column, Definition, Entry, FullName, Indexed, Oid, Part, Subject, Table, Values};
use lg_value::Type;

pub(crate) struct Renumbering<'a> {
    pub number: &'a mut dyn FnMut(Oid) -> Oid,
    /// A [`Type`] has a copy of its enum's labels. This gets one with its new number.
    pub refresh: &'a dyn Fn(&Type) -> Type,
}

impl Renumbering<'_> {
    pub fn entry(&mut self, mut entry: Entry) -> Entry {
        let name = FullName::new((self.number)(entry.place().1), entry.name());
        match &mut entry {
            Entry::Table(table) => self.table(Arc::make_mut(table)),
            Entry::View(view) => {
                let view = Arc::make_mut(view);
                self.oid(&mut view.oid);
                self.definition(&mut view.query);
                view.columns.iter_mut().for_each(|(_, ty)| self.ty(ty));
            }
            Entry::Sequence(sequence) => {
                let sequence = Arc::make_mut(sequence);
                self.oid(&mut sequence.oid);
                sequence.owned_by.iter_mut().for_each(|(table, _)| self.oid(table));
            }
            Entry::UserType(own) => {
                let own = Arc::make_mut(own);
                self.oid(&mut own.oid);
                if let Values::Domain(domain) = &mut own.values {
                    self.column(&mut domain.value);
                    domain.checks.iter_mut().for_each(|check| self.check(check));
                } else if let Values::Composite(fields) = &mut own.values {
                    fields.iter_mut().for_each(|(_, ty)| self.ty(ty));
                }
            }
            Entry::Routine(routine) => {
                let routine = Arc::make_mut(routine);
                self.oid(&mut routine.oid);
                self.declared(&mut routine.returns);
                for parameter in &mut routine.parameters {
                    self.declared(&mut parameter.ty);
                    parameter.default.iter_mut().for_each(|own| self.definition(own));
                }
            }
            Entry::Role(role) => self.oid(&mut Arc::make_mut(role).oid),
            Entry::Extension(extension) => self.oid(&mut Arc::make_mut(extension).oid),
            Entry::Schema(schema) => {
                let schema = Arc::make_mut(schema);
                [&mut schema.oid, &mut schema.database].into_iter().for_each(|oid| self.oid(oid));
            }
            Entry::Publication(publication) => {
                let publication = Arc::make_mut(publication);
                [&mut publication.oid, &mut publication.database].into_iter().for_each(|oid| self.oid(oid));
            }
            Entry::Database(database) => self.oid(&mut Arc::make_mut(database).oid),
        }
        let comments = entry.comments().clone().into_iter().map(|(mut subject, text)| {
            if let Subject::Index(oid) | Subject::Constraint(oid) | Subject::Trigger(oid) = &mut subject {
                self.oid(oid);
            }
            (subject, text)
        });
        entry.with_name(name).with_comments(comments.collect())
    }

    fn oid(&mut self, oid: &mut Oid) {
        *oid = (self.number)(*oid);
    }

    fn declared(&mut self, ty: &mut lg_catalog::Declared) {
        if let lg_catalog::Declared::Named { oid, .. } = ty {
            self.oid(oid);
        }
    }

    fn table(&mut self, table: &mut Table) {
        self.oid(&mut table.oid);
        table.columns.iter_mut().for_each(|column| self.column(column));
        table.primary_key.iter_mut().for_each(|key| self.oid(&mut key.oid));
        for index in &mut table.indexes {
            self.oid(&mut index.oid);
            index.predicate.iter_mut().for_each(|own| self.definition(own));
            for key in &mut index.keys {
                if let Indexed::Computed { ty, definition, .. } = &mut key.value {
                    self.ty(ty);
                    self.definition(definition);
                }
            }
        }
        table.checks.iter_mut().for_each(|check| self.check(check));
        for key in &mut table.foreign_keys {
            [&mut key.oid, &mut key.parent, &mut key.parent_key].into_iter().for_each(|oid| self.oid(oid));
        }
        for trigger in &mut table.triggers {
            [&mut trigger.oid, &mut trigger.function].into_iter().for_each(|oid| self.oid(oid));
            trigger.condition.iter_mut().for_each(|own| self.definition(own));
        }
        table.materialized.iter_mut().for_each(|own| self.definition(&mut own.query));
        table.publications =
            table.publications.keys().map(|&oid| ((self.number)(oid), Default::default())).collect();
        table.disabled_keys = table.disabled_keys.iter().map(|&oid| (self.number)(oid)).collect();
    }

    fn column(&mut self, column: &mut Column) {
        // The type of a dropped column may be gone.
        if !column.hidden {
            self.ty(&mut column.ty);
        }
        column.domain.iter_mut().for_each(|oid| self.oid(oid));
        column.default.iter_mut().chain(&mut column.generated).for_each(|own| self.definition(own));
    }

    fn check(&mut self, check: &mut Check) {
        self.oid(&mut check.oid);
        self.definition(&mut check.condition);
    }

    fn ty(&mut self, ty: &mut Type) {
        match ty {
            Type::Enum(own) => {
                self.oid(&mut Arc::make_mut(own).oid);
                *ty = (self.refresh)(ty);
            }
            Type::Array(element) => self.ty(element),
            Type::Record(fields) => {
                let mut all = fields.to_vec();
                all.iter_mut().for_each(|field| self.ty(field));
                *fields = fields.retyped(all.into_iter().collect());
            }
            _ => {}
        }
    }

    fn definition(&mut self, definition: &mut Definition) {
        for part in &mut definition.parts {
            match part {
                Part::Text(_) | Part::Column(_) => {}
                Part::Name(oid)
                | Part::Type(oid)
                | Part::Label(oid, _)
                | Part::Function(oid, _)
                | Part::Routine(oid) => self.oid(oid),
                Part::Read(read) => {
                    read.key.iter_mut().chain([&mut read.relation]).for_each(|oid| self.oid(oid))
                }
            }
        }
    }
}
