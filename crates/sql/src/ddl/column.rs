//! Column definitions, for `CREATE TABLE` and `ADD COLUMN`.

use lg_bind::identifier;
use lg_catalog::{Column, Identity, ROW_ID, Table};
use lg_types::{Error, Result, error};
use lg_value::typing::Typer;
use lg_value::{Expr, Type, Value};
use sqlparser::ast;

use super::constraint::Declared;
use super::{Editor, check_name, free_name};
use crate::plan::Names;
use crate::syntax::{SequenceOption, expression_text, name_parts};

/// PostgreSQL's limit. Dropped columns count.
const MAX_COLUMNS: usize = 1600;

pub(super) fn check_column_name(table: &Table, name: &str) -> Result<()> {
    check_name(name)?;
    if name == ROW_ID || table.position(name).is_ok() {
        return Err(error!(
            DUPLICATE_COLUMN,
            "column \"{name}\" of relation \"{}\" already exists", table.name
        ));
    }
    Ok(())
}

pub(super) fn check_storable(ty: &Type) -> Result<()> {
    match ty.element().unwrap_or(ty) {
        Type::Void | Type::Record(_) | Type::Unknown => {
            Err(error!(INVALID_TABLE_DEFINITION, "a column cannot have the type {ty}"))
        }
        _ => Ok(()),
    }
}

fn blank(name: String, ty: Type) -> Column {
    Column { name, ty, not_null: false, default: None, identity: None, missing: Value::Null, hidden: false }
}

pub(super) fn plain_column(table: &mut Table, name: String, ty: Type) -> Result<()> {
    check_column_name(table, &name)?;
    check_storable(&ty)?;
    if table.columns.len() >= MAX_COLUMNS {
        return Err(error!(TOO_MANY_COLUMNS, "tables can have at most {MAX_COLUMNS} columns"));
    }
    table.columns.push(blank(name, ty));
    Ok(())
}

/// Keys the table by a new hidden column.
pub(super) fn row_id_column(table: &mut Table) {
    (table.primary_key, table.key) = (None, vec![table.columns.len()]);
    table.columns.push(Column { hidden: true, ..blank(ROW_ID.into(), Type::Int8) });
}

/// The column keeps its place in stored rows.
pub(super) fn hide_column(table: &mut Table, position: usize) {
    let column = &mut table.columns[position];
    let name = format!("........pg.dropped.{}........", position + 1);
    *column = Column { hidden: true, missing: column.missing.clone(), ..blank(name, column.ty.clone()) };
}

pub(super) fn next_value_of(sequence: &str) -> String {
    format!("nextval({}::regclass)", lg_value::quote_literal(&lg_value::quote_identifier(sequence)))
}

fn serial(ty: &ast::DataType) -> Option<Type> {
    let ast::DataType::Custom(name, _) = ty else { return None };
    match name_parts(name).join(".").as_str() {
        "smallserial" | "serial2" => Some(Type::Int2),
        "serial" | "serial4" => Some(Type::Int4),
        "bigserial" | "serial8" => Some(Type::Int8),
        _ => None,
    }
}

impl Editor<'_> {
    /// Appends the column, and adds the constraints that it declares to `declared`.
    pub(super) fn define_column(
        &mut self,
        table: &mut Table,
        definition: &ast::ColumnDef,
        declared: &mut Vec<Declared>,
    ) -> Result<()> {
        let (name, serial, position) =
            (identifier(&definition.name), serial(&definition.data_type), table.columns.len());
        plain_column(
            table,
            name.clone(),
            serial.clone().map_or_else(|| lg_bind::data_type(&definition.data_type), Ok)?,
        )?;
        if serial.is_some() {
            self.number_from_sequence(table, position, &[])?;
        }
        for ast::ColumnOptionDef { name: label, option } in &definition.options {
            let has_default = table.columns[position].default.is_some();
            let constraint = match option {
                ast::ColumnOption::PrimaryKey(key) => ast::TableConstraint::PrimaryKey(key.clone()),
                ast::ColumnOption::Unique(unique) => ast::TableConstraint::Unique(unique.clone()),
                ast::ColumnOption::Check(check) => ast::TableConstraint::Check(check.clone()),
                ast::ColumnOption::ForeignKey(key) => ast::TableConstraint::ForeignKey(key.clone()),
                ast::ColumnOption::Default(_) | ast::ColumnOption::Generated { .. } if has_default => {
                    return Err(error!(
                        SYNTAX_ERROR,
                        "multiple default values specified for column \"{name}\""
                    ));
                }
                other => {
                    self.column_option(table, position, other)?;
                    continue;
                }
            };
            declared.push(Declared::of(&constraint)?.on_column(&name, label.as_ref()));
        }
        Ok(())
    }

    fn column_option(
        &mut self,
        table: &mut Table,
        position: usize,
        option: &ast::ColumnOption,
    ) -> Result<()> {
        match option {
            ast::ColumnOption::Null if !table.columns[position].not_null => {}
            ast::ColumnOption::Null => {
                return Err(error!(SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations"));
            }
            ast::ColumnOption::NotNull => table.columns[position].not_null = true,
            ast::ColumnOption::Default(default) => self.set_default(table, position, default)?,
            ast::ColumnOption::Generated {
                generation_expr: None, generated_as, sequence_options, ..
            } => {
                self.make_identity(
                    table,
                    position,
                    *generated_as,
                    sequence_options.as_deref().unwrap_or_default(),
                )?;
            }
            ast::ColumnOption::Generated { .. } => return Err(Error::unsupported("a generated column")),
            // Text is ordered by its bytes.
            ast::ColumnOption::Collation(name)
                if name_parts(name)
                    .last()
                    .is_some_and(|name| ["C", "POSIX", "default"].contains(&name.as_str())) => {}
            other => return Err(Error::unsupported(format_args!("the column option {other}"))),
        }
        Ok(())
    }

    pub(super) fn set_default(&self, table: &mut Table, position: usize, default: &ast::Expr) -> Result<()> {
        table.columns[position].default = Some(expression_text(default)?);
        self.default_of(table, position).map(drop)
    }

    pub(super) fn default_of(&self, table: &Table, position: usize) -> Result<Expr> {
        Names::new(&mut Typer::default(), &self.catalog, None).assigned(table, position, None)
    }

    pub(super) fn make_identity(
        &mut self,
        table: &mut Table,
        position: usize,
        when: ast::GeneratedAs,
        options: &[ast::SequenceOptions],
    ) -> Result<()> {
        let options = match options {
            [ast::SequenceOptions::StartWith(number, _)] => {
                number.to_string().parse().ok().and_then(|at: usize| self.identities.get(at))
            }
            _ => None,
        };
        table.columns[position].identity =
            Some(if when == ast::GeneratedAs::Always { Identity::Always } else { Identity::ByDefault });
        self.number_from_sequence(table, position, options.map_or(&[], Vec::as_slice))
    }

    fn number_from_sequence(
        &mut self,
        table: &mut Table,
        position: usize,
        options: &[SequenceOption],
    ) -> Result<()> {
        let column = &mut table.columns[position];
        let given = options.iter().find_map(|option| {
            if let SequenceOption::Name(name) = option { Some(name.clone()) } else { None }
        });
        let name = given.unwrap_or_else(|| {
            free_name(&[&table.name, &column.name], "seq", |name| self.catalog.has_relation(name))
        });
        let options = [&[SequenceOption::Type(column.ty.clone())], options].concat();
        (column.not_null, column.default) = (true, Some(next_value_of(&name)));
        self.create_sequence(&name, &options, Some((table, position)))
    }
}
