//! Column definitions, for `CREATE TABLE` and `ADD COLUMN`.

use lg_catalog::{Catalog, Collation, Column, Definition, Identity, MAX_NAME_BYTES, Oid, ROW_ID, Table};
use lg_syntax::ast::{self, ColumnOption, SequenceOption};
use lg_types::{Result, error};
use lg_value::{Expr, Type};

use super::constraint::check_unused;
use super::{Editor, check_name, free_name};
use crate::system::Viewer;

/// PostgreSQL's limit. Dropped columns count.
const MAX_COLUMNS: usize = 1600;

pub(super) fn check_storable(ty: &Type) -> Result<()> {
    match ty.element().unwrap_or(ty) {
        Type::Void | Type::Record(_) | Type::Unknown => {
            Err(error!(INVALID_TABLE_DEFINITION, "a column cannot have the type {ty}"))
        }
        _ => Ok(()),
    }
}

/// Keys the table by a new hidden column.
pub(super) fn row_id_column(table: &mut Table) {
    (table.primary_key, table.key) = (None, vec![table.columns.len()]);
    table.columns.push(Column { hidden: true, ..Column::new(ROW_ID.into(), Type::Int8) });
}

/// The column keeps its place in stored rows.
pub(super) fn hide_column(table: &mut Table, position: usize) {
    table.access.forget_column(position);
    let column = &mut table.columns[position];
    let name = match column.is_row_id() {
        true => format!("{ROW_ID}........{}", position + 1),
        false => format!("........pg.dropped.{}........", position + 1),
    };
    *column = Column { hidden: true, ..Column::new(name, column.ty.clone()) };
}

pub(super) fn serial(ty: &ast::TypeName) -> Option<Type> {
    match ty.name.builtin().filter(|_| !ty.array && ty.modifiers.is_empty())? {
        "smallserial" | "serial2" => Some(Type::Int2),
        "serial" | "serial4" => Some(Type::Int4),
        "bigserial" | "serial8" => Some(Type::Int8),
        _ => None,
    }
}

/// Gives a column the collation of its type, if that has one.
pub(super) fn reset_collation(column: &mut Column, catalog: &Catalog) {
    column.collation = match column.ty.element().unwrap_or(&column.ty) {
        _ if let Some((_, domain)) = catalog.domains(column.domain).next() => domain.value.collation,
        Type::Name => Some(Collation::C),
        ty => ty.is_string().then_some(Collation::Default),
    };
}

fn collate(table: &mut Table, position: usize, name: &ast::Name) -> Result<()> {
    let collation = lg_bind::collation(name)?;
    let ty = &table.columns[position].ty;
    if !ty.element().unwrap_or(ty).is_string() {
        return Err(error!(DATATYPE_MISMATCH, "collations are not supported by type {ty}"));
    }
    table.columns[position].collation = Some(collation);
    Ok(())
}

impl Editor<'_> {
    pub(super) fn check_column_name(&self, table: &Table, name: &str) -> Result<()> {
        check_name(name)?;
        // Versions 0.1.0 and 0.2.0 allowed these.
        if lg_query::SYSTEM_COLUMNS.contains(&name) && !self.session.is_restoring()? {
            return Err(error!(DUPLICATE_COLUMN, "column name \"{name}\" is that of a system column"));
        } else if name == ROW_ID || table.position(name).is_ok() {
            return Err(error!(
                DUPLICATE_COLUMN,
                "column \"{name}\" of relation \"{}\" already exists", table.name
            ));
        }
        Ok(())
    }

    pub(super) fn plain_column(&self, table: &mut Table, name: String, ty: Type) -> Result<()> {
        self.check_column_name(table, &name)?;
        check_storable(&ty)?;
        if table.columns.len() >= MAX_COLUMNS {
            return Err(error!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns"));
        }
        table.columns.push(Column::new(name, ty));
        Ok(())
    }

    pub(super) fn column_type(&self, written: &ast::TypeName) -> Result<Type> {
        crate::resolve::check_type_name(&self.catalog, written)?;
        let shaped = |ty: Type| if written.array { ty.array() } else { ty };
        Ok(match written.name.builtin() {
            // Only `CREATE TABLE AS` makes such a column, and a restore must make it again.
            Some("regclass") if self.session.is_restoring()? => shaped(Type::Reference),
            Some("regtype") if self.session.is_restoring()? => shaped(Type::Regtype),
            Some(lg_bind::AS_BEFORE) if self.session.is_restoring()? => shaped(Type::Char(None)),
            _ => match lg_query::data_type(written, &self.catalog)? {
                ty if matches!(ty.element().unwrap_or(&ty), Type::Record(_)) => {
                    return Err(lg_types::Error::unsupported("a column or a field of a composite type"));
                }
                // Such a column of 0.1.0 or 0.2.0 drops trailing spaces, and its checks may count on that.
                ty if ty.holds(&Type::Char(None)) && !self.session.settings.restoring_older => ty.unlimited(),
                ty => ty,
            },
        })
    }

    pub(super) fn domain_named(&self, written: &ast::TypeName) -> Option<Oid> {
        written.name.user_type(&self.catalog).filter(|own| own.domain().is_some()).map(|own| own.oid)
    }

    pub(super) fn time_precision(&self, written: &ast::TypeName) -> Option<u8> {
        match self.catalog.domains(self.domain_named(written)).next() {
            Some((_, domain)) => domain.value.time_precision,
            None => lg_bind::time_precision(written),
        }
    }

    pub(super) fn define_column(&mut self, table: &mut Table, column: &ast::ColumnDefinition) -> Result<()> {
        // A backup spells out a serial column, so there the word names a user's type.
        let is_users = self.session.is_restoring()? && column.ty.name.user_type(&self.catalog).is_some();
        let (serial, position) = (serial(&column.ty).filter(|_| !is_users), table.columns.len());
        let ty = serial.clone().map_or_else(|| self.column_type(&column.ty), Ok)?;
        self.plain_column(table, column.name.clone(), ty)?;
        table.columns[position].time_precision = self.time_precision(&column.ty).filter(|_| serial.is_none());
        table.columns[position].domain = self.domain_named(&column.ty).filter(|_| serial.is_none());
        // A backup names every collation that was known.
        if !self.session.is_restoring()? {
            reset_collation(&mut table.columns[position], &self.catalog);
        }
        if let Some(name) = &column.not_null_name {
            // Cut short as in PostgreSQL, since earlier releases took a name of any length here.
            let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
            check_unused(table, name)?;
            table.columns[position].not_null_name = Some(name.into());
        }
        if serial.is_some() {
            self.number_from_sequence(table, position, &[])?;
        }
        column.options.iter().try_for_each(|option| self.column_option(table, position, option))?;
        if table.columns[position].not_null && column.options.contains(&ColumnOption::Null) {
            return Err(error!(SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations"));
        }
        Ok(())
    }

    fn column_option(&mut self, table: &mut Table, position: usize, option: &ColumnOption) -> Result<()> {
        let column = &mut table.columns[position];
        match option {
            ColumnOption::Null => {}
            ColumnOption::NotNull => column.not_null = true,
            ColumnOption::Default(_) | ColumnOption::Identity(_) | ColumnOption::Generated(_)
                if column.default.is_some() || column.generated.is_some() =>
            {
                return Err(error!(
                    SYNTAX_ERROR,
                    "multiple default values specified for column \"{}\"", column.name
                ));
            }
            ColumnOption::Default(default) => self.set_default(column, default)?,
            // It may name a later column, so `define_generated` completes it.
            ColumnOption::Generated(_) => column.generated = Some(Definition::default()),
            ColumnOption::Identity(identity) => self.make_identity(table, position, identity)?,
            ColumnOption::Collate(name) => collate(table, position, name)?,
        }
        Ok(())
    }

    pub(super) fn set_default(&mut self, column: &mut Column, default: &str) -> Result<()> {
        let is_null = matches!(lg_syntax::expression(default)?, ast::Expr::Literal(ast::Literal::Null, _));
        // A NULL still hides a domain's default.
        column.default = if is_null && column.domain.is_none() {
            None
        } else {
            Some(self.resolver()?.default(default, column)?)
        };
        Ok(())
    }

    /// For expressions that the session is about to compute.
    pub(super) fn viewer(&self) -> Viewer {
        Viewer::with(self.session, &self.catalog)
    }

    pub(super) fn default_of(&self, table: &Table, position: usize) -> Result<Expr> {
        self.viewer().namespace().default(table, position)
    }

    pub(super) fn make_identity(
        &mut self,
        table: &mut Table,
        position: usize,
        identity: &ast::Identity,
    ) -> Result<()> {
        if table.columns[position].domain.is_some() {
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "identity column type must be smallint, integer, or bigint"
            ));
        }
        table.columns[position].identity =
            Some(if identity.always { Identity::Always } else { Identity::ByDefault });
        self.number_from_sequence(table, position, &identity.options)
    }

    fn number_from_sequence(
        &mut self,
        table: &mut Table,
        position: usize,
        options: &[SequenceOption],
    ) -> Result<()> {
        let column = &table.columns[position];
        let given = options.iter().find_map(|option| {
            if let SequenceOption::Name(name) = option { Some(name.name.clone()) } else { None }
        });
        let is_taken = |name: &str| self.catalog.has_relation(&table.name.sibling(name));
        let name = table
            .name
            .sibling(&given.unwrap_or_else(|| free_name(&[&table.name, &column.name], "seq", is_taken)));
        self.name_is_free(&name, false)?;
        let oid = self.create_sequence(&name, options, Some((table, position)))?;
        let column = &mut table.columns[position];
        (column.not_null, column.default) = (true, Some(Definition::next_value_of(oid)));
        Ok(())
    }
}
