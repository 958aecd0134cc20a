//! `COMMENT`. Like `GRANT`, it changes nothing that a tablet knows, so it waits for no lease on a table.

use lg_catalog::{Entry, Subject, no_such_relation};
use lg_syntax::ast::{Commented, Name, RelationKind};
use lg_types::{Error, Result, error};

use super::Editor;

impl Editor<'_> {
    pub(super) fn comment(&mut self, on: &Commented, text: Option<&str>) -> Result<()> {
        let (entry, subject) = self.subject(on)?;
        let mut comments = entry.comments().clone();
        comments.remove(&subject);
        comments.extend(text.map(|text| (subject, text.into())));
        self.catalog.put(entry.with_comments(comments));
        Ok(())
    }

    fn subject(&self, on: &Commented) -> Result<(Entry, Subject)> {
        let (entry, subject) = match on {
            Commented::Object(kind, name) => return Ok((self.own_object(*kind, name)?, Subject::Whole)),
            Commented::Routine(name) => return Ok((Entry::Routine(self.own_routine(name)?), Subject::Whole)),
            Commented::Role(name) => {
                let role = self.role(name)?;
                self.check_superuser("comment on a role")?;
                return Ok((role.into(), Subject::Whole));
            }
            Commented::Relation(kind, name) => match (kind, self.commented(name)?) {
                (RelationKind::Index, own) if own.is_index() => (own.entry, Subject::Index(own.oid)),
                (_, own) if own.own_entry().is_some_and(|entry| entry.kind() == kind.noun()) => {
                    (own.entry, Subject::Whole)
                }
                _ => return Err(kind.mismatch(&name.name)),
            },
            Commented::Column(name, column) => match self.commented(name)?.own_entry() {
                Some(entry @ (Entry::Table(_) | Entry::View(_))) => {
                    let found = self.catalog.columns(entry.oid()).into_iter().find(|own| own.1 == column);
                    let missing = || {
                        error!(UNDEFINED_COLUMN, "column \"{column}\" of relation \"{name}\" does not exist")
                    };
                    (entry, Subject::Column(found.ok_or_else(missing)?.0))
                }
                _ => return Err(error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table or a view")),
            },
            Commented::Trigger(name, trigger) => {
                let entry = self.commented(name)?.entry;
                let table = self.catalog.table(&name.relation(&self.catalog)?)?;
                (entry, Subject::Trigger(table.triggers[table.trigger_named(trigger)?].oid))
            }
            Commented::Constraint(name, constraint) => {
                let relation = self.commented(name)?;
                let table = relation.own_entry().and_then(Entry::table);
                if table.is_some_and(|table| table.not_null_named(constraint).is_some()) {
                    return Err(Error::unsupported("a comment on a NOT NULL constraint"));
                }
                let found = table.and_then(|table| table.constraint_names().find(|own| own.1 == constraint));
                let missing = || {
                    error!(
                        UNDEFINED_OBJECT,
                        "constraint \"{constraint}\" for table \"{name}\" does not exist"
                    )
                };
                (relation.entry, Subject::Constraint(found.ok_or_else(missing)?.0))
            }
        };
        self.check_owner(&entry.full_name()).map(|()| (entry.clone(), subject))
    }

    fn commented(&self, written: &Name) -> Result<lg_catalog::Relation<'_>> {
        self.check_not_system(written)?;
        self.catalog
            .relation(&written.relation(&self.catalog)?)
            .ok_or_else(|| no_such_relation(&written.name))
    }
}
