//! `CREATE SEQUENCE` and `ALTER SEQUENCE`.

use std::sync::Arc;

use lg_catalog::{Class, Column, Entry, FullName, Oid, Sequence, Table, no_such_relation};
use lg_syntax::ast::SequenceOption;
use lg_types::{Result, error};
use lg_value::Type;

use super::Editor;
use crate::call;
use crate::syntax::refuse;

fn range_of(ty: &Type) -> Result<(i64, i64)> {
    match ty {
        Type::Int2 => Ok((i16::MIN.into(), i16::MAX.into())),
        Type::Int4 => Ok((i32::MIN.into(), i32::MAX.into())),
        Type::Int8 => Ok((i64::MIN, i64::MAX)),
        _ => {
            Err(error!(INVALID_PARAMETER_VALUE, "a sequence or identity must be smallint, integer or bigint"))
        }
    }
}

fn in_another_schema() -> lg_types::Error {
    error!(NOT_IN_PREREQUISITE_STATE, "sequence must be in same schema as table it is linked to")
}

fn holds_limits(ty: &Type, options: &[SequenceOption]) -> bool {
    range_of(ty).is_ok_and(|(least, most)| {
        options.iter().all(|option| match option {
            SequenceOption::Min(Some(limit)) | SequenceOption::Max(Some(limit)) => {
                (least..=most).contains(limit)
            }
            _ => true,
        })
    })
}

impl Editor<'_> {
    pub(super) fn create_sequence(
        &mut self,
        name: &FullName,
        options: &[SequenceOption],
        column: Option<(&Table, usize)>,
    ) -> Result<Oid> {
        let ty = column.map_or(Type::Int8, |(table, position)| table.columns[position].ty.clone());
        // 0.1.0 could change the type of an identity column, and leave its sequence as it was.
        let ty = if self.session.is_restoring()? && !holds_limits(&ty, options) { Type::Int8 } else { ty };
        let oid = self.new_oid();
        let sequence = Sequence {
            owned_by: column.map(|(table, position)| (table.oid, position)),
            access: self.catalog.first_access(
                column.map_or(&*self.session.role, |(table, _)| &table.access.owner),
                Class::Sequences,
                name.schema,
            ),
            ..Sequence::new(oid, name.clone(), ty)
        };
        self.put_sequence(sequence, options, true).map(|_| oid)
    }

    pub(super) async fn alter_sequence(&mut self, name: &FullName, options: &[SequenceOption]) -> Result<()> {
        self.check_owner(name)?;
        let old = self.catalog.sequence(name).ok_or_else(|| no_such_relation(name))?.clone();
        let mut new = self.put_sequence(Sequence::clone(&old), options, false)?;
        if new.counter != old.counter
            || (new.increment, new.min, new.max) == (old.increment, old.min, old.max)
        {
            return Ok(());
        }
        // The old counter is one old step ahead, or any way past an old limit.
        let position = call::freeze_counter(self.session, &old).await?;
        if !(new.min..=new.max).contains(&position.value) {
            let (value, min, max) = (position.value, new.min, new.max);
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "the sequence stands at {value}, which is not between {min} and {max}"
            ));
        }
        (new.counter, new.first) = (self.session.node.host.random(), position.value);
        call::start_counter(self.session, &new, position).await?;
        self.catalog.put(new);
        Ok(())
    }

    fn put_sequence(
        &mut self,
        mut sequence: Sequence,
        options: &[SequenceOption],
        new: bool,
    ) -> Result<Sequence> {
        let (old_least, old_most) = range_of(&sequence.ty)?;
        let (mut min, mut max) = ((!new).then_some(sequence.min), (!new).then_some(sequence.max));
        let is_identity = |table: &Arc<Table>| {
            table.columns.iter().filter_map(Column::identity_sequence).any(|own| own == sequence.oid)
        };
        let moves = options.iter().any(|option| matches!(option, SequenceOption::OwnedBy(_)));
        let moves_identity = moves
            && (new && sequence.owned_by.is_some()
                || self.catalog.dependents(sequence.oid).filter_map(Entry::table).any(is_identity));
        refuse([(moves_identity, "OWNED BY for an identity column's sequence")])?;
        let (mut start, mut restart) = ((!new).then_some(sequence.start), new.then_some(None));
        for option in options {
            match option {
                SequenceOption::Type(ty) => sequence.ty = lg_bind::data_type(ty)?,
                SequenceOption::Increment(step) => sequence.increment = *step,
                SequenceOption::Min(value) => min = *value,
                SequenceOption::Max(value) => max = *value,
                SequenceOption::Start(value) => start = Some(*value),
                SequenceOption::Restart(value) => restart = Some(*value),
                SequenceOption::Cache(count) => sequence.cache = *count,
                SequenceOption::Name(name) if new && sequence.owned_by.is_some() => {
                    if name.bare().is_none() && self.new_name(name)? != sequence.name {
                        return Err(in_another_schema());
                    }
                }
                SequenceOption::Name(_) => {
                    return Err(error!(SYNTAX_ERROR, "SEQUENCE NAME belongs to an identity column"));
                }
                SequenceOption::OwnedBy(None) => sequence.owned_by = None,
                SequenceOption::OwnedBy(Some((table, column))) => {
                    let table = self.catalog.table(&table.relation(&self.catalog)?)?;
                    self.check_owner(&table.name)?;
                    if table.name.schema != sequence.name.schema {
                        return Err(in_another_schema());
                    } else if table.access.owner != sequence.access.owner && !self.session.is_restoring()? {
                        return Err(error!(
                            NOT_IN_PREREQUISITE_STATE,
                            "a sequence must have the same owner as its table"
                        ));
                    }
                    sequence.owned_by = Some((table.oid, table.position(column)?));
                }
            }
        }
        let (ascending, (least, most)) = (sequence.increment > 0, range_of(&sequence.ty)?);
        // A limit that was the old type's follows the type, unless it is given.
        if !options.iter().any(|option| matches!(option, SequenceOption::Min(_))) && min == Some(old_least) {
            min = Some(least);
        }
        if !options.iter().any(|option| matches!(option, SequenceOption::Max(_))) && max == Some(old_most) {
            max = Some(most);
        }
        (sequence.min, sequence.max) = (
            min.unwrap_or(if ascending { 1 } else { least }),
            max.unwrap_or(if ascending { most } else { -1 }),
        );
        sequence.start = start.unwrap_or(if ascending { sequence.min } else { sequence.max });
        if let Some(first) = restart {
            // A new counter, so that a rollback finds the old one as it was.
            (sequence.counter, sequence.first) =
                (self.session.node.host.random(), first.unwrap_or(sequence.start));
        }
        let ordered = |value| [least, sequence.min, value, sequence.max, most].is_sorted();
        if sequence.increment == 0
            || sequence.cache < 1
            || !ordered(sequence.start)
            || restart.is_some() && !ordered(sequence.first)
        {
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "a sequence must move, cache at least 1, and start between limits that fit its type"
            ));
        }
        self.catalog.put(sequence.clone());
        Ok(sequence)
    }

    /// The sequences that belong to one of the table's columns, or to any.
    pub(super) fn sequences_of(&self, table: &Table, column: Option<usize>) -> Vec<Arc<Sequence>> {
        let belongs = |(_, position)| column.is_none_or(|column| column == position);
        let owned = self.catalog.dependents(table.oid).filter_map(Entry::sequence);
        owned.filter(|sequence| sequence.owned_by.is_some_and(belongs)).cloned().collect()
    }
}
