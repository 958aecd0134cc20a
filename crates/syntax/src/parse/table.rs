//! A table's columns and constraints.

use lg_types::Result;

use super::{Parser, unsupported};
use crate::ast::{ColumnDefinition, ColumnOption, Constraint, IndexShape, Rule};

/// What may follow only some constraints.
const ATTRIBUTES: &[&str] = &[
    "deferrable",
    "not deferrable",
    "initially deferred",
    "initially immediate",
    "enforced",
    "not enforced",
];

impl Parser<'_> {
    /// Its keys and checks go to `constraints`.
    pub(super) fn column_definition(
        &mut self,
        constraints: &mut Vec<Constraint>,
    ) -> Result<ColumnDefinition> {
        self.name().and_then(|name| self.column_named(name, constraints))
    }

    pub(super) fn column_named(
        &mut self,
        column: String,
        constraints: &mut Vec<Constraint>,
    ) -> Result<ColumnDefinition> {
        let (ty, mut options) = (self.type_name()?, Vec::new());
        self.refuse_any("a column with", &["storage", "compression", "options"])?;
        let mut not_null_name = None;
        loop {
            let name = self.after("constraint", Self::name)?;
            if let Some(rule) = self.rule(Some(&column))? {
                constraints.push(Constraint { name, rule });
                continue;
            }
            let collated =
                self.sees("collate") && options.iter().any(|own| matches!(own, ColumnOption::Collate(_)));
            options.push(match self.eat_any(&["not null", "null", "default", "generated"]) {
                Some("not null") => {
                    not_null_name = not_null_name.or(name);
                    self.refuse_any("", &["no inherit"]).map(|()| ColumnOption::NotNull)?
                }
                Some("null") => ColumnOption::Null,
                Some("default") => ColumnOption::Default(self.written(Self::restricted_expr)?),
                Some(_) if self.sees("always as (") => ColumnOption::Generated(self.generation()?),
                Some(_) => ColumnOption::Identity(self.identity()?),
                None if name.is_some() => return Err(self.unexpected()),
                None if !collated && self.eat("collate") => ColumnOption::Collate(self.dotted(Self::name)?),
                None if let Some(word) = self.eat_any(ATTRIBUTES) => {
                    return Err(self.mistake(format_args!("misplaced {} clause", word.to_uppercase())));
                }
                None => return Ok(ColumnDefinition { name: column, ty, options, not_null_name }),
            });
        }
    }

    fn generation(&mut self) -> Result<String> {
        self.expect("always as")?;
        let value = self.bracketed(|parser| parser.written(Self::expr))?;
        if self.eat("stored") { Ok(value) } else { unsupported("a generated column that is not STORED") }
    }

    /// `None` if a column comes next.
    pub(super) fn table_constraint(&mut self) -> Result<Option<Constraint>> {
        let name = self.after("constraint", Self::name)?;
        self.refuse("not null", "NOT NULL as a table's constraint")?;
        if self.sees("exclude (") || self.sees("exclude using") {
            return unsupported("an exclusion constraint");
        }
        match self.rule(None)? {
            None if name.is_some() => Err(self.unexpected()),
            rule => Ok(rule.map(|rule| Constraint { name, rule })),
        }
    }

    /// A key or a check, if one comes next. A key after a `column` lists none.
    pub(super) fn rule(&mut self, column: Option<&str>) -> Result<Option<Rule>> {
        if let Some(key) = self.foreign_key(column)? {
            return Ok(Some(Rule::ForeignKey(key)));
        }
        let mut rule = match self.eat_any(&["check", "primary", "unique"]) {
            Some("check") => Rule::Check {
                condition: self.bracketed(|parser| parser.written(Self::expr))?,
                is_not_valid: false,
            },
            Some("primary") => Rule::PrimaryKey(self.expect("key").and_then(|()| self.key(column))?),
            Some(_) => {
                let (nulls_clash, columns) = (self.nulls_clash(), self.key(column)?);
                let included = if column.is_none() { self.included()? } else { Vec::new() };
                Rule::Unique(IndexShape { included, nulls_clash, ..IndexShape::of(columns) })
            }
            None => return Ok(None),
        };
        if !matches!(rule, Rule::Check { .. }) {
            self.refuse_any("a key with", &["include", "using index tablespace"])?;
            self.refuse("with (", "a key with options")?;
        }
        loop {
            if let (Rule::Check { is_not_valid, .. }, None) = (&mut rule, column)
                && self.eat("not valid")
            {
                *is_not_valid = true;
                continue;
            }
            self.refuse("deferrable", "a deferrable constraint")?;
            self.refuse("initially deferred", "a deferrable constraint")?;
            self.refuse_any("a constraint with", &["no inherit", "not valid", "not enforced"])?;
            let enforced = matches!(rule, Rule::Check { .. }) && self.eat("enforced");
            if !enforced && self.eat_any(&["not deferrable", "initially immediate"]).is_none() {
                return Ok(Some(rule));
            }
        }
    }

    fn key(&mut self, column: Option<&str>) -> Result<Vec<String>> {
        self.refuse_any("a key with", &["using index"])?;
        let listed = |parser: &mut Self| {
            let name = parser.name()?;
            parser.refuse_any("", &["without overlaps"]).map(|()| name)
        };
        column.map_or_else(|| self.bracketed_list(listed), |column| Ok(vec![column.into()]))
    }
}
